package decision

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// A decision of offAirKind is dated by a reopening, and its value is the date of the End that this took back.
// One that is dated before that End is only a bound: see boundOf.
// Where a decision's At had to be later than its date, the value goes on with the difference: an End's with its own, and the other with both.
// Either value may end with the clock that gave its dates.
const endKind, offAirKind = "end", "off-air"

// guessFormat follows those differences if the stretch's length is unknown. It gives the EndClock and Heard of offair.Stretch.
const guessFormat = " guess %x %t"

// The keys that the tree itself acts on.
const (
	// Rate is the stream's, in bits a second.
	Rate Key = "rate"
	// End is the operator's last end or reopening.
	End Key = endKind
	// EndShown is dated by a signed slice which shows that an end or a reopening was missed.
	EndShown Key = endKind + "/shown"
	// EndHeard is dated by when an origin followed an End that was made at the other. What it signed until then proves nothing.
	EndHeard Key = endKind + "/heard"
	// Backup has a value once a backup origin has run.
	Backup Key = "backup"
	// Conflict lists the kinds of decision that the operator made differently at the two origins. It is dated by when they found that out.
	Conflict Key = "conflict"
)

// RevisesShow reports whether a decision changes how seconds that were signed earlier are listed, dated or marked.
func (k Key) RevisesShow() bool {
	kind := k.Kind()
	return kind == missedKind || kind == endClockKind || kind == MarkedKind
}

// SaysWhatWasOnAir reports whether Set.OffAir or Set.ReportsOf goes by a decision.
func (k Key) SaysWhatWasOnAir() bool {
	kind := k.Kind()
	return kind == endKind || kind == offAirKind || kind == missedKind
}

// conflictShownFor is how long consoles tell of a Conflict.
const conflictShownFor = 10 * time.Minute

// Conflicts returns the kinds in a recent Conflict.
func (s Set) Conflicts(now unit.Instant) []string {
	if d := s.Get(Conflict); now.Sub(d.At).Abs() < conflictShownFor {
		return strings.Fields(d.Value)
	}
	return nil
}

// RateValue returns a value for Rate.
func RateValue(rate unit.Rate) string { return strconv.FormatInt(int64(rate), 10) }

// EndValue returns a value for End or EndShown.
func EndValue(ended bool) string {
	if ended {
		return "ended"
	}
	return ""
}

// Rate returns the stream's rate, or zero if the set has none.
func (s Set) Rate() unit.Rate {
	rate, _ := strconv.ParseInt(s.Get(Rate).Value, 10, 64)
	return unit.Rate(rate)
}

// Ended reports whether the broadcast has ended, and up to which time that is known to be so.
func (s Set) Ended() (ended bool, asOf unit.Instant) {
	end, shown := s.Get(End), s.Get(EndShown)
	if asOf = max(end.At, s.Get(EndHeard).At); shown.At > asOf {
		return shown.Value != "", shown.At
	}
	return end.Value != "", asOf
}

// EndVersion rises with each reopening, and with each end that does not merely repeat one. It is the same at two origins that know of the same end.
func (s Set) EndVersion() unit.Instant {
	if ended, asOf := s.Ended(); !ended {
		return asOf
	}
	version := s.Get(End).At
	for _, off := range s.OffAir() {
		if off.To == version {
			version = off.Version()
		}
	}
	return version
}

// EndedBy returns the latest version that the end which stands can have.
func (s Set) EndedBy() unit.Instant {
	if shown := s.Get(EndShown); shown.Value != "" {
		return max(s.Get(End).At, shown.At)
	}
	return s.Get(End).At
}

// OffAir returns the stretches that are known, the latest first.
func (s Set) OffAir() (stretches offair.Stretches) {
	if ended, _ := s.Ended(); ended && s.Get(End).Value != "" {
		stretches = append(stretches, openStretch(s.Get(End)))
	}
	var bounds []int
	for _, d := range s.all {
		if d.Key.Kind() != offAirKind {
			continue
		}
		off := closedStretch(d)
		if d.At < off.Version() {
			bounds = append(bounds, len(stretches))
		}
		stretches = append(stretches, off)
	}
	if len(bounds) == 0 {
		return stretches
	}
	for _, i := range bounds { // whoever made it may have had only some of the later ends
		for _, later := range stretches {
			if later.From > stretches[i].From {
				stretches[i].To = min(stretches[i].To, later.From)
			}
		}
	}
	slices.SortStableFunc(stretches, func(a, b offair.Stretch) int { return cmp.Compare(b.Version(), a.Version()) })
	return stretches
}

// ReopenedBy returns the version of the reopening that took back a stretch's end. It is zero if that stretch is open, or only a bound.
func (s Set) ReopenedBy(off offair.Stretch) unit.Instant {
	if d := s.Get(KeyOf(offAirKind, strconv.FormatInt(int64(off.From), 10))); d.At >= off.Version() {
		return d.At
	}
	return 0
}

// openStretch returns the one that an End begins.
func openStretch(end Decision) offair.Stretch {
	var raised time.Duration
	value, clock := cutClock(end.Value)
	fmt.Sscanf(value, EndValue(true)+" %d", &raised) // which most values lack
	return offair.Stretch{From: end.At.Add(-raised), To: unit.Never, Clock: clock}.WithVersion(end.At)
}

// closedStretch returns the one in a decision of offAirKind.
func closedStretch(d Decision) offair.Stretch {
	var fromRaised, toRaised time.Duration
	value, clock := cutClock(d.Value)
	off := offair.Stretch{Clock: clock}
	fmt.Sscanf(value, "%d %d %d"+guessFormat, &off.From, &fromRaised, &toRaised, &off.EndClock, &off.Heard) // most values have only the first
	off.To = d.At.Add(-toRaised)
	return off.WithVersion(off.From.Add(fromRaised))
}

// Undated returns the time of which OffAir may be wrong, because a signed slice has shown that the set lacks an end or a reopening.
func (s Set) Undated() offair.Stretches {
	end := s.Get(End)
	ended, shownAt := s.Ended()
	if !ended && end.Value != "" {
		return offair.Stretches{{From: openStretch(end).From, To: shownAt}}
	}
	return s.aroundMissingEnd()
}

// aroundMissingEnd returns the time between two known decisions in which a slice has shown the broadcast to be ended.
// A later end or reopening does not say when that began, so only the missing end itself settles it.
func (s Set) aroundMissingEnd() offair.Stretches {
	shown, end := s.Get(EndShown), s.Get(End)
	if shown.Value == "" || end.Value != "" && end.At <= shown.At {
		return nil
	}
	around := offair.Stretch{From: end.At, To: unit.Never}
	if end.At > shown.At {
		around = offair.Stretch{To: openStretch(end).From}
	} else if ended, asOf := s.Ended(); !ended {
		around.To = asOf
	}
	var reopened unit.Instant
	for _, d := range s.all {
		if d.Key.Kind() != offAirKind {
			continue
		}
		switch off := closedStretch(d); {
		case max(d.At, off.To) < shown.At:
			reopened = cmp.Or(reopened, off.To) // the latest comes first
		case off.Version() > shown.At:
			around.To = off.From
		default:
			return nil
		}
	}
	around.From = cmp.Or(reopened, around.From)
	return offair.Stretches{around}
}

// withClock adds a clock to a value, unless it is zero.
func withClock(value string, clock uint64) string {
	if clock == 0 {
		return value
	}
	return value + "@" + strconv.FormatUint(clock, 16)
}

func cutClock(value string) (rest string, clock uint64) {
	rest, name, _ := strings.Cut(value, "@")
	clock, _ = strconv.ParseUint(name, 16, 64)
	return rest, clock
}

// WithEnd is WithEndOn for a clock that is not known.
func (s Set) WithEnd(now unit.Instant, ended bool) Set {
	return s.WithEndOn(0, s.NextEnd(now, ended).At, ended)
}

// WithEndOn returns the set with the operator's new decision to end or reopen the broadcast, which the given clock has dated.
// It outranks all that the set has. That raises its version, and never moves its date.
func (s Set) WithEndOn(clock uint64, now unit.Instant, ended bool) Set {
	return s.WithEndAbove(Date{Clock: clock, At: now}, 0, ended)
}

// A Date is that of an end or a reopening.
type Date struct {
	Clock uint64
	At    unit.Instant
	// Assumed says that it was put on that clock by a comparison across a restart.
	Assumed bool
}

// WithEndAbove is WithEndOn for a decision that must also outrank what any clock has dated up to shown.
func (s Set) WithEndAbove(date Date, shown unit.Instant, ended bool) Set {
	clock, now := date.Clock, date.At
	next := s.NextEnd(max(now, shown+1), ended)
	if ended {
		if next.At != now {
			next.Value += fmt.Sprintf(" %d", next.At.Sub(now))
		}
		next.Value = withClock(next.Value, clock)
	}
	known := s.OffAir()
	if ended || len(known) == 0 || known[0].To != unit.Never {
		return s.Merge(next)
	}
	off := known[0]
	off.To = now
	twoClocks := clock != off.Clock || now < off.From
	if clock != 0 && (twoClocks || date.Assumed) {
		off = s.guessed(off)
	}
	if twoClocks {
		off.To, off.Clock = next.At, 0
	}
	return s.Merge(next, s.nextStretch(next.At, off))
}

// guessed marks the stretch of the end that stands as one whose length is unknown.
func (s Set) guessed(off offair.Stretch) offair.Stretch {
	heard := s.Get(EndHeard)
	off.EndClock, off.Heard = off.Clock, heard.At >= off.Version() && heard.Value == ""
	return off
}

// WithoutKnownEnd returns the set with a reopening that is dated just after its own last word on the end. So it gives way to
// any decision that the set has missed, but to nothing that was merely signed until now.
func (s Set) WithoutKnownEnd(now unit.Instant) Set {
	_, asOf := s.Ended()
	more := []Decision{s.Next(0, End, ""), s.Next(max(now, asOf+1), EndHeard, "")}
	if known := s.OffAir(); len(known) > 0 && known[0].To == unit.Never {
		off := s.guessed(known[0])
		off.To, off.Clock = now, 0
		more = append(more, boundOf(off)) // the true reopening may have come earlier
	}
	return s.Merge(more...)
}

// KeepingEndOf returns a merged set with a stretch for the end that stood in an earlier one. An origin that had not
// heard of that end may have replaced it, by ending the broadcast too or by reopening it. The time between was still off air.
func (s Set) KeepingEndOf(earlier Set, now unit.Instant) Set {
	s = s.KeepingReopenings(earlier.all)
	stood := earlier.OffAir()
	if len(stood) == 0 || stood[0].To != unit.Never || s.Get(End) == earlier.Get(End) {
		return s
	}
	from, to := stood[0].From, min(now, s.Get(End).At)
	for _, off := range s.OffAir() {
		if off.From >= from {
			to = min(to, off.From)
		}
	}
	if to <= from+1 || s.Get(End).At == stood[0].Version()+1 { // the set has the stretch, or the decision only takes that end back
		return s
	}
	stood[0].To = to
	return s.Merge(boundOf(stood[0])) // or the set may only lack the true stretch so far
}

// KeepingReopenings records a stretch of the earlier decisions again if the set has a later reopening of the same end, by the same clock.
// The broadcast was on air from the first.
func (s Set) KeepingReopenings(earlier []Decision) Set {
	for _, d := range earlier {
		if d.Key.Kind() != offAirKind || s.Get(d.Key) == d {
			continue
		}
		was, is := closedStretch(d), closedStretch(s.Get(d.Key))
		measured := d.At >= was.Version() && was.Clock != 0 && !was.LengthUnknown()
		if measured && is.Clock == was.Clock && was.To < is.To {
			s = s.Merge(s.nextStretch(0, was))
		}
	}
	return s
}

// boundOf returns a decision that records a stretch which was over by its To at the latest. It is dated before the end itself,
// and the earlier the longer it is. So it gives way to the record of the reopening, and to a closer bound.
func boundOf(off offair.Stretch) Decision {
	length := max(0, off.To.Sub(off.From))
	return Set{}.nextStretch(off.Version()-1-unit.Instant(length/time.Millisecond), off)
}

// nextStretch returns a decision that records a stretch which is over.
func (s Set) nextStretch(version unit.Instant, off offair.Stretch) Decision {
	from := strconv.FormatInt(int64(off.From), 10)
	d := s.Next(version, KeyOf(offAirKind, from), from)
	if off.Version() != off.From || d.At != off.To || off.LengthUnknown() {
		d.Value += fmt.Sprintf(" %d %d", off.Version().Sub(off.From), d.At.Sub(off.To))
	}
	if off.LengthUnknown() {
		d.Value += fmt.Sprintf(guessFormat, off.EndClock, off.Heard)
	}
	d.Value = withClock(d.Value, off.Clock)
	return d
}

// NextEnd returns a new decision to end or reopen the broadcast, which is later than all that the set has on that.
func (s Set) NextEnd(now unit.Instant, ended bool) Decision {
	_, asOf := s.Ended()
	return s.Next(max(now, asOf+1), End, EndValue(ended))
}

// SaySame reports whether two decisions for one key differ only in how they are dated.
func SaySame(a, b Decision) bool {
	return a.Value == b.Value || a.Key == End && a.Value != "" && b.Value != ""
}
