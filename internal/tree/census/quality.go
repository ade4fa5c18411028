package census

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// RecentSeconds is the span of Quality.Recent.
const RecentSeconds = 10

// MostLostAtOnce bounds the seconds that one viewer can report lost in one second. A longer outage is
// reported while it lasts, so more than this comes only from a computer that slept, or from a liar.
const MostLostAtOnce = uint32(playout.MaxLag / time.Second)

// Seconds counts seconds of the show, summed over people.
type Seconds struct {
	Owed   uint64  // one for each person who was there, in the queue or not
	Lost   uint64  // those spent in the queue, and those that an admitted viewer never got
	Queued uint64  // of Lost
	Small  uint64  // of Lost, those that were played in the small picture
	On     Watched // of Owed
	// Unaccounted is how often somebody came back from an absence that the other sums lack.
	Unaccounted uint64
}

func (s *Seconds) add(more Seconds) {
	s.Owed, s.Lost, s.Queued = s.Owed+more.Owed, s.Lost+more.Lost, s.Queued+more.Queued
	s.Small, s.Unaccounted = s.Small+more.Small, s.Unaccounted+more.Unaccounted
	s.On.add(more.On)
}

// LostShare is from 0 to 1. A loss is known some seconds after it was owed, so over a short span more can be lost than owed.
func (s Seconds) LostShare() float64 { return min(1, float64(s.Lost)/float64(max(s.Owed, 1))) }

// DarkShare is LostShare with the small picture's seconds counted as played.
func (s Seconds) DarkShare() float64 { return Seconds{Owed: s.Owed, Lost: s.dark()}.LostShare() }

// dark allows for a span that has the news that a second was filled, but not the earlier news that it was lost.
func (s Seconds) dark() uint64 { return s.Lost - min(s.Small, s.Lost) }

// GapShare is LostShare with the queue left out.
func (s Seconds) GapShare() float64 {
	return Seconds{Owed: s.Owed - s.Queued, Lost: s.Lost - s.Queued}.LostShare()
}

// Quality is how well the stream plays for the whole audience, also for those who are cut off from the tree.
type Quality struct {
	Recent          Seconds // includes the seconds whose counts are still coming in
	Total           Seconds // of this run. It only rises, and trails by a few seconds.
	MeanLag, MaxLag time.Duration
}

// AddQueue adds the seconds of the small picture's tree, whose viewers spent them all waiting for this picture.
func (q *Quality) AddQueue(others Quality) {
	queued := func(s Seconds) Seconds {
		return Seconds{Owed: s.Owed, Lost: s.Owed, Queued: s.Owed, Small: s.Owed - min(s.dark(), s.Owed), On: s.On, Unaccounted: s.Unaccounted}
	}
	q.Recent.add(queued(others.Recent))
	q.Total.add(queued(others.Total))
}

// ledger holds the seconds for which no more counts can come.
type ledger struct {
	next   uint32                  // the first second that is still open
	onAir  [wire.MaxTallies]uint32 // the recent seconds in which there was a show to lose
	dark   [wire.MaxTallies]uint32 // those in which the origin had nothing to send, because its source was cut off
	closed [RecentSeconds]Seconds  // by the second's number
	people [RecentSeconds]uint32   // all who were counted in them
	total  Seconds
}

// Settle must be called at each round. Nothing is owed for a second in which the origin had no source, unless SourceCutOff is set.
func (t *Total) Settle(now unit.Instant, onAir bool) {
	l, second := &t.ledger, secondOf(now)
	oldest := second - tuning.CountSeconds + 1
	for l.next = max(l.next, oldest-RecentSeconds); l.next < oldest; l.next++ {
		var closed Seconds
		var people uint32
		if second-l.next < wire.MaxTallies { // older ones have lost their place
			closed, people = t.secondsOf(l.next), everybody(t.tallyOf(l.next).People)
			l.total.add(t.retoldIn(t.tallyOf(l.next)))
		}
		l.closed[l.next%RecentSeconds], l.people[l.next%RecentSeconds] = closed, people
		l.total.add(closed)
		l.total.Small = min(l.total.Small, l.total.Lost)
	}
	if onAir {
		l.onAir[second%wire.MaxTallies] = second
	} else if t.SourceCutOff && l.onAir[second%wire.MaxTallies] != second {
		l.onAir[second%wire.MaxTallies], l.dark[second%wire.MaxTallies] = second, second
	}
}

func (t *Total) secondsOf(second uint32) Seconds {
	p := t.tallyOf(second)
	people := uint64(admitted(p.People))
	// What was lost is reported later, perhaps after the source has stopped.
	most := people * uint64(MostLostAtOnce)
	s := Seconds{Lost: min(uint64(p.Lost), most), Small: min(uint64(p.Filled), most)}
	if t.ledger.onAir[second%wire.MaxTallies] == second {
		s.add(Seconds{Owed: people + uint64(p.Queued), Lost: uint64(p.Queued), Queued: uint64(p.Queued), On: watchedIn(p)})
	}
	if t.ledger.dark[second%wire.MaxTallies] == second {
		// Connected viewers hear only that the source is idle, so they report no loss. Those who are behind do.
		s.Lost, s.On = s.Lost+uint64(p.Watching), Watched{}
	}
	return s
}

// Quality returns what the audience has reported. The lags are those of the fullest recent second.
func (t *Total) Quality(now unit.Instant) Quality {
	l, newest := &t.ledger, secondOf(now)
	q := Quality{Total: l.total}
	var fullest wire.Tally
	for second := newest - RecentSeconds + 1; second <= newest; second++ {
		if second < l.next {
			q.Recent.add(l.closed[second%RecentSeconds])
		} else if current(second, newest) {
			q.Recent.add(t.secondsOf(second))
			if p := t.tallyOf(second); admitted(p.People) >= admitted(fullest.People) {
				fullest = p
			}
		}
	}
	q.MeanLag, q.MaxLag = fullest.LagSum/time.Duration(max(admitted(fullest.People), 1)), fullest.MaxLag
	return q
}
