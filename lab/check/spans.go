package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// forever ends a span that is still open. It leaves room for adding to it.
const forever = time.Duration(math.MaxInt64 / 2)

// span is the time from from up to, but without, to.
type span struct{ from, to time.Duration }

func (s span) length() time.Duration { return s.to - s.from }

// spans is a set of times: sorted, with no two spans touching.
type spans []span

// add takes in a span that starts no earlier than the others.
func (s spans) add(from, to time.Duration) spans {
	if to <= from {
		return s
	}
	if n := len(s); n > 0 && from <= s[n-1].to {
		s[n-1].to = max(s[n-1].to, to)
		return s
	}
	return append(s, span{from, to})
}

// set opens or closes the last span, and does nothing if it already is so.
func (s spans) set(at time.Duration, on bool) spans {
	if on {
		return s.add(at, forever)
	}
	if s.open() {
		s[len(s)-1].to = at
	}
	return s
}

func (s spans) open() bool { return len(s) > 0 && s[len(s)-1].to == forever }

func union(sets ...spans) spans {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	merged := all[:0]
	for _, s := range all {
		merged = merged.add(s.from, s.to)
	}
	return merged
}

func (s spans) widen(before, after time.Duration) spans {
	var wide spans
	for _, x := range s {
		wide = wide.add(x.from-before, x.to+after)
	}
	return wide
}

func (s spans) minus(cut spans) spans {
	var rest spans
	for _, x := range s {
		for _, c := range cut {
			if c.from < x.to && c.to > x.from {
				rest = rest.add(x.from, c.from)
				x.from = c.to
			}
		}
		rest = rest.add(x.from, x.to)
	}
	return rest
}

func (s spans) overlaps(x span) bool {
	return slices.ContainsFunc(s, func(y span) bool { return y.from < x.to && y.to > x.from })
}

// longerThan returns the first span that is.
func (s spans) longerThan(limit time.Duration) (span, bool) {
	for _, x := range s {
		if x.length() > limit {
			return x, true
		}
	}
	return span{}, false
}
