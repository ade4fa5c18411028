package building

import (
	"cmp"
	"math"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

// placeCost is what a child takes from the local budget. A screen's processor runs out before its network does, so both pictures cost alike.
const placeCost = unit.Mbps

// family is a screen's place in the indoor tree: its parent, and the children that hold leases on its local budget.
// A screen without a parent is a head.
type family struct {
	s       *Screen
	parent  *neighbour
	asked   *neighbour // for a place, at askedAt
	askedAt unit.Instant
	path    []identity.Tag
	home    identity.Tag // the head that the screen was below when it last lost its parent

	children []*neighbour
	account  *ledger.Account // nil until the first child
	heir     *neighbour

	// Of the subtree, as of the last update.
	size, height int
	best         wire.Vacancy
	// standing says that the screen keeps itself listed in the directory.
	standing bool
	doors    map[*neighbour]uint8
}

func (f *family) onHello(now unit.Instant, n *neighbour) {
	m := n.said
	fits := m.Grants && m.Depth < wire.MaxIndoorDepth && !slices.Contains(m.Path, f.s.node.ID.Tag())
	switch {
	case n == f.asked && fits && attracts(&m.Door, new(f.s.door())):
		f.asked = nil
		f.s.housed(now)
		f.follow(n)
	case n == f.asked && !f.s.suits(&m.Door):
		f.asked = nil
	case n == f.parent && fits:
		f.follow(n)
	case n == f.parent:
		n.refusedAt = now.Add(unit.Jitter(f.s.rand, tuning.GrantTime)) // two that have chosen each other must not do so again
		f.leave(now)
	}
	if !m.Asks {
		f.release(n)
	} else if n.lease == nil && f.admits(n) {
		f.grant(now, n)
	}
}

func (f *family) follow(parent *neighbour) {
	f.parent, f.s.heir = parent, parent.said.Heir == f.s.node.ID
	f.s.downlink = parent.said.Downlink
	if !slices.Equal(f.path[:len(f.path)-1], parent.said.Path) {
		f.path = append(slices.Clip(parent.said.Path), f.s.node.ID.Tag())
	}
}

// leave makes the screen the head of its own subtree.
func (f *family) leave(now unit.Instant) {
	lost := f.parent.id
	f.home = f.parent.said.Head.Tag
	if f.parent.said.SlowLine && f.s.feeds[chunk.Full].HasSmall {
		f.s.slowUntil, f.s.unproven = now.Add(tuning.SlowLineInherited), f.parent.said.Unproven
	}
	f.parent, f.path = nil, []identity.Tag{f.s.node.ID.Tag()}
	f.s.orphaned(now, lost)
}

// part ends whatever the screen has to do with a neighbour.
func (f *family) part(now unit.Instant, n *neighbour) {
	f.release(n)
	if n == f.asked {
		f.asked = nil
	}
	if n == f.parent {
		f.leave(now)
	}
}

// admits keeps the last place for a screen that brings places, so that phones cannot stop the tree from growing.
func (f *family) admits(n *neighbour) bool {
	door := f.s.door()
	return takes(vacancyAt(&door), n.said.BestBelow) && !slices.Contains(f.path, n.id.Tag())
}

// takes reports whether a place is open to a subtree that has the given place of its own.
func takes(place, own wire.Vacancy) bool {
	return place < onlyLast || place != noVacancy && own != noVacancy
}

func (f *family) grant(now unit.Instant, n *neighbour) {
	if f.account == nil {
		f.account, f.doors = new(ledger.Ledger).Open(), map[*neighbour]uint8{}
		f.account.Cost = placeCost
	}
	n.lease = &ledger.Lease{MoveTime: tuning.ImproveEvery}
	f.account.Grant(now, n.lease, ledger.Rank{Claim: ledger.Plain, Size: int(n.said.Size)}, ledger.InBudget, nil)
	f.children = append(f.children, n)
}

func (f *family) release(n *neighbour) {
	if n.lease == nil {
		return
	}
	n.lease.End()
	n.lease, f.children = nil, slices.DeleteFunc(f.children, func(child *neighbour) bool { return child == n })
	if f.heir == n {
		f.heir = nil
	}
}

// update sums up the subtree, and decides what to tell the children.
func (f *family) update(now unit.Instant) {
	for f.s.places == 0 && len(f.children) > 0 {
		f.release(f.children[0])
	}
	f.size, f.height = 1, 0
	below := noVacancy
	for _, child := range f.children {
		m := child.said
		f.size, f.height, below = f.size+int(m.Size), max(f.height, 1+int(m.Height)), min(below, m.BestBelow)
		child.lease.Rerank(int(m.Size), int(m.Spare), now.Sub(child.lease.Since()), false)
	}
	f.size, f.height = min(f.size, math.MaxUint16), min(f.height, wire.MaxIndoorDepth)
	own := vacancyAt(new(f.s.door()))
	f.best = min(own, below)
	if len(f.children) > 0 {
		f.account.Ledger.Budget = ledger.Budget{Rate: placeCost * unit.Rate(f.s.places), Most: f.s.places}
		f.account.Ledger.Settle(now)
	}
	f.nameHeir()
	f.shareDoors(own <= below && own != noVacancy)
}

// nameHeir chooses the child that has the most places for its siblings. It keeps its choice, because an heir books a standby outside.
func (f *family) nameHeir() {
	if f.parent != nil || f.heir != nil && f.heir.said.BestBelow == noVacancy {
		f.heir = nil
	}
	if f.parent != nil || f.s.seeking() || f.heir != nil || len(f.children) == 0 {
		return
	}
	best := slices.MaxFunc(f.children, func(a, b *neighbour) int { return cmp.Compare(a.said.Spare, b.said.Spare) })
	if best.said.Spare > 0 {
		f.heir = best
	}
}

// parentsHeir returns the sibling that would replace the head, or zero.
func (f *family) parentsHeir() identity.ID {
	if f.parent == nil || f.s.heir {
		return identity.ID{}
	}
	return f.parent.said.Heir
}

// shareDoors decides who keeps itself listed: a few screens, where the best places are. So a building's traffic with the directory does not grow with its size.
func (f *family) shareDoors(hasBest bool) {
	doors := min(f.size/tuning.ScreensPerDoor, tuning.MostDoors)
	if f.parent != nil {
		doors = min(int(f.parent.said.Doors), tuning.MostDoors)
	}
	f.standing = doors > 0 && hasBest || (f.parent == nil || f.s.heir) && f.s.head().Screens >= tuning.ScreensPerDoor
	if hasBest {
		doors--
	}
	clear(f.doors)
	slices.SortStableFunc(f.children, func(a, b *neighbour) int { return cmp.Compare(a.said.BestBelow, b.said.BestBelow) })
	vacant := f.children
	if full := slices.IndexFunc(vacant, func(n *neighbour) bool { return n.said.BestBelow == noVacancy }); full >= 0 {
		vacant = vacant[:full]
	}
	for i := 0; i < doors && len(vacant) > 0; i++ {
		f.doors[vacant[i%len(vacant)]]++
	}
}

// hello returns what the screen tells every neighbour.
func (f *family) hello() wire.Hello {
	s := f.s
	m := wire.Hello{Door: s.door(), Path: f.path, Sound: s.sound(), Downlink: s.downlink, SlowLine: s.slowUntil != 0 || s.feeds[chunk.Full].SlowLine, Size: uint16(f.size), Height: uint8(f.height), BestBelow: f.best, Best: f.best}
	m.Unproven = s.inheritsUnproven() || s.feeds[chunk.Full].Unproven
	m.WantsSmall = s.choosesSmall() || s.OwesSmall()
	for picture := range s.feeds {
		m.Flowing[picture], m.Tips[picture] = s.feeds[picture].Flowing, s.feeds[picture].Tip
	}
	if f.parent != nil {
		m.Best, m.SlowLine, m.Unproven = f.parent.said.Best, f.parent.said.SlowLine, f.parent.said.Unproven
	}
	return m
}

func (f *family) helloTo(n *neighbour, m wire.Hello) wire.Hello {
	m.Greets, m.Keeps, m.Asks = n.said == nil, n.id == f.parentsHeir(), n == f.parent || n == f.asked
	if n.lease != nil {
		m.Grants, m.Move, m.Doors = true, n.lease.MustGo() && n != f.heir, f.doors[n]
	}
	if n.lease != nil && f.heir != nil {
		m.Heir = f.heir.id
	}
	return m
}
