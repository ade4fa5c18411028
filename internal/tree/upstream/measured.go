package upstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// measured is the node as its Meter sees it.
type measured struct{ *Upstream }

func (u measured) Partners() [3]*conn.Conn {
	usable := u.beyondLine
	return [3]*conn.Conn{usable(u.parent.Link.Connection()), usable(u.standby.Link.Connection()), usable(u.rendezvous.Link.Connection())}
}

func (u measured) Origin() *conn.Conn {
	for _, l := range [...]*parent.Link{u.parent.Link, u.rendezvous.Link} {
		if l != nil && l.ID() == u.node.Conns.OriginID {
			return u.beyondLine(l.Conn)
		}
	}
	return nil
}

func (u measured) FullLoad(now unit.Instant) ([]*conn.Conn, bool) {
	children, full := u.down.Children.FullLoad(now)
	children = slices.DeleteFunc(children, func(c *conn.Conn) bool { return u.beyondLine(c) == nil })
	return children, full && u.parent.Flowing(now) && u.parent.Trouble == parent.Healthy
}

func (u measured) HasChildren() bool { return u.down.Children.Staying() > 0 }

// MeasureMissed replaces a queued joiner's rendezvous peer when measuring against it keeps failing.
func (u measured) MeasureMissed(now unit.Instant, partner *conn.Conn, misses int) {
	u.asker.ExpectNoSlots()
	if partner != nil && partner == u.rendezvous.Link.Connection() && u.parent.Link == nil && !u.Meter.WantsOrigin(now) && misses%tuning.MissesPerRendezvous == 0 {
		u.rendezvous.Replace(now)
	}
}

func (u measured) MeasuredAtLeast(now unit.Instant, upload unit.Rate) {
	u.asker.ExpectSlots(now, u.node.SlotsIn(upload, u.node.Tuning.SafeCost))
}

func (u measured) Measured(now unit.Instant) { u.asker.SlotsKnown(now) }

// beyondLine returns c, or nil if a burst on c would not leave the LAN, and so would not measure the line.
// That does not matter if the node's parent and standby are on the LAN too, because then so is most of the audience.
func (u measured) beyondLine(c *conn.Conn) *conn.Conn {
	if c == nil || c.Indoors() || u.indoors.Member || u.sharing.OnLAN(c) && !(u.sharing.OnLAN(u.parent.Link.Connection()) && u.sharing.OnLAN(u.standby.Link.Connection())) {
		return nil
	}
	return c
}
