package wire

import (
	"net/netip"
	"time"

	"umbra/internal/stream/chunk"
)

// Pulse breaks a parent's silence when it has no data to send.
type Pulse struct {
	Head chunk.Pos // the first slice that the parent lacks
}

func (*Pulse) kind() kind      { return kindPulse }
func (m *Pulse) code(c *coder) { u64(c, &m.Head) }

// SizeTest is a datagram of WideDatagram bytes. Feedback says whether one has come.
type SizeTest struct{}

func (*SizeTest) kind() kind    { return kindSizeTest }
func (*SizeTest) code(c *coder) { c.padTo(WideDatagram - HeaderSize - TagSize) }

// Range is a run of datagram numbers.
type Range struct {
	From  uint32
	Count uint16
}

func (m *Range) code(c *coder) {
	c.record(short, func(c *coder) {
		u32(c, &m.From)
		u16(c, &m.Count)
	})
}

// MaxNacks is the most ranges in a Report.
const MaxNacks = 12

// Feedback is what one end of a lane has seen of the other's datagrams.
type Feedback struct {
	Got   uint32        // datagrams so far; it wraps
	Lost  uint32        // numbers skipped so far; it wraps
	Bytes uint32        // so far; it wraps
	Queue time.Duration // the least queueing delay since the last feedback
	Echo  uint32        // the newest Sent, plus the microseconds since it came
	// Crowding rises with each loss that came while the delay was long, and falls with each other; it wraps.
	Crowding uint8
	Wide     bool // a SizeTest has come
	// At is the sender's clock, in microseconds; it wraps. Rates are taken by it, because feedback may be held up on its way.
	At uint32
	// Busy says that the sender is short of processor time, so the delay and loss may be in its own socket.
	Busy bool
}

func (m *Feedback) code(c *coder) {
	c.record(short, func(c *coder) {
		u32(c, &m.Got)
		u32(c, &m.Lost)
		u32(c, &m.Bytes)
		c.millis(&m.Queue)
		u32(c, &m.Echo)
		u8(c, &m.Crowding)
		c.flag(&m.Wide)
		u32(c, &m.At)
		c.flag(&m.Busy)
	})
}

// Report goes from a child to its parent.
type Report struct {
	Feedback
	Head    chunk.Pos // the first slice that the child lacks; zero asks to skip to live
	Nacks   []Range
	Summary *Summary // sent once the child has settled on this parent
	Want
	// Settled is a datagram's number. Each one before it has come, or has been asked for again as often as it will be.
	Settled uint32
}

func (*Report) kind() kind { return kindReport }
func (m *Report) code(c *coder) {
	m.Feedback.code(c)
	u64(c, &m.Head)
	list(c, &m.Nacks, MaxNacks, (*Range).code)
	optional(c, &m.Summary, (*Summary).code)
	m.Want.code(c)
	u32(c, &m.Settled)
}

// Bye closes a lane.
type Bye struct {
	Failed bool // the sender was a child, and left because it was not being fed
	Swap   bool // the sender was a child, and the peer whose place it took will come for its slot
	// Away, unless it is zero, says that the sender was a child, and may be back for its slot within this time.
	Away time.Duration
}

func (*Bye) kind() kind { return kindBye }
func (m *Bye) code(c *coder) {
	c.flag(&m.Failed)
	c.flag(&m.Swap)
	if m.Away != 0 || c.mode == reading {
		c.seconds(&m.Away)
	}
}

// Probe is one full-size datagram of a round that measures the sender's upload.
type Probe struct {
	Round uint8
	Left  uint16 // datagrams still to come in the round
}

func (*Probe) kind() kind { return kindProbe }
func (m *Probe) code(c *coder) {
	u8(c, &m.Round)
	u16(c, &m.Left)
	c.padTo(MaxDatagram - HeaderSize - TagSize)
}

// Probed answers a round of probes: Count of them came within Span of the first.
type Probed struct {
	Round uint8
	Count uint16
	Span  time.Duration
	Busy  bool // the receiver was measuring someone else
	// Whole says that the round's last probe came, and Queue is then how long that one queued on its way.
	Whole bool
	Queue time.Duration
	// Outpaced says that the receiver's own downlink was not the limit: it has timed a much faster peer, or only the probes queued.
	Outpaced bool
}

func (*Probed) kind() kind { return kindProbed }
func (m *Probed) code(c *coder) {
	u8(c, &m.Round)
	u16(c, &m.Count)
	scaled(c, &m.Span, time.Microsecond, 3)
	c.flag(&m.Busy)
	c.flag(&m.Whole)
	c.millis(&m.Queue)
	c.flag(&m.Outpaced)
}

// Check asks a neighbour to have a third peer Punch at the sender, to see whether strangers get through.
type Check struct {
	Nonce uint32
	Addr  netip.AddrPort // the address to test, if it is not the one that the lane uses
}

func (*Check) kind() kind { return kindCheck }
func (m *Check) code(c *coder) {
	u32(c, &m.Nonce)
	c.addr(&m.Addr)
}

// Knock asks the receiver to send Addr one Punch.
type Knock struct {
	Addr    netip.AddrPort
	Nonce   uint32
	Session *Session // from the Introduce
	Test    bool     // it comes from a Check
}

func (*Knock) kind() kind { return kindKnock }
func (m *Knock) code(c *coder) {
	c.addr(&m.Addr)
	u32(c, &m.Nonce)
	optional(c, &m.Session, (*Session).code)
	c.flag(&m.Test)
}
