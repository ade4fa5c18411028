package downstream

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/promotion"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// child is a peer that this node feeds.
type child struct {
	lease   ledger.Lease
	link    *link
	label   uint16 // its number among its siblings, for routes
	rank    wire.Rank
	summary *wire.Summary    // nil until it has settled here
	waiters *waitlist.Branch // nil until it has told of any

	// The scheduler's state.
	out      lane.Sender
	path     lane.Path
	outage   lane.Outage
	order    int32         // its place in the list when the children were last lined up
	ticket   uint32        // of its spot in a lineup
	handicap time.Duration // how much later than its slices' own time it is served
	servedAt unit.Instant  // when it was last sent data
	easedAt  unit.Instant  // when the handicap was last lowered

	// How it came here.
	intent    wire.Intent
	oldParent wire.Offer
	// failedMoves counts the joiners that it could not move below.
	failedMoves int

	hollowUntil unit.Instant // it is looking back, and needs no video

	audit audit
	told  lastHeartbeat
}

func (ch *child) id() identity.ID { return ch.link.Peer.ID }

// suspect reports whether the child has missed reports, or one of its orphans has said that it failed, since it was last heard.
func (ch *child) suspect() bool { return ch.lease.Silent() }

// dormant reports whether the child has missed its reports. It is sent nothing but pulses then, because it may have left.
func (ch *child) dormant(now unit.Instant) bool {
	return now.Sub(ch.link.HeardAt) > tuning.SuspectAfter+tuning.Distance(ch.link.RTT)
}

// staying reports whether the child takes up a slot for good.
func (ch *child) staying() bool { return ch.lease.Stays() }

// onTrial reports whether the child is a joiner that has come for another's place, and may not play yet.
func (ch *child) onTrial() bool { return ch.lease.Rank().Claim == ledger.Joining }

func (ch *child) leaf() bool { return ch.lease.Rank().Leaf() }

// settled reports whether the child has chosen this parent, and has a place of its own.
func (ch *child) settled() bool {
	return ch.summary != nil && !ch.onTrial() && ch.lease.Predecessor() == nil
}

// counts reports whether the child's subtree is part of this node's.
func (ch *child) counts() bool { return ch.summary != nil && !ch.suspect() }

// movable reports whether the child can be asked to move to the given peer.
func (ch *child) movable(to *wire.Contact) bool {
	return ch.settled() && nat.Compatible(&ch.link.Peer.Contact, to)
}

// Children are the peers that a node feeds, and the slots that they leave.
type Children struct {
	node            *local.Node
	list            []*child    // largest subtree first
	labels          []*child    // by label, less one; nil where that is free
	looks           unit.Bucket // one byte for each child that requests have had it look at
	looksForWaiters unit.Bucket // the same, for openings

	backloggedUntil          unit.Instant // the headroom is needed by a child that is catching up
	promises                 []promise
	neededSince, neededUntil unit.Instant // one slot is kept for a viewer in need that was refused
	lateSince, lateUntil     unit.Instant // a child is late, and the free slots are what it catches up with
	// After the upload has failed, only the slots that it then fed go to joiners until doubtedUntil. The rest are for viewers in need.
	delivered    int
	doubtedUntil unit.Instant
	displacedAt  unit.Instant // when a child last had to give way
	collapse     collapse
	distrusted   local.Blocklist
	waryUntil    unit.Instant // a trial has failed lately
	awaited      awaited
	away         away
	tickets      *permit.Tickets // nil unless the node has been an origin

	phonesBelow bool          // some in the subtree, which includes this node, have children
	leafDelay   time.Duration // how far a leaf may fall behind this node
	steadySince unit.Instant  // the tree has been full since then, and the children have kept up
}

// Len returns the number of children, those that are leaving included.
func (cs *Children) Len() int { return len(cs.list) }

// Staying returns the number of children that are neither leaving nor thought to have failed.
func (cs *Children) Staying() int { return cs.node.Account.Staying() }

func (cs *Children) count(match func(*child) bool) (count int) {
	for _, ch := range cs.list {
		if match(ch) {
			count++
		}
	}
	return count
}

// FullLoad returns the connections to the children, and whether they keep up and take all the slots, or many of them.
func (cs *Children) FullLoad(now unit.Instant) (conns []*conn.Conn, full bool) {
	for _, ch := range cs.list {
		conns = append(conns, ch.link.Conn)
	}
	return conns, cs.Staying() == cs.Len() && cs.Len() >= min(cs.node.Slots(), tuning.ProbedSlots/2+cs.node.Slots()/4) && !cs.backlogged(now)
}

// mayDisplace reports whether a child may be made to give way to a better peer. For a moment that
// takes one more feed, and when room is short there is little headroom to make the time up with.
func (cs *Children) mayDisplace(now unit.Instant) bool {
	p, pause := &cs.node.Position, tuning.TightDisplaceEvery/time.Duration(max(1, cs.node.Slots()/2))
	return now >= p.CalmUntil && !cs.backlogged(now) && (!p.Tight || now.Sub(cs.displacedAt) > pause)
}

// movesAtOnce returns how many children may be on their way out while their successors are already fed.
func (cs *Children) movesAtOnce() int { return max(1, cs.node.Slots()/tuning.SlotsPerMove) }

// weakest returns the staying child with the least claim to its place among those that match, or nil.
func (cs *Children) weakest(match func(*child) bool) *child { return group(cs.list).weakest(match) }

func (g group) weakest(match func(*child) bool) (weakest *child) {
	for _, ch := range g {
		if ch.staying() && match(ch) && (weakest == nil || promotion.Compare(&ch.rank, &weakest.rank) < 0) {
			weakest = ch
		}
	}
	return weakest
}

// firstToGo returns the staying child with the lowest rank among those that match, or nil.
func (cs *Children) firstToGo(match func(*child) bool) *child { return group(cs.list).firstToGo(match) }

// group is some of a node's children.
type group []*child

func (g group) firstToGo(match func(*child) bool) (first *child) {
	for _, ch := range g {
		if ch.staying() && match(ch) && (first == nil || ledger.Compare(&ch.lease, &first.lease) < 0) {
			first = ch
		}
	}
	return first
}

// predecessor returns the sibling whose place a child is taking, or nil.
func (cs *Children) predecessor(ch *child) *child { return cs.holderOf(ch.lease.Predecessor()) }

// holderOf returns nil for nil.
func (cs *Children) holderOf(lease *ledger.Lease) *child {
	if lease == nil {
		return nil
	}
	return cs.labelled(lease.Label)
}

// named returns the child with an ID, or nil.
func (cs *Children) named(id identity.ID) *child {
	c := cs.node.Conns.FindFrom(id, func(c *conn.Conn) bool {
		l, ok := c.Role.(*link)
		return ok && l.child != nil
	})
	if c == nil {
		return nil
	}
	return c.Role.(*link).child
}

// weakestMovable chooses among those that have failed to move least often, because the fault may have been theirs.
func (cs *Children) weakestMovable(to *wire.Contact) *child {
	fewest := math.MaxInt
	for _, ch := range cs.list {
		if ch.staying() && ch.movable(to) {
			fewest = min(fewest, ch.failedMoves)
		}
	}
	return cs.weakest(func(ch *child) bool { return ch.failedMoves == fewest && ch.movable(to) })
}

// easiest returns the child that pick chooses among those that can move to any relay, or nil. If that would move a large subtree, a child
// that reaches only open relays may be chosen too. Otherwise such leaves would in time take all the slots at the top of the tree.
func easiest(pick func(match func(*child) bool) *child) *child {
	ch := pick(func(ch *child) bool { return ch.movable(&nat.AnyHome) })
	if ch != nil && ch.rank.Size >= tuning.LargeSubtree {
		return pick((*child).settled)
	}
	return ch
}

// fromRandom returns all children, beginning with a random one.
func (cs *Children) fromRandom() iter.Seq[*child] {
	return func(yield func(*child) bool) {
		if len(cs.list) == 0 {
			return
		}
		start := cs.node.Rand.IntN(len(cs.list))
		for i := range cs.list {
			if !yield(cs.list[(start+i)%len(cs.list)]) {
				return
			}
		}
	}
}

func (cs *Children) labelled(label uint16) *child {
	if label == 0 || int(label) > len(cs.labels) {
		return nil
	}
	return cs.labels[label-1]
}

func (cs *Children) add(now unit.Instant, ch *child) {
	free := len(cs.labels)
	if free == len(cs.list) {
		cs.labels = append(cs.labels, nil)
	} else {
		free = slices.Index(cs.labels, nil)
	}
	cs.labels[free], ch.label, ch.lease.Label = ch, uint16(free+1), uint16(free+1)
	ch.link.child, ch.link.client = ch, 0
	if i := cs.promisedTo(ch.id(), ch.intent); i >= 0 {
		cs.promises = slices.Delete(cs.promises, i, i+1)
	}
	if cs.many() { // the next round sorts the others
		at := sort.Search(len(cs.list), func(i int) bool { return cs.list[i].rank.Size < ch.rank.Size })
		cs.list = slices.Insert(cs.list, at, ch)
		cs.noteBacklog(now, group{ch})
		return
	}
	cs.list = append(cs.list, ch)
	cs.sort()
	cs.noteBacklog(now, cs.list)
}

func (cs *Children) sort() {
	slices.SortStableFunc(cs.list, func(a, b *child) int { return cmp.Compare(b.rank.Size, a.rank.Size) })
}

func (cs *Children) remove(gone *child) {
	gone.link.child = nil
	i := slices.Index(cs.list, gone)
	cs.list, cs.labels[gone.label-1] = slices.Delete(cs.list, i, i+1), nil
	gone.lease.End()
}

// ChildStatus describes one child.
type ChildStatus struct {
	Peer   identity.ID
	Size   int // of its subtree
	Slots  int
	Upload unit.Rate
	RTT    time.Duration

	// Summary is the child's last, and is not to be changed. Only an origin gives it, once there is one.
	Summary *wire.Summary
}

// Status describes the children, largest subtree first.
func (cs *Children) Status() (children []ChildStatus) {
	children = slices.Grow(children, len(cs.list))
	for _, ch := range cs.list {
		s := ChildStatus{Peer: ch.id(), Size: int(ch.rank.Size), Slots: int(ch.rank.Slots), Upload: ch.rank.Upload, RTT: ch.link.RTT}
		if cs.node.Position.IsRoot() {
			s.Summary = ch.summary
		}
		children = append(children, s)
	}
	return children
}
