package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// This file has the figures that say how the crowd came through the faults.

const (
	// The usual lag is the median over the chunks that were played in the usualLagOver before the first fault.
	usualLagOver = 10 * time.Second
	// usualLagSlack is how far above that the median may be and still count as usual.
	usualLagSlack = 500 * time.Millisecond
	// A page that is started again within reloadWithin has been reloaded.
	reloadWithin = 10 * time.Second
	// placeBackWithin is how long a reloaded page may take to play the full picture again.
	placeBackWithin = 5 * time.Second
)

func (lv live) reportRecovery(r *report.Report, viewers []viewer) {
	rec := &r.Recovery
	for _, f := range lv.run.faults {
		rec.LastFaultS = max(rec.LastFaultS, f.AtS)
	}
	waiting := 0
	for _, v := range viewers {
		if !v.wide && v.small != nil { // its line can carry only the small picture
			v.process = v.inEitherPicture()
		}
		if behind := v.behindBy(liveLimit).minus(v.suspended); len(behind) > 0 {
			back := behind[len(behind)-1].to
			if took := back.Seconds() - rec.LastFaultS; took > rec.BackWithinS {
				rec.BackWithinS, rec.Slowest = took, int(v.id)
			}
			if back == lv.run.end {
				rec.BehindAtEnd++
			}
		}
		slow := min(v.firstPlay, v.alive.to)-v.alive.from > liveLimit
		switch {
		case v.firstPlay != forever:
			rec.LastFirstPlayS = max(rec.LastFirstPlayS, v.firstPlay.Seconds())
			if slow && v.firstPlay.Seconds() > rec.LastSlowJoinS {
				rec.LastSlowJoinS, rec.SlowestJoiner = v.firstPlay.Seconds(), int(v.id)
			}
		case slow && v.life.to == forever && !v.suspended.overlaps(span{lv.run.end - liveLimit, lv.run.end}):
			rec.WaitingAtEnd++
			waiting = int(v.id)
		}
	}
	rec.SlowestJoiner = cmp.Or(waiting, rec.SlowestJoiner)
	rec.UsualLagWithinS, rec.LostPlaceShare = lv.usualLagWithin(viewers, scenario.Seconds(rec.LastFaultS).D()), lv.lostPlaceShare(viewers)
}

// usualLagWithin returns how long after the last fault the chunk began from which on every chunk had the usual median lag.
// Excused chunks count too. It returns nil if there was no usual lag, or if the last chunk that can be judged was not back at it.
func (lv live) usualLagWithin(viewers []viewer, lastFault time.Duration) *float64 {
	first, last := firstChunkFrom(lastFault), int((lv.run.end-liveLimit)/time.Second)
	if len(lv.run.faults) == 0 || last < first {
		return nil
	}
	firstFault := scenario.Seconds(slices.MinFunc(lv.run.faults, func(a, b report.Fault) int { return cmp.Compare(a.AtS, b.AtS) }).AtS).D()
	var before lagCounts
	after := make([]lagCounts, last+1-first)
	for _, v := range viewers {
		for index := v.firstIndex; index < min(v.nextIndex(), last+1); index++ {
			switch lag := v.lag(index); {
			case lag == 0:
			case index >= first:
				after[index-first].add(lag)
			case Due(index)+lag < firstFault && Due(index)+lag >= firstFault-usualLagOver:
				before.add(lag)
			}
		}
	}
	usual, back := before.quantile(0.5), last+1
	for ; back > first; back-- {
		if median := after[back-1-first].quantile(0.5); median == 0 || scenario.Seconds(median-usual).D() > usualLagSlack {
			break
		}
	}
	switch {
	case usual == 0 || back > last:
		return nil
	case back == first:
		return new(0.0)
	}
	return new((Due(back) - lastFault).Seconds())
}

// lostPlaceShare is nil if no page was reloaded that had the full picture.
func (lv live) lostPlaceShare(viewers []viewer) *float64 {
	var reloaded, lost int
	earlier := map[PeerID]viewer{} // the viewers are in the order of their starts
	for _, v := range viewers {
		if !lv.run.hosts[v.host].Kind.InBrowser() || len(lv.run.peers[v.peer]) == 1 {
			continue
		}
		old, restarted := earlier[v.peer]
		earlier[v.peer] = v
		due := v.life.from + placeBackWithin
		if !restarted || v.life.from-old.life.to > reloadWithin || !old.playsAt(old.life.to-1) || !lv.run.measured(v.life.from) || due >= v.alive.to {
			continue
		}
		if reloaded++; !v.playsAt(due) {
			lost++
		}
	}
	if reloaded == 0 {
		return nil
	}
	return new(ratio(lost, reloaded))
}

// playsAt reports whether the viewer had the full picture, within 8 s of live.
func (v viewer) playsAt(at time.Duration) bool {
	return v.playing(v.behindBy(liveLimit)).overlaps(span{at, at + 1})
}

// countExcused adds to a tally the seconds that the viewer is not owed only because no origin could send, if it was watching when that began.
func (lv live) countExcused(t *tally, v viewer) {
	if len(v.suspended) == 0 {
		return
	}
	outages := lv.run.origins.outages(v.host, v.down)
	others := union(v.suspended.minus(outages), v.paused, v.dishonest, v.ended)
	outages = slices.DeleteFunc(outages, func(s span) bool { return s.from < v.firstPicture() })
	for _, s := range outages.widen(liveLimit, settle).minus(others.widen(liveLimit, settle)) {
		for index := firstChunkFrom(s.from); Due(index) < min(s.to, v.alive.to-liveLimit+1); index++ {
			if !lv.run.measured(Due(index)) || !v.startedBy(index) {
				continue
			}
			if t.excused++; !slices.ContainsFunc(v.tracks(), func(t *track) bool { return t.lag(index) > 0 }) {
				t.darkExcused++
			}
		}
	}
}
