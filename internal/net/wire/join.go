package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Version is the protocol's. An origin answers another version with Outdated, and no lane opens between two versions.
const Version = 7

// Purpose is why a peer asks.
type Purpose uint8

// Purposes of an Ask.
const (
	ToJoin       Purpose = iota
	ToReattach           // an admitted viewer is in need of a parent; it never queues
	ToLookAround         // the asker wants only its own address, entry peers, and perhaps the time
	ToRestock            // a busy entry peer wants batches of permits, for joiners that have the reach which it gives as its own
	ToHearNews           // the asker wants only the bulletin, which its parent does not pass on
	ToBeCounted          // it only brings counts, and is neither padded nor answered
)

// AskSize is what an Ask is padded to. Its answers together are no larger, so that no peer amplifies a forged one.
const AskSize = 800

// Ticket is a queued joiner's place in line, or a viewer's place under the origin. Only the origin can make or check one.
type Ticket struct {
	Issued unit.Instant
	MAC    uint64
}

func (m *Ticket) code(c *coder) {
	c.record(short, func(c *coder) {
		u64(c, &m.Issued)
		u64(c, &m.MAC)
	})
}

// Ask is what a viewer sends an entry peer or the origin, to find a slot or learn the time.
type Ask struct {
	// Every version of the protocol begins with these two.
	Version uint8
	Nonce   uint64

	Purpose Purpose
	Waiter  *Waiter // the asker, if it is queued and has yet to learn the time
	Batches []Batch // the people in the asker's subtree, while it has no parent
	Late    bool    // only with ToBeCounted: the asker has been playing, and is falling behind

	Self      Contact // as far as the asker knows; it has no address before the first answer
	Slots     uint16  // that the asker would bring
	WantsTime bool    // a Stamp for the nonce is to follow the Welcome
	Ticket    Ticket
	Newest    *chunk.Proof   // the asker's newest slice, for an origin that has lost its disk
	Failed    []identity.Tag // the tags of relays whose permits did not work
	Audience  uint32         // as the asker last heard it, which tells an origin that has restarted how many to wait for
	Process   uint8          // the same in all of one process's questions, so that a repeated one is not taken for another joiner
	// Needy, with the purpose ToBeCounted, has the class of a viewer in a crowd that has found no place.
	Needy ReachClasses
	// Answered is how long ago this origin last answered the asker, or zero if it has not for a minute. That shows whether its answers get out.
	Answered time.Duration
	// Played is the asker's last chunk. It tells an origin that has lost its disk how far gateways have counted.
	Played chunk.SignedHeader
	// Broadcast is the one that the counts are for. Viewers of an earlier one, such as a rehearsal, may still be asking at the same address.
	Broadcast BroadcastTag
}

// BroadcastTag is the start of a broadcast's public key. Zero means that it was not sent.
type BroadcastTag uint32

// TagOf returns the tag of the broadcast with that key.
func TagOf(broadcast ed25519.PublicKey) BroadcastTag {
	return BroadcastTag(binary.BigEndian.Uint32(broadcast))
}

// IsFor reports whether the question may be from a viewer of that broadcast.
func (m *Ask) IsFor(broadcast BroadcastTag) bool { return m.Broadcast == 0 || m.Broadcast == broadcast }

// MaxFailed is the most relays that an Ask reports.
const MaxFailed = 4

func (*Ask) kind() kind { return kindAsk }
func (m *Ask) code(c *coder) {
	u8(c, &m.Version)
	u64(c, &m.Nonce)
	if m.Version != Version {
		c.padTo(outdatedSize)
		return
	}
	u8(c, &m.Purpose)
	optional(c, &m.Waiter, (*Waiter).code)
	list(c, &m.Batches, MaxTallies, (*Batch).code)
	if m.Purpose == ToBeCounted {
		c.flagAndClasses(&m.Late, &m.Needy)
		if c.mode == reading || m.Broadcast != 0 {
			u32(c, &m.Broadcast)
		}
		return
	}
	m.Self.code(c)
	u16(c, &m.Slots)
	c.flag(&m.WantsTime)
	m.Ticket.code(c)
	optional(c, &m.Newest, codeProof)
	list(c, &m.Failed, MaxFailed, func(tag *identity.Tag, c *coder) { u32(c, tag) })
	c.count(&m.Audience)
	u8(c, &m.Process)
	c.millis(&m.Answered)
	c.blob((*[]byte)(&m.Played), chunk.MaxSignedHeader)
	u32(c, &m.Broadcast)
	c.padTo(AskSize)
}

func codeProof(p *chunk.Proof, c *coder) { c.bytes(p[:]) }

// Verdict is the answer to an Ask.
type Verdict uint8

// Verdicts of a Welcome.
const (
	Referred Verdict = iota // ask one of the Entries, or else the origin
	Admitted
	Queued // the offers are only for measuring upload
)

// MaxEntries is the most entry peers in a Welcome.
const MaxEntries = 8

// Welcome answers an Ask. It is not signed: a viewer that is lied to asks another peer.
type Welcome struct {
	Nonce    uint64
	Verdict  Verdict
	Observed netip.AddrPort   // where the Ask came from
	Entries  []netip.AddrPort // others to ask, best first
	Small    SmallPicture
	Servers  []Server // those that are assigned to the asker's address, if there is a small picture; they take the room of two Entries

	// A referral ends here.
	Rate     unit.Rate     // the stream's
	Offers   []Offer       // best first; one without an address is the sender's own
	Retry    time.Duration // ask this peer again no sooner
	Wait     time.Duration // a guess at the time left in the queue; zero if unknown
	Ticket   Ticket
	Bulletin *SignedBulletin // for a viewer that has no parent to get it from
	// End is the proof of a slice which says that the broadcast has ended. It is sent only if TellsEnd.
	End *chunk.Proof
}

// TellsEnd reports whether the asker learns of the end, and gets no place from which to see it in the stream.
func (m *Welcome) TellsEnd() bool { return m.Bulletin != nil && m.Bulletin.Ended && len(m.Offers) == 0 }

func (*Welcome) kind() kind { return kindWelcome }
func (m *Welcome) code(c *coder) {
	u64(c, &m.Nonce)
	u8(c, &m.Verdict)
	c.addr(&m.Observed)
	list(c, &m.Entries, MaxEntries-min(len(m.Servers), 2), func(a *netip.AddrPort, c *coder) { c.addr(a) })
	u8(c, &m.Small)
	if m.Small != NoSmall {
		list(c, &m.Servers, MaxAssigned, (*Server).code)
	}
	if m.Verdict == Referred {
		return
	}
	c.rate(&m.Rate)
	c.offers(&m.Offers)
	c.millis(&m.Retry)
	c.seconds(&m.Wait)
	m.Ticket.code(c)
	optional(c, &m.Bulletin, (*SignedBulletin).code)
	if m.TellsEnd() {
		optional(c, &m.End, codeProof)
	}
}

// OutdatedDomain is what Outdated is signed as.
const OutdatedDomain chunk.Domain = "umbra welcome 2"

// outdatedSize bounds an Outdated.
const outdatedSize = 160

// Outdated is the origin's answer to an Ask in another version of the protocol. Its layout never changes,
// so that every program from version 2 on can read it and tell its user to upgrade.
type Outdated struct {
	Nonce uint64
	Run   uint64
	Time  unit.Instant
	Retry time.Duration
	Signature
}

// Signed returns the bytes that Sig covers.
func (m *Outdated) Signed() []byte { return m.covered(m.fields) }

func (*Outdated) kind() kind      { return kindOutdated }
func (m *Outdated) code(c *coder) { c.signed(&m.Signature, m.fields) }

func (m *Outdated) fields(c *coder) {
	u64(c, &m.Nonce)
	c.record(short, func(c *coder) {
		u64(c, &m.Run)
		u64(c, &m.Time)
	})
	c.bytes([]byte{2: 2, 20: 0}) // version 2 reads its verdict from the third of these bytes
	c.millis(&m.Retry)
}

// Line tells apart the lines behind one public address. Viewers on one line have the same value. Zero is for all that do not know theirs.
type Line uint16

// LineClaim asks the origin for the use of the sender's uplink, which one viewer on each line has at a time.
// The origin answers only if the sender is mistaken about whether it has that.
type LineClaim struct {
	Nonce uint64
	Line  Line
	Tag   identity.Tag // the sender's
	Holds bool
}

func (*LineClaim) kind() kind { return kindLineClaim }
func (m *LineClaim) code(c *coder) {
	u64(c, &m.Nonce)
	u16(c, &m.Line)
	u32(c, &m.Tag)
	c.flag(&m.Holds)
	c.padTo(16)
}

// LineVerdict tells the sender of a LineClaim that the opposite of its Holds is true.
type LineVerdict struct{ Nonce uint64 }

func (*LineVerdict) kind() kind      { return kindLineVerdict }
func (m *LineVerdict) code(c *coder) { u64(c, &m.Nonce) }
