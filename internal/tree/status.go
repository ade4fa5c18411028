package tree

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream"
	"umbra/internal/tree/upstream/state"
)

// Status is a snapshot of a Node. It shares nothing with it.
type Status struct {
	State playout.State
	Place Place // what a viewer is doing about its place in the tree
	// Lag is how long after its first byte the newest chunk was played; while behind, how old that chunk is now.
	Lag        time.Duration
	LagMargin  time.Duration // by how much Lag may be too high
	OriginNow  unit.Instant  // the origin's clock, or zero if not known
	SignedAt   unit.Instant  // when the origin signed the newest slice that is here, or zero
	Played     uint64        // the newest chunk played or signed
	Peer       identity.ID
	Parent     identity.ID   // zero if none
	AlsoFrom   []identity.ID // others that have lately sent the stream too, during a move
	Standby    identity.ID
	Depth      int // the origin's is 0, as is that of a viewer with no parent
	Children   []ChildStatus
	Addr       netip.AddrPort // as others see it
	Reach      wire.Reach
	Upload     unit.Rate // measured or declared; zero until then
	Rate       unit.Rate // the stream's
	Slots      int
	SafeSlots  int           // the most that it takes, when room is short or viewers have lost their parent
	Audience   int           // people watching the broadcast; zero if not known
	Room       int           // how many more viewers the origin would admit, by its newest bulletin
	Tight      bool          // the broadcast is short of room
	Subtree    wire.Totals   // this node and all below it; an origin does not count itself
	Wait       time.Duration // a guess at the time left in the queue; zero if unknown
	WaitingFor WaitCause     // empty unless the state is Queued or Behind
	// Unanswered is how long the origin has left this viewer's questions unanswered.
	Unanswered time.Duration
	Outdated   bool             // the origin speaks another version of the protocol
	Notes      []byte           // the operator's, as a viewer last got them; not to be changed
	EndUnsure  bool             // the state is Ended, but the show may be on air
	Keepers    []netip.AddrPort // those that a bulletin last named
	NoKeepers  bool             // bulletins have come, and have named none
	Indoors    IndoorsStatus
	Past       PastStatus
	Origin     OriginStatus
	Counters   Counters
}

// Programme returns the operator's notes, which are a JSON object or empty, with "end_unsure" added if that holds.
func Programme(notes []byte, endUnsure bool) []byte {
	if !endUnsure {
		return notes
	}
	const doubt = `"end_unsure":true}`
	if open, found := bytes.CutSuffix(notes, []byte("}")); found && len(open) > 1 {
		return slices.Concat(open, []byte(","+doubt))
	}
	return []byte("{" + doubt)
}

// ChildStatus describes one child.
type ChildStatus = downstream.ChildStatus

// WaitCause says why a viewer is not playing.
type WaitCause = upstream.WaitCause

// Place is the state of a viewer's state machine.
type Place = state.State

// Counters only rise.
type Counters = local.Counters

// OriginStatus is zero on a viewer.
type OriginStatus struct {
	Run           uint64
	Epoch         uint32
	Pair          *PairStatus       // nil unless there are two origins
	People        *wire.People      // nil for a few seconds after a restart or a stall, until the audience has been heard from
	Small         uint32            // people who watch the small picture, and are not among People
	SmallByNeed   uint32            // those of them who have a slow line, or save data
	Phones        census.Phones     // among both
	Caveats       census.Caveats    // of People
	Reached       bool              // a question has come from as far away as the link is meant to work
	Played        chunk.SliceHeader // the newest slice of an earlier run that a peer has shown
	ShownEpoch    uint32            // the highest epoch of another run that a peer has shown, in either picture
	Quality       census.Quality
	Spare         int              // viewers that it would still admit
	Outdated      []netip.AddrPort // a few programs that have lately asked in another version of the protocol
	OtherLink     []netip.AddrPort // a few that have lately asked with another broadcast's link
	DroppedChunks int              // over the byte budget
	Jumps         int              // times that peers showed it numbers from another run; it keeps rising if two origins share the key
}

// addPeople fills in what the census has found. small may be nil. For the full picture's quality, its people are all in the queue.
func (s *OriginStatus) addPeople(now unit.Instant, full, small *census.Total) {
	s.Quality = full.Quality(now)
	if small != nil {
		s.Quality.AddQueue(small.Quality(now))
	}
	if f := census.Read(now, full, small); f != nil {
		s.People, s.Small, s.SmallByNeed, s.Caveats = &f.People, f.Small, f.SmallByNeed, f.Caveats
		s.Phones = f.Phones
	}
}

// Keepers returns the Keepers and NoKeepers of Status.
func (r *relay) Keepers() (named []netip.AddrPort, none bool) {
	named = slices.Clone(r.node.Position.Keepers)
	return named, len(named) == 0 && r.node.Bulletins.Signed != nil
}

// status fills in what is common to all nodes.
func (r *relay) status() Status {
	n, self := &r.node, r.node.Conns.NAT.Self()
	s := Status{
		Peer: n.ID, Children: r.down.Children.Status(), Subtree: r.down.Subtree.Totals(),
		Addr: self.Addr, Reach: self.Reach, Upload: n.Uplink.Capacity(), Rate: n.Rate, Slots: n.Slots(), SafeSlots: n.MostKept(),
		Room: int(n.Bulletins.Newest.Room), Tight: n.Position.Tight, Counters: n.Counters,
	}
	s.Keepers, s.NoKeepers = r.Keepers()
	if n.Conns.NAT.OnlyByTCP(self.Addr.Addr()) { // its owner has yet to see that the UDP port is open
		s.Reach = wire.Cone
	}
	s.Counters.SentBytes, s.Counters.Shortages = n.Conns.SentBytes, n.Account.Shortages
	if tip := n.Store.Tip(); tip != nil {
		s.SignedAt = tip.Time
	}
	return s
}
