package wire

import (
	"slices"
	"time"
)

// People counts viewers by their state. A keeper with no player is in none of the three.
type People struct {
	Watching uint32 // playing, or connected while the source sends nothing
	Behind   uint32
	Queued   uint32 // have not played yet
}

// Picture is how well the stream played for the people who are watching or behind.
type Picture struct {
	Lost   uint32 // seconds of the show that they found, in this second, they will never get
	Filled uint32 // lost seconds that they found, in this second, the other picture had played
	// Unheard are those of Lost whose viewer hears nobody. They may well not arrive, so it tells them again as Retold once it is back.
	Unheard uint32
	Retold  uint32 // it travels as Devices do
	// Unaccounted are people who have just come back, and cannot tell how much of the show they have missed. At most MostUnaccounted travel.
	Unaccounted uint32
	LagSum      time.Duration
	MaxLag      time.Duration
}

// MostUnaccounted fits the eight bits that a Tally's other counts leave free.
const MostUnaccounted = 1<<8 - 1

// Stuck counts those of the queued who do not wait for room.
type Stuck struct {
	TooSlow    uint32 // their line cannot carry the stream
	OutOfReach uint32 // there are free slots, and they have long failed to reach one
}

// Devices counts those who are watching by what they watch on. A viewer that does not say is in none of them.
type Devices struct {
	Programs uint32
	Browsers uint32 // of computers
	Phones   uint32 // and tablets
}

func (m *Devices) code(c *coder) {
	c.count(&m.Programs)
	c.count(&m.Browsers)
	c.count(&m.Phones)
}

// Given is what phones pass on.
type Given struct {
	Givers uint32 // the phones that have children
	Fed    uint32 // those children, in either picture
	Sent   uint32 // since each phone's last count, in GivenSteps
}

// GivenStep is the number of bytes that one of Given.Sent stands for.
const GivenStep = 64_000

func (m *Given) code(c *coder) {
	c.count(&m.Givers)
	c.count(&m.Fed)
	c.count(&m.Sent)
}

// LagStep is the unit in which a Picture's lags travel.
const LagStep = 10 * time.Millisecond

// Tally is some of the people who counted themselves in one second.
type Tally struct {
	Second uint32 // on the origin's clock
	People
	Picture
	Stuck
	// Devices travel only in a Count, since an Ask has no room for them.
	Devices
	// Gateways counts the relays that serve HLS, whose own audience nobody can count. It travels as Devices do.
	Gateways uint32
	// Given travels as Devices do.
	Given
	// Came are those who watch the small picture, and did not at their last count. It travels as Devices do.
	Came uint32
	// Hollow are those of Watching who have lent their slots to the past, and so get no bridge. It travels as Devices do.
	Hollow uint32
}

func (m *Tally) code(c *coder) {
	u32(c, &m.Second)
	// Each of these takes three bytes, whose top bit is one of Unaccounted. An Ask has no room for another byte.
	const topBit = 23
	for i, count := range [...]*uint32{&m.Watching, &m.Behind, &m.Queued, &m.Lost, &m.Filled, &m.Unheard, &m.TooSlow, &m.OutOfReach} {
		both := min(*count, MaxCount) | min(m.Unaccounted, MostUnaccounted)>>i&1<<topBit
		if number(c, &both, 3); c.mode == reading {
			*count, m.Unaccounted = both&^(1<<topBit), m.Unaccounted|both>>topBit<<i
		}
	}
	scaled(c, &m.LagSum, LagStep, 4)
	scaled(c, &m.MaxLag, LagStep, 2)
}

// MaxTallies bounds the tallies in a Count, and the batches in an Ask.
const MaxTallies = 8

// Count goes from a child to its parent. Each tally is the sum of all that the child
// has passed on over this connection for that second, so a lost or repeated Count does no harm.
type Count struct {
	Complete uint32 // the newest second for which the child has heard from its whole subtree
	Tallies  []Tally
}

func (*Count) kind() kind { return kindCount }
func (m *Count) code(c *coder) {
	u32(c, &m.Complete)
	list(c, &m.Tallies, MaxTallies, (*Tally).code)
	hasHollow := c.mode == reading || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Hollow > 0 })
	hasCame := hasHollow || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Came > 0 })
	hasGiven := hasCame || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Given != Given{} })
	hasRetold := hasGiven || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Retold > 0 })
	hasGateways := hasRetold || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Gateways > 0 })
	if hasGateways || slices.ContainsFunc(m.Tallies, func(t Tally) bool { return t.Devices != Devices{} }) {
		for i := range min(len(m.Tallies), MaxTallies) {
			m.Tallies[i].Devices.code(c)
		}
	}
	if hasGateways {
		for i := range min(len(m.Tallies), MaxTallies) {
			c.count(&m.Tallies[i].Gateways)
		}
	}
	if hasRetold {
		for i := range min(len(m.Tallies), MaxTallies) {
			c.count(&m.Tallies[i].Retold)
		}
	}
	if hasGiven {
		for i := range min(len(m.Tallies), MaxTallies) {
			m.Tallies[i].Given.code(c)
		}
	}
	if hasCame {
		for i := range min(len(m.Tallies), MaxTallies) {
			c.count(&m.Tallies[i].Came)
		}
	}
	if hasHollow {
		for i := range min(len(m.Tallies), MaxTallies) {
			c.count(&m.Tallies[i].Hollow)
		}
	}
}

// Batch is a tally that a peer with no parent gives the origin itself. The origin counts each ID once.
type Batch struct {
	ID uint32
	Tally
}

func (m *Batch) code(c *coder) {
	u32(c, &m.ID)
	m.Tally.code(c)
}

// Waiter is a queued joiner that cannot number the seconds, because the origin has not answered it yet.
// The origin counts its ID once in each second of its wait.
type Waiter struct {
	ID     uint32
	Waited time.Duration
}

func (m *Waiter) code(c *coder) {
	u32(c, &m.ID)
	c.millis(&m.Waited)
}
