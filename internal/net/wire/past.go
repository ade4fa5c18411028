package wire

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// OfThePast reports whether the run is part of a second of the past. Those are numbered from 1 on each lane, in the epoch that no run has.
func (d *Data) OfThePast() bool { return d.Pos.Epoch() == 0 }

// PastPlace is where in the show a viewer wants to go on.
type PastPlace struct {
	// With a Seq of zero, it wants the keyframe that leads to Time. Otherwise it has that chunk, and wants the next.
	chunk.Moment
	Picture chunk.Picture // of the chunk that it has
}

// PastNeed says which picture of the past a viewer can use.
type PastNeed uint8

// The needs.
const (
	BestPicture  PastNeed = iota
	QuickPicture          // it has little in hand, so the small one is better than a full one that comes no faster than it plays
	RatherSmall           // its line may be too slow for the full one
	OnlySmall             // its line or its user allows no more
	OnlyFull              // it has the small one from another peer
)

// AskPast asks for the past on a lane of its own, and is repeated as the asker's report. Only the first one's From counts.
type AskPast struct {
	From   PastPlace
	Need   PastNeed
	Credit uint32 // how many seconds the lane may have brought
	Self   Contact
	// The rest is as in a Report.
	Feedback
	Head  chunk.Pos
	Nacks []Range
	Want
	Settled uint32
}

func (*AskPast) kind() kind { return kindAskPast }
func (m *AskPast) code(c *coder) {
	u64(c, &m.From.Seq)
	u64(c, &m.From.Time)
	u8(c, &m.From.Picture)
	u8(c, &m.Need)
	u32(c, &m.Credit)
	m.Self.code(c)
	m.Feedback.code(c)
	u64(c, &m.Head)
	list(c, &m.Nacks, MaxNacks, (*Range).code)
	m.Want.code(c)
	u32(c, &m.Settled)
}

// Report returns what the asker says of the lane.
func (m *AskPast) Report() *Report {
	return &Report{Feedback: m.Feedback, Head: m.Head, Nacks: m.Nacks, Want: m.Want, Settled: m.Settled}
}

// PastReply answers an AskPast, and breaks the holder's silence. With any answer but Granted, it sends no more.
type PastReply struct {
	// Answer is Full if the holder has no upload to spare, and Stale if it lacks the next second.
	Answer Answer
	// Next is the time of the first later keyframe that a Stale holder has, or zero.
	Next   unit.Instant
	Offers []PastOffer // others to try
	// Leave says that the viewer gets only what the holder's other children leave, and should look for another.
	Leave bool
	// Crowded says that the holder lacks upload for others, so that the viewer should move to one of the offers if it can.
	Crowded bool
	// Strained says that the path to the viewer, and not the holder's upload, has set the pace.
	Strained bool
	// Rate is the full picture's, or zero. A viewer that has met no origin has it from nobody else.
	Rate unit.Rate
}

func (*PastReply) kind() kind { return kindPastReply }
func (m *PastReply) code(c *coder) {
	u8(c, &m.Answer)
	u64(c, &m.Next)
	list(c, &m.Offers, MaxOffers, (*PastOffer).code)
	c.flag(&m.Leave)
	c.flag(&m.Crowded)
	c.flag(&m.Strained)
	c.rate(&m.Rate)
}

// MaxPastSpans is the most spans in a PastOffer.
const MaxPastSpans = 4

// PastSpan is a stretch of the show that a peer holds in one picture, in Unix seconds. Both ends are included.
type PastSpan struct {
	Picture  chunk.Picture
	From, To uint32
}

// PastOffer says that a peer has upload to spare for the past.
type PastOffer struct {
	Contact
	Spare unit.Rate
	Age   time.Duration
	Spans []PastSpan
}

func (m *PastOffer) code(c *coder) {
	c.record(short, func(c *coder) {
		m.Contact.code(c)
		c.rate(&m.Spare)
		c.millis(&m.Age)
		list(c, &m.Spans, MaxPastSpans, func(s *PastSpan, c *coder) {
			u8(c, &s.Picture)
			u32(c, &s.From)
			u32(c, &s.To)
		})
	})
}

// PastOffers goes to a relay's neighbours while somebody near it looks back.
type PastOffers struct {
	// Wanted says that the sender has itself been asked for the past, so the receiver should make an offer too.
	Wanted bool
	List   []PastOffer
}

func (*PastOffers) kind() kind { return kindPastOffers }
func (m *PastOffers) code(c *coder) {
	c.flag(&m.Wanted)
	list(c, &m.List, MaxOffers, (*PastOffer).code)
}

// Hollow asks a parent to send only the proof of each slice of video for a time, because the child is looking back. Zero ends that.
type Hollow struct{ For time.Duration }

func (*Hollow) kind() kind      { return kindHollow }
func (m *Hollow) code(c *coder) { c.millis(&m.For) }
