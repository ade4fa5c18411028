package booking

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/measure"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// Rendezvous is a peer that keeps a connection to this node (see wire.Rendezvous). A node with no place needs one to time
// its upload and to test its reach, and a relay behind a NAT needs an open one to introduce others to it.
type Rendezvous struct {
	booking
	Counterpart *Rendezvous // the other picture's, or nil

	lan         LAN
	toldOfSlots bool // the last request had permits
	onlyToTime  bool // the origin is booked to time the node. It takes too few rendezvous clients to stay on as its introducer.
}

// LAN tells the peers whose bursts would not pass through the viewer's line.
type LAN interface{ OnLAN(c *conn.Conn) bool }

// Init prepares r, which must not be copied afterwards.
func (r *Rendezvous) Init(c Config, lan LAN) {
	r.init(c, wire.Rendezvous, r)
	r.lan = lan
}

// Wants implements search.Owner.
func (r *Rendezvous) Wants(identity.ID, bool) bool {
	return !r.Guide.StayIn || r.Down.Children.Len() > 0
}

// Ask implements search.Owner. Each request tells the peer of the node's free slots.
func (r *Rendezvous) Ask(now unit.Instant, l *parent.Link) {
	m := r.Standing.Attach(now, l, wire.Rendezvous)
	m.Self = r.Down.Subtree.ForIntroducer(now)
	r.toldOfSlots = m.Self.Permit != wire.Permit{}
	r.Node.Conns.Send(now, l.Conn, m)
}

// tellOfSlots renews the booking early if the node has come to have free slots, or has none left.
func (r *Rendezvous) tellOfSlots(now unit.Instant) {
	if has := r.Down.Subtree.ForIntroducer(now).Permit != (wire.Permit{}); has != r.toldOfSlots {
		r.Ask(now, r.Link)
	}
}

// Replace lets the rendezvous peer go, and has the next round look for another.
func (r *Rendezvous) Replace(now unit.Instant) {
	r.Cancel(now)
	r.retryAt = now
}

// Resume books the introducer that the viewer had before its page was reloaded, since that is where its children will dial it.
func (r *Rendezvous) Resume(now unit.Instant, introducer netip.AddrPort) {
	if introducer.IsValid() && introducer != r.Parent.Last.Addr {
		r.begin()
		r.search.Consider(search.OpenAt(introducer))
	}
}

// Keep renews the booking while the viewer needs it, and starts a search if it needs one that it lacks.
func (r *Rendezvous) Keep(now unit.Instant, meter *measure.Meter) {
	n := r.Node
	placeless := (r.State.TurnedAway() || r.State.Intent() == wire.Need) && r.Standing.Detached() && n.MayRelay()
	replays := n.Replays && n.MayRelay()
	unmeasured := (placeless || replays) && (n.Uplink.Capacity() == 0 || meter.Due(now))
	// A joiner that has slots and gets no place may be refused only because nobody knows that it is open.
	refused := r.State.Intent() == wire.Join && r.Standing.Detached() && r.Asker.Answered() && (r.State.TurnedAway() || now.Sub(r.State.Began()) > tuning.QueuedAfter)
	untested := refused && n.SafeSlots() > 0 && n.Conns.NAT.TestDue(now.Add(tuning.RenewEvery))
	hidden := r.Parent.Link != nil && !n.Conns.NAT.Open() && n.SafeSlots() > 0 && n.Conns.NAT.TestedFor(now) > tuning.IntroducerAfter
	if r.CounterpartsIntroducer() != nil && (r.Link == nil || n.Small()) {
		hidden = false
	} else if r.introduces() && n.Counterpart != nil && !n.Conns.NAT.Open() && r.Link.ID() != n.Conns.OriginID {
		hidden = hidden || n.SafeSlots()+n.Counterpart.SafeSlots() > 0 // it is about to have a place, or its counterpart has one
	}
	hidden = hidden || r.introduces() && r.Standing.Returns(now)
	if budget, _ := n.PastBudget(); replays && budget >= n.Rate { // that peer also hears its offers
		hidden = true
	}
	needsOrigin := untested && !unmeasured
	if meter.WantsOrigin(now) && r.Parent.ID() != n.Conns.OriginID {
		needsOrigin, unmeasured, hidden = true, false, false
	}
	if l := r.Link; l != nil {
		if unmeasured && !r.lan.OnLAN(l.Conn) || (untested || needsOrigin) && l.ID() == n.Conns.OriginID || meter.TimedBy(l.Conn) || hidden && !r.onlyToTime && nat.CanIntroduce(&l.Peer.Contact) {
			r.tellOfSlots(now)
			r.Renew(now)
			return
		}
		n.Conns.Close(now, l.Conn)
	}
	if r.searching || now < r.retryAt || !unmeasured && !needsOrigin && !hidden {
		return
	}
	r.begin()
	r.onlyToTime = meter.WantsOrigin(now)
	r.backOff(now, tuning.FirstSearchPause, tuning.LastRendezvousPause)
	if replays {
		for _, addr := range r.Asker.Servers() {
			r.search.Consider(search.OpenAt(addr))
		}
		return
	}
	if unmeasured {
		r.search.Consider(r.Asker.Partners()...)
		return
	}
	if needsOrigin { // it is sure to have neighbours, and a wide downlink
		r.search.Consider(wire.Offer{Contact: wire.Contact{ID: n.Conns.OriginID}})
		return
	}
	// Open neighbours come before the neighbours' own introducers, or a whole subtree would come to use the server at its top.
	var near, theirs []wire.Offer
	neighbours := slices.Concat(r.Parent.Fallbacks.All(), n.Position.Outside.All(), []wire.Offer{r.Parent.Link.Peer})
	n.Rand.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	for _, o := range neighbours {
		if !nat.CanIntroduce(&o.Contact) {
			theirs = append(theirs, nat.IntroducerAt(o))
		} else if !o.Features.Has(wire.Booked) {
			near = append(near, o)
		}
	}
	for _, addr := range r.Asker.TakeIntroducers() {
		near = append(near, search.OpenAt(addr))
	}
	r.search.Consider(append(near, theirs...)...)
}

// CounterpartsIntroducer returns the link to the counterpart's rendezvous peer, if that introduces others to this process, and otherwise nil. It does so for both pictures.
func (r *Rendezvous) CounterpartsIntroducer() *parent.Link {
	if r.Node.Counterpart == nil || r.Counterpart == nil || !r.Counterpart.introduces() {
		return nil
	}
	return r.Counterpart.Link
}

func (r *Rendezvous) introduces() bool {
	return r.Link != nil && !r.onlyToTime && nat.CanIntroduce(&r.Link.Peer.Contact)
}
