package promises

import (
	"cmp"
	"slices"
	"time"
)

const (
	liveLimit  = 8 * time.Second
	grace      = time.Second     // to report being behind, also after a pause
	staleLimit = 3 * time.Second // to take a report back
	tellLimit  = 5 * time.Second // to tell a joiner that it is left out
	step       = 10 * time.Millisecond
)

// judgeOrder holds a viewer to promise 1. It also wants a gap wherever the
// source's chunks do not follow one another, whatever their numbers say.
func (r *record) judgeOrder(v *verdict, l *life) {
	var last event
	var covered uint64 // every number up to it was played or reported missing
	for _, e := range l.events {
		switch e.Event {
		case "gap":
			if e.To < e.From || e.From <= last.Seq {
				v.add("false gap", "%v: %d to %d after playing %d", l, e.From, e.To, last.Seq)
			}
			if e.From <= covered+1 || last.Event == "" {
				covered = max(covered, e.To)
			}
		case "chunk":
			now, genuine := r.sent[e.sha256]
			before, played := r.sent[last.sha256]
			switch {
			case !genuine || now.item != "":
				v.add("wrong bytes", "%v: nobody sent what it played as %d", l, e.Seq)
			case e.Seq <= covered:
				v.add("number does not rise", "%v: played %d, having passed %d", l, e.Seq, covered)
			case !played:
			case e.skips(covered):
				v.add("silent skip", "%v: played %d after %d", l, e.Seq, last.Seq)
			case now.source == before.source && now.index <= before.index:
				v.add("wrong bytes", "%v: played the source's chunk %d after its chunk %d", l, now.index, before.index)
			case (e.Seq == last.Seq+1 || e.Follows != 0) && (now.source != before.source || now.index != before.index+1):
				v.add("replaced", "%v: %d is chunk %d of source %d, and %d is chunk %d of source %d",
					l, last.Seq, before.index, before.source, e.Seq, now.index, now.source)
			}
			last, covered = e, max(covered, e.Seq)
		}
	}
	for p, mine := l.previous, l.chunks(); p != nil && len(mine) > 0; p = p.previous {
		if theirs := p.chunks(); len(theirs) > 0 && mine[0].Seq <= theirs[len(theirs)-1].Seq {
			v.add("number does not rise", "%v: played %d, and %d before its restart", l, mine[0].Seq, theirs[len(theirs)-1].Seq)
		}
	}
}

// skips reports whether a chunk leaves out numbers after the last that was accounted for, and does not name that one as the chunk that it follows.
func (e event) skips(covered uint64) bool { return e.Seq > covered+1 && e.Follows != covered }

// judgeNumbers wants one content for each number, over all viewers and the archive.
func (r *record) judgeNumbers(v *verdict) {
	contents := map[uint64]string{}
	see := func(seq uint64, sum string, by any) {
		if first, ok := contents[seq]; ok && first != sum {
			v.add("two contents", "%d is the source's chunk %d, and for %v its chunk %d", seq, r.sent[first].index, by, r.sent[sum].index)
		}
		contents[seq] = sum
	}
	for _, l := range r.lives {
		for _, e := range l.onScreen().chunks() {
			see(e.Seq, e.sha256, l)
		}
	}
	for _, c := range r.claims {
		if c.Seq != 0 {
			see(c.Seq, c.SHA256, c.Item)
		}
	}
}

// judgeReports holds a viewer to promise 2, and to the telling in promise 4, by
// walking through its life in small steps.
func (r *record) judgeReports(v *verdict, l *life) {
	admitted, paired := l.admitted(), r.paired()
	state, position, events := "joining", admitted, l.events
	var newest uint64
	wrongFor, said := map[string]time.Duration{}, map[string]bool{}
	for t := l.from; t < min(l.to, r.end); t += step {
		for ; len(events) > 0 && events[0].at <= t; events = events[1:] {
			if e := events[0]; e.Event == "state" {
				state = e.State
			} else if e.Event == "chunk" && e.Seq >= newest { // one picture may come behind the other
				position, newest = r.sent[e.sha256].due, e.Seq
			}
		}
		awake := !l.paused.at(t) && !r.stalls.at(t)
		hold := func(kind string, wrong bool, limit time.Duration) {
			if wrongFor[kind] += step; !wrong || !awake {
				wrongFor[kind] = 0
			}
			if wrongFor[kind] > limit && !said[kind] {
				said[kind] = true
				v.add(kind, "%v at %.2f s: says %s, and its place in the stream is %.2f s", l, t.Seconds(), state, min(position, t).Seconds())
			}
		}
		behind := t >= admitted && t-position > liveLimit
		reported := state == "behind" || state == "source-idle" || state == "ended"
		reachesOrigin := r.anyOrigin(func(o *history) bool { return !o.stopped.at(t) && o.cut.at(t) == l.cut.at(t) })
		fed := r.anyOrigin(func(o *history) bool {
			return !o.unfed.touch(t-time.Second, t) && (!paired || o.cut.at(t) == l.cut.at(t))
		})
		hold("behind unreported", behind && !reported, grace)
		hold("stale behind", state == "behind" && t >= admitted && !behind, staleLimit)
		hold("stale source-idle", state == "source-idle" && fed, staleLimit)
		hold("false ended", state == "ended", 0)
		hold("joiner not told", t < admitted && reachesOrigin && state != "queued" && state != "refused" && state != "source-idle", tellLimit)
	}
}

// judgeResumed wants a viewer to play, within limit of a time, a chunk that began after it.
func (r *record) judgeResumed(v *verdict, l *life, since, limit time.Duration) {
	for _, e := range l.chunks() {
		if due := r.sent[e.sha256].due; due >= since && e.at-due <= liveLimit && e.at <= since+limit {
			return
		}
	}
	if !r.stalls.touch(since, since+limit) {
		v.add("not back", "%v played nothing new in the %v from %.1f s", l, limit, since.Seconds())
	}
}

// judgeKept holds an admitted viewer to promise 4: it misses no chunk, and none is late.
func (r *record) judgeKept(v *verdict, l *life) { r.judgeKeptIn(v, l, span{0, r.end}) }

func (r *record) judgeKeptIn(v *verdict, l *life, during span) {
	lag := map[string]time.Duration{}
	for _, e := range l.chunks() {
		lag[e.sha256] = e.at - r.sent[e.sha256].due
	}
	for sum, s := range r.sent {
		owed := s.item == "" && s.due >= max(l.admitted(), during.from) && s.due+liveLimit <= min(l.to, during.to)
		if owed && !r.stalls.touch(s.due-liveLimit, s.due+liveLimit) && (lag[sum] == 0 || lag[sum] > liveLimit) {
			v.add("stream lost", "%v: the chunk of %.0f s had a lag of %v (0 is never)", l, s.due.Seconds(), lag[sum])
		}
	}
}

// judgeShortage holds every viewer to promise 4, in a run in which somebody must have been left waiting.
func (r *record) judgeShortage(v *verdict) {
	for _, l := range r.viewers() {
		r.judgeKept(v, l)
	}
	if !slices.ContainsFunc(r.viewers(), func(l *life) bool { return l.admitted() == forever && l.events[len(l.events)-1].State == "queued" }) {
		v.add("nothing tested", "nobody was queued")
	}
}

// judgeFirstChunk wants a joiner not to begin with old video while it says that it is live, even for a moment.
func (r *record) judgeFirstChunk(v *verdict, l *life) {
	state := ""
	for _, e := range l.events {
		if state = cmp.Or(e.State, state); e.Event == "chunk" {
			if due := r.sent[e.sha256].due; state != "behind" && e.at-due > liveLimit+grace && !r.stalls.touch(due, e.at) {
				v.add("old video as live", "%v began at %.1f s with the chunk of %.1f s, and said %s", l, e.at.Seconds(), due.Seconds(), state)
			}
			return
		}
	}
}
