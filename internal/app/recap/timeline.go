package recap

import (
	"cmp"
	"slices"

	"umbra/internal/tuning"
)

// People come, go and fall behind all the time. So a dip in the count is put down to failed lines only if those who return
// behind at once are one in returnedOneIn of the audience, and one in missingOneIn of those who were missing.
const returnedOneIn, missingOneIn = 20, 3

// A stretch is a span that counts.
type stretch struct {
	*Span
	run      uint64
	from, to int64
	// contested says that the other origin had an audience at the same time, which is left out.
	contested bool
	// unheard says that people were there, or may have been, whose counts did not reach the origin.
	unheard bool
	// unexplained says that the origin had no source, and that no record tells whether it had stopped or was cut off.
	unexplained bool
}

// counted reports whether an origin knew its audience, and what that was owed.
func (s stretch) counted() bool { return s.People != nil && !s.unheard && !s.unexplained }

// timeline returns spans in order, of which no two share a second. Two origins can both act while they are parted, and a viewer
// with no parent then tells its count to both. So their figures are never added, and the span with the larger audience counts.
func timeline(records []Record) (kept []stretch) {
	var all []stretch
	for _, r := range records {
		if r.Span != nil && r.Span.Seconds > 0 {
			all = append(all, stretch{Span: r.Span, run: r.Run, from: r.At, to: r.At + r.Span.Seconds})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.run, b.run)) })
	var partedUntil int64
	for _, s := range all {
		if len(kept) == 0 || kept[len(kept)-1].to <= s.from {
			s.contested = s.from < partedUntil
			kept = append(kept, s)
			continue
		}
		last := &kept[len(kept)-1]
		contested := last.contested
		if last.Sums.Owed > 0 && s.Sums.Owed > 0 {
			// An origin that gives way has no span for its last seconds, in which it still had its audience.
			contested, partedUntil = true, max(last.to, s.to)+tuning.CountSeconds
		}
		if s.outweighs(*last) {
			*last = s
		}
		last.contested = contested
	}
	markUnheard(kept)
	markUnexplained(kept)
	return kept
}

// markUnheard finds the stretches on air in which the origin may have been cut off from its audience.
func markUnheard(line []stretch) {
	var most int64 // the largest audience so far
	for i, s := range line {
		// An origin that hears nobody any more cannot tell whether all have left.
		line[i].unheard = s.OnAir && most > 0 && s.People.all() == 0
		// Whoever is behind has played before, and has been there since. Any smaller count since then lacked some of those people.
		for j := i - 1; s.MostBehind > 0 && s.MostBehind <= most && line[j].People.all() < s.MostBehind; j-- {
			line[j].unheard = line[j].OnAir
		}
		if i > 0 {
			markDip(line[:i], s, most)
		}
		most = max(most, s.People.all())
	}
}

// markDip finds the stretches in which a part of the audience may have been cut off. When that part returns, the count and
// the number who are behind rise together. It was then away since the count was last as high, if that was in the same time on air.
func markDip(before []stretch, s stretch, most int64) {
	last := before[len(before)-1]
	returned := min(s.MostBehind-last.MostBehind, s.People.all()-last.People.all())
	whole := last.People.all() + returned
	if returned <= 0 || returned*returnedOneIn < whole || whole > most {
		return
	}
	for i := len(before) - 1; i >= 0 && before[i].OnAir && whole-before[i].People.all() <= returned*missingOneIn; i-- {
		if before[i].People.all() >= whole {
			for j := i + 1; j < len(before); j++ {
				before[j].unheard = true
			}
			return
		}
	}
}

// markUnexplained finds the silences of the source that began in a break of the records, as around a restart or a takeover.
func markUnexplained(line []stretch) {
	for i := 1; i < len(line); i++ {
		last, s := line[i-1], &line[i]
		brokeOnAir := last.OnAir && (s.run != last.run || s.from > last.to)
		s.unexplained = !s.OnAir && !s.Ended && (brokeOnAir || last.unexplained)
	}
}

func (s stretch) outweighs(other stretch) bool {
	order := cmp.Or(cmp.Compare(s.Sums.Owed*other.Seconds, other.Sums.Owed*s.Seconds), cmp.Compare(s.People.all(), other.People.all()))
	return order > 0 || order == 0 && s.OnAir && !other.OnAir
}

// show returns the part of a timeline from the first second on air to the last.
func show(line []stretch) []stretch {
	for len(line) > 0 && !line[0].OnAir {
		line = line[1:]
	}
	for len(line) > 0 && !line[len(line)-1].OnAir {
		line = line[:len(line)-1]
	}
	return line
}
