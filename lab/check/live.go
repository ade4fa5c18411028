package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/report"
)

// live is the part of a Checker that judges what the viewers played, and works out the report's figures of the stream and the tree.
type live struct{ run *Checker }

func (lv live) report(r *report.Report, viewers []viewer, traffic []Traffic) {
	r.ViewersTried = len(viewers)
	lv.judgeNumbers()
	t := lv.judgeViewers(viewers)
	lv.reportChunks(r, t)
	lv.reportCrowd(r, t, viewers)
	lv.reportJoins(r, viewers)
	lv.reportPictures(r, viewers)
	lv.reportRecovery(r, viewers)
	lv.reportTraffic(r, traffic)
	lv.reportTree(r)
	lv.reportMoves(r, viewers)
	lv.reportPhases(r, viewers)
}

func (lv live) reportChunks(r *report.Report, t *tally) {
	const window = 10
	for i := range t.seconds {
		s, row := &t.seconds[i], &r.Timeline[i]
		row.AtS, row.Owed, row.Lost, row.Dark = i, s.owed, s.lost, s.dark
		row.LagP50, row.LagP99 = s.lags.quantile(0.5), s.lags.quantile(0.99)
	}
	rows := slices.DeleteFunc(slices.Clone(r.Timeline), func(s report.Second) bool { return !lv.run.measured(Due(s.AtS)) || s.Owed == 0 })
	for i, row := range rows {
		r.Owed += row.Owed
		r.Lost += row.Lost
		r.Dark += row.Dark
		if i > 0 && row.AtS+window-1 > rows[len(rows)-1].AtS {
			continue // not a whole window
		}
		var owed, lost, dark int64
		for _, s := range r.Timeline[row.AtS:min(row.AtS+window, len(r.Timeline))] {
			owed, lost, dark = owed+s.Owed, lost+s.Lost, dark+s.Dark
		}
		r.LostShareWorst10s = max(r.LostShareWorst10s, ratio(lost, owed))
		r.DarkShareWorst10s = max(r.DarkShareWorst10s, ratio(dark, owed))
	}
	r.LostShare, r.LostAdmitted, r.LostOutside = ratio(r.Lost, r.Owed), t.lostAdmitted, t.lostOutside
	r.LostAdmittedShare = ratio(r.LostAdmitted, r.Owed)
	r.DarkShare, r.DarkAdmittedShare, r.DarkExcusedShare = ratio(r.Dark, r.Owed), ratio(t.darkAdmitted, r.Owed), ratio(t.darkExcused, t.excused)
	r.Wide.Owed, r.Wide.Lost, r.Wide.LostAdmitted = t.wide.Owed, t.wide.Lost, t.wide.LostAdmitted
	r.Wide.LostShare, r.Wide.LostAdmittedShare = ratio(t.wide.Lost, t.wide.Owed), ratio(t.wide.LostAdmitted, t.wide.Owed)
	r.CleanShare = 1 - ratio(len(t.losses), t.owedViewers)

	slices.SortFunc(t.losses, func(a, b report.Loss) int { return cmp.Or(b.Lost-a.Lost, a.Process-b.Process) })
	slices.SortFunc(t.lates, func(a, b report.Late) int { return cmp.Or(cmp.Compare(b.LagS, a.LagS), a.Process-b.Process) })
	r.WorstLosses, r.WorstLags = head(t.losses, maxWorst), head(t.lates, maxWorst)
	if len(t.lates) == 0 {
		return
	}
	longest := t.lates[0].LagS
	lag := func(q float64) float64 {
		if v := binQuantile(t.lags, time.Millisecond, q); v < (longLag * time.Millisecond).Seconds() {
			return v
		}
		return longest // the histogram's last bin has no upper end
	}
	r.LagS = report.Lag{P50: lag(0.5), P99: lag(0.99), P999: lag(0.999), Max: longest}
}

// head copies the first n of a list, and is never nil.
func head[T any](list []T, n int) []T { return append([]T{}, list[:min(n, len(list))]...) }

func (lv live) reportCrowd(r *report.Report, t *tally, viewers []viewer) {
	running, playing := levels(t.running), levels(t.playing)
	for i := range lv.run.tickOf(lv.run.end) {
		if lv.run.measured(time.Duration(i) * tick) {
			r.ViewersPeak = max(r.ViewersPeak, playing[i])
		}
		if i%ticksPerSecond == 0 {
			row := &r.Timeline[i/ticksPerSecond]
			row.Running, row.Playing = running[i], playing[i]
		}
	}
	for _, v := range viewers {
		if v.firstPlay == forever && v.alive.length() >= neverPlayed {
			r.NeverPlayed++
		}
	}
	for i, f := range r.Faults {
		r.Faults[i].DescendantShare = ratio(f.Descendants, r.ViewersPeak)
	}
}

func (lv live) reportJoins(r *report.Report, viewers []viewer) {
	var joins []float64
	var refusals, admitted int
	for _, v := range viewers {
		refusals += v.refusals
		if v.admitted != forever {
			admitted++
		}
		if lv.run.measured(v.alive.from) {
			joins = append(joins, (min(v.firstPlay, v.alive.to) - v.alive.from).Seconds())
		}
	}
	r.JoinS = waitOf(joins)
	r.RefusalsPerJoin = ratio(refusals, admitted)
}

func waitOf(seconds []float64) report.Wait {
	return report.Wait{P50: Quantile(seconds, 0.5), P99: Quantile(seconds, 0.99), Max: Quantile(seconds, 1)}
}

func (lv live) reportTraffic(r *report.Report, traffic []Traffic) {
	var carried, played int64
	for i, t := range traffic[:min(len(traffic), len(r.Timeline))] {
		r.Timeline[i].OriginMbps = float64(t.Origin) / bytesPerMegabit
		if lv.run.measured(Due(i)) {
			r.OriginMbps.Peak = max(r.OriginMbps.Peak, r.Timeline[i].OriginMbps)
			r.OriginMbps.ControlPeak = max(r.OriginMbps.ControlPeak, float64(t.OriginControl)/bytesPerMegabit)
			carried += t.Live
		}
	}
	for _, p := range lv.run.procs {
		played += p.played
	}
	r.Overhead = ratio(carried-played, played)
}
