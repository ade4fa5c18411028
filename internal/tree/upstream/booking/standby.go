package booking

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// maxStandbyCandidates are tried in one search.
const maxStandbyCandidates = 3

// Standby is a peer that has agreed to consider taking this node if its parent fails.
type Standby struct{ booking }

// Init prepares s, which must not be copied afterwards.
func (s *Standby) Init(c Config) { s.init(c, wire.Standby, s) }

// Wants implements search.Owner.
func (s *Standby) Wants(id identity.ID, atOrigin bool) bool {
	return !s.Barred() && s.Parent.Acceptable(id, atOrigin)
}

// Barred reports whether the viewer's building allows it no standby.
func (s *Standby) Barred() bool {
	return s.Guide.StayIn && (s.Parent.Neighbour && !s.Guide.Heir || s.Guide.Barred)
}

// capped reports whether TCP holds the viewer back. It carries more the shorter the round trip is, so such a viewer tries standbys until one is nearer than its parent.
func (s *Standby) capped(now unit.Instant) bool {
	at := s.Line.Downlink.CappedAt
	return at > s.Parent.Since && now.Sub(at) < tuning.DownlinkFullFor
}

// BeatsParent reports whether it has found one.
func (s *Standby) BeatsParent(now unit.Instant) bool {
	return s.capped(now) && s.Link != nil && s.Parent.Link != nil && s.Link.RTT < s.Parent.Link.RTT*4/5
}

// Seek starts a search for a standby, or for a better one, if that is due.
func (s *Standby) Seek(now unit.Instant) {
	if s.searching || now < s.retryAt || !s.Parent.Flowing(now) || s.State.Searches() || s.Node.Quitting {
		return
	}
	// A large subtree should not land much deeper, so it keeps looking for a higher standby.
	deepest := wire.MaxDepth
	if s.Link != nil && !s.capped(now) {
		if deepest = int(s.Link.Peer.Depth) - 1; s.Standing.Size() < tuning.QuickRoundSize || deepest < s.Node.Position.Depth()-1 {
			return
		}
	}
	candidates, pause := maxStandbyCandidates, tuning.FirstSearchPause
	if s.mostlyRefused() {
		if s.Node.Small() && s.Down.Children.Len() == 0 && len(s.Node.OwnServers()) > 0 {
			return // it has the time to ask them
		}
		size := time.Duration(max(1, s.Standing.Size()))
		candidates, pause = 1, tuning.LeafStandbyPause/size/size
		if len(s.Node.OwnServers()) > 0 {
			pause *= size
		}
	}
	s.begin()
	for _, o := range s.Parent.Fallbacks.Best() {
		if int(o.Depth) <= deepest && o.Room > 0 && !o.Features.Has(wire.Booked) && o.ID != s.Parent.ID() && o.ID != s.Link.ID() && len(s.search.Queue) < candidates {
			s.search.Consider(o)
		}
	}
	if len(s.search.Queue) > 0 {
		s.backOff(now, pause, max(pause, tuning.LastStandbyPause))
	}
}

// mostlyRefused reports whether the node carries few others, in a crowd that is short of room. Few relays there can promise a slot,
// and the handshakes of a keen search would keep joiners and orphans from their introducers.
func (s *Standby) mostlyRefused() bool {
	n := s.Node
	short := n.Small() || n.Position.Short.Has(nat.ClassOf(new(n.Conns.NAT.Self())))
	return short && s.Viewer.HearsOfSmall() && s.Standing.Size() < tuning.QuickRoundSize && n.Position.Audience > tuning.StandbyCrowd
}

// FedInVain asks the standby again to be only that, if it still sends the stream a round trip after it was told.
func (s *Standby) FedInVain(now unit.Instant, l *parent.Link) {
	if l == s.Link && now.Sub(l.SentAt) > l.RTT+tuning.RequestSlack {
		s.Ask(now, l)
	}
}

// ParentChanged has the standby check that it is outside the new parent's subtree.
// A standby that has become the parent over another connection is let go, because a request on it would replace the feed.
func (s *Standby) ParentChanged(now unit.Instant) {
	if s.EndSearch(now); s.Link.ID() == s.Parent.ID() {
		s.Cancel(now)
	} else if s.Link != nil {
		s.Ask(now, s.Link)
	}
	s.retryAt = 0
}
