package tree

import (
	"bytes"
	"time"

	"umbra/internal/chunk"
	"umbra/internal/identity"
	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A planned move completes once the new parent delivers a slice within closeEnough of the old one's.
	closeEnough = 300 * time.Millisecond
	// A child reports at once on trouble, but no more often than this.
	reportGap = 100 * time.Millisecond
	// A peer that failed this node is avoided for shunFor.
	shunFor = 20 * time.Second
)

// upstream is where the stream comes from.
type upstream struct {
	parent     *conn        // nil while there is none
	progressAt unit.Instant // when the head last moved
	watch
	last     wire.Contact // the present parent, or the one that was lost
	caughtUp bool         // the node has once been level with a parent
	urgent   bool         // the parent is about to stop feeding
	refuges  offerList    // peers outside the parent's subtree
	shunned  banList
}

func (u *upstream) forgetRefuge(id identity.ID) { u.refuges.remove(id) }

// feed is the state of a lane on which the stream has been asked for.
type feed struct {
	lane.Receiver
	head       chunk.Pos  // the first slice that the sender says it lacks
	beat       *wire.Beat // its newest
	swap       bool       // from its Reply
	fed        bool       // some data has come
	reportedAt unit.Instant
	got, lost  uint32 // the lane's counts at that report
}

func (n *Node) onHead(now unit.Instant, c *conn, head chunk.Pos) {
	if c.feed == nil {
		return
	}
	c.feed.head = head
	if got, lost := c.Counts(); now.Sub(c.feed.reportedAt) >= reportGap &&
		(c.Queue() > lane.StrainQueue || lane.Lossy(got-c.feed.got, lost-c.feed.lost)) {
		n.report(now, c, nil)
	}
}

func (n *Node) onData(now unit.Instant, c *conn, d *wire.Data) {
	if c.feed == nil {
		return
	}
	c.feed.fed = true
	n.onHead(now, c, d.Head)
	raw := c.feed.Assemble(d)
	if raw == nil {
		return
	}
	store := &n.player.Store
	slice := store.At(d.Pos)
	if slice == nil || !bytes.Equal(slice.Raw, raw) {
		var err error
		if slice, err = n.cfg.Verifier.Slice(raw); err != nil {
			n.counters.Forged++
			n.up.shunned.add(c.peer.ID, now.Add(shunFor))
			n.hangUpWith(now, c, &wire.Bye{Failed: true})
			return
		}
	}
	head := store.Head()
	if n.player.Add(now, slice) {
		n.rate = slice.Rate
		n.stored(now, slice)
	}
	progress := store.Head() != head
	if progress {
		n.progressed(now, head)
	}
	if c != n.up.parent {
		n.judgeTrial(now, c, slice, progress)
	}
}

// judgeTrial moves to a candidate that has shown that it can do the job. For an
// orphan that takes a slice that it lacked, which none of its descendants can have.
// While the old parent still delivers, keeping up with it is enough.
func (n *Node) judgeTrial(now unit.Instant, c *conn, slice *chunk.Slice, progress bool) {
	a := n.feedSearch.attemptOn(c)
	if a == nil || a.granted == 0 {
		return
	}
	store := &n.player.Store
	stillFed := now.Sub(n.up.progressAt) < n.tuning.Silence && c.feed.head > store.Head()
	if progress || (n.feedSearch.intent < wire.Rescue || stillFed) && store.Tip().Time.Sub(slice.Time) < closeEnough {
		n.adopt(now, c)
	}
}

func (n *Node) feedAnswered(now unit.Instant, a *attempt, m *wire.Reply) {
	s, c := &n.feedSearch, a.conn
	switch {
	case m.Answer != wire.Granted:
		n.counters.Refusals++
		if m.Answer == wire.Stale && n.up.trouble == starved {
			s.queue = s.queue[:0] // others have nothing newer either: hold still
		} else if s.intent != wire.Climb {
			n.consider(s, m.Offers...)
		}
		n.abandon(now, s, c)
	case m.Beat == nil || !n.validPath(c, m.Beat.Path):
		n.hangUp(now, c)
	default:
		c.feed.beat, c.feed.swap, a.granted = m.Beat, m.Swap, now
		// A newcomer has nothing to lose, and nobody has newer data than the origin.
		if s.intent == wire.Join || c.peer.ID == n.asking.originID && n.up.trouble != healthy {
			n.adopt(now, c)
		}
	}
}

// adopt makes c the parent, and only then lets the old one go.
func (n *Node) adopt(now unit.Instant, c *conn) {
	s, old, trouble := &n.feedSearch, n.up.parent, n.up.trouble
	if n.up.last.ID != 0 {
		n.countMove(s.intent)
	}
	if trouble != healthy || n.up.urgent {
		n.place.calmUntil = now.Add(calmFor)
	}
	s.forget(c)
	if n.standby == c {
		n.standby = nil
	}
	n.up.parent, n.up.last, n.up.urgent = c, c.peer.Contact, false
	n.up.watch = watch{patience: n.up.patience, since: now}
	n.up.refuges.clear()
	n.endSearch(now, s)
	s.rest, s.restAt = 0, 0
	// Whoever gives way to this node gets a slot here, or else the one that this node leaves.
	adopts := c.feed.swap && n.staying() < n.slots()
	if adopts {
		n.heldUntil = now.Add(holdSlotFor)
	}
	if old != nil {
		if trouble == stuck || trouble == slow {
			n.up.shunned.add(old.peer.ID, now.Add(shunFor))
		}
		n.hangUpWith(now, old, &wire.Bye{Failed: trouble == stuck, Swap: c.feed.swap && !adopts})
	}
	n.promote.restUntil = now.Add(restAfterMove)
	n.onBeat(now, c, c.feed.beat)
	if n.standby != nil {
		n.attach(now, n.standby, wire.Standby)
	}
	n.standbySearch.restAt = 0
	n.roundAt = now
}

func (n *Node) countMove(intent wire.Intent) {
	n.counters.Moves++
	switch intent {
	case wire.Climb:
		n.counters.Climbs++
	case wire.Displaced:
		n.counters.Displaced++
	default:
		n.counters.Rescues++
	}
}

// reportAll reports to the parent, and to any candidate that is on trial.
func (n *Node) reportAll(now unit.Instant) {
	n.up.shunned.expire(now)
	if c := n.up.parent; c != nil {
		c.feed.DropBefore(n.player.Store.Head())
		n.report(now, c, n.summary(now))
	}
	for _, a := range n.feedSearch.attempts {
		if a.granted != 0 {
			n.report(now, a.conn, nil)
		}
	}
}

func (n *Node) report(now unit.Instant, c *conn, summary *wire.Summary) {
	c.feed.reportedAt = now
	c.feed.got, c.feed.lost = c.Counts()
	n.send(now, c, &wire.Report{Feedback: c.Feedback(now), Head: n.player.Want(now), Nacks: c.feed.Nacks(now), Summary: summary})
}

func (n *Node) sendNacks(now unit.Instant) unit.Instant {
	next := n.nack(now, n.up.parent)
	for _, a := range n.feedSearch.attempts {
		next = min(next, n.nack(now, a.conn))
	}
	return next
}

func (n *Node) nack(now unit.Instant, c *conn) unit.Instant {
	if c == nil || c.feed == nil {
		return unit.Never
	}
	if now >= c.feed.NackDue() {
		n.report(now, c, nil)
	}
	return c.feed.NackDue()
}
