package downstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// Viewers ask servers for places, but in a full crowd most of a server's children are leaves, so few permits come up to it.
// It does introduce hundreds of relays, its guests. They tell it of their free slots, and it names those to viewers that come before
// other joiners. That news is one hop old, and the viewer is connected to the introducer already. journal/phones-that-relay.md has the measurements.

// ForIntroducer returns the node's own offer, with permits if it has any for a crowd that is short of room.
func (st *Subtree) ForIntroducer(now unit.Instant) wire.Offer {
	n, self := st.node, st.SelfOffer(now)
	if !n.Small() && n.Position.Tight && n.Position.Audience > tuning.StandbyCrowd && st.source.Flowing(now) && st.permitsFor(now, self) > 0 {
		self.Free, self.Permit = st.permitsFor(now, self), n.Permits.Batch(now)
	}
	return self
}

// noteGuest takes the offer in a rendezvous client's request. It is a stranger's word, so it may only be for itself, and few of its permits count.
func (st *Subtree) noteGuest(now unit.Instant, guest *wire.Contact, o wire.Offer) {
	if o.ID != guest.ID || o.Addr.Addr() != guest.Addr.Addr() {
		return
	}
	if o.Free, o.Age = min(o.Free, tuning.BrowserSlots), 0; o.Permit == (wire.Permit{}) {
		o.Free = 0
	}
	st.guests.Add(now, o, tuning.MaxPooled)
}

// TakeGuestsPermit adds a permit of one of the node's guests to offers, if there is one.
func (st *Subtree) TakeGuestsPermit(now unit.Instant, offers []wire.Offer, asker *wire.Contact) []wire.Offer {
	if o, ok := st.guests.Take(now, permit.Want{Asker: asker, First: true, Lot: st.node.Rand, Except: offers}); ok {
		offers = append(offers, o)
	}
	return offers
}
