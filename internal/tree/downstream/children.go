package downstream

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tree/promotion"
	"umbra/internal/tuning"
)

// child is a peer that this node feeds.
type child struct {
	link    *link
	seat    uint16 // its number among its siblings, for routes
	since   unit.Instant
	rank    wire.Rank
	summary *wire.Summary // nil until it has settled here

	// The sender's state.
	out      lane.Sender
	path     lane.Path
	outage   lane.Outage
	order    int32         // its place in the list when the children were last lined up
	ticket   uint32        // of its spot in a lineup
	handicap time.Duration // how much later than its slices' own time it is served
	servedAt unit.Instant  // when it was last sent data
	easedAt  unit.Instant  // when the handicap was last lowered

	// The child is suspect from when it has missed reports, or one of its orphans says that it has failed, until it is next heard.
	// It keeps its slot against joiners, in case it was only frozen, but not against viewers that have lost their parent.
	suspectAt unit.Instant

	// The mover's state.
	leaveBy   unit.Instant // zero unless it has been asked to move, or is about to be
	borrowed  bool         // it was taken on credit, which the relay still needs
	urgent    bool         // the upload does not feed it, so it soon gets only what the others leave
	intent    wire.Intent
	oldParent wire.Offer
	victim    *child // the sibling whose place it takes
	adopts    bool   // it had no place, and will feed its victim
	displaced bool   // the victim has been told
	trial     bool   // it is a joiner that adopts, and its victim has not gone
	// failedMoves counts the joiners that it could not move below.
	failedMoves int

	audit audit
	told  lastHeartbeat
}

func (ch *child) id() identity.ID { return ch.link.Peer.ID }

func (ch *child) suspect() bool { return ch.suspectAt > ch.link.HeardAt }

// dormant reports whether the child has missed its reports. It is sent nothing but pulses then, because it may have left.
func (ch *child) dormant(now unit.Instant) bool {
	return now.Sub(ch.link.HeardAt) > tuning.SuspectAfter+tuning.Distance(ch.link.RTT)
}

func (ch *child) leaving() bool { return ch.leaveBy != 0 }

// overdue reports whether the child has had half its time to go. It then gets only what the others leave.
func (ch *child) overdue(now unit.Instant) bool {
	return ch.urgent && ch.leaveBy.Sub(now) < tuning.MoveTime/2
}

// staying reports whether the child takes up a slot for good.
func (ch *child) staying() bool { return !ch.leaving() && !ch.suspect() }

// releaseVictim lets the sibling stay whose place the child was to take.
func (ch *child) releaseVictim() {
	if ch.victim != nil && !ch.victim.urgent {
		ch.victim.leaveBy = 0
	}
	ch.victim = nil
}

// releaseVictims counts again each child that was to make way for a newcomer which has failed, and that has not been told.
func (cs *Children) releaseVictims() {
	for _, ch := range cs.list {
		if !ch.displaced && !ch.staying() {
			ch.releaseVictim()
		}
	}
}

// bringsRoom reports whether the child came in need with slots for several others. The leaves can move to it, but not it to them.
func (ch *child) bringsRoom() bool { return ch.intent == wire.Need && ch.rank.Slots > 2 }

// counts reports whether the child's subtree is part of this node's.
func (ch *child) counts() bool { return ch.summary != nil && !ch.suspect() }

// movable reports whether the child can be asked to move to the given peer.
func (ch *child) movable(to *wire.Contact) bool {
	return ch.summary != nil && !ch.trial && nat.Compatible(&ch.link.Peer.Contact, to)
}

// Children are the peers that a node feeds, and the slots that they leave.
type Children struct {
	node *local.Node
	list []*child // largest subtree first

	backloggedUntil      unit.Instant // the headroom is needed by a child that is catching up
	heldUntil            unit.Instant // one slot is kept for a displaced peer
	neededUntil          unit.Instant // one slot is kept for a viewer in need that was refused
	lateSince, lateUntil unit.Instant // a child is late, and the free slots are what it catches up with
	helpUntil            unit.Instant // and its own line could carry the stream
	// After the upload has failed, only the slots that it then fed go to joiners until doubtedUntil. The rest are for viewers in need.
	delivered    int
	doubtedUntil unit.Instant
	displacedAt  unit.Instant // when a child last had to give way
	distrusted   local.Blocklist
	triedInVain  local.Blocklist // joiners whose trial has failed
	waryUntil    unit.Instant    // one has failed lately
	resting      bool            // and the children have yet to make up for it
	awaited      awaited

	leafDelay   time.Duration // how far a leaf may fall behind this node
	steadySince unit.Instant  // the tree has been full since then, and the children have kept up
}

// Len returns the number of children, those that are leaving included.
func (cs *Children) Len() int { return len(cs.list) }

// Staying returns the number of children that are neither leaving nor thought to have failed.
func (cs *Children) Staying() int { return cs.count((*child).staying) }

func (cs *Children) count(match func(*child) bool) (count int) {
	for _, ch := range cs.list {
		if match(ch) {
			count++
		}
	}
	return count
}

func (cs *Children) backlogged(now unit.Instant) bool { return now < cs.backloggedUntil }

// FullLoad returns the connections to the children, and whether they keep up and take all the slots, or many of them.
func (cs *Children) FullLoad(now unit.Instant) (conns []*conn.Conn, full bool) {
	for _, ch := range cs.list {
		conns = append(conns, ch.link.Conn)
	}
	return conns, cs.Staying() == cs.Len() && cs.Len() >= min(cs.node.Slots(), tuning.ProbedSlots/2+cs.node.Slots()/4) && !cs.backlogged(now)
}

// HoldSlot keeps a slot for a moment, for a displaced peer that is on its way.
func (cs *Children) HoldSlot(now unit.Instant) { cs.heldUntil = now.Add(tuning.HoldSlotFor) }

// noteUpload keeps joiners off the slots that an upload has lately failed to feed.
func (cs *Children) noteUpload(now unit.Instant) {
	n := cs.node
	if fed := n.MostFed(); n.Uplink.Reduced() && float64(fed) < tuning.DoubtBelow*float64(cs.Len()) {
		if now >= cs.doubtedUntil || fed < cs.delivered {
			cs.delivered = fed
		}
		cs.doubtedUntil = now.Add(tuning.DoubtUploadFor)
	}
}

// free returns the slots that joiners and climbers may have.
func (cs *Children) free(now unit.Instant) int { return max(0, cs.unused(now)-cs.missing(now)) }

// unused also counts the slots that are kept for missing viewers. One that has lost its parent, or is losing the stream there, may have those.
func (cs *Children) unused(now unit.Instant) int {
	free := cs.node.Slots() - len(cs.list)
	if cs.backlogged(now) {
		free = min(free, max(1, cs.node.UsualSlots())-len(cs.list))
	}
	if now < cs.doubtedUntil {
		free = min(free, cs.delivered-cs.Staying())
	}
	if now < max(cs.heldUntil, cs.neededUntil) {
		free--
	}
	return free
}

// room returns the slots that an orphan may have.
func (cs *Children) room() int { return cs.node.SafeSlots() - cs.Staying() }

// overbooked reports whether the children, with those that are leaving, need more than the uplink carries.
func (cs *Children) overbooked() bool {
	return len(cs.list) > cs.node.SafeSlots() && len(cs.list)-cs.count((*child).suspect) > cs.node.SafeSlots()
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
func (cs *Children) weakest(match func(*child) bool) (weakest *child) {
	for _, ch := range cs.list {
		if ch.staying() && match(ch) && (weakest == nil || promotion.Compare(&ch.rank, &weakest.rank) < 0) {
			weakest = ch
		}
	}
	return weakest
}

// firstToGo returns the staying child that gives way first, among those that match, or nil. This is the one order
// for that: a child on trial or a leaf on credit goes first, then the newest leaf, and then the smallest subtree.
func (cs *Children) firstToGo(match func(*child) bool) *child {
	return cs.lightest(func(ch *child) bool { return ch.staying() && match(ch) })
}

// lightest is firstToGo among all the children, those that are leaving included.
func (cs *Children) lightest(match func(*child) bool) (first *child) {
	size := func(ch *child) uint32 {
		if ch.adopts && ch.victim != nil { // it brings the room that is lacking
			return ch.rank.Size + ch.victim.rank.Size
		}
		if ch.bringsRoom() {
			return max(2, ch.rank.Size)
		}
		if ch.summary == nil && ch.intent < wire.Displaced || ch.borrowed && ch.leaf() {
			return 0
		}
		return ch.rank.Size
	}
	for _, ch := range cs.list {
		if match(ch) && (first == nil || cmp.Or(cmp.Compare(size(ch), size(first)), cmp.Compare(ch.rank.Age, first.rank.Age), cmp.Compare(first.since, ch.since)) < 0) {
			first = ch
		}
	}
	return first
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
		return pick(func(ch *child) bool { return ch.summary != nil })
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

func (cs *Children) inSeat(seat uint16) *child {
	if i := slices.IndexFunc(cs.list, func(ch *child) bool { return ch.seat == seat }); i >= 0 {
		return cs.list[i]
	}
	return nil
}

func (cs *Children) add(now unit.Instant, ch *child) {
	for ch.seat = 1; cs.inSeat(ch.seat) != nil; {
		ch.seat++
	}
	ch.link.child, ch.link.client = ch, 0
	if ch.intent == wire.Displaced {
		cs.heldUntil = 0
	}
	cs.list = append(cs.list, ch)
	cs.sort()
	cs.noteBacklog(now)
	if ch.borrowed && ch.rank.Size > 1 {
		cs.displacedAt = now
	}
	if ch.victim != nil {
		ch.victim.leaveBy, cs.displacedAt = now.Add(tuning.MoveTime), now
	}
}

func (cs *Children) sort() {
	slices.SortStableFunc(cs.list, func(a, b *child) int { return cmp.Compare(b.rank.Size, a.rank.Size) })
}

func (cs *Children) remove(gone *child) {
	gone.link.child = nil
	cs.list = slices.DeleteFunc(cs.list, func(ch *child) bool { return ch == gone })
	gone.releaseVictim()
	for _, ch := range cs.list {
		if ch.victim == gone {
			ch.victim, ch.trial = nil, false
		}
	}
}

// noteBacklog looks for a child that is far behind this node, and so close to losing chunks. Its
// handicap wears off, so that its siblings fall a little behind and it catches up that much sooner.
// A newcomer's first chunk does not count, nor does a child that its own downlink holds back.
func (cs *Children) noteBacklog(now unit.Instant) {
	store := cs.node.Store
	for _, ch := range cs.list {
		limit := tuning.PriorityBacklog
		if ch.rank.Size <= 1 {
			limit *= 2
		}
		if next := ch.out.Next(store); next != nil && ch.staying() && !ch.path.Limited(now) && store.Behind(next) > limit {
			cs.backloggedUntil = now.Add(tuning.BacklogLingers)
			ch.handicap -= time.Duration(tuning.CatchUpRate * float64(min(now.Sub(ch.easedAt), tuning.SlowRound)))
			ch.easedAt = now
		}
	}
}

// noteLateChild looks for a child that trails the origin by much, whatever the cause. The node itself trails it by own.
func (cs *Children) noteLateChild(now unit.Instant, own time.Duration) {
	store := cs.node.Store
	late := func(ch *child) bool {
		return ch.counts() && now.Sub(ch.since) > tuning.LateChildAfter && own+store.Behind(store.From(ch.out.Head())) > tuning.LateChild
	}
	if !cs.node.Position.Tight || !slices.ContainsFunc(cs.list, late) {
		return
	}
	if now >= cs.lateUntil {
		cs.lateSince = now
	}
	cs.lateUntil = now.Add(tuning.LateChildLingers)
	if slices.ContainsFunc(cs.list, func(ch *child) bool { return late(ch) && !cs.beyondHelp(now, ch) }) {
		cs.helpUntil = cs.lateUntil
	}
}

// beyondHelp reports whether a child's own line cannot carry the stream. A fault in this node's uplink would look the same, so that must be sound.
func (cs *Children) beyondHelp(now unit.Instant, ch *child) bool {
	return ch.path.TooNarrow(now) && ch.rank.Size <= 1 && !cs.node.Uplink.Reduced()
}

// catchingUp reports whether a child is late, and has not been for so long that it will stay so. It then needs all the spare upload.
func (cs *Children) catchingUp(now unit.Instant) bool {
	return now < cs.lateUntil && now.Sub(cs.lateSince) < tuning.LateChildKeepsAll
}

// keptForLate reports whether the next free slot is kept from joiners without upload, for a late child to catch up with.
func (cs *Children) keptForLate(now unit.Instant) bool {
	return cs.catchingUp(now) || now < cs.helpUntil && cs.free(now) <= tuning.LateChildSlots
}

// ChildStatus describes one child.
type ChildStatus struct {
	Peer   identity.ID
	Size   int // of its subtree
	Slots  int
	Upload unit.Rate
	RTT    time.Duration

	// Only an origin gives these, from the child's last summary, once there is one.
	Subtree  wire.Totals
	Climbers []wire.Climber
}

// Status describes the children, largest subtree first.
func (cs *Children) Status() (children []ChildStatus) {
	for _, ch := range cs.list {
		s := ChildStatus{Peer: ch.id(), Size: int(ch.rank.Size), Slots: int(ch.rank.Slots), Upload: ch.rank.Upload, RTT: ch.link.RTT}
		if cs.node.Position.IsRoot() && ch.summary != nil {
			s.Subtree, s.Climbers = ch.summary.Totals, slices.Clone(ch.summary.Climbers)
		}
		children = append(children, s)
	}
	return children
}
