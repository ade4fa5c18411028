package archive

import (
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// underWaySeconds is how far a sender may be ahead of the archive in a show without faults. It keeps each second until it has the verdict.
const underWaySeconds = 10

// HearSender is that of registrar.Registrar. It does nothing until the archive is open, and a sender soon says the same again.
func (o *Origin) HearSender(word rpc.Debt, parts ...sent.Part) {
	if r := o.registrar.Load(); r != nil {
		r.HearSender(word, parts...)
	}
}

// NoteEnd is that of registrar.Feed.
func (o *Origin) NoteEnd(version unit.Instant) { o.feed.NoteEnd(version) }

// LastEnd is that of registrar.Feed.
func (o *Origin) LastEnd() unit.Instant { return o.feed.LastEnd() }

// CheckOpen fails if the archive is known to be closed.
func (o *Origin) CheckOpen() error {
	if r := o.registrar.Load(); r != nil && r.Closed() {
		return registrar.ErrClosed
	}
	return nil
}

// isOverdue reports whether somebody owes more than the newest seconds of a show that is going well.
func isOverdue(d registrar.Debtor) bool {
	return d.Silent || d.Kind == registrar.StationKind || d.Kind == registrar.LeftoversKind || d.Left > underWaySeconds
}
