package ask

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// origins is which of the origin's addresses the viewer knows, and which it uses.
type origins struct {
	linked []netip.AddrPort // those in the link
	learnt []netip.AddrPort // those that bulletins have named, the latest last
	target int              // index of the one in use

	firstOpen     unit.Instant   // when the oldest of a series of unanswered questions to the origin left
	answeredFrom  netip.AddrPort // the origin that last answered, at answeredAt
	answeredAt    unit.Instant
	referredBy    netip.AddrPort // the origin that last named entry peers and no place
	referredTimes uint           // in a row
}

// OriginAddr returns the address in use, or zero.
func (a *Asker) OriginAddr() netip.AddrPort {
	origins := a.Node.Conns.Origins
	if len(origins) == 0 {
		return netip.AddrPort{}
	}
	return origins[a.target%len(origins)]
}

// tryNextAddress moves on to the origin's next address. A ticket is good only for the host that the
// origin saw, so a queued joiner stays in one address family until that has been silent for LastRetry.
func (a *Asker) tryNextAddress(now unit.Instant) {
	is4, stay := a.OriginAddr().Addr().Is4(), a.State.TurnedAway() && now.Sub(a.firstOpen) < tuning.LastRetry
	a.target++
	for stay && a.OriginAddr().Addr().Is4() != is4 {
		a.target++
	}
}

// referredAgain counts a referral, and reports whether it is the 2nd, 4th or 8th in a row from one origin, and so on.
// The other origin is thus tried ever less often, since it may be dead.
func (a *Asker) referredAgain(by netip.AddrPort) bool {
	if by != a.referredBy {
		a.referredBy, a.referredTimes = by, 0
	}
	a.referredTimes++
	return a.referredTimes > 1 && bits.OnesCount(a.referredTimes) == 1
}

// AskAt directs the viewer's questions for the origin to one of its addresses.
func (a *Asker) AskAt(addr netip.AddrPort) {
	if i := slices.Index(a.Node.Conns.Origins, addr); i >= 0 {
		a.target, a.firstOpen = i, 0
	}
}

// maxLearnt bounds the addresses that bulletins can add to the link's: two origins, each of which may have moved.
const maxLearnt = 4

// LearnOrigin keeps an address that a bulletin names, so that a link from before there was a backup works too.
func (a *Asker) LearnOrigin(at netip.AddrPort) {
	conns := &a.Node.Conns
	if !conns.InScope(at) {
		return
	}
	a.learnt = slices.DeleteFunc(a.learnt, func(a netip.AddrPort) bool { return a == at })
	a.learnt = bounded.Push(a.learnt, at, maxLearnt)
	if !slices.Contains(conns.Origins, at) {
		a.SetOrigins(a.linked)
	}
}

// SetOrigins takes the addresses that the link's names now lead to. Those that bulletins have named stay.
func (a *Asker) SetOrigins(linked []netip.AddrPort) {
	origins := slices.Clip(linked)
	for _, at := range a.learnt {
		if !slices.Contains(origins, at) {
			origins = append(origins, at)
		}
	}
	a.linked, a.Node.Conns.Origins = linked, origins
}

// Unanswered returns for how long the origin has left questions unanswered.
func (a *Asker) Unanswered(now unit.Instant) time.Duration {
	if a.firstOpen == 0 {
		return 0
	}
	return now.Sub(a.firstOpen)
}
