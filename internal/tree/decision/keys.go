package decision

import (
	"strconv"
	"strings"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// A decision of offAirKind is dated by a reopening, and its value is the date of the End that this took back.
// Either value may end with the clock that gave its dates.
const endKind, offAirKind = "end", "off-air"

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
)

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

// OffAir returns the stretches that are known, the latest first.
func (s Set) OffAir() (stretches offair.Stretches) {
	if ended, _ := s.Ended(); ended && s.Get(End).Value != "" {
		_, clock := cutClock(s.Get(End).Value)
		stretches = append(stretches, offair.Stretch{From: s.Get(End).At, To: unit.Never, Clock: clock})
	}
	for _, d := range s.all {
		if d.Key.Kind() == offAirKind {
			date, clock := cutClock(d.Value)
			from, _ := strconv.ParseInt(date, 10, 64)
			stretches = append(stretches, offair.Stretch{From: unit.Instant(from), To: d.At, Clock: clock})
		}
	}
	return stretches
}

// Undated returns the time of which OffAir may be wrong, because a signed slice has shown that the set lacks an end or a reopening.
func (s Set) Undated() offair.Stretches {
	end := s.Get(End)
	ended, shownAt := s.Ended()
	switch {
	case ended == (end.Value != ""):
		return nil
	case ended:
		return offair.Stretches{{From: end.At, To: unit.Never}}
	}
	return offair.Stretches{{From: end.At, To: shownAt}}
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
func (s Set) WithEnd(now unit.Instant, ended bool) Set { return s.WithEndOn(0, now, ended) }

// WithEndOn returns the set with the operator's new decision to end or reopen the broadcast, which the given clock has dated.
func (s Set) WithEndOn(clock uint64, now unit.Instant, ended bool) Set {
	next := s.NextEnd(now, ended)
	if ended {
		next.Value = withClock(next.Value, clock)
	}
	if known := s.OffAir(); !ended && len(known) > 0 && known[0].To == unit.Never {
		if clock != known[0].Clock {
			clock = 0 // no one clock gave both dates
		}
		return s.Merge(next, s.stretchFrom(clock, known[0].From, next.At))
	}
	return s.Merge(next)
}

// WithoutKnownEnd returns the set with a reopening that is dated just after its own last word on the end. So it gives way to
// any decision that the set has missed, but to nothing that was merely signed until now.
func (s Set) WithoutKnownEnd(now unit.Instant) Set {
	_, asOf := s.Ended()
	more := []Decision{s.Next(0, End, ""), s.Next(max(now, asOf+1), EndHeard, "")}
	if known := s.OffAir(); len(known) > 0 && known[0].To == unit.Never {
		stretch := s.stretchFrom(0, known[0].From, now)
		stretch.Basis = Assumed // the true reopening may have come earlier
		more = append(more, stretch)
	}
	return s.Merge(more...)
}

// KeepingEndOf returns a merged set with a stretch for the end that stood in an earlier one. An origin that had not
// heard of that end may have replaced it, by ending the broadcast too or by reopening it. The time between was still off air.
func (s Set) KeepingEndOf(earlier Set, now unit.Instant) Set {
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
	if to <= from+1 { // the set has the stretch, or the decision only takes that end back
		return s
	}
	return s.Merge(s.stretchFrom(stood[0].Clock, from, to))
}

func (s Set) stretchFrom(clock uint64, from, to unit.Instant) Decision {
	value := strconv.FormatInt(int64(from), 10)
	return s.Next(to, KeyOf(offAirKind, value), withClock(value, clock))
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
