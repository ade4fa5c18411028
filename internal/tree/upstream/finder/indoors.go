package finder

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// KeepOffLine gives up the places outside the building that the viewer does not depend on.
func (f *Finder) KeepOffLine(now unit.Instant) {
	guide, p := f.Guide, f.Parent
	f.Queue = nil
	for _, a := range slices.Backward(f.Attempts) {
		if !a.Link.Indoors() && (a.Requests == 0 || guide.Shared || guide.Barred) {
			f.abandon(now, a.Link)
		}
	}
	if f.Standby.Barred() {
		f.Standby.Cancel(now)
	}
	if guide.Shared && p.Link != nil && !p.Neighbour && p.Trouble != parent.Healthy {
		f.Node.Conns.Close(now, p.Link.Conn)
	}
	if guide.Barred && p.Link != nil {
		f.leave(now)
		f.Join(now)
		f.Line.Shortfall = line.Shortfall{}
	}
}

// Resume says that the building no longer holds the search back.
func (f *Finder) Resume(now unit.Instant) {
	f.retryAt = now
	f.Asker.ResumeRescue(now)
}

// DialNeighbour has the viewer take the stream from the given neighbour, unless it does already or is about to.
func (f *Finder) DialNeighbour(now unit.Instant, id identity.ID) {
	fed := f.Parent.ID() == id && f.Parent.Neighbour && f.Parent.Trouble != parent.Silent
	if fed || now < f.feederAt || slices.ContainsFunc(f.Attempts, func(a search.Attempt) bool { return a.Link.Indoors() && a.Link.ID() == id }) {
		return
	}
	if !f.DialFirst(now, wire.Offer{Contact: wire.Contact{ID: id, Way: wire.Way{Addr: wire.IndoorAddr(id)}}}) {
		return
	}
	switch {
	case f.State.Searches():
	case f.Parent.Link != nil:
		f.move(now)
	default:
		f.Join(now)
	}
	f.feederAt, f.pauseUntil = now.Add(tuning.RedialAfter), 0
}
