package booking

import (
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

// Assistant is a peer that keeps a connection to this node (see wire.Guest). A node with no place needs one to time
// its upload and to test its reach, and a relay behind a NAT needs an open one to introduce others to it.
type Assistant struct {
	booking
	Twin *Assistant // the other picture's, or nil

	lan        LAN
	onlyToTime bool // the origin is booked to time the node. It takes too few guests to stay on as its introducer.
}

// LAN tells the peers whose bursts would not pass through the viewer's line.
type LAN interface{ OnLAN(c *conn.Conn) bool }

// Init prepares a, which must not be copied afterwards.
func (a *Assistant) Init(c Config, lan LAN) {
	a.init(c, wire.Guest, a)
	a.lan = lan
}

// Wants implements search.Owner.
func (a *Assistant) Wants(identity.ID, bool) bool {
	return !a.Guide.StayIn || a.Down.Children.Len() > 0
}

// Replace lets the assistant go, and has the next round look for another.
func (a *Assistant) Replace(now unit.Instant) {
	a.Cancel(now)
	a.retryAt = now
}

// Keep renews the booking while the viewer needs it, and starts a search if it needs one that it lacks.
func (a *Assistant) Keep(now unit.Instant, meter *measure.Meter) {
	n := a.Node
	placeless := (a.State.TurnedAway() || a.State.Intent() == wire.Need) && a.Standing.Detached() && n.Limits.MaxSlots > 0
	unmeasured := placeless && (n.Uplink.Capacity() == 0 || meter.Due(now))
	// A joiner that has slots and gets no place may be refused only because nobody knows that it is open.
	refused := a.State.Intent() == wire.Join && a.Standing.Detached() && a.Asker.Answered() && (a.State.TurnedAway() || now.Sub(a.State.Began()) > tuning.QueuedAfter)
	untested := refused && n.SafeSlots() > 0 && n.Conns.NAT.TestDue(now.Add(tuning.RenewEvery))
	hidden := a.Parent.Link != nil && !n.Conns.NAT.Open() && n.SafeSlots() > 0 && n.Conns.NAT.TestedFor(now) > tuning.IntroducerAfter
	if a.TwinsIntroducer() != nil && (a.Link == nil || n.Small()) {
		hidden = false
	} else if a.introduces() && n.Twin != nil && !n.Conns.NAT.Open() && a.Link.ID() != n.Conns.OriginID {
		hidden = hidden || n.SafeSlots()+n.Twin.SafeSlots() > 0 // it is about to have a place, or its twin has one
	}
	needsOrigin := untested && !unmeasured
	if meter.Hemmed(now) && a.Parent.ID() != n.Conns.OriginID {
		needsOrigin, unmeasured, hidden = true, false, false
	}
	if l := a.Link; l != nil {
		if unmeasured && !a.lan.OnLAN(l.Conn) || (untested || needsOrigin) && l.ID() == n.Conns.OriginID || meter.TimedBy(l.Conn) || hidden && !a.onlyToTime && nat.CanIntroduce(&l.Peer.Contact) {
			a.Renew(now)
			return
		}
		n.Conns.Close(now, l.Conn)
	}
	if a.searching || now < a.retryAt || !unmeasured && !needsOrigin && !hidden {
		return
	}
	a.begin()
	a.onlyToTime = meter.Hemmed(now)
	a.backOff(now, tuning.FirstSearchPause, tuning.LastAssistantPause)
	if unmeasured {
		a.search.Consider(a.Asker.Partners()...)
		return
	}
	if needsOrigin { // it is sure to have neighbours, and a wide downlink
		a.search.Consider(wire.Offer{Contact: wire.Contact{ID: n.Conns.OriginID}})
		return
	}
	// Open neighbours come before the neighbours' own introducers, or a whole subtree would come to use the server at its top.
	var near, theirs []wire.Offer
	neighbours := slices.Concat(a.Parent.Fallbacks.All(), n.Position.Outside.All(), []wire.Offer{a.Parent.Link.Peer})
	n.Rand.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	for _, o := range neighbours {
		if !nat.CanIntroduce(&o.Contact) {
			theirs = append(theirs, nat.IntroducerAt(o))
		} else if !o.Features.Has(wire.Booked) {
			near = append(near, o)
		}
	}
	for _, addr := range a.Asker.TakeIntroducers() {
		near = append(near, search.OpenAt(addr))
	}
	a.search.Consider(append(near, theirs...)...)
}

// TwinsIntroducer returns the link to the twin's assistant, if that introduces others to this process, and otherwise nil. It does so for both pictures.
func (a *Assistant) TwinsIntroducer() *parent.Link {
	if a.Node.Twin == nil || a.Twin == nil || !a.Twin.introduces() {
		return nil
	}
	return a.Twin.Link
}

func (a *Assistant) introduces() bool {
	return a.Link != nil && !a.onlyToTime && nat.CanIntroduce(&a.Link.Peer.Contact)
}
