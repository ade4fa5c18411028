package wire

import (
	"math"
	"net/netip"
	"time"
)

// Route leads from a peer to one of its descendants: the label of each child on
// the way, first in the low bits. Zero is the peer itself.
type Route uint64

// A label is written in digits of digitBits, lowest first. Each but the last has the bit moreDigits. Only a very fast relay needs more than one.
const (
	digitBits  = 6
	moreDigits = 1 << (digitBits - 1)
	maxDigits  = 10
)

// MaxLabel is the highest label, which takes three digits; the lowest is 1.
const MaxLabel = moreDigits*moreDigits*moreDigits - 1

// Through returns the route from the parent of the peer that r starts at, which
// has the label. It fails if the route does not fit, which ten low labels do.
func (r Route) Through(label uint16) (Route, bool) {
	digit, fits := Route(label%moreDigits), true
	if label >= moreDigits {
		r, fits = r.Through(label / moreDigits)
		digit |= moreDigits
	}
	return r<<digitBits | digit, fits && r>>((maxDigits-1)*digitBits) == 0
}

// Next returns the first label on r, and the route from there.
func (r Route) Next() (uint16, Route) {
	low, rest := uint16(r%moreDigits), r>>digitBits
	if r&moreDigits == 0 {
		return low, rest
	}
	high, rest := rest.Next()
	return high*moreDigits + low, rest
}

// Climber is a peer that would like a higher place.
type Climber struct {
	Route Route
	Depth uint8
	Rank  Rank
}

func (m *Climber) code(c *coder) {
	c.record(short, func(c *coder) {
		u64(c, &m.Route)
		u8(c, &m.Depth)
		m.Rank.code(c)
	})
}

// Place is a relay's least deserved slot.
type Place struct {
	Offer
	Holder Rank
}

func (m *Place) code(c *coder) {
	c.record(short, func(c *coder) {
		m.Offer.code(c)
		m.Holder.code(c)
	})
}

// Entry is an open peer that has permits to hand out.
type Entry struct {
	Addr netip.AddrPort
	Room uint8 // joiners that it could take in the next second
}

func (m *Entry) code(c *coder) {
	c.addr(&m.Addr)
	u8(c, &m.Room)
}

// Bounds on a Summary's lists. A sender also keeps the whole within a datagram.
const (
	MaxLevels        = 6
	MaxFallbacks     = 3
	MaxFreeList      = 40
	MaxListedEntries = 3
)

// MaxCount bounds what a child can claim of its subtree, so that sums cannot overflow.
const MaxCount = 1 << 22

// Totals are figures for a whole subtree.
type Totals struct {
	Size        uint32 // peers
	Slots       uint32 // at the usual fill
	Safe        uint32 // slots when room is short
	Behind      uint32 // peers that report that they are behind
	Depths      uint32 // sum of the peers' depths
	MaxDepth    uint8
	LagSum      time.Duration // of the peers' newest chunks
	MaxLag      time.Duration
	Widest      uint32 // the most children that one viewer has
	Classes     ByClass[ClassTotals]
	BelowPhones uint16 // peers whose parent is one; it stops at the most that fits, as the reserve does
}

// Add adds a child's figures.
func (m *Totals) Add(child *Totals) {
	add := func(sum *uint32, more uint32) { *sum = min(*sum+more, MaxCount) }
	add(&m.Size, child.Size)
	add(&m.Slots, child.Slots)
	add(&m.Safe, child.Safe)
	add(&m.Behind, min(child.Behind, child.Size))
	m.Depths, m.MaxDepth = m.Depths+child.Depths, max(m.MaxDepth, child.MaxDepth)
	m.LagSum, m.MaxLag = m.LagSum+child.LagSum, max(m.MaxLag, child.MaxLag)
	m.BelowPhones = uint16(min(uint32(m.BelowPhones)+min(uint32(child.BelowPhones), child.Size-1), math.MaxUint16))
	m.Widest = max(m.Widest, min(child.Widest, child.Size-1))
	for class := range ReachClassCount {
		sum, more := &m.Classes[class], &child.Classes[class]
		add(&sum.Viewers, min(more.Viewers, child.Size-1))
		add(&sum.Fed, min(more.Fed, child.Size-1))
		add(&sum.Usual, more.Usual)
		add(&sum.Room, more.Room)
		add(&sum.Free, more.Free)
	}
}

// Summary is a child's bounded account of its subtree.
type Summary struct {
	Totals
	Rank      Rank
	Self      Offer
	Fallbacks []Offer           // descendants that could take an orphan
	Free      []Offer           // batches of permits; an empty one withdraws the last
	Entries   []Entry           // some of the subtree's entry peers
	Places    []Place           // the least deserved slot at each depth
	Climbers  []Climber         // the heaviest peer at each depth, and the strongest of all
	Waiting   *ByClass[Waiters] // for the full picture; nil if nobody is, and in that picture's own tree
}

// reportReserve is the most that a sealed Report takes beside its Summary.
var reportReserve = (&Packet{Msg: &Report{Nacks: make([]Range, MaxNacks), Want: Want{Held: make(Held, MaxHeld/8), From: 1}}}).Size() - IPOverhead

// FreeRoom returns the bytes that are left for Free, as Offer.Size counts them. It leaves room for Entries that are added later.
func (m *Summary) FreeRoom() int {
	return MaxDatagram - reportReserve - run(measuring, nil, m.code).size - (MaxListedEntries-min(len(m.Entries), MaxListedEntries))*largestEntry
}

// largestEntry is the size of an Entry with an IPv6 address.
const largestEntry = 20

// leastFreeRoom is enough for two of the largest offers.
const leastFreeRoom = 200

// Trim drops the deepest places until there is room for Free. Only a summary that is full of IPv6 addresses needs it.
func (m *Summary) Trim() {
	for len(m.Places) > 0 && m.FreeRoom() < leastFreeRoom {
		m.Places = m.Places[:min(len(m.Places), MaxLevels)-1]
	}
}

func (m *Totals) code(c *coder) {
	c.record(short, func(c *coder) {
		c.count(&m.Size)
		c.count(&m.Slots)
		c.count(&m.Safe)
		c.count(&m.Behind)
		u32(c, &m.Depths)
		u8(c, &m.MaxDepth)
		scaled(c, &m.LagSum, time.Millisecond, 5)
		c.millis(&m.MaxLag)
		c.count(&m.Widest)
		m.Classes.code(c, (*ClassTotals).code)
		if m.BelowPhones != 0 || c.mode == reading { // a tree without them pays nothing for it
			u16(c, &m.BelowPhones)
		}
	})
}

func (m *Summary) code(c *coder) {
	c.record(long, func(c *coder) {
		m.Totals.code(c)
		m.Rank.code(c)
		m.Self.code(c)
		list(c, &m.Fallbacks, MaxFallbacks, (*Offer).code)
		list(c, &m.Free, MaxFreeList, (*Offer).code)
		list(c, &m.Places, MaxLevels, (*Place).code)
		list(c, &m.Climbers, MaxLevels+1, (*Climber).code)
		list(c, &m.Entries, MaxListedEntries, (*Entry).code)
		if m.Waiting != nil || c.mode == reading { // the full picture pays nothing for it
			optional(c, &m.Waiting, codeWaiting)
		}
	})
}
