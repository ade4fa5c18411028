package timeshift

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// A feed whose viewer has been silent for quietAfter is sent nothing, and after goneAfter its upload is another's.
	quietAfter = time.Second
	goneAfter  = 2 * time.Second
	// pulseEvery is the longest that a viewer goes without a sign of its holder.
	pulseEvery = 150 * time.Millisecond
	// mostUnacknowledged bounds the parts that a feed keeps for repairs, which is under 1 MB.
	mostUnacknowledged = 128
	// A store that has not answered after loadLimit does not have the second.
	loadLimit = 3 * time.Second
	// A feed in a hurry gets the full picture only if it can have quickShare times that picture's rate.
	quickShare = 2
	// A feed keeps its picture until the upload is short by a share of tolerance, since chunks vary in size.
	tolerance = 0.04
	// A stranger is taken only if there is room for headroom times its picture, so that it can get some seconds in hand.
	headroom = 1.25
	// A feed that no longer fits has what the others leave for leaveWithin, while its viewer finds another holder.
	leaveWithin = 5 * time.Second
	// An open peer is crowded when less than this share of its upload is free.
	crowdedBelow = 0.25
)

// feed is the role of a connection on which another peer has asked for the past.
type feed struct {
	*conn.Conn
	ask     *wire.AskPast // the newest
	granted bool
	refusal *wire.PastReply // once it is over

	at      wire.PastPlace // what the viewer will have when all that has been begun arrives
	begun   uint32         // seconds
	loading *second        // the next one, while the store looks for it
	picture chunk.Picture  // of that
	loadAt  unit.Instant
	cutter  cutter
	parts   playout.Store // those that the viewer may still lack
	out     lane.Sender
	path    lane.Path

	own       bool                      // the viewer's own live slot carries it
	costs     [chunk.Pictures]unit.Rate // zero for a picture that it cannot have next
	booked    unit.Rate
	full      bool         // booked is enough for that picture
	unfitAt   unit.Instant // since when the upload has had no room for it, or zero
	servedAt  unit.Instant
	offeredAt unit.Instant
	strained  bool // as it was last told
}

func (f *feed) InUse() bool          { return f.granted }
func (*feed) Timeout() time.Duration { return goneAfter }

// least returns the cost of the cheapest picture that the feed can have next, or zero.
func (f *feed) least() unit.Rate { return cmp.Or(f.costs[chunk.Small], f.costs[chunk.Full]) }

// timeOf stands for a part's time, by which a playout.Store lets go of it.
func timeOf(pos chunk.Pos) unit.Instant { return unit.Instant(pos) }

// feeder sends the past to those who ask, with the upload that the live children leave.
// Everybody gets some picture before anybody gets the full one, and a live child's slot is first its own.
type feeder struct {
	*Node
	feeds     []*feed // those that have been granted, oldest first
	spare     unit.Rate
	cheapest  unit.Rate // what is left of spare if each feed has its cheapest picture
	free      unit.Rate // what is left of spare when each feed has its picture
	lent      unit.Rate // of spare
	lentPace  unit.Bucket
	shortfall shortfall
	pace      unit.Bucket
	indoors   []*feed      // those of feeds that are in the same building
	turns     []*feed      // each is to be sent one part, in this order
	lookAt    unit.Instant // a server looks at all its feeds only so often
	dueAt     unit.Instant // nothing can be sent before then, unless a message or a chunk comes
}

func (fd *feeder) receive(now unit.Instant, f *feed, p *wire.Packet) {
	f.Arrived(now, p)
	switch m := p.Msg.(type) {
	case *wire.Bye:
		fd.node.Conns.Drop(now, f.Conn)
	case *wire.AskPast:
		first := f.ask == nil
		f.ask, fd.dueAt = m, 0
		switch {
		case first:
			fd.admit(now, f)
		case f.refusal != nil:
			fd.node.Conns.Send(now, f.Conn, f.refusal)
		case m.Head != 0:
			fd.onReport(now, f, m.Report())
		}
	}
}

func (fd *feeder) admit(now unit.Instant, f *feed) {
	fd.market.wantedAt = now
	fd.node.Conns.Described(f.Conn, f.ask.Self)
	for _, old := range fd.feeds {
		if old.Peer.ID == f.Peer.ID { // it has made another seek
			fd.node.Conns.Close(now, old.Conn)
			break
		}
	}
	f.at, f.granted, f.path.Host = f.ask.From, true, wire.HostOf(f.Peer.Addr.Addr())
	f.at.Picture = min(f.at.Picture, chunk.Small)
	f.out.Start(now, 1)
	if fd.price(f); f.least() == 0 {
		fd.refuse(now, f, wire.Stale)
		return
	}
	f.own, fd.feeds = fd.tree.IsHollow(now, f.Peer.ID), append(fd.feeds, f)
	fd.share(now)
	switch {
	case !f.granted:
	case f.unfitAt != 0 || !f.own && !f.Indoors() && f.ask.Need != wire.OnlyFull && fd.cheapest < f.least().Times(headroom-1):
		fd.refuse(now, f, wire.Full)
		fd.share(now)
	default:
		fd.reply(now, f)
	}
}

func (fd *feeder) onReport(now unit.Instant, f *feed, m *wire.Report) {
	if m.Got > 0 {
		f.Echoed(now, &m.Feedback)
	}
	f.out.Reported(now, m, f.RTT, &f.parts)
	f.parts.Forget(timeOf(m.Head))
	if rate := fd.streamOf(f); f.path.Feedback(now, &m.Feedback, rate) && f.path.Strained(now) {
		f.path.Slow(rate)
	}
}

// streamOf returns the rate by which a feed's path is judged.
func (fd *feeder) streamOf(f *feed) unit.Rate { return max(f.booked, 100*unit.Kbps) }

// price finds what a feed's next second costs in each picture that its viewer can use.
func (fd *feeder) price(f *feed) {
	for picture := range chunk.Pictures {
		f.costs[picture] = fd.holdings.cost(picture, f.at)
	}
	switch f.ask.Need {
	case wire.OnlySmall:
		f.costs[chunk.Full] = 0
	case wire.OnlyFull:
		f.costs[chunk.Small] = 0
	}
}

// room returns the upload and the number of feeds that the live children leave. Of that upload, lent is the slots of those who look back.
func (fd *feeder) room(now unit.Instant) (spare, lent unit.Rate, places int) {
	budget, most := fd.node.PastBudget()
	live := fd.tree.Live(now)
	lent = min(live.Lent, max(0, budget-live.Rate))
	return lent + max(0, budget-live.Rate-live.Margin-lent-fd.shortfall.rate), lent, most - live.Children
}

// share decides afresh who is fed, and in which picture.
func (fd *feeder) share(now unit.Instant) {
	spare, lent, places := fd.room(now)
	fd.spare, fd.lent, fd.indoors = spare, lent, fd.indoors[:0]
	order := slices.DeleteFunc(slices.Clone(fd.feeds), func(f *feed) bool { return fd.shareIndoors(now, f) })
	slices.SortStableFunc(order, func(a, b *feed) int { return cmp.Compare(rankOf(a), rankOf(b)) })
	fits := func(more unit.Rate) bool { return more.Times(1-tolerance) <= spare }
	for _, f := range order {
		least := cmp.Or(f.least(), f.booked) // it may be waiting for the next second
		f.booked, f.full = least, f.costs[chunk.Small] == 0
		switch {
		case places <= 0 || f.unfitAt != 0 && now.Sub(f.unfitAt) > leaveWithin:
			fd.refuse(now, f, wire.Full)
		case fits(least):
			spare, places, f.unfitAt = spare-least, places-1, 0
		default:
			places, f.unfitAt = places-1, cmp.Or(f.unfitAt, now)
		}
	}
	fd.cheapest = spare
	for _, f := range order {
		full := fd.fullCost(f)
		if f.granted && f.unfitAt == 0 && !f.full && full != 0 && full.Times(1-tolerance) <= spare+f.booked {
			spare, f.booked, f.full = spare-full+f.booked, full, true
		}
	}
	fd.free = max(0, spare)
}

// fullCost returns what a feed takes in the full picture, even if it can change to that only at a later keyframe.
func (fd *feeder) fullCost(f *feed) unit.Rate {
	if at := f.at; f.costs[chunk.Full] == 0 && f.ask.Need != wire.OnlySmall {
		at.Picture = chunk.Full
		return fd.holdings.cost(chunk.Full, at)
	}
	return f.costs[chunk.Full]
}

// rankOf puts a viewer's own slot first, and then those that others can dial, since they pass on what they get.
// Then come those that only an open peer can feed.
func rankOf(f *feed) int {
	switch {
	case f.own:
		return 0
	case f.ask.Self.Reachable():
		return 1
	case nat.NeedsOpen(&f.ask.Self):
		return 2
	}
	return 3
}

func (fd *feeder) round(now unit.Instant) {
	fd.shortfall.round(now, fd.spare, fd.lent)
	if len(fd.feeds) == 0 {
		return
	}
	fd.market.wantedAt, fd.dueAt = now, 0
	for _, f := range slices.Clone(fd.feeds) {
		f.own = fd.tree.IsHollow(now, f.Peer.ID)
		switch {
		case now.Sub(f.HeardAt) > goneAfter:
			fd.node.Conns.Close(now, f.Conn)
		case f.loading != nil && now.Sub(f.loadAt) > loadLimit:
			fd.refuse(now, f, wire.Full)
		case f.loading == nil && f.cutter.done() && f.least() == 0:
			if fd.price(f); f.least() == 0 && f.out.Head() >= f.parts.End() && !fd.awaitsNext(f.at) {
				fd.refuse(now, f, wire.Stale)
			}
		}
	}
	fd.share(now)
	for _, f := range fd.feeds {
		if now.Sub(f.SentAt) >= pulseEvery-roundEvery/2 || now.Sub(f.offeredAt) >= offerEvery || f.strained != f.path.Limited(now) {
			fd.reply(now, f)
		}
	}
}

// awaitsNext reports whether this peer is itself about to get the second after a place, live or from its own holder.
func (fd *feeder) awaitsNext(at wire.PastPlace) bool {
	return fd.holdings.reachesLive(at) || fd.seeker.parent != nil && at == fd.seeker.at
}

// isCrowded reports whether an open peer should send on those whom others can feed. Some viewers can reach no other, and every newcomer asks it first.
func (fd *feeder) isCrowded() bool {
	return fd.node.Conns.NAT.Open() && fd.free < fd.spare.Times(crowdedBelow)
}

// reply tells a viewer that it is being fed, and now and then of others that could do that.
func (fd *feeder) reply(now unit.Instant, f *feed) {
	f.strained = f.path.Limited(now)
	m := &wire.PastReply{Answer: wire.Granted, Leave: f.unfitAt != 0, Crowded: fd.isCrowded() && !f.own, Strained: f.strained, Rate: fd.node.Rate}
	if now.Sub(f.offeredAt) >= offerEvery {
		f.offeredAt, m.Offers = now, fd.market.refer(now, &f.Peer.Contact, f.at, (!f.full || m.Crowded) && f.ask.Need != wire.OnlySmall, false)
	}
	fd.node.Conns.Send(now, f.Conn, m)
}

func (fd *feeder) refuse(now unit.Instant, f *feed, answer wire.Answer) {
	f.refusal = &wire.PastReply{Answer: answer, Rate: fd.node.Rate, Offers: fd.market.refer(now, &f.Peer.Contact, f.at, f.ask.Need != wire.OnlySmall, true)}
	if answer == wire.Stale {
		f.refusal.Next = fd.holdings.nextKeyframe(f.at)
	}
	fd.end(f)
	fd.node.Conns.Send(now, f.Conn, f.refusal)
}

func (fd *feeder) end(f *feed) {
	f.granted, f.loading, f.cutter, f.parts = false, nil, cutter{}, playout.Store{}
	if i := slices.Index(fd.feeds, f); i >= 0 {
		fd.feeds = slices.Delete(fd.feeds, i, i+1)
	}
}

// begin asks the store for a feed's next second, if the viewer has room for it.
func (fd *feeder) begin(now unit.Instant, f *feed) {
	if f.loading != nil || !f.cutter.done() || f.begun >= f.ask.Credit {
		return
	}
	fd.price(f)
	full, small := f.costs[chunk.Full] != 0 && f.full, f.costs[chunk.Small] != 0
	slow := !f.Indoors() && f.booked+fd.free < quickShare*f.costs[chunk.Full] || f.path.Limited(now)
	hurries := f.ask.Need == wire.RatherSmall || f.ask.Need == wire.QuickPicture && slow
	switch {
	case full && !(small && hurries):
		f.picture = chunk.Full
	case small:
		f.picture = chunk.Small
	default:
		return
	}
	next := fd.holdings.lists[f.picture][fd.holdings.next(f.picture, f.at)]
	f.loading, f.loadAt, f.path.KeepsPace = &next, now, f.picture == chunk.Small
	fd.cfg.Store.Load(f.picture, next.Seq)
}

// loaded gives a chunk, or nil, to the feeds that wait for it.
func (fd *feeder) loaded(picture chunk.Picture, seq uint64, c *chunk.Chunk) {
	_, held := fd.holdings.find(picture, seq) // it may have been named as off air meanwhile
	for _, f := range fd.feeds {
		s := f.loading
		if s == nil || s.Seq != seq || f.picture != picture {
			continue
		}
		if f.loading, fd.dueAt = nil, 0; c != nil && held {
			var m marks
			if s.resumes != 0 {
				m |= afterBreak
			}
			if s.verdict == onAir {
				m |= final
			}
			f.cutter, f.at = newCutter(picture, m, c), wire.PastPlace{Moment: s.Moment, Picture: picture}
			f.begun++
		}
		fd.price(f)
	}
}

// nextPart returns what a feed has to send, or nil.
func (fd *feeder) nextPart(now unit.Instant, f *feed) *chunk.Slice {
	if now.Sub(f.HeardAt) > quietAfter {
		return nil
	}
	part, pos := f.out.Next(&f.parts), max(1, f.parts.End())
	if part == nil && !f.cutter.done() && pos-f.parts.Base() < mostUnacknowledged {
		f.parts.Add(f.cutter.cut(pos), false)
		part = f.out.Next(&f.parts)
	}
	fd.begin(now, f)
	return part
}

// send sends what the uplink takes, and returns when there may be more to send. It is called after the live stream has had its turn,
// so the pacer is ready only if no live slice waits. Only the lent slots need not wait for it, since they take no more than they did live.
func (fd *feeder) send(now unit.Instant) unit.Instant {
	uplink := fd.node.Uplink
	for {
		if len(fd.turns) == 0 {
			if due := max(fd.dueAt, fd.lookAt); now < due {
				return due
			}
			fd.lineUp(now)
			continue
		}
		if ready := now.Add(fd.pace.Backlog(now) - pulseEvery); ready > now {
			return ready
		}
		ready, lentReady := uplink.ReadyAt(now), unit.Never
		if fd.lent > 0 {
			lentReady = now.Add(fd.lentPace.Backlog(now))
		}
		if ready := max(min(ready, lentReady), uplink.AllowedAt(now, 2*partSize)); ready > now {
			fd.shortfall.waits(now, ready)
			return ready
		}
		if f := fd.turns[0]; f.granted && fd.nextPart(now, f) != nil {
			size := fd.serve(now, f)
			if fd.charge(now, f, size); lentReady <= now {
				fd.lentPace.Charge(now, fd.lent, size)
			}
		}
		fd.turns = fd.turns[1:]
	}
}

// lineUp gives a turn to the feeds that have something to send, and are furthest behind their share.
func (fd *feeder) lineUp(now unit.Instant) {
	const together, lookCost, few = 100 * time.Millisecond, 4 * time.Microsecond, 32
	fd.dueAt, fd.lookAt = unit.Never, 0
	for _, f := range fd.feeds {
		if f.Indoors() || fd.nextPart(now, f) == nil {
			continue
		}
		at := f.path.ReadyAt(now)
		if fd.dueAt = min(fd.dueAt, at); at <= now {
			fd.turns = append(fd.turns, f)
		}
	}
	if slices.ContainsFunc(fd.turns, func(f *feed) bool { return f.unfitAt == 0 }) {
		fd.turns = slices.DeleteFunc(fd.turns, func(f *feed) bool { return f.unfitAt != 0 })
	}
	slices.SortStableFunc(fd.turns, func(a, b *feed) int { return cmp.Compare(a.servedAt, b.servedAt) })
	if i := slices.IndexFunc(fd.turns, func(f *feed) bool { return f.servedAt.Sub(max(fd.turns[0].servedAt, now)) > together }); i >= 0 {
		fd.turns = fd.turns[:i]
	}
	if len(fd.feeds) > few {
		fd.lookAt = now.Add(lookCost * time.Duration(len(fd.feeds)))
	}
}

// serve sends a feed one part, and returns its size.
func (fd *feeder) serve(now unit.Instant, f *feed) int {
	var data wire.Data
	part := f.out.Next(&f.parts)
	f.out.Take(part, lane.Shape{LongestTrain: f.path.Shape(now).LongestTrain}, &data)
	data.Head = part.Pos
	sent := fd.node.Conns.SendData(now, f.Conn, data)
	f.out.Sent(sent)
	f.path.Charge(now, sent.Size(), fd.streamOf(f))
	return sent.Size()
}

// charge counts a part that has left by the uplink.
func (fd *feeder) charge(now unit.Instant, f *feed, size int) {
	rate := fd.streamOf(f)
	fd.pace.Charge(now, max(fd.spare, rate).Times(1+2*tolerance), size)
	fd.shortfall.sent += size
	fd.node.RelayedBytes += int64(size)
	// The small picture has its turn as often as the full one. Its viewer soon has enough in hand, and only then tries the full one.
	f.servedAt = max(f.servedAt, now.Add(-time.Second)).Add(max(rate, fd.node.Rate).Time(size))
}
