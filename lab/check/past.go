package check

import (
	"slices"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/report"
)

// This file judges those who watch the past. It is told only when each second reached the player, and works out the playback itself.

// returnWithin is how long after its return a viewer has to get the live picture again.
const returnWithin = 3 * time.Second

// look is one time for which a viewer watched the past.
type look struct {
	span
	wanted  int // the source's chunk that it went back to
	next    int // the one after the last that it has had or was told to be missing
	lastSeq uint64
	seconds []pastSecond
}

// pastSecond is a chunk that reached the player, or that it was told to be missing.
type pastSecond struct {
	at      time.Duration
	index   int
	seq     uint64 // zero for a missing one
	picture chunk.Picture
}

// longestLeadIn is how many seconds before the wanted one a player may begin, to get its keyframe.
const longestLeadIn = 10

func (c *Checker) observePast(p *process, o Observation) {
	if o.Kind == SawGoBack || o.Kind == SawReplay {
		p.onlyReplays = o.Kind == SawReplay
		p.looks = append(p.looks, look{span: span{o.At, forever}, wanted: o.Index, next: o.Index})
		return
	}
	l, t := &p.looks[len(p.looks)-1], &p.track
	switch o.Kind {
	case SawReturn:
		l.to = o.At
	case SawPastGap:
		for ; l.next < o.Index; l.next++ {
			l.seconds = append(l.seconds, pastSecond{at: o.At, index: l.next})
		}
	case SawPast:
		first := len(l.seconds) == 0
		switch {
		case o.Index == NotSource || o.At < Due(o.Index):
			t.violate(WrongBytes, o.At, "the %d bytes played from the past as %d are none that the source has sent", o.Size, o.Seq)
			return
		case o.Seq <= l.lastSeq:
			t.violate(NotRising, o.At, "played %d from the past after %d", o.Seq, l.lastSeq)
		case o.Index < l.next && !(first && o.Index >= l.wanted-longestLeadIn):
			t.violate(WrongBytes, o.At, "played the source's chunk %d from the past, when %d was due", o.Index, l.next)
		case o.Index > l.next:
			t.violate(SilentSkip, o.At, "played the source's chunk %d from the past, and did not report %d as missing", o.Index, l.next)
		}
		if o.FromPeer && c.knownOffAir(o.Index, o.At) {
			t.violate(OffAir, o.At, "another peer passed on the source's second %d, for which the broadcast was ended", o.Index)
		}
		if o.FromPeer && c.measured(o.At) {
			p.played += int64(o.Size)
		}
		l.seconds = append(l.seconds, pastSecond{o.At, o.Index, o.Seq, o.Picture})
		l.next, l.lastSeq = o.Index+1, o.Seq
	}
}

// knownOffAir reports whether all of a second lies in a time off air, and no partition has lately kept that from anybody.
func (c *Checker) knownOffAir(index int, at time.Duration) bool {
	parted := slices.ContainsFunc(c.partitions, func(p partition) bool { return p.from < at && p.to > at-2*liveLimit })
	return !parted && len(spans{{Due(index), Due(index + 1)}}.minus(c.offAir)) == 0
}

// lookingBack returns when the viewer watched the past.
func (p *process) lookingBack() (all spans) {
	for _, l := range p.looks {
		all = all.add(l.from, l.to)
	}
	return all
}

// judgePastNumbers holds the seconds of the past against those that were played live.
func (lv live) judgePastNumbers(indexOf func(seq uint64) (int, bool)) {
	for _, p := range lv.run.procs {
		for _, l := range p.looks {
			for _, s := range l.seconds {
				if index, known := indexOf(s.seq); known && index != s.index {
					p.violate(TwoContents, s.at, "played the source's chunk %d from the past as %d, which was its chunk %d", s.index, s.seq, index)
				}
			}
		}
	}
}

// held reports whether a peer that runs at a time has played a second, and that was on air.
func (lv live) held(index int, at time.Duration) bool {
	return !lv.run.offAir.overlaps(span{Due(index), Due(index + 1)}) && slices.ContainsFunc(lv.run.procs, func(p *process) bool {
		return p.life.to > at && (p.lag(index) != 0 || p.small != nil && p.small.lag(index) != 0)
	})
}

// playback is how one look went. The time counts from its first picture.
type playback struct{ start, time, waited, full time.Duration }

func (lv live) play(l look, until time.Duration) playback {
	first := slices.IndexFunc(l.seconds, func(s pastSecond) bool { return s.seq != 0 && s.index >= l.wanted })
	if first < 0 || l.seconds[first].at >= until {
		return playback{start: until - l.from, time: until - l.from, waited: until - l.from}
	}
	began := l.seconds[first].at
	p, at, played, skipped := playback{start: began - l.from, time: until - began}, began, time.Duration(0), time.Duration(0)
	for i, s := range l.seconds {
		if s.seq == 0 && s.at < until && lv.held(s.index, s.at) {
			skipped += time.Second
		} else if s.seq != 0 && i >= first {
			at = max(at, s.at)
			length := max(0, min(time.Second, until-at))
			if at, played = at+time.Second, played+length; s.picture == chunk.Full {
				p.full += length
			}
		}
	}
	if last := l.seconds[len(l.seconds)-1]; lv.run.offAir.open() && Due(last.index+2) >= lv.run.offAir[len(lv.run.offAir)-1].from {
		p.time = min(p.time, at-began) // it has watched to the end of the show, whose last chunk may be unfinished
	}
	p.waited = min(p.time, p.time-played+skipped)
	return p
}

func splitOffReplays(all []viewer) (others, replaying []viewer) {
	others = slices.DeleteFunc(all, func(v viewer) bool {
		if v.onlyReplays {
			replaying = append(replaying, v)
		}
		return v.onlyReplays
	})
	return others, replaying
}

func (lv live) reportReplay(r *report.Report, viewers []viewer) {
	var starts []float64
	var sum playback
	var hadFull, lostPlace int
	for _, v := range viewers {
		for _, l := range v.looks {
			if !lv.run.measured(l.from) || l.from >= v.alive.to {
				continue
			}
			p := lv.play(l, min(l.to, v.alive.to))
			starts = append(starts, p.start.Seconds())
			sum.time, sum.waited, sum.full = sum.time+p.time, sum.waited+p.waited, sum.full+p.full
			if due := l.to + returnWithin; due < v.alive.to && v.nearLiveAt(l.from) {
				if hadFull++; !v.nearLiveAt(due) {
					lostPlace++
				}
			}
		}
	}
	if len(starts) > 0 {
		r.Replay = &report.Replay{
			Viewers: len(starts), StartS: report.Delay{P50: Quantile(starts, 0.5), P99: Quantile(starts, 0.99)},
			StallShare: ratio(sum.waited.Seconds(), sum.time.Seconds()), FullShare: ratio(sum.full.Seconds(), sum.time.Seconds()), LostPlaceShare: ratio(lostPlace, hadFull),
		}
	}
}

// nearLiveAt is playsAt with no allowance for looking back.
func (v viewer) nearLiveAt(at time.Duration) bool {
	return v.playing(v.trailsBy(liveLimit)).overlaps(span{at, at + 1})
}
