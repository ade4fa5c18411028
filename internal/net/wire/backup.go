package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// Pair is in the bulletins of a broadcast that has two origins. They name each origin's address in turn.
type Pair struct {
	Epoch uint32 // of the acting one's run
	Addr  netip.AddrPort
	Acts  bool // Addr is the acting one's
	// The viewers down to CallDepth should send each origin a Call.
	CallDepth uint8
	// Refused, if set, names recent chunks that an origin signed off air before it heard of the end.
	Refused *offair.Missed
}

func (m *Pair) code(c *coder) {
	u32(c, &m.Epoch)
	c.addr(&m.Addr)
	c.flag(&m.Acts)
	u8(c, &m.CallDepth)
}

// codeRefused is for the end of a bulletin, where the field costs nothing while it is not set.
func (m *Pair) codeRefused(c *coder) {
	optional(c, &m.Refused, func(r *offair.Missed, c *coder) {
		u64(c, &r.Clock)
		u64(c, &r.From)
		u64(c, &r.To)
		u64(c, &r.Last)
	})
}

// Duty is what one of two origins is doing.
type Duty uint8

// The duties.
const (
	StandingBy Duty = iota
	Listening       // it has restarted, and will act unless it hears that the other does
	Acting
	Leaving // it was acting, and its process is ending
)

// BeaconDomain is what a Beacon is signed as.
const BeaconDomain chunk.Domain = "umbra beacon 2"

// MaxDecisions is the most bytes of decisions in one Beacon. The longest announcement fits.
const MaxDecisions = 940

// Beacon goes from each of two origins to the other, ten times a second.
type Beacon struct {
	From identity.ID
	// Stamp differs in every beacon. Echo is the newest that came from the other origin, and so shows that this one is no replay.
	Stamp, Echo uint64
	Duty        Duty
	Backup      bool // it was started with --backup
	Run         uint64
	Time        unit.Instant // on that run's clock
	Epoch       uint32       // the highest that it knows of
	Upload      unit.Rate
	Children    uint16        // other than the receiver
	Silence     time.Duration // of its source, up to a minute

	// The last chunk that it signed, and that chunk's fingerprint.
	Seq    uint64
	Began  unit.Instant
	Print  uint64
	InStep bool // it finds the other's chunks in its own source

	// Decided is the digest of the operator's decisions, as the sender has them. While the receiver's differs, Decisions is a page of them.
	// A beacon with a page and no Echo has come by way of a viewer, and only the page counts.
	Decided   uint64
	Decisions []byte

	// Addr is the sender's address for the link, and Observed is where it sees the receiver.
	Addr, Observed netip.AddrPort
	InLink         bool // the sender's link names the receiver
	// Lacked is the first chunk that none of those children has whole, if they are all late. Otherwise it is zero.
	Lacked uint64
	// Reached counts the peers that it has heard lately, other than the receiver.
	Reached uint16
	// TookOver is false in a run that began at the start of its process, with no word from the other origin.
	TookOver bool
	Steady   bool // its source has been sending for a while
	Overrun  bool // it has more children than its upload carries
	// Wall is Time by its computer's own clock.
	Wall unit.Instant
	// Counts are those of the newest chunk that it has signed.
	Counts chunk.Counts
	// MetRun names the last other clock that it has compared with Run's, or is zero. That one is ahead by MetAhead.
	MetRun   uint64
	MetAhead time.Duration
	Signature
}

// Signed returns the bytes that Sig covers: all other fields.
func (m *Beacon) Signed() []byte { return m.covered(m.fields) }

func (*Beacon) kind() kind      { return kindBeacon }
func (m *Beacon) code(c *coder) { c.signed(&m.Signature, m.fields) }

func (m *Beacon) fields(c *coder) {
	c.id(&m.From)
	u64(c, &m.Stamp)
	u64(c, &m.Echo)
	u8(c, &m.Duty)
	c.flag(&m.Backup)
	u64(c, &m.Run)
	u64(c, &m.Time)
	u32(c, &m.Epoch)
	c.rate(&m.Upload)
	u16(c, &m.Children)
	c.millis(&m.Silence)
	u64(c, &m.Seq)
	u64(c, &m.Began)
	u64(c, &m.Print)
	c.flag(&m.InStep)
	u64(c, &m.Decided)
	c.blob(&m.Decisions, MaxDecisions)
	c.addr(&m.Addr)
	c.addr(&m.Observed)
	c.flag(&m.InLink)
	u64(c, &m.Lacked)
	u16(c, &m.Reached)
	c.flag(&m.TookOver)
	c.flag(&m.Steady)
	c.flag(&m.Overrun)
	u64(c, &m.Wall)
	codeCounts(&m.Counts, c)
	u64(c, &m.MetRun)
	u64(c, &m.MetAhead)
}

func codeCounts(counts *chunk.Counts, c *coder) {
	u32(c, &counts.Place)
	u32(c, &counts.Sequence)
	u32(c, &counts.Stretch)
	u64(c, &counts.Timestamp)
}

// Stalled tells both origins that a viewer gets nothing new.
type Stalled struct {
	Nonce uint64
	Tip   chunk.Proof // its newest slice with none missing before it
}

func (*Stalled) kind() kind { return kindStalled }
func (m *Stalled) code(c *coder) {
	u64(c, &m.Nonce)
	c.bytes(m.Tip[:])
}

// Rally answers a Stalled, from an origin that acts in a later epoch. It is the smaller of the two, so it amplifies nothing.
type Rally struct {
	Nonce  uint64
	Origin identity.ID
}

func (*Rally) kind() kind { return kindRally }
func (m *Rally) code(c *coder) {
	u64(c, &m.Nonce)
	c.id(&m.Origin)
}

// Call shows an origin that a viewer can reach it. The viewer sends one with no Cookie, and then sends the answer back.
type Call struct{ Nonce, Cookie uint64 }

func (*Call) kind() kind { return kindCall }
func (m *Call) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Cookie)
}
