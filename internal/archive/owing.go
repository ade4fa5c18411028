package archive

import (
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
)

// underWaySeconds is how far a sender may be ahead of the archive in a show without faults. It keeps each second until it has the verdict.
const underWaySeconds = 10

// HearSender is that of registrar.Registrar. It does nothing until the archive is open, and a sender soon says the same again.
func (o *Origin) HearSender(word rpc.Debt, takenUp ...uint64) {
	if r := o.registrar.Load(); r != nil {
		r.HearSender(word, takenUp...)
	}
}

// ExpectSenders is that of registrar.Registrar.
func (o *Origin) ExpectSenders() {
	if r := o.registrar.Load(); r != nil {
		r.ExpectSenders()
	}
}

// CheckOpen fails if the archive is known to be closed.
func (o *Origin) CheckOpen() error {
	if r := o.registrar.Load(); r != nil && r.Closed() {
		return registrar.ErrClosed
	}
	return nil
}

// isOverdue reports whether somebody owes more than the newest seconds of a show that is going well.
func isOverdue(d registrar.Debtor) bool {
	return d.Silent || d.Kind == registrar.StationKind || d.Left > underWaySeconds
}
