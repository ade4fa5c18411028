package sim

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/gate"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/misbehave"
)

// process drives one Node as the daemon does, and is its tree.Env.
type process struct {
	host        *host
	node        tree.Node // one of the next two
	viewer      *pictures.Viewer
	origin      *pictures.Origin
	rogue       *misbehave.Rogue // nil unless it has ever misbehaved
	archivist   *archivist       // nil unless it has a part in the archive
	recalled    []offair.Missed  // what an origin told of before its archivist started
	past        *pastStore       // nil in an origin
	carrier     *carrier         // nil for a program on UDP
	page        *page            // nil unless it is a phone
	tunnels     *tunnels         // nil unless it is a hidden origin, or a relay where there is one
	pauser      *pauser          // nil unless its computer keeps pausing
	overhead    int32            // bytes that carriers have added, and that the node has yet to be charged
	wake        time.Duration
	readAt      time.Duration // when an origin's figures are next read
	epoch       unit.Instant  // what its clock reads at the first chunk
	parent      identity.ID   // as the checker was last told
	smallParent identity.ID   // likewise
	id          check.ProcID
	seat        int32

	lan      lan
	stream   streamSecond
	watch    invariant.Watch
	small    *smallNode           // nil until it has been in that tree
	room     [chunk.Pictures]bool // as the checker was last told
	fedOnLAN [chunk.Pictures]bool // the newest stream came from its own line

	isOrigin, isRelay, traced, paused, quitting, starved, knowsHiddenOrigin bool

	identity   identity.ID
	disk       *disk
	handshakes gate.Browsers
	// What waits for a slow processor, and its bytes.
	unread      []unread
	unreadBytes int
	// What has come for a paused process, and the bytes that its sockets hold.
	backlog      []func()
	backlogBytes int
}

const (
	// timerGrain is the least that a timer waits, as no real one is exact.
	timerGrain = 20 * time.Microsecond
	// socketBuffer is what the kernel keeps for a paused process.
	socketBuffer = 2 << 20
)

func (p *process) now() unit.Instant { return p.epoch.Add(p.host.now) }

// after runs act later, unless the process has ended. A paused process does it when it goes on.
func (p *process) after(wait time.Duration, act func()) {
	p.host.after(p.host.now+wait, func() {
		if p.host.seats[p.seat] != p {
			return
		}
		if p.host.active = p; p.paused {
			p.postpone(0, act)
		} else {
			act()
		}
	})
}

// receive keeps a packet in the socket until the processor has got through those before it.
func (p *process) receive(packet *wire.Packet, size int) {
	switch {
	case len(p.unread) == 0 && p.datagramTime() == 0:
		p.read(packet, size)
	case p.unreadBytes+size <= socketBuffer:
		p.unread, p.unreadBytes = append(p.unread, unread{*packet, size, p.host.now}), p.unreadBytes+size
		if len(p.unread) == 1 {
			p.readSlowly()
		}
	}
}

// unread is a packet in the socket.
type unread struct {
	wire.Packet
	size int
	came time.Duration
}

// readSlowly reads the packets in the socket one after another.
func (p *process) readSlowly() {
	first := p.unread[0]
	p.after(p.datagramTime()*time.Duration(first.Datagrams()), func() {
		p.unread, p.unreadBytes = p.unread[1:], p.unreadBytes-first.size
		if len(p.unread) > 0 {
			p.readSlowly()
		}
		first.Waited = p.host.now - first.came
		p.read(&first.Packet, first.size)
	})
}

// datagramTime returns how long the processor takes over each datagram that arrives. A starved one gets through half of the stream's.
func (p *process) datagramTime() time.Duration {
	s := p.host.sim
	switch {
	case p.starved:
		return 2 * unit.Mbps.Times(s.scenario.Stream.Mbps).Time(wire.MaxDatagram)
	case p.isOrigin:
		return 0
	}
	return s.DatagramTime
}

func (p *process) read(packet *wire.Packet, size int) {
	if p.paused {
		kept, came := *packet, p.host.now
		p.pauser.came(came)
		p.postpone(size, func() {
			kept.Postdated = p.pauser.waited(came, p.host.now)
			kept.Waited += kept.Postdated
			p.read(&kept, size)
		})
		return
	}
	p.host.active = p
	if f, ok := packet.Msg.(*flight); ok {
		p.onFlight(packet.Addr, f)
	} else if p.admits(packet, size) {
		p.deliver(packet, size)
	}
}

// admits reports whether the carrier that a packet has come by gives it to the node now.
func (p *process) admits(packet *wire.Packet, size int) bool {
	if wire.IsIndoors(packet.Addr) {
		return p.lan.admits(packet)
	}
	return p.carrier == nil || p.carrier.admits(packet, size)
}

// deliver gives the node a packet.
func (p *process) deliver(packet *wire.Packet, size int) {
	if p.traced {
		p.tracePacket("<-", packet)
	}
	p.learnsFrom(packet)
	if packet.Msg == nil && !packet.Data.OfThePast() {
		p.countStream(packet, size)
	}
	if p.rogue == nil || !p.rogue.Receive(p.now(), packet) {
		p.watchOf(packet.Picture).Received(p.now(), packet)
		p.node.Receive(p.now(), packet)
		p.checkStep()
	}
	p.advance()
}

// postpone keeps input for a paused process, if its sockets have the room.
func (p *process) postpone(size int, input func()) {
	if p.backlogBytes+size <= socketBuffer {
		p.backlog, p.backlogBytes = append(p.backlog, input), p.backlogBytes+size
	}
}

func (p *process) pause(on bool) {
	p.paused, p.wake = on, never
	if p.archivist != nil {
		p.archivist.plan()
	}
	if on {
		return
	}
	backlog := p.backlog
	p.backlog, p.backlogBytes = nil, 0
	p.advance()
	for _, input := range backlog {
		input()
	}
}

func (p *process) advance() {
	if p.paused {
		return
	}
	now := p.now()
	if p.archivist != nil {
		p.archivist.charge()
	}
	soonest := p.tunnels.advance()
	if p.overhead > 0 {
		p.node.Charge(now, int(p.overhead))
		p.overhead = 0
	}
	p.followConsent()
	next := p.node.Advance(now)
	p.checkStep()
	if p.archivist != nil {
		p.archivist.limit()
	}
	if p.isOrigin {
		p.readConsole()
	} else {
		smallPlayer{p}.followParent()
	}
	if p.rogue != nil {
		next = min(next, p.rogue.Advance(now))
	}
	p.wake = p.host.now + min(max(next.Sub(now), timerGrain), soonest)
	if parent := p.node.Parent(); parent != p.parent {
		p.parent = parent
		p.observeParent()
		p.watchStream(&p.stream, parent)
		if p.traced {
			p.trace("PARENT p%d", p.host.sim.processOf(parent))
		}
	}
	if p.quitting && p.node.Done() {
		if p.archivist != nil {
			p.archivist.leave()
			p.archivist = nil
		}
		p.exit()
	}
}

// checkStep holds what the node has just done to the rules of the slots.
func (p *process) checkStep() {
	p.checkNode(chunk.Full, p.node)
	node := p.followSmall()
	if node != nil {
		p.checkNode(chunk.Small, node)
	}
}

func (p *process) checkNode(picture chunk.Picture, node tree.Node) {
	watch := p.watchOf(picture)
	for _, b := range watch.Step(p.now(), node) {
		p.observe(check.Observation{Kind: check.SawViolation, Picture: picture, Rule: b.Kind, State: b.Evidence})
	}
	for _, child := range watch.TakeEvicted() {
		p.observe(check.Observation{Kind: check.SawEviction, Picture: picture, Child: p.host.sim.processOf(child)})
	}
	if room := watch.Room(); room > 0 != p.room[picture] {
		p.room[picture] = room > 0
		p.observe(check.Observation{Kind: check.SawRoom, Picture: picture, Size: room})
	}
}

// exit ends the process and takes its counters.
func (p *process) exit() {
	counters := p.node.Status(p.now()).Counters
	addFields(&p.host.shard.worker.counters, counters)
	p.countSmall()
	if !p.isOrigin {
		p.observe(check.Observation{Kind: check.SawRefusals, Size: counters.Refusals})
	}
	p.vanish()
}

func (p *process) vanish() {
	if p.host.active == p {
		p.host.active = nil // or the host would keep the node's memory to the end of the run
	}
	if p.host.seats[p.seat] = nil; p.archivist != nil {
		p.archivist.kill()
	}
}

func (p *process) observe(o check.Observation) {
	if o.Proc, o.At = p.id, p.host.now; o.At > p.host.sim.end && o.Kind != check.SawRefusals && o.Kind != check.SawExit {
		return
	}
	if p.traced {
		p.traceObservation(o)
	}
	p.host.sim.checker.Observe(o)
}

func (p *process) observeParent() {
	p.observe(check.Observation{Kind: check.SawParent, Parent: p.host.sim.processOf(p.parent)})
}

// front is the Env that the Node is given. It goes by way of the watch, and of the rogue if there is one.
type front struct{ *process }

func (f front) Send(packet *wire.Packet) {
	f.watchOf(packet.Picture).Sent(f.now(), packet)
	if f.rogue != nil {
		f.rogue.Send(packet)
	} else {
		f.process.Send(packet)
	}
}

func (p *process) Send(packet *wire.Packet) {
	if p.traced {
		p.tracePacket("->", packet)
	}
	p.learns(packet.Addr)
	switch {
	case wire.IsIndoors(packet.Addr):
		p.lan.send(packet)
	case p.carrier != nil:
		p.carrier.send(packet)
	default:
		p.host.transmit(p, packet)
	}
}

func (p *process) Forget(wire.ConnID) {}

func (p *process) State(state playout.State) {
	p.observe(check.Observation{Kind: check.SawState, State: string(state)})
}

func (p *process) Gap(from, to uint64) {
	p.observe(check.Observation{Kind: check.SawGap, Seq: from, To: to})
}

func (p *process) Play(c *chunk.Chunk) {
	if a := p.archivist; a != nil {
		a.chunk(c)
		a.poke()
	}
	if p.isOrigin {
		p.shrink(c)
		return
	}
	index, size := p.host.sim.memo.identify(c)
	p.countWatched(chunk.Full, size)
	p.past.notePlayed(chunk.Full, c, index)
	p.observe(check.Observation{Kind: check.SawChunk, Seq: c.Seq, Size: size, Index: index})
	p.disk.played = max(p.disk.played, c.Seq)
	p.observeParent() // the same identity may be a new process by now
}
