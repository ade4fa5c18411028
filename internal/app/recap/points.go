package recap

import (
	"cmp"
	"math"
)

// chartPoints is about as many as a chart can show.
const chartPoints = 1000

// A Point is a part of the show on the charts. Where one ends before the next begins, nothing is known.
type Point struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Peak is the audience of its fullest second.
	Peak       People `json:"peak"`
	PeakByNeed int64  `json:"peak_by_need,omitzero"`
	OnAirS     int64  `json:"on_air_s"`
	Sums
}

// points joins neighbouring stretches until few enough are left.
func points(show []stretch, w Window) []Point {
	list := []Point{}
	if len(show) == 0 {
		return list
	}
	from, to := max(w.From, show[0].from), min(cmp.Or(w.To, math.MaxInt64), show[len(show)-1].to)
	width := (to - from) / chartPoints
	for _, s := range show {
		if !s.counted() || s.to <= from || s.from >= to {
			continue
		}
		if n := len(list); n == 0 || list[n-1].To != s.from || s.from-list[n-1].From >= width {
			list = append(list, Point{From: s.from})
		}
		p := &list[len(list)-1]
		p.To = s.to
		p.Sums.add(s.Sums, 1)
		if s.OnAir {
			p.OnAirS += s.Seconds
		}
		if s.People.all() > p.Peak.all() {
			p.Peak, p.PeakByNeed = s.People.apart()
		}
	}
	return list
}
