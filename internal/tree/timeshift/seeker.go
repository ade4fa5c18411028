package timeshift

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

const (
	// ahead is how many seconds are fetched before the player asks for them.
	ahead = 3
	// reportEvery is how often a holder hears from the viewer.
	reportEvery = 200 * time.Millisecond
	// The viewer looks for another holder when its own has been silent for silentAfter, or has brought no whole second for slowAfter.
	silentAfter = 500 * time.Millisecond
	slowAfter   = 2 * time.Second
	// With less than hurryBelow in hand, any picture will do. With more, the viewer looks for the full one.
	hurryBelow = 3 * time.Second
	// mostSmallInHand is what it keeps in hand of the small picture meanwhile.
	mostSmallInHand = 5500 * time.Millisecond
	// longestHold bounds the wait before a first picture, which is half of what that second took to come.
	longestHold = 500 * time.Millisecond
	// A line that is not known to carry the full picture tries it with tryFullAbove in hand.
	// If a second then takes longer than tooSlow, the small picture is preferred for a time, which doubles from leastNarrow while that goes on.
	tryFullAbove            = 4 * time.Second
	tooSlow                 = 1500 * time.Millisecond
	leastNarrow, mostNarrow = 5 * time.Second, 80 * time.Second
	// A player that has asked for nothing for idleAfter is paused, or has gone.
	idleAfter = 10 * time.Second
)

// source is the role of a connection on which this viewer asks for the past.
type source struct {
	*conn.Conn
	from       wire.PastPlace
	onlyFull   bool // it was asked for a better picture than the parent's
	mustLeave  bool
	crowded    bool
	strainedAt unit.Instant // when it last said that the path sets the pace
	dialled    unit.Instant
	askedAt    unit.Instant

	in      lane.Receiver
	head    chunk.Pos // the first part that has not come
	early   map[chunk.Pos][]byte
	joiner  joiner
	seconds uint32 // that it has brought
	wholeAt unit.Instant
	beganAt unit.Instant // when the first part of the second that is under way came
}

func (*source) InUse() bool            { return true }
func (*source) Timeout() time.Duration { return tuning.ConnTimeout }

// seeker gets this viewer the seconds that it wishes for.
type seeker struct {
	*Node
	active   bool
	refused  bool
	wish     Wish
	wishedAt unit.Instant
	open     bool // the wish has no answer yet

	given wire.PastPlace // the second that the player has last had, or where it began
	queue []Answer       // those that follow it
	at    wire.PastPlace // the last of those
	// holdUntil keeps the first second back from a player with nothing in hand, which a slow parent would stall at each larger one.
	holdUntil   unit.Instant
	parent      *source
	search      search
	failures    int // searches on end in which nobody had the next second
	kinTurn     int
	carriedFull bool
	narrowUntil unit.Instant
	narrowFor   time.Duration
	forged      []netip.AddrPort // peers that have sent what the origin did not sign
}

func (s *seeker) want(now unit.Instant, w Wish) {
	// The player may have had some seconds from its own store meanwhile.
	if i := slices.IndexFunc(s.queue, func(a Answer) bool { return a.Chunk.Seq == w.Seq && a.Picture == w.Picture }); i >= 0 {
		s.queue, s.given = s.queue[i+1:], w.PastPlace
	}
	if !s.active || w.Picture != s.given.Picture || w.Seq != s.given.Seq || w.Seq == 0 && w.Time != s.given.Time {
		refused := s.refused
		s.stop(now)
		s.active, s.refused, s.given, s.at = true, refused, w.PastPlace, w.PastPlace
	}
	s.wish, s.wishedAt, s.open = w, now, true
	s.give(now)
}

// give answers the wish, if its second has come.
func (s *seeker) give(now unit.Instant) {
	if !s.open || len(s.queue) == 0 || len(s.queue) == 1 && now < s.holdUntil {
		return
	}
	a := s.queue[0]
	s.queue, s.open, s.given = slices.Delete(s.queue, 0, 1), false, wire.PastPlace{Moment: a.Chunk.Moment(), Picture: a.Picture}
	s.wish.InHand += time.Second
	s.cfg.Answer(a)
}

func (s *seeker) stop(now unit.Instant) {
	s.endSearch(now)
	if s.parent != nil {
		s.node.Conns.Close(now, s.parent.Conn)
	}
	*s = seeker{Node: s.Node, forged: s.forged}
}

func (s *seeker) closed(l *source) {
	if l == s.parent {
		s.parent = nil
	}
	s.search.asked = slices.DeleteFunc(s.search.asked, func(other *source) bool { return other == l })
}

func (s *seeker) inHand(now unit.Instant) time.Duration {
	return s.wish.InHand - now.Sub(s.wishedAt) + time.Duration(len(s.queue))*time.Second
}

// doubtsLine reports whether a second in the full picture might leave the player waiting.
func (s *seeker) doubtsLine(now unit.Instant) bool {
	return s.wish.RatherSmall || now < s.narrowUntil || !s.wish.Wide && !s.carriedFull && s.inHand(now) < tryFullAbove
}

// noteSpeed judges the line by a second in the full picture that has just come. One that the holder has sent slowly says nothing against it.
func (s *seeker) noteSpeed(now unit.Instant, l *source) {
	took := now.Sub(l.beganAt)
	if s.carriedFull = took < tooSlow || now.Sub(l.strainedAt) > took+offerEvery; !s.carriedFull && !s.wish.Wide && now >= s.narrowUntil {
		if now.Sub(s.narrowUntil) > mostNarrow {
			s.narrowFor = 0
		}
		s.narrowFor = min(max(2*s.narrowFor, leastNarrow), mostNarrow)
		s.narrowUntil = now.Add(s.narrowFor)
	}
}

func (s *seeker) advance(now unit.Instant) unit.Instant {
	if s.active && (!s.open && now.Sub(s.wishedAt) > idleAfter || s.node.Quitting) {
		s.stop(now)
	}
	if !s.active {
		return unit.Never
	}
	s.give(now)
	s.steer(now)
	next := unit.Never
	if now < s.holdUntil {
		next = s.holdUntil
	}
	for _, l := range s.sources() {
		switch {
		case l.Dialling() && now.Sub(l.SentAt) >= tuning.RedialAfter:
			s.node.Conns.Redial(now, l.Conn)
		case !l.Dialling() && (l.askedAt == 0 || now.Sub(l.askedAt) >= reportEvery || now >= l.in.NackDue()):
			s.ask(now, l)
		}
		next = min(next, l.in.NackDue())
	}
	return next
}

func (s *seeker) sources() []*source {
	if s.parent == nil {
		return s.search.asked
	}
	return append(slices.Clip(s.search.asked), s.parent)
}

// room returns how many more seconds a holder may send. A viewer that is waiting for the full picture takes little of the small one ahead,
// or it would pass all those who could give it the full one.
func (s *seeker) room(now unit.Instant, l *source) int {
	room := ahead - len(s.queue)
	if l == s.parent && s.at.Picture == chunk.Small && !s.wish.Small && !s.doubtsLine(now) {
		return min(room, int((mostSmallInHand-s.inHand(now)+time.Second)/time.Second))
	}
	return room
}

// ask sends a holder the request, with a report of what has come.
func (s *seeker) ask(now unit.Instant, l *source) {
	m := &wire.AskPast{From: l.from, Credit: l.seconds + uint32(max(0, s.room(now, l))), Self: s.tree.Self(now)}
	switch {
	case s.wish.Small:
		m.Need = wire.OnlySmall
	case s.wish.Full, l.onlyFull && l != s.parent:
		m.Need = wire.OnlyFull
	case s.doubtsLine(now):
		m.Need = wire.RatherSmall
	case s.inHand(now) < hurryBelow:
		m.Need = wire.QuickPicture
	}
	end := l.head
	for pos := range l.early {
		end = max(end, pos+1)
	}
	m.Feedback, m.Head, m.Nacks = l.Feedback(now), l.head, l.in.Nacks(now)
	m.Settled, m.Held = l.in.Settled(&l.Lane), wire.HeldOf(l.head, end, func(pos chunk.Pos) bool { return l.early[pos] != nil })
	l.askedAt = now
	s.node.Conns.Send(now, l.Conn, m)
}

func (s *seeker) receive(now unit.Instant, l *source, p *wire.Packet) {
	skipped, late := l.Arrived(now, p)
	l.in.Note(now, &l.Lane, p.Num, skipped, late)
	switch m := p.Msg.(type) {
	case nil:
		s.adopt(now, l)
		s.onData(now, l, &p.Data)
	case *wire.PastReply:
		s.market.list(now, m.Offers)
		s.node.Rate = cmp.Or(s.node.Rate, min(m.Rate, chunk.MaxRate))
		if m.Answer == wire.Granted {
			s.adopt(now, l)
			if l.mustLeave, l.crowded = m.Leave, m.Crowded; m.Strained {
				l.strainedAt = now
			}
		} else {
			s.onRefusal(now, l, m)
		}
	case *wire.Bye:
		s.node.Conns.Drop(now, l.Conn)
	}
}

// adopt makes the first holder that grants the request the parent.
func (s *seeker) adopt(now unit.Instant, l *source) {
	if l == s.parent {
		return
	}
	if old := s.parent; old != nil {
		s.node.Conns.Close(now, old.Conn)
	}
	s.closed(l)
	s.endSearch(now)
	s.parent, l.wholeAt = l, now
}

func (s *seeker) onData(now unit.Instant, l *source, d *wire.Data) {
	if d.Pos < l.head || d.Pos >= l.head+wire.MaxHeld {
		return
	}
	if raw := l.in.Assemble(d); raw != nil {
		l.early[d.Pos] = raw
	}
	for raw := l.early[l.head]; raw != nil; raw = l.early[l.head] {
		delete(l.early, l.head)
		l.head++
		l.in.DropBefore(l.head)
		if l.joiner.header == nil {
			l.beganAt = now
		}
		c, err := l.joiner.add(raw, s.Node)
		if err != nil || c != nil && !s.take(now, l, c) {
			s.shun(now, l, err != nil)
			return
		}
	}
}

// shun leaves a holder that has sent what the viewer cannot use.
func (s *seeker) shun(now unit.Instant, l *source, forged bool) {
	const remembered = 16
	if forged {
		s.node.Counters.Forged++
		s.forged = append(s.forged[max(0, len(s.forged)+1-remembered):], l.Peer.Addr)
	}
	s.search.tried = append(s.search.tried, l.Peer.Addr)
	s.node.Conns.Close(now, l.Conn)
}

// take reports whether a verified chunk is one that the holder should have sent.
func (s *seeker) take(now unit.Instant, l *source, c *chunk.Chunk) bool {
	picture, said, keyframe := l.joiner.picture, l.joiner.marks, c.Flags&chunk.Keyframe != 0
	if s.at.Seq == 0 {
		s.holdUntil = now.Add(min(now.Sub(l.wholeAt)/2, longestHold))
	}
	if picture == chunk.Full {
		s.noteSpeed(now, l)
	}
	l.seconds, l.wholeAt = l.seconds+1, now
	switch at := s.at; {
	case s.tree.KnowsOffAir(picture, c) || len(s.queue) > 2*ahead:
		return false
	case at.Seq == 0:
		if !keyframe || at.Time.Sub(c.Time) > longestLeadIn {
			return false
		}
	case c.Seq <= at.Seq || c.Moment().Repeats(at.Moment): // the last parent has brought it
		return l.from != at && l.seconds <= 2*ahead
	case !follows(at.Moment, c.Moment()) && said&afterBreak == 0, picture != at.Picture && !keyframe:
		return false
	}
	if said&final != 0 && s.cfg.Store.Keep(picture, c, true) {
		kept := secondOf(c, onAir)
		if said&afterBreak != 0 {
			kept.resumes = s.at.Seq
		}
		s.holdings.add(picture, kept)
	}
	gap := s.at.Seq == 0 && c.Time > s.at.Time || s.at.Seq != 0 && !chunk.Follows(s.at.Seq, c.Seq)
	s.queue, s.failures = append(s.queue, Answer{Chunk: c, Picture: picture, Gap: gap, AfterBreak: said&afterBreak != 0}), 0
	s.at, s.market.wantedAt = wire.PastPlace{Moment: c.Moment(), Picture: picture}, now
	s.give(now)
	l.askedAt = 0
	return true
}

func (s *seeker) onRefusal(now unit.Instant, l *source, m *wire.PastReply) {
	f := &s.search
	if m.Answer == wire.Full {
		f.busy, s.refused = true, true
	} else if m.Next > s.at.Time {
		f.next = min(cmp.Or(f.next, m.Next), m.Next)
	}
	if l == s.parent {
		f.tried = append(f.tried, l.Peer.Addr)
	}
	s.node.Conns.Close(now, l.Conn)
}
