package downstream

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// scheduler shares the uplink among the children.
//
// Children that relay come first. Among them the oldest slice goes first, and to the largest subtree first. An orphan that is a
// little behind thus gets its backlog at once, at a small cost to its new siblings. A child with a longer backlog, or a
// newcomer, has a handicap: it keeps pace on equal terms, and catches up only on what the others leave.
//
// Leaves take turns at the rest, because their delay goes no further. None waits so long that it would take its parent for stuck.
// One that has fallen PriorityBacklog behind is served like the others, unless the tree is full and it still has time in hand.
type scheduler struct {
	node        *local.Node
	children    *Children
	counterpart *scheduler // of the other picture, whose children take turns with these; or nil

	// Each child that has something to get is in ready by its turn, or in held until its own path takes more.
	// They are lined up afresh once for each new slice or child, and otherwise one at a time.
	ready, held lineup
	outdated    bool
	linedUpAt   unit.Instant
	pulseAt     unit.Instant // no child needs a pulse before then
}

// pulseTogether is the share of the time between pulses by which one may be early, so that one look at the children serves many.
const pulseTogether = 16

// smallCatchUp is the spare upload, as a share of the small picture's rate, that clears a joiner's first second of backlog within four.
const smallCatchUp = 0.25

// start chooses where a new child's stream begins, and its handicap.
func (s *scheduler) start(now unit.Instant, ch *child, m *wire.Attach) {
	n, store := s.node, s.node.Store
	spare := n.SpareUpload()
	ch.path.Host = wire.HostOf(ch.link.Peer.Addr.Addr())
	ch.path.KeepsPace = n.Small()
	ch.path.StartAt(now, m.Downlink, n.Rate)
	tightJoin := m.Intent == wire.Join && n.Position.Tight
	peer := &ch.link.Peer.Contact
	browser := peer.Features.Has(wire.Browser)
	// Only open programs can dial a browser that is behind a strict NAT, so it will hardly get children.
	mayRelay := (m.Rank.Slots > 0 || m.Rank.Upload == 0) && !(browser && nat.NeedsOpen(peer))
	switch {
	case m.Head != 0:
		ch.out.Start(now, store.Resume(m.Head, cmp.Or(m.From, m.Tip)))
		ch.out.Holds(m.Head, m.Held)
	case m.From != 0 && store.Head() != 0 && ch.lease.Adopts() && spare < 0 && !n.Small():
		// It has lost seconds already, and comes to carry others. They would all inherit a backlog that this upload cannot clear.
		ch.out.Start(now, store.LiveStart(0))
	case m.From != 0 && store.Head() != 0:
		ch.out.Start(now, store.Since(m.From))
	case mayRelay && m.Played != 0 && store.Head() != 0 && store.Tip().Seq-m.Played <= tuning.ResumeWithin:
		// It has just restarted. If other relays have too, their orphans can get the seconds that they missed only by way of them.
		ch.out.Start(now, store.Since(store.Tip().Time.Add(-tuning.ResumeBack)))
	case n.Small() && store.Head() != 0 && (spare >= n.Rate.Times(smallCatchUp) || !mayRelay):
		// It starts on the newest chunk even if that is whole already. The next one could take 1.7 s.
		ch.out.Start(now, store.Since(store.Tip().Time.Add(-time.Second)))
	case tightJoin && browser && s.alone(now, ch) && s.catchesUp(spare, tuning.YoungChunk, tuning.BrowserCatchUp):
		ch.out.Start(now, store.LiveStart(tuning.YoungChunk))
	case store.Head() == 0, tightJoin && mayRelay && !s.catchesUp(spare, 0, tuning.JoinerCatchUp):
		// When room is short a backlog can take seconds to clear, and the joiner's own children would inherit it.
		ch.out.Start(now, store.End())
		ch.out.Defer()
	case m.Intent == wire.Join && !tightJoin && spare >= n.Rate.Times(tuning.QuickStart):
		ch.out.Start(now, store.LiveStart(tuning.YoungChunk))
	default:
		ch.out.Start(now, store.LiveStart(0))
	}
	first := ch.out.Next(store)
	if first == nil {
		return
	}
	// It takes its turn with the siblings, wherever they have got to.
	turn := store.Tip().Time
	for _, sibling := range s.children.newest() {
		if next := sibling.out.Next(store); next != nil {
			turn = min(turn, s.turn(now, sibling, next))
		}
	}
	ch.handicap = turn.Sub(first.Time) + tuning.Yield
	if m.Head != 0 && !s.children.backlogged(now) {
		priority := min(tuning.PriorityBacklog, time.Duration(float64(tuning.PriorityTime)*float64(n.Uplink.Capacity())/float64(n.Rate)))
		ch.handicap = max(0, store.Tip().Time.Sub(first.Time)-priority)
	}
}

// added gives a new child its turn. A server lines the others up afresh only for the next slice.
func (s *scheduler) added(now unit.Instant, ch *child) {
	if !s.children.many() {
		s.outdated = true
		return
	}
	ch.order = int32(s.children.Len())
	s.lineUp(now, ch)
}

// catchesUp reports whether the spare upload would bring a new child from LiveStart(young) to live within that time.
func (s *scheduler) catchesUp(spare unit.Rate, young, within time.Duration) bool {
	store, rate := s.node.Store, s.node.Rate
	first := store.From(store.LiveStart(young))
	return first != nil && spare >= rate.Times(tuning.QuickStart) && rate.Bytes(store.Tip().Time.Sub(first.Time)) < (spare-rate.Times(tuning.WireCost)).Bytes(within)
}

// alone reports whether a new child would have the spare upload to itself, because no sibling is catching up.
func (s *scheduler) alone(now unit.Instant, ch *child) bool {
	store := s.node.Store
	return !slices.ContainsFunc(s.children.newest(), func(sibling *child) bool {
		next := sibling.out.Next(store)
		return sibling != ch && !sibling.dormant(now) && next != nil && store.Tip().Time.Sub(next.Time) > tuning.JoinerCatchUp
	})
}

// stored offers a new slice to the children.
func (s *scheduler) stored(now unit.Instant, slice *chunk.Slice) {
	for _, ch := range s.children.list {
		ch.out.Stored(now, slice)
	}
	s.outdated = true
}

// waiting reports whether slices are waiting for a child that is thought to be alive.
func (s *scheduler) waiting() bool {
	first := s.ready.first()
	return first != nil && !first.child.suspect() || s.held.first() != nil
}

// send sends what the pacer allows, and a pulse to each child that would otherwise hear nothing.
func (s *scheduler) send(now unit.Instant) unit.Instant {
	fresh := s.outdated
	next := s.sendData(now)
	if fresh || now >= s.pulseAt { // a new slice puts the pulses off, which saves a wake-up
		s.sendPulses(now)
	}
	return min(next, s.pulseAt)
}

func (s *scheduler) sendPulses(now unit.Instant) {
	every := s.node.Tuning.Pulse
	s.pulseAt = unit.Never
	for _, ch := range s.children.list {
		if now.Sub(ch.link.SentAt) >= every-every/pulseTogether {
			pulse := &wire.Pulse{}
			if !ch.out.Deferred() {
				pulse.Head = s.node.Store.Head()
			}
			s.node.Conns.Send(now, ch.link.Conn, pulse)
		}
		s.pulseAt = min(s.pulseAt, ch.link.SentAt.Add(every))
	}
}

func (s *scheduler) sendData(now unit.Instant) unit.Instant {
	uplink := s.node.Uplink
	for {
		first := s
		ch, slice, next := s.nextInLine(now)
		if s.counterpart != nil {
			other, its, due := s.counterpart.nextInLine(now)
			next = min(next, due)
			if other != nil && (ch == nil || s.counterpart.goesFirst(other) || !s.goesFirst(ch) && s.counterpart.waited() > s.waited()) {
				first, ch, slice = s.counterpart, other, its
			}
		}
		if ch == nil {
			uplink.Rest()
			return next
		}
		if ready := max(uplink.ReadyAt(now), uplink.AllowedAt(now, onWire(slice))); ready > now {
			return ready
		}
		first.serve(now, ch, slice)
	}
}

// goesFirst reports whether a child is served before those of the other picture, however long they have waited.
// A branch of the small picture takes little upload, and its viewers have no other picture to turn to.
func (s *scheduler) goesFirst(ch *child) bool {
	return s.node.Small() && ch.rank.Size > 1 && !ch.lease.MustGo() && !ch.suspect()
}

// waited returns how far the turn of the first child in line is before the newest slice. It compares children of the two pictures, which are not equally late.
func (s *scheduler) waited() time.Duration { return s.node.Store.Tip().Time.Sub(s.ready.first().at) }

// serve sends a child one train of a slice.
func (s *scheduler) serve(now unit.Instant, ch *child, slice *chunk.Slice) {
	n := s.node
	var data wire.Data
	shape := ch.path.Shape(now)
	if shape.LongestTrain != 0 {
		n.Uplink.AvoidBurst()
	}
	if ch.hollow(now) {
		slice = slice.Hollow()
	}
	if ch.out.Take(slice, shape, &data) {
		n.Counters.Repairs += int(data.Count)
	}
	data.Head = n.Store.Head()
	sent := n.Conns.SendData(now, ch.link.Conn, data)
	n.Uplink.ChargePath(now, &ch.path, sent.Size(), n.Rate)
	n.Full().RelayedBytes += int64(sent.Size())
	ch.out.Sent(sent)
	ch.servedAt = now
	s.lineUp(now, ch)
}

// onWire bounds the bytes that a slice takes with its headers.
func onWire(slice *chunk.Slice) int { return len(slice.Raw)*9/8 + wire.MaxDatagram/8 }

// nextInLine returns the child to send to and its slice. If there is none, it returns when there may be one.
func (s *scheduler) nextInLine(now unit.Instant) (*child, *chunk.Slice, unit.Instant) {
	if s.outdated {
		s.lineUpAll(now)
	}
	held := s.held.first()
	for ; held != nil && held.at <= now; held = s.held.first() {
		s.lineUp(now, held.child)
	}
	for first := s.ready.first(); first != nil; first = s.ready.first() {
		if slice := first.child.out.Next(s.node.Store); slice != nil {
			return first.child, slice, now
		}
		s.ready.dropFirst() // the store has given up what it was to get
	}
	if held == nil {
		return nil, nil, unit.Never
	}
	return nil, nil, held.at
}

func (s *scheduler) lineUpAll(now unit.Instant) {
	s.linedUpAt = now
	s.ready.clear()
	s.held.clear()
	for i, ch := range s.children.list {
		ch.order = int32(i)
		s.lineUp(now, ch)
	}
	s.outdated = false
}

// lineUp gives a child a new spot, or none if it has nothing to get.
func (s *scheduler) lineUp(now unit.Instant, ch *child) {
	ch.ticket++
	slice := ch.out.Next(s.node.Store)
	if slice == nil || ch.dormant(now) {
		if !s.children.backlogged(now) {
			ch.handicap = 0
		}
	} else if ready := ch.path.ReadyAt(now); ready > now {
		s.held.push(spot{ready, slice.Pos, ch, ch.order, ch.ticket})
	} else {
		s.ready.push(spot{s.turn(now, ch, slice), slice.Pos, ch, ch.order, ch.ticket})
	}
}

// turn orders children for the uplink; the earliest goes first.
func (s *scheduler) turn(now unit.Instant, ch *child, next *chunk.Slice) unit.Instant {
	tip, children := s.node.Store.Tip(), s.children.list
	backlog := s.node.Store.Behind(next)
	ch.handicap = max(min(ch.handicap, backlog+tuning.Yield), backlog-tuning.PriorityBacklog)
	turn := next.Time.Add(ch.handicap)
	switch {
	case ch.suspect(), ch.lease.Overdue(now):
		return tip.Time.Add(time.Hour)
	// However overbooked the uplink is, a joiner on trial keeps up, because nobody can move to it otherwise.
	case ch.lease.State() == ledger.OnTrial && s.children.overrun():
		return tip.Time.Add(-time.Hour)
	// A child cannot move to its successor while it lacks slices that the successor will never have.
	case ch.lease.Leaving() && s.adopterLacks(ch, next.Pos):
		return next.Time
	case ch.leaf() && ch.lease.State() == ledger.Pressed,
		ch.leaf() && !ch.lease.MustGo() && (backlog < tuning.PriorityBacklog || backlog <= s.children.mayTrail(ch) && s.node.Position.Full.Has(nat.ClassOf(&ch.link.Peer.Contact))):
		return s.leafTurn(now, ch)
	// When the whole crowd is late, the large branches catch up first.
	case s.node.Bulletins.Newest.Delay != 0 && !ch.lease.MustGo() && ch.rank.Size*tuning.Outweighs <= children[0].rank.Size && backlog <= s.children.mayTrail(ch)-(tuning.Low-tuning.EnoughToMove):
		return s.leafTurn(now, ch)
	// The uplink may be overbooked until a child that must leave has gone. That child takes the backlog away with it.
	case ch.lease.Leaving() && ch.rank.Size*tuning.Outweighs <= children[0].rank.Size && s.children.overbooked():
		return turn.Add(tuning.PriorityBacklog)
	case ch.lease.Leaving() && s.children.overbooked():
		return turn.Add(tuning.OverbookedYield)
	case ch.lease.Leaving() && ch.rank.Size < tuning.LargeSubtree:
		return turn.Add(tuning.Yield)
	}
	return turn
}

// adopterLacks reports whether a child is to move below a sibling that will never have a slice.
func (s *scheduler) adopterLacks(ch *child, pos chunk.Pos) bool {
	o := s.children.holderOf(ch.lease.Successor())
	return o != nil && o.lease.Adopts() && o.out.StartsAfter(pos)
}

// leafTurn puts a leaf behind the children that relay, until it has waited for LeafWait. The time of the newest slice stands for the present.
func (s *scheduler) leafTurn(now unit.Instant, ch *child) unit.Instant {
	present := s.node.Store.Tip().Time
	if now.Sub(ch.servedAt) >= tuning.LeafWait {
		return present.Add(-2 * tuning.PriorityBacklog)
	}
	return present.Add(ch.servedAt.Sub(s.linedUpAt) + tuning.LeafWait)
}

// onReport takes a child's account of what it has received, and reports whether that cut the upload figure.
func (s *scheduler) onReport(now unit.Instant, ch *child, m *wire.Report) (congested bool) {
	if !s.node.Rounds.Stalled(now) { // or the stall would pass for distance, and a child that has left would be fed for seconds
		ch.link.Echoed(now, &m.Feedback)
	}
	ch.out.Reported(now, m, ch.link.RTT, s.node.Store)
	s.lineUp(now, ch)
	n := s.node
	if ch.outage.Excuses(now, &ch.path, &m.Feedback, ch.link.RTT) || !ch.path.Feedback(now, &m.Feedback, n.Rate) {
		return false
	}
	if ch.path.SizeTestDue(now) {
		n.Conns.Send(now, ch.link.Conn, &wire.SizeTest{})
	}
	lowered, congested := n.Uplink.Judge(now, &ch.path, s.paths, n.ParentQueue(), n.Full().Rate)
	if lowered && !congested {
		n.Counters.Yields++
		n.Rounds.Now(now)
	}
	return congested
}

// paths lists the paths to the children of both pictures that are thought to be alive.
func (s *scheduler) paths(yield func(*lane.Path) bool) {
	if s.ownPaths(yield) && s.counterpart != nil {
		s.counterpart.ownPaths(yield)
	}
}

func (s *scheduler) ownPaths(yield func(*lane.Path) bool) bool {
	for _, ch := range s.children.list {
		if !ch.suspect() && !yield(&ch.path) {
			return false
		}
	}
	return true
}
