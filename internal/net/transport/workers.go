//go:build !js

package transport

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// lanesPerWorker is about what the slowest computer's core feeds. With under twice as many, no worker runs.
	lanesPerWorker = 64
	// batchPackets is what one system call sends. A worker starts on so many while the node is still choosing the rest.
	batchPackets = 32
	// maxBatches wait for one worker, which is about 20 ms of its time. The node then waits, as it would if it sent them itself.
	maxBatches = 48
)

// Workers seal and send for an Endpoint with many lanes, on several cores. Each lane belongs to one worker, so its
// datagrams keep their order. Workers is called only by whoever may call the Endpoint. See journal/filling-a-server.md.
type Workers struct {
	endpoint  *Endpoint
	newOutbox func() datagram.Outbox

	outboxes []datagram.Outbox // kept for later workers, since they last as long as the port
	workers  []*worker
	running  sync.WaitGroup
	waited   time.Duration
}

// NewWorkers starts none before Flush.
func NewWorkers(e *Endpoint, newOutbox func() datagram.Outbox) *Workers {
	return &Workers{endpoint: e, newOutbox: newOutbox}
}

type worker struct {
	filling *batch // owned by the Endpoint's caller; nil if there is nothing to hand over
	batches chan *batch
	busy    atomic.Int64 // a time.Duration
}

type batch struct {
	jobs     []job
	messages []byte
}

var spareBatches = sync.Pool{New: func() any { return &batch{jobs: make([]job, 0, batchPackets)} }}

// job is one packet. A message is encoded already, since it may point into the node. A slice's bytes never change.
type job struct {
	keys     *keys
	accepted *session // if the packet is its Accept
	path     datagram.Path
	packet   wire.Packet
	message  []byte
	turn     time.Time
}

// Crowded reports whether the endpoint has enough lanes for workers.
func (ws *Workers) Crowded() bool { return ws.endpoint.Sessions() >= 2*lanesPerWorker }

func (ws *Workers) send(k *keys, path datagram.Path, p *wire.Packet)      { ws.take(k, nil, path, p) }
func (ws *Workers) accept(s *session, path datagram.Path, p *wire.Packet) { ws.take(nil, s, path, p) }

func (ws *Workers) take(k *keys, accepted *session, path datagram.Path, p *wire.Packet) {
	lane := cmp.Or(uint32(p.Local), uint32(path.Remote.Port()))
	w := ws.workers[lane%uint32(len(ws.workers))]
	if w.filling == nil {
		w.filling = spareBatches.Get().(*batch)
	}
	b := w.filling
	var message []byte
	if p.Msg != nil {
		start := len(b.messages)
		b.messages = p.Append(b.messages)
		message = b.messages[start:]
	}
	b.jobs = append(b.jobs, job{k, accepted, path, *p, message, ws.endpoint.turn})
	if len(b.jobs) == batchPackets {
		ws.handOver(w)
	}
}

func (ws *Workers) handOver(w *worker) {
	if w.filling == nil {
		return
	}
	select {
	case w.batches <- w.filling:
	default:
		began := time.Now()
		w.batches <- w.filling
		ws.waited += time.Since(began)
	}
	w.filling = nil
}

// Flush has the workers send all that the endpoint has been given.
func (ws *Workers) Flush() {
	for _, w := range ws.workers {
		ws.handOver(w)
	}
}

// Fit starts or stops workers, to suit the endpoint's lanes and so many cores.
func (ws *Workers) Fit(cores int) {
	have, want := len(ws.workers), min(cores, ws.endpoint.Sessions()/lanesPerWorker)
	if want <= max(have, 1) && have <= min(2*want, cores) {
		return
	}
	ws.Stop() // lanes change hands, so all must have left first
	if want < 2 {
		return
	}
	for len(ws.outboxes) < want {
		ws.outboxes = append(ws.outboxes, ws.newOutbox())
	}
	for _, out := range ws.outboxes[:want] {
		w := &worker{batches: make(chan *batch, maxBatches)}
		ws.workers = append(ws.workers, w)
		ws.running.Go(func() { w.run(out, ws.endpoint.handshaker) })
	}
	ws.endpoint.sender = ws
}

// Stop returns once the workers have sent what they had, and have ended. The endpoint then seals for itself.
func (ws *Workers) Stop() {
	ws.Flush()
	for _, w := range ws.workers {
		close(w.batches)
	}
	ws.running.Wait()
	ws.workers, ws.endpoint.sender = nil, &ws.endpoint.sealer
}

// Effort is the time that sending on workers has taken.
type Effort struct {
	// All is that of the workers together, and Most that of the busiest.
	All, Most time.Duration
	// Waited is how long the endpoint's caller has waited for them.
	Waited time.Duration
}

// TakeEffort returns the effort since the last call.
func (ws *Workers) TakeEffort() (e Effort) {
	for _, w := range ws.workers {
		busy := time.Duration(w.busy.Swap(0))
		e.All, e.Most = e.All+busy, max(e.Most, busy)
	}
	e.Waited, ws.waited = ws.waited, 0
	return e
}

func (w *worker) run(out datagram.Outbox, h *handshaker) {
	s := newSealer(out, h)
	for b := range w.batches {
		began := time.Now()
		for i := range b.jobs {
			j := &b.jobs[i]
			s.turn = j.turn
			switch {
			case j.accepted != nil:
				s.accept(j.accepted, j.path, &j.packet)
			case j.message != nil:
				s.sendEncoded(j.keys, j.path, j.message, j.packet.Num, s.held())
			default:
				s.send(j.keys, j.path, &j.packet)
			}
		}
		out.Flush()
		clear(b.jobs)
		b.jobs, b.messages = b.jobs[:0], b.messages[:0]
		spareBatches.Put(b)
		w.busy.Add(int64(time.Since(began)))
	}
}
