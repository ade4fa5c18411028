package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// MaxKeepers is the most keepers in a Bulletin.
const MaxKeepers = 3

// Bulletin is what the origin tells everyone about the broadcast.
type Bulletin struct {
	Run      uint64
	Time     unit.Instant     // on that run's clock
	Audience uint32           // peers in the tree, keepers included
	Room     uint32           // how many more viewers the origin would admit
	Tight    ReachClasses     // the relays that these can reach fill more of their upload
	Ended    bool             // the operator has ended the broadcast
	Keepers  []netip.AddrPort // a few of the archive's
	Watching uint32           // people; zero if not known
	Short    ReachClasses     // these have little room, so the permits that they can use go to the origin
	Surplus  ReachClasses     // these have more than their reserve, so any relay offers permits to those who wait
	Enough   ReachClasses     // and these have room for all who wait, so any entry peer admits joiners
	Full     ReachClasses     // of those, the ones that have little more than their reserve
	Scarce   ReachClasses     // other viewers leave the relays that these can reach
	Late     bool             // a viewer is falling behind while room is short, so no joiner starts to play unless it brings room
	// EndUnsure says that the other origin has not confirmed the end, or does not answer. The show may be on air there.
	EndUnsure bool
	// Apart says that the broadcast has another origin, which this one has not heard for a moment. The show may have been ended there.
	Apart bool
	// Needy is Late for a crowd: many viewers of these classes have found no place, so the relays that they can reach take only joiners that bring room.
	Needy ReachClasses
	// Delay is how late a crowd is on average, in steps of DelayStep. It is zero while that is as usual.
	Delay time.Duration
}

// DelayStep is the unit of Bulletin.Delay, which has six bits.
const DelayStep = 100 * time.Millisecond

// codeEndAndDelay codes Ended, EndUnsure and Delay in one byte.
func (m *Bulletin) codeEndAndDelay(c *coder) {
	const ended, unsure, delayShift = 1, 2, 2
	b := uint8(m.Delay/DelayStep) << delayShift
	if m.Ended {
		b |= ended
	}
	if m.EndUnsure {
		b |= unsure
	}
	if u8(c, &b); c.mode == reading {
		m.Ended, m.EndUnsure, m.Delay = b&ended != 0, b&unsure != 0, time.Duration(b>>delayShift)*DelayStep
	}
}

func (m *Bulletin) fields(c *coder) {
	u64(c, &m.Run)
	u64(c, &m.Time)
	u32(c, &m.Audience)
	u32(c, &m.Room)
	c.flagAndClasses(&m.Apart, &m.Tight)
	m.codeEndAndDelay(c)
	list(c, &m.Keepers, MaxKeepers, func(a *netip.AddrPort, c *coder) { c.addr(a) })
	u32(c, &m.Watching)
	u8(c, &m.Short)
	u8(c, &m.Full)
	u8(c, &m.Scarce)
	c.flagAndClasses(&m.Late, &m.Needy)
	u8(c, &m.Surplus)
	u8(c, &m.Enough)
}

// BulletinDomain is what a SignedBulletin is signed as.
const BulletinDomain chunk.Domain = "umbra bulletin 2"

// maxBulletinSize bounds a bulletin with all that later versions add, so that a relay's heartbeat still fits a datagram.
const maxBulletinSize = 200

// SignedBulletin is a Bulletin that peers can pass on.
type SignedBulletin struct {
	Bulletin
	Pair  *Pair // nil unless the broadcast has two origins
	Small bool  // the origin also sends a small picture
	Kept  Kept  // for that picture; zero without it
	Signature
}

func (m *SignedBulletin) fields(c *coder) {
	m.Bulletin.fields(c)
	if m.Pair != nil || m.Small || c.mode == reading { // a broadcast with one origin pays nothing for it
		optional(c, &m.Pair, (*Pair).code)
	}
	refuses := m.Pair != nil && (m.Pair.Refused != nil || c.mode == reading)
	if m.Small || refuses || c.mode == reading {
		c.flag(&m.Small)
	}
	if m.Small {
		m.Kept.code(c)
	}
	if refuses {
		m.Pair.codeRefused(c)
	}
}

// Signed returns the bytes that Sig covers.
func (m *SignedBulletin) Signed() []byte { return m.covered(m.fields) }

func (m *SignedBulletin) code(c *coder) {
	c.signed(&m.Signature, m.fields)
	c.require(len(m.received) <= maxBulletinSize)
}

// Epoch ranks the runs of two origins that share a clock. It is zero if there is only one origin.
func (m *SignedBulletin) Epoch() uint32 {
	if m.Pair == nil {
		return 0
	}
	return m.Pair.Epoch
}

// Refused returns the chunks that no viewer may play. The zero value has none.
func (m *SignedBulletin) Refused() offair.Missed {
	if m.Pair == nil || m.Pair.Refused == nil {
		return offair.Missed{}
	}
	return *m.Pair.Refused
}

// KeeperRoom returns how many keepers the bulletin may name. Refused chunks take the place of two, and Kept that of one.
func (m *SignedBulletin) KeeperRoom() int {
	room := MaxKeepers
	if m.Pair != nil && m.Pair.Refused != nil {
		room -= 2
	}
	if m.Small {
		room--
	}
	return room
}
