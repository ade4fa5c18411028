package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	freshLimit = 6 * time.Second  // how far a healthy archive's list may lag behind the question
	settleTime = 15 * time.Second // without a fault, after which the archive is healthy
	exitLimit  = 5 * time.Second  // from a signal to the origin's last act
	clockLimit = 5 * time.Second  // how far in the future a stated time may be
)

// runOf finds the origin's process that a stated span belongs to, and gives the
// span by the test's clock. It gives nil if no process lived through that span, by its own clock.
// The answer is a guess if processes of two origins did.
func (r *record) runOf(stated span) (run *life, real span, guess bool) {
	for _, l := range r.lives {
		s := span{stated.from - l.skew, stated.to - l.skew}
		// A sentence gives whole seconds.
		lived := l.origin && l.from-time.Second <= s.from && s.from <= s.to && s.to <= l.to+exitLimit
		guess = guess || lived && run != nil && run.history != l.history
		if lived && (run == nil || (s.from-l.from).Abs() < (real.from-run.from).Abs()) {
			run, real = l, s
		}
	}
	return run, real, guess
}

// covers reports whether an answer calls itself complete for the moment of a
// claim. An answer that states no spans passes for complete at all times.
func (r *record) covers(said coverage, c claim) bool {
	return !said.stated || slices.ContainsFunc(said.runs, func(stated span) bool {
		run, s, guess := r.runOf(stated)
		return run == c.by && !guess && s.from <= c.at && c.at <= s.to
	})
}

// mustKnow reports whether an answer must know of a claim. That is so if the
// item had to be fetchable, whatever the answer's spans. It is also so if the item
// was archived inside those spans, however many of its holders are down.
func (r *record) mustKnow(c claim, question span, said coverage) bool {
	if r.vouchesFor(c, question, said) {
		return true
	}
	if c.by != nil && r.covers(said, c) && !r.mayBeWithdrawn(c.Item, question) {
		lost := slices.ContainsFunc(r.holders(c), func(h *history) bool { return h.lost(c, question.to) })
		if said.stated || c.at <= question.from && !lost {
			return true
		}
	}
	return r.fetchable(c, question)
}

// vouchesFor reports whether an answer calls itself current, and so must know of a claim whatever has happened to its holders.
func (r *record) vouchesFor(c claim, question span, said coverage) bool {
	return (said.closed || said.current && c.at <= question.from) && !r.mayBeWithdrawn(c.Item, question)
}

// mayBeWithdrawn reports whether the operator had begun to withdraw an item by the end of a question.
func (r *record) mayBeWithdrawn(item string, question span) bool {
	command, ok := r.withdrawn[item]
	return ok && command.from <= question.to
}

// undeniable reports whether an answer must know of an item.
func (r *record) undeniable(item string, question span, said coverage) bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.Item == item && r.mustKnow(c, question, said) })
}

// healthy reports whether the origin and every keeper were in reach during a question, and for a while before.
func (r *record) healthy(question span) bool {
	s := span{question.from - settleTime, question.to}
	return s.from >= 0 && !r.stalls.touch(s.from, s.to) &&
		!slices.ContainsFunc(r.peers, func(h *history) bool { return (h.keeps || h.origin) && h.away(s) })
}

// judgeListings wants every undeniable item in each list that passed for whole, and nothing that nobody added.
func (r *record) judgeListings(v *verdict) {
	added := map[string]bool{}
	for _, s := range r.sent {
		added[s.item] = true
	}
	for _, l := range r.listings {
		r.judgeSpans(v, l)
		listed := map[string]bool{}
		for _, item := range l.items {
			// A chunk's name is the origin's choice. Fetching it shows whether it is genuine.
			if listed[item] = true; !added[item] && !(l.chunks && isChunk(item)) {
				v.add("false list", "%s lists %s, which nobody added", l.by, item)
			}
			if command, ok := r.withdrawn[item]; ok && command.to < l.from && (!l.cached || l.current) {
				v.add("withdrawn in vain", "%s, at %.1f s, lists %s, which was withdrawn at %.1f s", l.by, l.from.Seconds(), item, command.to.Seconds())
			}
		}
		question := l.span
		if l.cached && l.stated {
			question.from -= freshLimit
		}
		for _, c := range r.claims {
			lacks := l.whole && (c.Seq == 0 || l.chunks) && !listed[c.Item]
			if lacks && r.vouchesFor(c, l.span, l.coverage) {
				v.add("not current", "%s, from %.1f to %.1f s, calls itself current, and lacks %s of %.1f s", l.by, l.from.Seconds(), l.to.Seconds(), c.Item, c.at.Seconds())
				break
			}
			if lacks && r.mustKnow(c, question, l.coverage) {
				v.add("short list", "%s, from %.1f to %.1f s, lacks %s of %.1f s, and is complete for %v", l.by, l.from.Seconds(), l.to.Seconds(), c.Item, c.at.Seconds(), l.runs)
				break
			}
		}
	}
}

// judgeSpans wants a list to state spans in which the origin ran, and to be up to date while all is well.
func (r *record) judgeSpans(v *verdict, l listing) {
	if l.whole && !l.stated {
		v.add("no spans", "%s, at %.1f s, does not say what it is complete for", l.by, l.from.Seconds())
		return
	}
	if l.asOf != nil && *l.asOf > l.to+clockLimit {
		v.add("false span", "%s, at %.1f s, is complete as of %.1f s", l.by, l.to.Seconds(), l.asOf.Seconds())
	}
	fresh := false
	for _, stated := range l.runs {
		run, s, _ := r.runOf(stated)
		if run == nil || s.to > l.to+step {
			v.add("false span", "%s, from %.1f to %.1f s, is complete for %v, which no origin has lived through", l.by, l.from.Seconds(), l.to.Seconds(), stated)
		}
		fresh = fresh || run != nil && s.to >= l.from-freshLimit
	}
	if r.healthy(l.span) && !(l.whole && fresh) {
		v.add("stale list", "%s, from %.1f to %.1f s, is complete for %v; as whole: %v", l.by, l.from.Seconds(), l.to.Seconds(), l.runs, l.whole)
	}
}

func isChunk(item string) bool { return strings.HasPrefix(item, "stream/") }

func (s span) String() string { return fmt.Sprintf("%.2f..%.2f s", s.from.Seconds(), s.to.Seconds()) }
