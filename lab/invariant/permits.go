package invariant

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

const (
	// permitGrain is the unit in which a permit gives its time of issue, so it may last that much longer.
	permitGrain = 50 * time.Millisecond
	// A permit is remembered for long enough to tell a late one from a false one.
	permitMemory = 2 * tuning.PermitLife
)

// permits are a relay's own permits that have left it, and those that it has honoured. Each list has the oldest first.
type permits struct{ batches, singles, used []dated }

type dated struct {
	wire.Permit
	at unit.Instant // of its issue, or of its use
}

func remember(list []dated, now unit.Instant, p dated) []dated {
	for len(list) > 0 && now.Sub(list[0].at) > permitMemory {
		list = list[1:]
	}
	return append(list, p)
}

// addBatches notes the node's own batch among those that it passes on.
func (ps *permits) addBatches(now unit.Instant, self identity.ID, offers []wire.Offer) {
	for i := range offers {
		if o := &offers[i]; o.ID == self && o.Free > 0 {
			ps.batches = remember(ps.batches, now, dated{o.Permit, now.Add(-o.Age)})
		}
	}
}

// addSingles notes the node's own permits among those that it gives a joiner. The origin's have no address.
func (ps *permits) addSingles(now unit.Instant, self identity.ID, offers []wire.Offer) {
	for i := range offers {
		if o := &offers[i]; (o.ID == self || !o.Addr.IsValid()) && o.Permit != (wire.Permit{}) {
			ps.singles = remember(ps.singles, now, dated{o.Permit, now.Add(-o.Age)})
		}
	}
}

// issuedAt returns when the relay issued a permit, if it did.
func (ps *permits) issuedAt(p wire.Permit) (unit.Instant, bool) {
	if i := slices.IndexFunc(ps.singles, func(d dated) bool { return d.Permit == p }); i >= 0 {
		return ps.singles[i].at, true
	}
	if i := slices.IndexFunc(ps.batches, func(d dated) bool { return d.Issued == p.Issued && permit.Single(d.Permit, p.Index) == p }); i >= 0 {
		return ps.batches[i].at, true
	}
	return 0, false
}

// valid reports whether a permit is the relay's, unused and sure not to have expired.
func (ps *permits) valid(now unit.Instant, p wire.Permit) bool {
	issued, known := ps.issuedAt(p)
	return known && now.Sub(issued) < tuning.PermitLife-permitGrain && !slices.ContainsFunc(ps.used, func(d dated) bool { return d.Permit == p })
}

// judgePermit holds that a joiner gets a slot only with a permit of this relay's, which is used once and only while it lasts.
func (w *Watch) judgePermit(now unit.Instant, m *wire.Attach) {
	ps := &w.issued
	issued, known := ps.issuedAt(m.Permit)
	used := slices.IndexFunc(ps.used, func(d dated) bool { return d.Permit == m.Permit })
	switch {
	case !known:
		w.breach(NoPermit, "it gave %v a slot for the permit %v, which it has not issued", m.Self.ID, m.Permit)
		return
	case used >= 0:
		w.breach(PermitReused, "it gave %v a slot for a permit that it had honoured %v before", m.Self.ID, since(now, ps.used[used].at))
	case now.Sub(issued) > tuning.PermitLife+permitGrain:
		w.breach(PermitExpired, "it gave %v a slot for a permit that was %v old", m.Self.ID, since(now, issued))
	}
	ps.used = remember(ps.used, now, dated{m.Permit, now})
}
