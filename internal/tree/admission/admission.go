// Package admission answers the viewers that ask for a place. Every peer that can be reached has an Admitter, which hands
// out the permits in its pool. The origin also has a Gate, which keeps the reserve and the queue when room is short.
package admission

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/stamp"
	"umbra/internal/tuning"
)

// stampBytes is about the size of a Stamp.
const stampBytes = 300

// Admitter answers Asks.
type Admitter struct {
	Node    *local.Node
	Subtree *downstream.Subtree
	// Gate is nil except at the origin.
	Gate *Gate
	// Hold is never on except at the origin.
	Hold Hold
	// Fetch asks another entry peer for permits that suit joiners with the given reach. It is nil at the origin.
	Fetch func(now unit.Instant, reach wire.Reach)
	// NamesServers says that the node is an origin whose link names entry peers.
	NamesServers bool

	served         served
	joiners, needs budget
	least          budget // the whole answers that joiners get from the origin, whatever its other messages leave
	claims         unit.Bucket
	laneBytes      int                 // as of the last charge
	asked          wire.ByClass[meter] // joiners that got a whole answer
	referred       meter               // those that were sent on
	drawn          wire.ByClass[int]   // joiners since the admitter last restocked
}

// meter counts events, and forgets them with a time constant of one second. Its value is thus their rate.
type meter float64

func (m *meter) decay(since time.Duration) { *m *= meter(max(0, 1-since.Seconds())) }

// Busy reports whether so many joiners come that the admitter should draw on more than its own subtree.
func (d *Admitter) Busy() bool { return d.load() > tuning.AnswersAtOnce }

// load returns the joiners that come in a second.
func (d *Admitter) load() meter {
	joiners := d.referred
	for _, asked := range d.asked {
		joiners += asked
	}
	return joiners
}

// Restock takes the batches of permits that another entry peer has sent.
func (d *Admitter) Restock(now unit.Instant, batches []wire.Offer) {
	for _, o := range batches {
		if o.Addr.IsValid() {
			d.Subtree.Pool.Borrow(now, o, tuning.MaxPooled)
		}
	}
}

// share returns what the admitter may spend on joiners. A relay spends only upload that its children leave.
func (d *Admitter) share() unit.Rate {
	upload := d.Node.Uplink.Capacity()
	rate := upload.Times(tuning.JoinerShare)
	if d.Node.Served() {
		rate = upload.Times(tuning.ServedJoinerShare)
	}
	if d.Gate == nil {
		rate = min(upload.Times(2*tuning.JoinerShare), d.Subtree.SpareUpload()/2)
	}
	if d.Node.Counterpart != nil {
		rate = max(rate, upload.Times(tuning.LeastJoinerShare))
	}
	if d.Gate == nil && d.Node.Counterpart != nil && d.Node.Full().Named {
		rate = max(rate, upload.Times(tuning.ServedJoinerShare))
	}
	return max(rate, tuning.StrangerFloor)
}

// part returns the part of the share that viewers in need can count on, and so can joiners.
func (d *Admitter) part() unit.Rate {
	return max(d.share().Times(tuning.NeedShare), tuning.StrangerFloor)
}

// steadyPart is what the origin may spend on rosters, and on claims to lines. Servers cannot answer those in its place.
func (d *Admitter) steadyPart() unit.Rate {
	return max(d.Node.Uplink.Capacity().Times(tuning.JoinerShare*tuning.NeedShare), tuning.StrangerFloor)
}

// burstAt returns for how long a budget of the given rate may be overdrawn by whole answers.
func burstAt(rate unit.Rate) time.Duration {
	return max(tuning.AnswerBurst, rate.Time(tuning.AnswersAtOnce*2*stampBytes))
}

// owes reports whether joiners have had so few whole answers that this one gets one, however much else the origin sends. Orphans ask for as long as
// room is lacking, and only a joiner can bring it. One that is known to bring none may use half of the burst, so that the others find room.
func (d *Admitter) owes(now unit.Instant, from netip.Addr, m *wire.Ask) bool {
	burst := d.least.burstFor(now, from, burstAt(d.part()))
	if m.Slots == 0 && m.Ticket.Issued != 0 {
		burst /= 2
	}
	return d.Gate != nil && m.Purpose == wire.ToJoin && d.least.Backlog(now) <= burst
}

// chargeLanes takes what the origin has sent on its lanes, beside the stream, out of the joiners' budget.
// However many come back after a restart, its messages then keep to one share of its upload.
func (d *Admitter) chargeLanes(now unit.Instant) {
	sent := d.Node.Conns.LaneBytes
	d.chargeJoiners(now, sent-d.laneBytes)
	d.laneBytes = sent
}

// chargeJoiners charges the origin's budget for joiners with bytes that did not wait for it. The debt is bounded, so that it is soon paid.
func (d *Admitter) chargeJoiners(now unit.Instant, bytes int) {
	if d.Gate != nil && d.joiners.Backlog(now) < time.Second {
		d.joiners.Charge(now, d.share(), bytes)
	}
}

// Round tells the subtree how many permits this admitter wants, and how many joiners it can take.
func (d *Admitter) Round(now unit.Instant) {
	d.chargeLanes(now)
	d.Subtree.Pool.RoomiestFirst = d.Node.Small() && d.Node.Position.Audience > tuning.StandbyCrowd
	d.joiners.forget(now)
	d.needs.forget(now)
	d.least.forget(now)
	since := d.Node.Rounds.Since(now)
	var wanted wire.ByClass[float64]
	open := d.Node.Conns.NAT.Open()
	for class := range wire.ReachClassCount {
		d.asked[class].decay(since)
		wanted[class] = tuning.DemandPerJoin * float64(d.asked[class])
	}
	d.referred.decay(since)
	d.Node.Joiners = int(d.load())
	if open {
		wanted[wire.OverIPv4] += min(float64(d.Subtree.Totals().Size)/4, tuning.IdleDemand)
	}
	if d.Gate != nil && !d.Node.Small() {
		d.Node.HasServers = d.served.round(since) && d.NamesServers
	}
	if d.Gate != nil {
		d.Gate.waiting, d.Gate.small, d.Gate.twoPictures = d.waiting(now), d.Node.Small(), d.Node.Counterpart != nil
		d.Gate.round(now, since, d.Subtree, &d.Node.Position, &wanted)
	}
	d.Subtree.SetDemand(wanted, d.share().Bytes(time.Second)/(2*stampBytes))
}

// Answer answers an Ask in full if the upload allows, and otherwise with a referral, or not at all.
// Viewers in need have a budget of their own, so that no rush of joiners crowds them out.
func (d *Admitter) Answer(now unit.Instant, from netip.AddrPort, m *wire.Ask) {
	if m.Version != wire.Version || m.Purpose == wire.ToRestock && d.Gate != nil && !d.Node.Small() || m.Purpose >= wire.ToBeCounted {
		return
	}
	d.served.asked = true
	q := question{Admitter: d, now: now, ask: m, asker: wire.Contact{ID: m.Self.ID, Way: wire.Way{Addr: from}}}
	nat.Describe(&q.asker, m.Self)
	q.class = nat.ClassOf(&q.asker)
	if d.Gate != nil && m.Purpose == wire.ToJoin {
		q.joiner = d.Gate.recognise(now, from, m, q.class)
	}
	n := d.Node
	budget, rate := &d.joiners, d.share()
	// When that is used up, an entry peer answers them from the joiners' budget too.
	if m.Purpose == wire.ToReattach && (d.Gate != nil || d.needs.Backlog(now) <= max(burstAt(d.part()), d.joiners.Backlog(now))) {
		budget, rate = &d.needs, d.part()
	}
	d.chargeLanes(now)
	backlog, burst := budget.Backlog(now), budget.burstFor(now, from.Addr(), burstAt(rate))
	if q.joiner.crowded { // many such hosts together would otherwise use up the answers, though none of them asks much
		burst = burstAt(rate) / tuning.GreedyBurstPart
	}
	if d.owes(now, from.Addr(), m) {
		budget, rate, backlog = &d.least, d.part(), 0
	}
	if backlog > 2*burst {
		return
	}
	w, whole := &wire.Welcome{Nonce: m.Nonce, Observed: from, Small: d.small()}, backlog <= burst && n.Rate != 0 && n.Position.Path != nil
	repeats := false // the asker has just been given a permit
	if d.Gate != nil && m.Purpose == wire.ToReattach && !d.Subtree.FeedsTooNarrow(now, m.Self.ID) {
		repeats = !d.Gate.noteNeed(now, from.Addr(), q.class)
	}
	if whole && m.Purpose != wire.ToLookAround {
		q.answer(w, repeats)
	}
	if w.TellsEnd() {
		w.End = n.Store.EndProof()
	}
	q.refer(w)
	size := wire.SizeOf(w)
	if whole && m.WantsTime && (w.Verdict != wire.Referred || m.Purpose == wire.ToLookAround) {
		n.Stamps.Add(stamp.Request{Leaf: stamp.LeafOf(m.Nonce), Stranger: from, Room: wire.AskSize + wire.IPOverhead - size})
		size += stampBytes
	}
	if budget.answered(now, from.Addr(), rate, burstAt(rate), size); budget != &d.joiners {
		d.chargeJoiners(now, size)
	}
	n.Counters.Answers++
	n.Conns.SendPlain(now, from, w)
}

// small returns what the admitter tells askers of the small picture.
func (d *Admitter) small() wire.SmallPicture {
	n := d.Node
	switch {
	case n.Small() || n.Counterpart != nil && n.Counterpart.Position.Path != nil && !n.Counterpart.Retiring:
		return wire.SmallHere
	case n.Bulletins.Signed != nil && n.Bulletins.Signed.Small:
		return wire.SmallElsewhere
	}
	return wire.NoSmall
}

// question is one Ask that an Admitter is answering.
type question struct {
	*Admitter
	now         unit.Instant
	ask         *wire.Ask
	asker       wire.Contact
	joiner           // an entry peer knows only its class
	emptyHanded bool // the admitter has looked for a permit, and has none
}

// refer names the asker's servers, or else other entry peers. An asker that has offers gets one, to learn its NAT from and to ask next.
func (q *question) refer(w *wire.Welcome) {
	count := 1
	switch {
	case q.ask.Purpose == wire.ToRestock || q.ask.Purpose == wire.ToHearNews:
		return
	case q.ask.Purpose == wire.ToLookAround:
		count = wire.MaxEntries
	case w.Verdict != wire.Admitted:
		count = 2
		q.referred++
	}
	w.Servers = q.Node.ServersFor(w.Observed)
	w.Entries = q.Node.Entries.Draw(q.now, q.Node.Rand, count, w.Observed)
	if !q.emptyHanded {
		return
	}
	// The peers below this one have passed their permits to it, so one outside its subtree is more likely to have some.
	for _, o := range q.Node.Position.Outside.Sample(q.Node.Rand, wire.MaxOffers) {
		if way := nat.WayIn(&o.Contact, w.Observed.Addr()); o.Free > 0 && way != nil && way.Reach == wire.Open && way.Addr.IsValid() && nat.Compatible(&q.asker, &o.Contact) {
			w.Entries = append([]netip.AddrPort{way.Addr}, w.Entries[:min(len(w.Entries), 1)]...)
			return
		}
	}
}

// sheltersOrigin reports whether a hidden origin is being asked for a place by one of its servers, and has room for it.
func (q *question) sheltersOrigin() bool {
	n := q.Node
	return q.Gate != nil && n.Hidden() && q.ask.Purpose <= wire.ToReattach && n.MayFeed(q.asker.Addr) && q.Subtree.Fed() < n.MostKept()
}

func (q *question) answer(w *wire.Welcome, repeats bool) {
	w.Verdict, w.Rate, w.Retry = wire.Admitted, q.Node.Rate, tuning.AskAgain
	if q.sheltersOrigin() {
		own := q.Subtree.SelfOffer(q.now)
		own.Permit = permit.Single(q.Node.Permits.Batch(q.now), uint16(q.Node.Rand.Uint32()))
		w.Offers, w.Bulletin = []wire.Offer{own}, q.Node.Bulletins.Signed
		return
	}
	switch q.ask.Purpose {
	case wire.ToReattach:
		w.Offers, w.Bulletin = q.forNeed(repeats), q.Node.Bulletins.Signed
		if len(q.Node.Full().Serving) > 0 {
			q.asked[q.class]++
		}
	case wire.ToHearNews:
		w.Bulletin = q.Node.Bulletins.Signed
	case wire.ToRestock:
		q.asked[q.class] += wire.MaxOffers
		w.Offers = q.forEntryPeer()
	default:
		q.asked[q.class]++
		q.answerJoiner(w)
		q.restock(w)
	}
}

// restock fetches a batch from elsewhere for each joiner that a busy admitter answers. Otherwise the entry peers in the link would
// put the whole crowd into their own subtrees, and a browser needs a new connection for each peer that it is referred to.
func (q *question) restock(w *wire.Welcome) {
	low := q.Node.Small() && len(w.Offers) < firstPictureOffers
	if q.Gate != nil || !q.Busy() && !q.Node.Small() || q.Node.Closed().Has(q.class) {
		return
	}
	q.drawn[q.class]++
	if low || q.drawn[q.class] == wire.MaxOffers {
		q.drawn[q.class] = 0
		q.Fetch(q.now, q.asker.Reach)
	}
}

// lacking returns the classes whose joiners are told to wait if the admitter has nothing for them, and are not sent on.
func (d *Admitter) lacking() wire.ReachClasses {
	if d.Node.Small() {
		return d.Node.Closed()
	}
	if d.small() != wire.NoSmall {
		return d.Node.Position.Short | d.Node.Bulletins.Newest.Tight
	}
	return d.Node.Position.Short
}

func (q *question) answerJoiner(w *wire.Welcome) {
	closed, admits := q.Node.Closed(), true
	j := q.joiner
	if q.Gate != nil {
		for _, tag := range q.ask.Failed {
			if tag != q.Node.ID.Tag() { // the joiner has just reached this origin, so that failure is over
				q.Subtree.Pool.Failed(q.now, tag)
			}
		}
		q.Gate.greet(q.now, w, &j)
		closed, admits = q.Gate.judge(q.now, q.Subtree.Pool.Stock(), j)
	}
	if q.ask.Slots == 0 {
		closed |= q.Node.Bulletins.Newest.Needy
	}
	if q.Node.Small() && admits && !q.Hold.On() && q.Node.Bulletins.Newest.Enough.Has(q.class) {
		w.Offers = q.forFirstPicture(closed)
	} else if served := nat.ServedBy(&q.asker); q.ask.Slots > 0 && served.Has(q.class) {
		w.Offers = q.forRelay(closed &^ served)
	} else if admits && !q.Hold.On() {
		w.Offers = q.forLeaf(closed)
	}
	// Unless the class is short, there is room elsewhere. But that is only the summaries' word, so the origin queues a joiner that comes back.
	bulletin, first := q.Node.Bulletins.Signed, !q.ask.Self.Addr.IsValid()
	ended := bulletin != nil && bulletin.Ended
	if q.emptyHanded = len(w.Offers) == 0; q.emptyHanded && !ended && !q.lacking().Has(q.class) && (q.Gate == nil || first && !j.crowded && q.Gate.Spare() > tuning.MostEntryRoom) {
		w.Verdict = wire.Referred
		return
	}
	if q.Gate != nil {
		q.Gate.answered(q.now, j, w)
	}
	switch {
	case q.emptyHanded && ended:
		w.Verdict, w.Bulletin, w.Retry, w.Wait = wire.Queued, bulletin, max(w.Retry, tuning.EndedRetry), 0
	case q.emptyHanded:
		w.Verdict, w.Bulletin, w.Offers = wire.Queued, bulletin, q.forMeasuring()
	}
}
