package sim

import (
	"math"
	"math/bits"
	"net/netip"
	"sync/atomic"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// A pair's delay is the sum of a leg for each host, so the network is a star,
// and time is kept at its hub. When a window starts at hub time T, every packet
// that passes the hub before T has been sent. A host whose leg is L therefore
// knows all that reaches it before T+L, and has to run only if it might send
// something that passes the hub within the window.
//
// There is no common queue of events. A host that has to run plays all that it
// knows of in one go, which is about 2L of its time, while its Node is in the
// cache. Hosts on one line are played together, from the mailbox of the first.
// Lines share nothing, and each orders its own events by time, sender and
// the sender's count, so neither the shards nor the cores can change a result.
type engine struct {
	shards     []*shard // 2^shardBits of them
	shardBits  int
	workers    []*worker
	end        time.Duration
	horizon    time.Duration // no host plays beyond it. Only fetches go on after the end.
	window     time.Duration // at most the shortest delay
	runAhead   time.Duration // no host gets further than this past the hub
	longestLeg time.Duration
	hostCount  int
	prefetches bool
	now        time.Duration // at the hub, at the window's start
	turn       int           // which of a worker's two sets of outboxes is being filled
	crew
}

const (
	// leastLeg keeps windows from shrinking to nothing on a network with no delay.
	leastLeg = 250 * time.Microsecond
	// mostRunAhead bounds how stale the tree is from which a fault picks its victims.
	mostRunAhead = 50 * time.Millisecond

	hostsPerWorker = 100 // at least, or meeting after each window costs more than it gains
	// A window ends with its last shard, so a worker has several, and more while they stay above hostsPerShard.
	leastShards, mostShards = 4, 32
	hostsPerShard           = 200
	// cachedHosts is how many nodes fit in a core's cache. Prefetching for so few only costs time.
	cachedHosts  = 150
	sparePerHost = 6 // events kept for reuse

	never = time.Duration(math.MaxInt64 / 2)
)

func legOf(rtt time.Duration) time.Duration { return max(netmodel.Delay(rtt, 0), leastLeg) }

func (e *engine) init(sc *scenario.Scenario, workers int) {
	rtt := sc.RTTMs()
	e.end, e.longestLeg = sc.Duration.D(), legOf(scenario.Seconds(rtt[1]).D()/1000)
	if e.horizon = e.end; len(sc.Fetches) > 0 {
		e.horizon = never
	}
	e.runAhead = min(e.longestLeg, mostRunAhead)
	e.window = 2 * min(legOf(scenario.Seconds(rtt[0]).D()/1000), e.runAhead)
	if workers = min(workers, 1+sc.Viewers()/hostsPerWorker); workers > 1 {
		shards := min(max(sc.Viewers()/hostsPerShard, workers*leastShards), workers*mostShards)
		e.shardBits = bits.Len(uint(shards - 1))
	}
	e.prefetches = sc.Viewers() > workers*cachedHosts
	for i := range 1 << e.shardBits {
		e.shards = append(e.shards, &shard{index: i})
	}
	for i := range workers {
		e.workers = append(e.workers, &worker{
			home: i, mostSpare: (1 + sc.Viewers()) * sparePerHost / workers,
			outboxes: [2][][]letter{make([][]letter, len(e.shards)), make([][]letter, len(e.shards))},
			traffic:  make([]check.Traffic, e.end/time.Second+1),
		})
	}
	for _, sh := range e.shards {
		sh.worker = e.workers[0]
	}
}

// A shard is the hosts whose IDs leave one remainder. One worker has it for a window.
type shard struct {
	index int
	// These three are indexed alike. The first two are apart from the hosts so
	// that sorting the post and finding who must run touch little memory.
	due       []time.Duration // the hub time before which the host can send nothing
	mailboxes []mailbox
	hosts     []*host
	worker    *worker
	claimed   atomic.Int64 // the last round in which it was taken
	_         [24]byte     // to a cache line's end
}

// A worker is one core's memory. All that it counts is summed in the end.
type worker struct {
	home         int           // the first shard that it tries
	outboxes     [2][][]letter // by turn and by the receiver's shard
	spare        []*event
	mostSpare    int
	meteredBytes int64            // of stream, sent over mobile data
	packet       wire.Packet      // the one being handed to a process
	addresses    []netip.AddrPort // in that packet
	running      []int32          // the places of the hosts that must run in this window

	traffic  []check.Traffic
	counters tree.Counters
	work     Work
	bytes    byteAccount
}

func (w *worker) newEvent() *event {
	if n := len(w.spare) - 1; n >= 0 {
		e := w.spare[n]
		w.spare = w.spare[:n]
		if n >= prefetchAhead {
			prefetch(w.spare[n-prefetchAhead])
		}
		return e
	}
	return new(event)
}

// recycle takes an event back once its last letter has been played.
func (w *worker) recycle(e *event) {
	e.letters--
	if e.letters == 0 && len(w.spare) < w.mostSpare {
		e.act, e.packet.Msg, e.packet.Data.Bytes, e.packet.Data.Of, e.quic, e.frame = nil, nil, nil, nil, nil, nil
		w.spare = append(w.spare, e)
	}
}

// locate returns the index of a host's shard, and its place there.
func (e *engine) locate(id check.HostID) (shard, place int) {
	return int(id) & (len(e.shards) - 1), int(id) >> e.shardBits
}

func (e *engine) add(h *host) {
	index, place := e.locate(h.id)
	sh := e.shards[index]
	h.shard, h.place = sh, place
	sh.hosts, sh.due, sh.mailboxes = append(sh.hosts, h), append(sh.due, never), append(sh.mailboxes, mailbox{leg: h.leg})
	e.hostCount++
}

func (e *engine) eachHost(visit func(*host)) {
	for _, sh := range e.shards {
		for _, h := range sh.hosts {
			visit(h)
		}
	}
}

func (sh *shard) deliver(place int, l letter) {
	m := &sh.mailboxes[place]
	m.insert(l)
	sh.due[place] = min(sh.due[place], l.at+m.leg)
}

func (e *engine) playShard(sh *shard, w *worker) {
	sh.worker = w
	e.sortPost(sh)
	w.running = w.running[:0]
	for place, due := range sh.due {
		if due < e.now+e.window {
			w.running = append(w.running, int32(place))
		}
	}
	for i := -prefetchAhead; i < len(w.running); i++ {
		if e.prefetches {
			sh.prefetchHosts(w.running, i, e.now)
		}
		if i < 0 {
			continue
		}
		place := w.running[i]
		m := &sh.mailboxes[place]
		next := sh.hosts[place].play(m, min(e.now+min(m.leg, e.runAhead), e.horizon))
		sh.due[place] = next + m.leg
		m.tidy()
		if next >= never {
			m.letters = nil // a host that has left keeps no memory
		}
	}
}

// sortPost moves what was sent to a shard in the last window into its mailboxes.
func (e *engine) sortPost(sh *shard) {
	for _, sender := range e.workers {
		prefetchAll(sender.outboxes[e.turn^1][sh.index])
	}
	for _, sender := range e.workers {
		outbox := &sender.outboxes[e.turn^1][sh.index]
		if len(*outbox) == 0 {
			continue
		}
		for _, l := range *outbox {
			_, place := e.locate(l.to)
			letters := sh.mailboxes[place].letters
			prefetchAll(letters[max(0, len(letters)-1):min(len(letters)+1, cap(letters))])
		}
		for _, l := range *outbox {
			_, place := e.locate(l.to)
			l.at += sh.mailboxes[place].leg
			sh.deliver(place, l)
		}
		clear(*outbox)
		*outbox = (*outbox)[:0]
	}
}
