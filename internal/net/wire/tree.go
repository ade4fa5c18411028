package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// MaxDepth is the deepest that a viewer can be.
const MaxDepth = 48

// Intent is what an Attach asks for.
type Intent uint8

// Intents. Those before Standby ask for the stream.
const (
	Join       Intent = iota // the slot of a permit, or a leaf's place if the joiner adds room
	Climb                    // a free slot, or the place of a lesser peer
	Displaced                // the same, or borrowed room: the old parent needs the slot
	Rescue                   // the same, and only from a peer that has newer data
	Need                     // a Rescue with little time left before a lost chunk: a newer leaf gives way
	Standby                  // a promise to consider a Rescue
	Rendezvous               // only a lane to a rendezvous peer, which times the asker's upload or introduces others to it
)

// Feeds reports whether the intent asks for the stream.
func (i Intent) Feeds() bool { return i < Standby }

// Attach asks the other end of a lane to be a parent, a standby or a host.
type Attach struct {
	Intent Intent
	Try    uint8         // echoed in the Reply
	Head   chunk.Pos     // the first slice that the asker lacks; zero to start at live
	Lead   time.Duration // for a Rescue: how far ahead of Head the other must be
	Tip    unit.Instant  // for a planned move: the signed time of the slice before Head
	Silent bool          // nothing is coming from the asker's parent
	Rank   Rank
	Self   Offer
	Parent Contact // the asker's present parent, if any
	// MaySkip says that a Need would rather lose what the other lacks than wait longer.
	MaySkip bool
	// Downlink is the most that the asker has found its own line to carry, or zero if that has not been full lately.
	Downlink unit.Rate
	Permit   Permit // for a Join
	Want
	// Played is the newest chunk that a joiner played before it restarted, or zero.
	Played uint64
	// Newcomer says that the asker has yet to start playing, whatever its intent.
	Newcomer bool
	// Ticket is the newest that an origin gave the asker while it fed it. It is shown only to an origin.
	Ticket *Ticket
}

func (*Attach) kind() kind { return kindAttach }
func (m *Attach) code(c *coder) {
	u8(c, &m.Intent)
	u8(c, &m.Try)
	u64(c, &m.Head)
	c.millis(&m.Lead)
	c.flag(&m.Silent)
	m.Rank.code(c)
	m.Self.code(c)
	m.Parent.code(c)
	u64(c, &m.Tip)
	c.flag(&m.MaySkip)
	c.rate(&m.Downlink)
	m.Permit.code(c)
	m.Want.code(c)
	u64(c, &m.Played)
	c.flag(&m.Newcomer)
	optional(c, &m.Ticket, (*Ticket).code)
}

// Answer is the outcome of an Attach.
type Answer uint8

// Answers of a Reply.
const (
	Granted Answer = iota
	Full
	Stale      // it has nothing that the asker lacks, or lacks what the asker needs
	Descendant // it is below the asker; or, for a standby, below the asker's parent
)

// Reply answers an Attach.
type Reply struct {
	Try       uint8
	Answer    Answer
	Observed  netip.AddrPort // the asker's address, as seen from here
	Depth     uint8
	Swap      bool       // another child gives way, and needs a slot from the asker
	Heartbeat *Heartbeat // if the stream was granted
	Offers    []Offer    // others to try, if not
}

func (*Reply) kind() kind { return kindReply }
func (m *Reply) code(c *coder) {
	u8(c, &m.Try)
	u8(c, &m.Answer)
	c.addr(&m.Observed)
	u8(c, &m.Depth)
	c.flag(&m.Swap)
	optional(c, &m.Heartbeat, func(h *Heartbeat, c *coder) { c.record(long, h.code) })
	c.offers(&m.Offers)
}

// Heartbeat goes from a parent to each child, about once a second and when the path changes.
type Heartbeat struct {
	Path      []identity.Tag  // from the origin down to the parent
	Base      chunk.Pos       // the oldest slice that the parent has
	Demand    ByClass[uint32] // permits a second that the child should pass on
	Prove     bool            // show the upload that you claim
	Calm      time.Duration   // the branch is mending: plan no moves for this long
	Queue     time.Duration   // delay that the child's own datagrams meet
	Fallbacks []Offer         // outside the parent's subtree, for the child's standby
	Outside   []Offer         // outside the child's subtree, for its children's
	Bulletin  *SignedBulletin // the newest, unless the child has been sent it
	Trial     Trial
	Sibling   identity.Tag // unless it is zero, the child is taking this one's place, and keeps a slot for it
	Ticket    *Ticket      // from an origin to a child that has settled: proof that it fed the child at this time
	Quick     bool         // the parent's uplink is much faster than the full picture, and in that one's tree carries it to all its children
}

// Trial says whether a child's place depends on another peer's moving out of it. A joiner does not start to play until it does not.
type Trial uint8

// The values of Trial.
const (
	NoTrial    Trial = iota
	OnTrial          // the child takes that peer's place, and must leave if the peer cannot move below it
	BelowTrial       // one of its ancestors does
)

func (*Heartbeat) kind() kind { return kindHeartbeat }
func (m *Heartbeat) code(c *coder) {
	list(c, &m.Path, MaxDepth, func(tag *identity.Tag, c *coder) { u32(c, tag) })
	u64(c, &m.Base)
	m.Demand.code(c, func(n *uint32, c *coder) { c.count(n) })
	c.flag(&m.Prove)
	c.millis(&m.Calm)
	c.millis(&m.Queue)
	c.offers(&m.Fallbacks)
	c.offers(&m.Outside)
	optional(c, &m.Bulletin, (*SignedBulletin).code)
	u8(c, &m.Trial)
	optional(c, &m.Ticket, (*Ticket).code)
	u32(c, &m.Sibling)
	c.flag(&m.Quick)
}

// Leave asks a child to find another parent. It is fed meanwhile.
type Leave struct {
	Urgent bool // the feed ends in a moment whether or not the child has moved
	Offers []Offer
	Search bool // the feed goes on for now, but the child must ask everywhere if these do not take it
}

func (*Leave) kind() kind { return kindLeave }
func (m *Leave) code(c *coder) {
	c.flag(&m.Urgent)
	c.offers(&m.Offers)
	c.flag(&m.Search)
}

// Advice travels down a Route to tell a climber of a better place.
type Advice struct {
	Route Route
	Depth uint8 // at which the climber was seen; it ignores advice if it has moved
	To    Offer
}

func (*Advice) kind() kind { return kindAdvice }
func (m *Advice) code(c *coder) {
	u64(c, &m.Route)
	u8(c, &m.Depth)
	m.To.code(c)
}
