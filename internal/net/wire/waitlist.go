package wire

import "time"

// Waiters sums up the viewers of one class, in a subtree of the small picture, who wait for the full picture.
type Waiters struct {
	Count   uint32
	First   uint32 // those of them who go before the others, however long those have waited
	Longest time.Duration
	Mean    time.Duration
}

// waitStep is the unit in which waits travel.
const waitStep = 10 * time.Millisecond

func (m *Waiters) code(c *coder) {
	c.count(&m.Count)
	c.count(&m.First)
	scaled(c, &m.Longest, waitStep, 3)
	scaled(c, &m.Mean, waitStep, 3)
}

func codeWaiting(m *ByClass[Waiters], c *coder) { m.code(c, (*Waiters).code) }

// Opening is a permit for the full picture, on its way down the small picture's tree to somebody who waits.
type Opening struct {
	Offer
	For ReachClass
	// ByLot says that those whose turn it was have left the slot empty, so that it goes to any waiter.
	ByLot bool
}

func (m *Opening) code(c *coder) {
	m.Offer.code(c)
	u8(c, &m.For)
	c.flag(&m.ByLot)
}

// MaxOpenings is the most that one message carries.
const MaxOpenings = 8

// Openings goes from a parent in the small picture's tree to a child.
type Openings struct{ List []Opening }

func (*Openings) kind() kind      { return kindOpenings }
func (m *Openings) code(c *coder) { list(c, &m.List, MaxOpenings, (*Opening).code) }

// SmallPicture is what an answer to an Ask says of the small picture.
type SmallPicture uint8

// The values of SmallPicture.
const (
	NoSmall        SmallPicture = iota // the sender knows of none
	SmallElsewhere                     // the broadcast has one
	SmallHere                          // and the sender is in its tree
)
