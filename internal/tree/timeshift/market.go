package timeshift

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

const (
	// Offers go to the neighbours every offerEvery, for wantedFor after a sign that somebody looks back, and are believed for offerLife.
	offerEvery = time.Second
	wantedFor  = 8 * time.Second
	offerLife  = 3 * time.Second
	// mostListed bounds the offers that a peer keeps, beside one for each viewer that it feeds.
	mostListed = 64
	// An offer is worth following if it holds this many seconds from the one that is wanted.
	worthwhile = 3
)

// market is what a peer knows of holders nearby that have upload to spare. Offers go a few hops along the lanes that exist anyway,
// and a holder that cannot feed a viewer names those that fit.
type market struct {
	*Node
	listed   []listed
	wantedAt unit.Instant // when this peer was last asked, or fed somebody
	nearAt   unit.Instant // when a neighbour last said that of itself
	toldAt   unit.Instant
}

type listed struct {
	wire.PastOffer
	madeAt unit.Instant
}

// smallShare is about the share of the full picture's rate that a stranger's small picture takes, with its headroom.
const smallShare = 0.2

func (m *market) leastOffered() unit.Rate { return max(m.node.Rate.Times(smallShare), 100*unit.Kbps) }

func recent(now, at unit.Instant) bool { return at != 0 && now.Sub(at) < wantedFor }

// open is always true for one that has come for the replay and may pass it on. It has the most to give once it has paused, or reached the end.
func (m *market) open(now unit.Instant) bool {
	return recent(now, m.wantedAt) || recent(now, m.nearAt) || m.node.OnlyReplays && m.wantedAt != 0 && m.node.MayRelay()
}

func (m *market) take(now unit.Instant, offers *wire.PastOffers) {
	if offers.Wanted {
		m.nearAt = now
	}
	m.list(now, offers.List)
}

func (m *market) list(now unit.Instant, offers []wire.PastOffer) {
	m.listed = slices.DeleteFunc(m.listed, func(l listed) bool { return now.Sub(l.madeAt) > offerLife })
	for _, o := range offers {
		l := listed{o, now.Add(-o.Age)}
		switch i := slices.IndexFunc(m.listed, func(l listed) bool { return l.ID == o.ID }); {
		case o.ID == m.node.ID:
		case i >= 0 && l.madeAt.Sub(m.listed[i].madeAt) > offerEvery/2:
			m.listed[i] = l
		case i >= 0:
		case len(m.listed) < mostListed+len(m.feeder.feeds):
			m.listed = append(m.listed, l)
		default:
			m.listed[m.node.Rand.IntN(len(m.listed))] = l
		}
	}
}

// gives reports whether an offer has a picture from a place on, and the upload for it.
func (m *market) gives(o *wire.PastOffer, picture chunk.Picture, at wire.PastPlace) bool {
	wanted := unixSeconds(at.Time)
	enough := picture == chunk.Small && o.Spare >= m.leastOffered() || o.Spare >= max(m.node.Rate, m.leastOffered())
	return enough && slices.ContainsFunc(o.Spans, func(s wire.PastSpan) bool {
		return s.Picture == picture && s.From <= wanted && s.To >= wanted+worthwhile
	})
}

// best returns some fresh offers that a viewer at a place can use, in random order but with the picture that it prefers first.
func (m *market) best(now unit.Instant, viewer *wire.Contact, at wire.PastPlace, full bool) (fit []*listed) {
	preferred := chunk.Small
	if full {
		preferred = chunk.Full
	}
	var others []*listed
	start := m.node.Rand.IntN(len(m.listed) + 1)
	for i := 0; i < len(m.listed) && len(fit) < mostAsked; i++ {
		switch l := &m.listed[(start+i)%len(m.listed)]; {
		case now.Sub(l.madeAt) > offerLife || l.ID == viewer.ID || !nat.Compatible(viewer, &l.Contact):
		case m.gives(&l.PastOffer, preferred, at):
			fit = append(fit, l)
		case len(others) < mostAsked && m.gives(&l.PastOffer, chunk.Small, at):
			others = append(others, l)
		}
	}
	for _, group := range [...][]*listed{fit, others} {
		m.node.Rand.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	// Those that only the open hosts can feed need them most.
	slices.SortStableFunc(fit, func(a, b *listed) int { return cmp.Compare(b.Reach, a.Reach) })
	if keep := wire.MaxOffers / 2; len(fit) > keep && len(others) > 0 {
		return slices.Concat(fit[:keep], others, fit[keep:])
	}
	return append(fit, others...)
}

// refer returns offers for a viewer. If that is about to use the first, its upload is taken to be gone.
func (m *market) refer(now unit.Instant, viewer *wire.Contact, at wire.PastPlace, full, uses bool) (offers []wire.PastOffer) {
	fit := m.best(now, viewer, at, full)
	for _, l := range fit[:min(len(fit), wire.MaxOffers)] {
		offers = append(offers, l.aged(now))
	}
	if uses && len(fit) > 0 {
		m.use(fit[0], at, full)
	}
	return offers
}

func (m *market) use(l *listed, at wire.PastPlace, full bool) {
	if full && m.gives(&l.PastOffer, chunk.Full, at) {
		l.Spare -= m.node.Rate
	} else {
		l.Spare -= m.leastOffered()
	}
}

func (l *listed) aged(now unit.Instant) wire.PastOffer {
	o := l.PastOffer
	o.Age = now.Sub(l.madeAt)
	return o
}

// round tells the neighbours of this peer's offer, and of a few others.
func (m *market) round(now unit.Instant) {
	if !m.open(now) || now.Sub(m.toldAt) < offerEvery || !m.node.MayRelay() {
		return
	}
	m.toldAt = now
	own := m.own(now)
	var fresh []*listed
	for i := range m.listed {
		if l := &m.listed[i]; now.Sub(l.madeAt) < offerLife-offerEvery && l.Spare >= m.leastOffered() {
			fresh = append(fresh, l)
		}
	}
	tell := func(yield func(*wire.PastOffers)) {
		offers := &wire.PastOffers{Wanted: recent(now, m.wantedAt), List: slices.Clone(own)}
		for i := 0; i < len(fresh) && len(offers.List) < wire.MaxOffers; i++ {
			j := i + m.node.Rand.IntN(len(fresh)-i)
			fresh[i], fresh[j] = fresh[j], fresh[i]
			offers.List = append(offers.List, fresh[i].aged(now))
		}
		if offers.Wanted || len(offers.List) > 0 {
			yield(offers)
		}
	}
	conns := slices.AppendSeq(m.tree.Parents(), m.tree.Neighbours())
	if parent := m.seeker.parent; parent != nil {
		conns = append(conns, parent.Conn)
	}
	for _, c := range conns {
		tell(func(offers *wire.PastOffers) { m.node.Conns.Send(now, c, offers) })
	}
}

// own returns this peer's offer, if it has one to make.
func (m *market) own(now unit.Instant) []wire.PastOffer {
	spare, _, places := m.feeder.room(now)
	for _, f := range m.feeder.feeds {
		if !f.Indoors() {
			spare, places = spare-f.booked, places-1
		}
	}
	self := m.tree.Self(now)
	if spare < m.leastOffered() || places <= 0 || !self.Reachable() {
		return nil
	}
	self.Features &^= wire.FeedsLeaves // a viewer has seconds of the past in hand, and its live children do not depend on them
	if spans := m.holdings.spans(); len(spans) > 0 {
		return []wire.PastOffer{{Contact: self, Spare: spare, Spans: spans}}
	}
	return nil
}
