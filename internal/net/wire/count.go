package wire

import "time"

// People counts viewers by their state. A keeper with no player is in none of the three.
type People struct {
	Watching uint32 // playing, or connected while the source sends nothing
	Behind   uint32
	Queued   uint32 // have not played yet
}

// Tally is some of the people who counted themselves in one second.
type Tally struct {
	Second uint32 // on the origin's clock
	People
}

func (m *Tally) code(c *coder) {
	u32(c, &m.Second)
	u32(c, &m.Watching)
	u32(c, &m.Behind)
	u32(c, &m.Queued)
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
