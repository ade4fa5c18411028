package check

import (
	"slices"
	"time"

	"umbra/lab/report"
)

// viewer is one process's record, with the sets of times that the rules name.
type viewer struct {
	*process
	alive      span    // within the run
	down       []spans // when each origin was
	originDown spans
	suspended  spans // that, or no path led to the origin, or the viewer was frozen or dishonest
	wide       bool  // its line can download the stream for all who are on it
	ended      spans // the broadcast was ended, for all that the viewer could know
}

// viewer takes when each origin was down.
func (c *Checker) viewer(p *process, down []spans) viewer {
	originDown := down[OriginPeer]
	if len(down) > 1 {
		originDown = c.origins.outOfReach(p.host, down)
	}
	v := viewer{p, span{p.life.from, min(p.life.to, c.end)}, down, originDown, union(c.origins.outOfReach(p.host, down), p.paused, p.dishonest), false, c.mayBeEnded(p.host, down)}
	v.suspended = union(v.suspended, v.ended)
	return v
}

// inState is when one of the states stood.
func (v viewer) inState(states ...string) spans {
	var s spans
	for _, change := range v.states {
		s = s.set(change.at, slices.Contains(states, change.state))
	}
	return s.minus(spans{{v.alive.to, forever}})
}

// behindBy is trailsBy, except while the viewer was looking back. Its return counts as an admission.
func (v viewer) behindBy(limit time.Duration) spans {
	if len(v.looks) == 0 {
		return v.trailsBy(limit)
	}
	return v.trailsBy(limit).minus(v.lookingBack().widen(0, limit))
}

// trailsBy is when the admitted viewer was over limit from live: the time since
// its last played chunk began, or since its admission if it has played none.
func (v viewer) trailsBy(limit time.Duration) spans {
	var s spans
	since, position := v.admitted, v.admitted
	for i, ms := range v.lags {
		if ms != 0 {
			index := v.firstIndex + i
			at := Due(index) + v.lag(index)
			s = s.add(max(since, position+limit), min(at, v.alive.to))
			since, position = at, Due(index)
		}
	}
	return s.add(max(since, position+limit), v.alive.to)
}

// playing is when the viewer played within 8 s of live, given when it was behind.
func (v viewer) playing(behind spans) spans {
	return spans{}.add(v.firstPlay, v.life.to).minus(behind).minus(v.paused)
}

// waiting is when the viewer could reach the origin and was not admitted.
func (v viewer) waiting() spans {
	return spans{}.add(v.alive.from, min(v.admitted, v.alive.to)).minus(v.suspended)
}

// judgeStates holds the viewer's states against the truth. It need not report being behind while it is elsewhere.
func (v viewer) judgeStates(behind, elsewhere spans) {
	silent := behind
	if len(behind) > 0 {
		silent = v.behindBy(liveLimit + grace)
	}
	excused := union(v.paused.widen(0, grace), v.dishonest, elsewhere)
	if s, ok := silent.minus(excused).minus(v.inState(stateBehind, stateIdle, stateEnded)).longerThan(0); ok {
		v.violate(SilentBehind, s.from, "over 9 s from live for %.2f s with no report standing", s.length().Seconds())
	}

	// A source that comes back starts at the next chunk, and needs a second for it.
	truths := []struct {
		state string
		holds spans
	}{
		{stateBehind, union(behind, spans{{v.alive.from, v.admitted}}, v.lookingBack().widen(0, liveLimit))},
		{stateIdle, union(union(v.originDown, v.ended).widen(0, 2*time.Second), spans{{-forever, time.Second}})},
		{stateEnded, v.toldEnded()},
	}
	for _, t := range truths {
		if s, ok := v.inState(t.state).minus(t.holds).minus(v.paused).minus(v.dishonest).longerThan(staleLimit); ok {
			v.violate(StaleReport, s.from+staleLimit, "%q stood for %.2f s while it was not true", t.state, s.length().Seconds())
		}
	}
}

// judgeTold finds a joiner that was left without an answer.
func (v viewer) judgeTold() {
	told := v.inState(stateQueued, stateRefused, stateIdle, stateEnded)
	if s, ok := v.waiting().minus(told).longerThan(joinLimit); ok {
		v.violate(JoinerUntold, s.from+joinLimit, "neither admitted nor told for %.2f s", s.length().Seconds())
	}
}

// owed is the times at which the chunks that the viewer is owed begin. The end
// of its life, or of the run, suspends like any other stop. After looking back, it is owed the first second that begins a second later.
func (v viewer) owed() spans {
	first := min(v.admitted, v.alive.from+joinLimit)
	return spans{}.add(first, v.alive.to-liveLimit+1).minus(v.suspended.widen(liveLimit, settle)).minus(v.lookingBack().widen(liveLimit, time.Second))
}

// countChunks adds the viewer's owed chunks to a tally.
func (v viewer) countChunks(t *tally, measureFrom time.Duration) {
	loss := report.Loss{Process: int(v.id), StartedS: v.life.from.Seconds()}
	late := report.Late{Process: int(v.id)}
	var owed, lostAdmitted int64
	for _, s := range v.owed() {
		for index := firstChunkFrom(s.from); Due(index) < s.to; index++ {
			lag := v.lag(index)
			lost := !v.playedInTime(index)
			t.seconds[index].count(lag, lost, v.dark(index))
			if Due(index) < measureFrom {
				continue
			}
			owed++
			if lag > 0 {
				t.lags[min(lag/time.Millisecond, longLag)]++
			}
			if lag.Seconds() > late.LagS {
				late.LagS, late.ChunkS = lag.Seconds(), index
			}
			if !lost {
				continue
			}
			if loss.Lost++; loss.Lost == 1 {
				loss.FirstS = index
			}
			loss.LastS = index
			if v.dark(index) && v.startedBy(index-1) {
				t.darkAdmitted++
			}
			if Due(index) >= v.admitted {
				lostAdmitted++
				if !v.shaken.overlaps(span{Due(index), Due(index) + 1}) {
					t.lostOutside++
				}
			}
		}
	}
	t.lostAdmitted += lostAdmitted
	if v.wide {
		t.wide.Owed += owed
		t.wide.Lost += int64(loss.Lost)
		t.wide.LostAdmitted += lostAdmitted
	}
	if owed > 0 {
		t.owedViewers++
	}
	if loss.Lost > 0 {
		t.losses = append(t.losses, loss)
	}
	if late.LagS > 0 {
		t.lates = append(t.lates, late)
	}
}

// judgeNumbers finds a number that was played or archived with two contents, in one picture or across both,
// and a viewer that went back in sequence after a restart on its own disk.
func (lv live) judgeNumbers() {
	type played struct {
		index int
		by    ProcID
	}
	contents := map[uint64]played{}
	compared := map[numbering]bool{}
	var tracks []*track
	for _, p := range lv.run.procs {
		tracks = append(tracks, p.tracks()...)
	}
	for _, p := range tracks {
		for _, n := range p.numbering {
			if compared[n] {
				continue
			}
			compared[n] = true
			for i := range n.count {
				seq := n.seq + uint64(i)
				if other, ok := contents[seq]; !ok {
					contents[seq] = played{n.index + i, p.id}
				} else if other.index != n.index+i {
					p.violate(TwoContents, Due(n.index+i), "played the source's chunk %d as %d, which was its chunk %d for process %d",
						n.index+i, seq, other.index, other.by)
					break
				}
			}
		}
		for id := lv.run.procs[p.id].earlier; id != NoProc && len(p.numbering) > 0; id = lv.run.procs[id].earlier {
			if before := lv.run.procs[id].screen; before.lit && p.numbering[0].seq <= before.seq {
				p.violate(NotRising, p.firstPlay, "played %d after a restart, and %d before it", p.numbering[0].seq, before.seq)
				break
			}
		}
	}
	lv.judgePastNumbers(func(seq uint64) (int, bool) {
		c, known := contents[seq]
		return c.index, known
	})
	for _, claim := range lv.run.Archive.claims {
		item := lv.run.Archive.items[claim.SHA256]
		if !item.IsChunk {
			continue
		}
		if other, ok := contents[claim.Seq]; !ok {
			contents[claim.Seq] = played{item.Index, 0}
		} else if other.index != item.Index {
			lv.run.Violate(TwoContents, 0, claim.At, "archived the source's chunk %d as %d, which was its chunk %d for process %d",
				item.Index, claim.Seq, other.index, other.by)
		}
	}
}
