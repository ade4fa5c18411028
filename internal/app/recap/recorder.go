package recap

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"umbra/internal/tuning"
)

const (
	// A span on air has at most onAirSpan seconds, which bounds what a crash loses.
	onAirSpan = 5
	// An origin may wait for weeks before the show, so a span off air is longer.
	offAirSpan = 60
	// Two looks that are over pausedAfter seconds apart show that the origin was paused, and measured nothing in between.
	pausedAfter = 3
	// maxWarnings keeps a record within one datagram.
	maxWarnings = 12
)

// A Look is what the origin that acts knows at one moment.
type Look struct {
	Second int64 // in Unix time, on the broadcast's clock
	OnAir  bool
	Ended  bool
	// Blackout says that the show is on air though the source sends nothing.
	Blackout bool
	// Machine is the value of Span.Machine.
	Machine string
	People  *People // nil while they are not known
	// Totals only rise while the origin acts. They cover the seconds for which no more counts can come.
	Totals Sums
	// Each is what every second on air adds to the other sums.
	Each     Sums
	Warnings []string
}

// A Recorder turns one process's looks into records. It is not safe for concurrent use.
type Recorder struct {
	book             *Book
	last             ID
	backup, firstRun bool

	looks   []Look // since the last break, from the one that covers the second next
	next    int64  // the first second that is in no span yet
	counted Sums   // the Totals that are in spans
	open    *Record
	onAir   bool // in the second before next

	servers        map[string]*noted // by fleet.Server.Line
	volunteerNotes int
}

// NewRecorder takes the values of Span.Backup and Span.FirstRun.
func NewRecorder(book *Book, backup, firstRun bool) *Recorder {
	return &Recorder{book: book, last: ID{Run: rand.Uint64()}, backup: backup, firstRun: firstRun, servers: map[string]*noted{}}
}

func (r *Recorder) write(record Record) {
	r.last.Number++
	record.ID = r.last
	r.book.add(page{Record: record})
}

// Look must be called about once a second while the origin acts. A second goes into a span once the totals cover it.
func (r *Recorder) Look(now Look) {
	if len(r.looks) > 0 && !now.follows(r.looks[len(r.looks)-1]) {
		r.Break()
	}
	if len(r.looks) == 0 {
		r.next = now.Second
	}
	if now.Blackout || !now.OnAir {
		now.People, now.Each = now.People.withoutSource(), Sums{}
	}
	r.looks = append(r.looks, now)
	seconds := now.Second - tuning.CountSeconds + 1 - r.next
	if seconds <= 0 {
		if r.next == r.looks[0].Second { // what the totals have gained is from before the break, and stays unknown
			r.counted = now.Totals
		}
		return
	}
	for r.looks[1].Second <= r.next {
		r.looks = r.looks[1:]
	}
	then, sums := r.looks[0], now.Totals
	sums.add(r.counted, -1)
	if then.OnAir {
		sums.add(then.Each, seconds)
		then.People = then.People.within(sums.Owed / seconds)
	}
	r.extend(then, seconds, sums)
	r.next, r.counted = r.next+seconds, now.Totals
}

// LastWarnings returns those of the latest span of any other process, if it lasted until a given second.
func (r *Recorder) LastWarnings(until int64) (codes []string) {
	recent := r.book.newest(maxRecords, func(p *page) bool { return p.Run != r.last.Run && p.Span != nil && p.At+p.Span.Seconds >= until })
	if len(recent) == 0 {
		return nil
	}
	return slices.MaxFunc(recent, func(a, b Record) int { return cmp.Compare(a.At, b.At) }).Span.Warnings
}

func (l Look) follows(last Look) bool {
	step := l.Second - last.Second
	return step >= 0 && step <= pausedAfter && l.Totals.Owed >= last.Totals.Owed && l.Totals.Dropped >= last.Totals.Dropped
}

func (r *Recorder) extend(then Look, seconds int64, sums Sums) {
	// The first second off air is written at once, since it shows that the show's figures are whole.
	wentOffAir := r.onAir && !then.OnAir
	r.onAir = then.OnAir
	if r.open != nil && !r.open.Span.goesOnIn(then) {
		r.closeSpan()
	}
	if r.open == nil {
		r.open = &Record{At: r.next, Span: &Span{OnAir: then.OnAir, Ended: then.Ended, Machine: then.Machine, Backup: r.backup, FirstRun: r.firstRun}}
	}
	s := r.open.Span
	s.Seconds += seconds
	s.Sums.add(sums, 1)
	if then.People.all() >= s.People.all() {
		s.People = then.People
	}
	if then.People != nil {
		s.MostBehind = max(s.MostBehind, then.People.fellBehind())
	}
	for _, code := range then.Warnings {
		if len(s.Warnings) < maxWarnings && !slices.Contains(s.Warnings, code) {
			s.Warnings = append(s.Warnings, code)
		}
	}
	if wentOffAir || s.OnAir && s.Seconds >= onAirSpan || s.Seconds >= offAirSpan {
		r.closeSpan()
	}
}

// goesOnIn reports whether the report would treat a look's second as it does those of the span.
func (s *Span) goesOnIn(l Look) bool {
	return s.OnAir == l.OnAir && s.Ended == l.Ended && (s.People == nil) == (l.People == nil) && (s.People.all() == 0) == (l.People.all() == 0) &&
		s.People.lacksSource() == l.People.lacksSource()
}

func (r *Recorder) closeSpan() {
	if r.open != nil {
		r.write(*r.open)
		r.open = nil
	}
}

// Break says that the origin stands by, or stops. The last seconds, whose counts were still coming in, stay unknown.
func (r *Recorder) Break() {
	r.closeSpan()
	r.looks = nil
}
