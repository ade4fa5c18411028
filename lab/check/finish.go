package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// Totals is what the world measured at the links and on the disks.
type Totals struct {
	Mode string // "lab" or "sim"
	// Traffic has an entry for each second from the first chunk.
	Traffic []Traffic
	// SourceBytes is the archive traffic that left the stations, and the origin while it added files.
	SourceBytes int64
	// Copies counts, for each archived item's SHA-256, the hosts that hold it
	// intact at the end.
	Copies map[string]int
}

// Traffic is the bytes that uplinks carried in one second, headers included.
type Traffic struct {
	Origin        int64
	OriginControl int64 // all but stream and archive data
	Live          int64 // of all hosts, archive traffic aside
}

// Bounds on the report's lists.
const (
	maxViolations = 1000
	maxWorst      = 20
)

// Finish judges the record, once. The caller adds what only it knows:
// overloaded, cpu_cores, rss_mb and any extra figures.
func (c *Checker) Finish(totals Totals) *report.Report {
	s := c.scenario
	r := &report.Report{
		Version: report.Version, Scenario: s.Name, Seed: s.Seed, Mode: totals.Mode,
		DurationS: float64(s.Duration), MeasureFromS: float64(s.MeasureFrom),
		Faults: c.faults, Notes: append([]string{}, c.notes...), Timeline: make([]report.Second, c.seconds()),
	}
	down := c.downtimes()
	r.Takeovers, r.Recovery.RunsAtEnd = c.takeovers(), c.runsAtEnd()
	var viewers []viewer
	for _, p := range c.procs {
		if !p.isOrigin() {
			viewers = append(viewers, c.viewer(p, down))
		}
	}
	room := c.newRoom(viewers)
	if s.CheckJoiners {
		room.judgeJoiners(viewers)
	}
	room.report(r, viewers)
	// A relay takes a slot and may not be crowded out, but nobody watches there.
	viewers = slices.DeleteFunc(viewers, func(v viewer) bool { return c.hosts[v.host].Kind == scenario.Relay })
	r.ViewersTried = len(viewers)
	c.judgeNumbers()
	t := c.judgeViewers(viewers)
	c.reportChunks(r, t)
	c.reportCrowd(r, t, viewers)
	c.reportJoins(r, viewers)
	c.reportRecovery(r, viewers)
	c.reportTraffic(r, totals.Traffic)
	c.reportTree(r)
	c.reportMoves(r, viewers)
	c.reportArchive(r, totals)
	c.judgeFigures(r, viewers)
	c.reportBreaches(r)
	c.reportViolations(r)
	return r
}

// measured reports whether figures count at a time.
func (c *Checker) measured(at time.Duration) bool { return at >= c.scenario.MeasureFrom.D() }

func (c *Checker) reportChunks(r *report.Report, t *tally) {
	const window = 10
	for i := range t.seconds {
		s, row := &t.seconds[i], &r.Timeline[i]
		row.AtS, row.Owed, row.Lost = i, s.owed, s.lost
		row.LagP50, row.LagP99 = binQuantile(s.lags[:], lagBin, 0.5), binQuantile(s.lags[:], lagBin, 0.99)
	}
	rows := slices.DeleteFunc(slices.Clone(r.Timeline), func(s report.Second) bool { return !c.measured(Due(s.AtS)) || s.Owed == 0 })
	for i, row := range rows {
		r.Owed += row.Owed
		r.Lost += row.Lost
		if i > 0 && row.AtS+window-1 > rows[len(rows)-1].AtS {
			continue // not a whole window
		}
		var owed, lost int64
		for _, s := range r.Timeline[row.AtS:min(row.AtS+window, len(r.Timeline))] {
			owed, lost = owed+s.Owed, lost+s.Lost
		}
		r.LostShareWorst10s = max(r.LostShareWorst10s, ratio(lost, owed))
	}
	r.LostShare, r.LostAdmitted, r.LostOutside = ratio(r.Lost, r.Owed), t.lostAdmitted, t.lostOutside
	r.LostAdmittedShare = ratio(r.LostAdmitted, r.Owed)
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

func (c *Checker) reportCrowd(r *report.Report, t *tally, viewers []viewer) {
	running, playing := levels(t.running), levels(t.playing)
	for i := range c.tickOf(c.end) {
		if c.measured(time.Duration(i) * tick) {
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

func (c *Checker) reportJoins(r *report.Report, viewers []viewer) {
	var joins []float64
	var refusals, admitted int
	for _, v := range viewers {
		refusals += v.refusals
		if v.admitted != forever {
			admitted++
		}
		if c.measured(v.alive.from) {
			joins = append(joins, (min(v.firstPlay, v.alive.to) - v.alive.from).Seconds())
		}
	}
	r.JoinS = waitOf(joins)
	r.RefusalsPerJoin = ratio(refusals, admitted)
}

func waitOf(seconds []float64) report.Wait {
	return report.Wait{P50: Quantile(seconds, 0.5), P99: Quantile(seconds, 0.99), Max: Quantile(seconds, 1)}
}

func (c *Checker) reportRecovery(r *report.Report, viewers []viewer) {
	rec := &r.Recovery
	for _, f := range c.faults {
		rec.LastFaultS = max(rec.LastFaultS, f.AtS)
	}
	for _, v := range viewers {
		if behind := v.behindBy(liveLimit).minus(v.suspended); len(behind) > 0 {
			back := behind[len(behind)-1].to
			if took := back.Seconds() - rec.LastFaultS; took > rec.BackWithinS {
				rec.BackWithinS, rec.Slowest = took, int(v.id)
			}
			if back == c.end {
				rec.BehindAtEnd++
			}
		}
		slow := min(v.firstPlay, v.alive.to)-v.alive.from > liveLimit
		switch {
		case v.firstPlay != forever:
			rec.LastFirstPlayS = max(rec.LastFirstPlayS, v.firstPlay.Seconds())
			if slow {
				rec.LastSlowJoinS = max(rec.LastSlowJoinS, v.firstPlay.Seconds())
			}
		case slow && v.life.to == forever && !v.suspended.overlaps(span{c.end - liveLimit, c.end}):
			rec.WaitingAtEnd++
		}
	}
}

func (c *Checker) reportTraffic(r *report.Report, traffic []Traffic) {
	const bytesPerMegabit = 1e6 / 8
	var carried, played int64
	for i, t := range traffic[:min(len(traffic), len(r.Timeline))] {
		r.Timeline[i].OriginMbps = float64(t.Origin) / bytesPerMegabit
		if c.measured(Due(i)) {
			r.OriginMbps.Peak = max(r.OriginMbps.Peak, r.Timeline[i].OriginMbps)
			r.OriginMbps.ControlPeak = max(r.OriginMbps.ControlPeak, float64(t.OriginControl)/bytesPerMegabit)
			carried += t.Live
		}
	}
	for _, p := range c.procs {
		played += p.played
	}
	r.Overhead = ratio(carried-played, played)
}

func (c *Checker) reportBreaches(r *report.Report) {
	var all []report.Violation
	for _, p := range c.procs {
		all = append(all, p.breaches...)
	}
	slices.SortStableFunc(all, func(a, b report.Violation) int { return cmp.Compare(a.AtS, b.AtS) })
	for _, v := range all {
		i := slices.IndexFunc(r.Breaches, func(b report.Breach) bool { return b.First.Kind == v.Kind })
		if i < 0 {
			i, r.Breaches = len(r.Breaches), append(r.Breaches, report.Breach{First: v})
		}
		r.Breaches[i].Count++
	}
}

func (c *Checker) reportViolations(r *report.Report) {
	all := c.violations
	r.ViolationCount = len(all)
	for _, p := range c.procs {
		all = append(all, p.violations...)
		r.ViolationCount += p.violated
	}
	slices.SortStableFunc(all, func(a, b report.Violation) int { return cmp.Compare(a.AtS, b.AtS) })
	r.Violations = head(all, maxViolations)
}
