package transport

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// wires is where the outboxes of a server's workers lead.
type wires struct {
	mu   sync.Mutex
	sent []datagram.Datagram
}

type wireOutbox struct {
	host
	to *wires
}

func (o *wireOutbox) Flush() { o.to.add(&o.host) }

func (w *wires) add(from *host) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent, from.sent = append(w.sent, from.sent...), nil
}

func TestEachLaneKeepsItsOrderWhileWorkersComeAndGo(t *testing.T) {
	const lanes, rounds, datagramsInRound = 4*lanesPerWorker - 1, 12, 4
	server, out := newHost(0, broadcast), new(wires)
	ws := NewWorkers(server.Endpoint, func() datagram.Outbox { return &wireOutbox{to: out} })
	endTurn := func(cores int) {
		ws.Flush()
		out.add(server)
		ws.Fit(cores)
	}
	children := map[datagram.Path]*host{}
	for n := range wire.ConnID(lanes) {
		child := newHost(byte(n+1), broadcast)
		children[datagram.Path{Remote: child.addr}], server.now = child, server.now.Add(time.Second)
		dial := child.dialUnder(1)
		for range 2 { // a repeat must get the same keys
			server.Receive(server.now, dial, func(p *wire.Packet) {
				server.Send(&wire.Packet{Addr: p.Addr, Local: n + 1, Remote: 1, Msg: &wire.Accept{}})
			})
		}
		endTurn(8)
	}
	if len(ws.workers) != 3 {
		t.Fatalf("%d lanes have %d workers", lanes, len(ws.workers))
	}
	ws.Stop()
	for _, d := range out.sent {
		if children[d.Path].take(d) == nil {
			t.Fatal("an Accept was rejected")
		}
	}

	out.sent = nil
	content := bytes.Repeat([]byte{7}, 3*wire.FragmentSize)
	data := slice(0, content)
	for round := range uint32(rounds) {
		for _, child := range children {
			name := wire.ConnID(child.addr.Addr().As4()[3])
			data.Addr, data.Local, data.Num = child.addr, name, round*datagramsInRound
			server.Send(&data)
			m := &wire.Pulse{Head: 77}
			server.Send(&wire.Packet{Addr: child.addr, Local: name, Remote: 1, Num: data.Num + 3, Msg: m})
			m.Head = 0 // the node may reuse a message
		}
		endTurn([]int{3, 3, 2, 1}[round%4])
	}
	ws.Stop()
	next := map[*host]uint32{}
	for _, d := range out.sent {
		child := children[d.Path]
		p := child.take(d)
		if p == nil || p.Num != next[child] {
			t.Fatalf("datagram %d of a lane is %+v", next[child], p)
		}
		if m, ok := p.Msg.(*wire.Pulse); ok && m.Head != 77 || !ok && !bytes.Contains(content, p.Data.Bytes) {
			t.Fatalf("a datagram has changed to %+v", p)
		}
		next[child]++
	}
	if len(out.sent) != lanes*rounds*datagramsInRound {
		t.Errorf("%d datagrams came", len(out.sent))
	}
}
