package tree

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/chunk"
	"umbra/internal/identity"
	"umbra/internal/playout"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

// Status is a snapshot of a Node. It shares nothing with it.
type Status struct {
	State playout.State
	// Lag is how long after its first byte the newest chunk was played; while behind, how old that chunk is now.
	Lag       time.Duration
	OriginNow unit.Instant // the origin's clock, or zero if not known
	Played    uint64       // the newest chunk played or signed
	Peer      identity.ID
	Parent    identity.ID // zero if none
	Standby   identity.ID
	Depth     int // the origin's is 0, as is that of a viewer with no parent
	Children  []ChildStatus
	Addr      netip.AddrPort // as others see it
	Reach     wire.Reach
	Upload    unit.Rate // measured or declared; zero until then
	Rate      unit.Rate // the stream's
	Slots     int
	Audience  int
	Tight     bool          // the broadcast is short of room
	Subtree   wire.Totals   // this node and all below it; an origin does not count itself
	Wait      time.Duration // a guess at the time left in the queue; zero if unknown
	// Unanswered is how long the origin has left this viewer's questions unanswered.
	Unanswered time.Duration
	Keepers    []netip.AddrPort // those that the parent last named
	Origin     OriginStatus
	Counters   Counters
}

// ChildStatus describes one child.
type ChildStatus struct {
	Peer   identity.ID
	Size   int // of its subtree
	Slots  int
	Upload unit.Rate
	RTT    time.Duration

	// Only an origin gives these, from the child's last summary, once there is one.
	Subtree  wire.Totals
	Climbers []wire.Climber
}

// OriginStatus is zero on a viewer.
type OriginStatus struct {
	Run           uint64
	Queue         int // joiners waiting, estimated
	Spare         int // viewers that it would still admit
	DroppedChunks int // over the byte budget
	Jumps         int // times that peers showed it numbers from another run; it keeps rising if two origins share the key
}

// Counters only rise.
type Counters struct {
	Refusals    int // requests for the stream that were turned down
	Moves       int // changes of parent, for whatever reason
	Rescues     int // moves away from a failed parent
	Climbs      int // moves to a higher place
	Displaced   int // moves that the parent asked for
	Alarms      int // times that the parent seemed to have failed
	FalseAlarms int // of those, the ones where it recovered before a move
	Asks        int // questions to the origin; on an origin, answers
	Forged      int // slices that failed verification
	Repairs     int // datagrams sent again
	Congestions int // times that the upload figure was cut
	Chunks      int // played or signed
	Gaps        int // reported, however long
	SentBytes   int
}

// Status returns the node's present figures.
func (n *Node) Status(now unit.Instant) Status {
	s := Status{
		State: n.player.State(), Lag: n.player.Lag(now), OriginNow: n.player.Clock.Now(now), Played: n.player.Played,
		Peer: n.cfg.Self, Parent: n.Parent(), Standby: idOf(n.standby),
		Addr: n.reach.self.Addr, Reach: n.reach.self.Reach, Upload: n.uplink.Capacity(), Rate: n.rate, Slots: n.slots(),
		Audience: int(n.place.audience), Tight: n.place.tight, Subtree: n.digest.totals, Wait: n.asking.wait, Counters: n.counters,
	}
	s.Keepers = slices.Clone(n.place.keepers)
	if n.up.parent != nil {
		s.Depth = n.depth()
	}
	if n.asking.firstOpen != 0 {
		s.Unanswered = now.Sub(n.asking.firstOpen)
	}
	for _, ch := range n.children {
		c := ChildStatus{Peer: ch.conn.peer.ID, Size: int(ch.rank.Size), Slots: int(ch.rank.Slots), Upload: ch.rank.Upload, RTT: ch.conn.RTT}
		if n.root != nil && ch.summary != nil {
			c.Subtree, c.Climbers = ch.summary.Totals, slices.Clone(ch.summary.Climbers)
		}
		s.Children = append(s.Children, c)
	}
	r := n.root
	if r == nil {
		s.Counters.Chunks, s.Counters.Gaps = n.player.Chunks, n.player.Gaps
		return s
	}
	s.State, s.OriginNow, s.Played = playout.SourceIdle, now, r.signed
	if tip := n.player.Store.Tip(); tip != nil && tip.Marks&chunk.Ended != 0 {
		s.State = playout.Ended
	} else if tip != nil && tip.Marks&chunk.Idle == 0 {
		s.State = playout.Live
	}
	s.Origin = OriginStatus{Run: r.run, Queue: r.gate.queue(), Spare: max(0, r.gate.spare()), DroppedChunks: r.slicer.Dropped, Jumps: r.slicer.Jumps}
	return s
}
