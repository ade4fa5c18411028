package promises

import (
	"slices"
	"strings"
	"time"
)

// ackAge is how long before its claim an ack may have been given. A chunk can
// wait for its third ack through the longest fault.
const ackAge = 15 * time.Second

// judgeClaims holds each "archived" to the first half of promise 3. Hosts are
// the test's own, not those that the claim names.
func (r *record) judgeClaims(v *verdict) {
	for _, c := range r.claims {
		if s, ok := r.sent[c.SHA256]; !ok || s.item != "" && s.item != c.Item {
			v.add("false archived", "nobody sent %s with the hash %s", c.Item, c.SHA256)
		}
		telescope, _, _ := strings.Cut(c.Item, "/")
		if at, ok := r.revoked[strings.ToLower(telescope)]; ok && r.sent[c.SHA256].due > at {
			v.add("revoked in vain", "%s was archived at %.1f s, and its station revoked at %.1f s", c.Item, c.at.Seconds(), at.Seconds())
		}
		if c.by == nil {
			r.judgeStationsClaim(v, c)
			continue
		}
		if len(c.Shelves) == 0 {
			v.add("false archived", "%s at %.1f s names no shelf", c.Item, c.at.Seconds())
		}
		for i, holders := range c.holders {
			for _, h := range holders {
				// One that is shrinking may have handed it on already, which the counts of copies check.
				if slices.Contains(c.lacking, h.name) && !slices.Concat(h.lostDisk, h.shrunk).touch(c.at-ackAge, c.at+time.Second) {
					v.add("false archived", "%s at %.1f s: the disk of %s lacks its shelf", c.Item, c.at.Seconds(), h.name)
				}
			}
			if hosts := r.hosts(holders); len(hosts) < 3 {
				v.add("false archived", "shelf %d of %s at %.1f s is on the hosts %v", i+1, c.Item, c.at.Seconds(), hosts)
			}
		}
	}
}

// judgeStationsClaim wants a file that a station calls archived to be on three hosts' disks at that
// moment, unless a keeper has lost its disk since the command began. The origin's claims name its shelves.
func (r *record) judgeStationsClaim(v *verdict, c claim) {
	if c.copies == nil || slices.ContainsFunc(r.peers, func(h *history) bool {
		return !h.origin && slices.ContainsFunc(h.lostDisk, func(s span) bool { return c.asked <= s.to && s.to <= c.at+time.Second })
	}) {
		return
	}
	origins := slices.DeleteFunc(slices.Clone(r.claims), func(o claim) bool { return o.by == nil || o.SHA256 != c.SHA256 })
	onDisks := func(o claim) bool {
		return !slices.ContainsFunc(o.Shelves, func(shelf string) bool { return len(r.hosts(c.copies[shelf])) < 3 })
	}
	if len(origins) > 0 && !slices.ContainsFunc(origins, onDisks) {
		v.add("false archived", "a station called %s archived at %.1f s, when fewer than three hosts had it", c.Item, c.at.Seconds())
	}
}

// holders gives those who hold any of a claim's shelves.
func (r *record) holders(c claim) []*history { return slices.Concat(c.holders...) }

// hosts names the peers' hosts, each once, without those of the origins.
func (r *record) hosts(peers []*history) (hosts []string) {
	for _, h := range peers {
		if !r.anyOrigin(func(o *history) bool { return o.host == h.host }) && !slices.Contains(hosts, h.host) {
			hosts = append(hosts, h.host)
		}
	}
	return hosts
}

// judgeCopies wants every archived shelf on three hosts' disks at every count, and on those of the holders
// that acknowledged it until their owners want the disk back.
// Counts are taken only in runs that lose no disk, so that only umbra itself removes copies.
func (r *record) judgeCopies(v *verdict) {
	for _, c := range r.claims {
		for i, shelf := range c.Shelves {
			if j := slices.IndexFunc(r.counts, func(n count) bool { return n.from >= c.at && len(r.hosts(n.copies[shelf])) < 3 }); j >= 0 {
				v.add("copies deleted", "shelf %d of %s, archived at %.1f s, was on the hosts %v at %.1f s, and on %v at the end", i+1, c.Item, c.at.Seconds(),
					r.hosts(r.counts[j].copies[shelf]), r.counts[j].from.Seconds(), r.hosts(r.counts[len(r.counts)-1].copies[shelf]))
				continue
			}
			for _, h := range c.holders[i] {
				if j := slices.IndexFunc(r.counts, func(n count) bool {
					return n.from >= c.at && !slices.Contains(n.copies[shelf], h) && !h.mayHandOver(c, n.to)
				}); j >= 0 {
					v.add("acknowledged copy deleted", "shelf %d of %s, archived at %.1f s, had left %s at %.1f s", i+1, c.Item, c.at.Seconds(), h.name, r.counts[j].from.Seconds())
				}
			}
		}
	}
}

// cover says how many of the keepers that are on must leave before the rest cannot give a shelf.
func (r *record) cover(shelf string, n count, on func(*history) bool) (wholes, halves, cover int) {
	wholes = len(r.hosts(slices.DeleteFunc(slices.Clone(n.copies[shelf]), func(h *history) bool { return !on(h) })))
	for half, whole := range r.halves {
		if whole == shelf && slices.ContainsFunc(n.copies[half], on) {
			halves++
		}
	}
	return wholes, halves, wholes + max(0, halves-1)
}

// judgeCover wants that, all through a night, any one keeper could leave and the rest still give each shelf.
func (r *record) judgeCover(v *verdict) {
	for _, c := range r.claims {
		night, ok := r.nights[c.Item]
		for _, shelf := range c.Shelves {
			for _, n := range r.counts {
				if wholes, halves, cover := r.cover(shelf, n, func(h *history) bool { return !h.stopped.at(n.from) }); ok && night.from <= n.from && n.to <= night.to && cover < 2 {
					v.add("halves deleted", "%s had %d whole copies and %d halves on keepers that were on at %.1f s", c.Item, wholes, halves, n.from.Seconds())
					break
				}
			}
		}
	}
}

// lost reports whether a holder's copy may have gone with its disk by some time.
func (h *history) lost(c claim, by time.Duration) bool {
	return slices.ContainsFunc(h.lostDisk, func(s span) bool { return s.from <= c.at && c.at-ackAge <= s.to && s.to <= by })
}

// away reports whether the test's clients could not reach a peer at some time in a span.
func (h *history) away(s span) bool {
	return h.stopped.touch(s.from, s.to) || h.cut.touch(s.from, s.to)
}

// promised reports whether a fetch had to succeed.
func (r *record) promised(f fetch) bool {
	if s, ok := r.nights[f.item]; ok && s.from <= f.from && f.to <= s.to {
		return true
	}
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.Item == f.item && r.fetchable(c, f.span) })
}

// fetchable reports whether an item was archived before a fetch, and the promise held for each of its shelves.
func (r *record) fetchable(c claim, during span) bool {
	for i := range c.holders {
		if !r.shelfPromised(c, i, during) {
			return false
		}
	}
	return !r.ruined[c.Item] && !r.mayBeWithdrawn(c.Item, during) && c.by != nil && c.at <= during.from
}

// shelfPromised reports whether a holder that acknowledged a shelf, and had to have it, was up all through a
// fetch. If one has given it up at its owner's wish, those that took it over count with the rest, and two of
// all those may be down. One that has retired needs to be up no more.
func (r *record) shelfPromised(c claim, shelf int, during span) bool {
	holders, moved := c.holders[shelf], false
	for _, h := range holders {
		if h.mayHandOver(c, during.to) && !r.seenThroughout(h, c.Shelves[shelf], during) {
			moved = true
		} else if !h.lost(c, during.to) && !h.away(during) {
			return true
		}
	}
	var down []*history
	for _, h := range r.peers {
		counted := slices.Contains(holders, h) || h.keeps && r.mayHaveHad(h, c.Shelves[shelf], during)
		if counted && !h.retired.touch(0, during.from) && (h.lost(c, during.to) || h.lostDisk.touch(c.at, during.to) || h.away(during)) {
			down = append(down, h)
		}
	}
	return moved && len(r.hosts(down)) <= 2
}

// mayHandOver reports whether a holder's owner had wanted its disk back, between its ack and some time.
func (h *history) mayHandOver(c claim, by time.Duration) bool { return h.shrunk.touch(c.at-ackAge, by) }

// countsAround gives the counts from the last before a span to the first after it, or nil if one of those is missing.
func (r *record) countsAround(s span) []count {
	first := slices.IndexFunc(r.counts, func(n count) bool { return n.to > s.from }) - 1
	last := slices.IndexFunc(r.counts, func(n count) bool { return n.from >= s.to })
	if first < 0 || last < 0 {
		return nil
	}
	return r.counts[first : last+1]
}

func (r *record) seenThroughout(h *history, shelf string, s span) bool {
	counts := r.countsAround(s)
	return counts != nil && !slices.ContainsFunc(counts, func(n count) bool { return !slices.Contains(n.copies[shelf], h) })
}

// mayHaveHad is false only if the counts show that a keeper had no copy of a shelf in a span.
func (r *record) mayHaveHad(h *history, shelf string, s span) bool {
	counts := r.countsAround(s)
	return counts == nil || slices.ContainsFunc(counts, func(n count) bool { return slices.Contains(n.copies[shelf], h) })
}

// judgeFetches holds each fetch to the second half of promise 3.
func (r *record) judgeFetches(v *verdict) {
	sums := map[string]string{}
	for _, c := range r.claims {
		if first, ok := sums[c.Item]; ok && first != c.SHA256 && r.sent[c.SHA256].item == "" {
			v.add("two contents", "%s was archived as %s and as %s", c.Item, first, c.SHA256)
		}
		sums[c.Item] = c.SHA256
	}
	for _, f := range r.fetches {
		s, genuine := r.sent[f.sha256]
		want, claimed := sums[f.item]
		switch {
		case f.unknown && r.undeniable(f.item, f.span, f.coverage):
			v.add("called unknown", "%s, from %.1f to %.1f s: %s", f.item, f.from.Seconds(), f.to.Seconds(), f.failure)
		case f.sha256 == "" && r.promised(f):
			v.add("fetch failed", "%s, from %.1f to %.1f s: %s", f.item, f.from.Seconds(), f.to.Seconds(), f.failure)
		case f.sha256 == "":
		case !genuine || s.item == "" && claimed && f.sha256 != want || s.item != "" && s.item != f.item:
			v.add("wrong bytes", "%s came back as %s", f.item, f.sha256)
		default:
			r.judgeVersion(v, f)
		}
	}
}

// judgeVersion wants the version that was added last, unless the origin had lost its disk
// since the first and the command failed for that. What it says of the newest must be true.
func (r *record) judgeVersion(v *verdict, f fetch) {
	first, added := forever, time.Duration(0) // of any version, and when the one that came was last added
	for _, c := range r.claims {
		if c.Item == f.item {
			if first = min(first, c.at); c.SHA256 == f.sha256 && c.at <= f.to {
				added = max(added, c.asked, r.sent[c.SHA256].due)
			}
		}
	}
	added = max(added, r.sent[f.sha256].due)
	replaced := func(known func(claim) bool) bool {
		return slices.ContainsFunc(r.claims, func(c claim) bool {
			again := slices.ContainsFunc(r.claims, func(s claim) bool { return s.SHA256 == c.SHA256 && s.asked > added && s.asked <= c.at })
			return c.Item == f.item && c.SHA256 != f.sha256 && (r.sent[c.SHA256].due > added || again) && known(c)
		})
	}
	switch {
	case f.unordered && !r.originLostDisk(first, f.to):
		v.add("false doubt", "%s, at %.1f s, had versions of unknown order, though the origin had lost nothing", f.item, f.to.Seconds())
	case !f.unordered && replaced(func(c claim) bool { return c.at <= f.from && r.mustKnow(c, f.span, f.coverage) }):
		v.add("old version", "%s, from %.1f to %.1f s, came back as it was at %.1f s", f.item, f.from.Seconds(), f.to.Seconds(), added.Seconds())
	case f.newestAsOf != nil && (*f.newestAsOf > f.to+clockLimit || replaced(func(c claim) bool { return c.at < *f.newestAsOf })):
		v.add("false newest", "%s, at %.1f s, was called the newest version as of %.1f s", f.item, f.to.Seconds(), f.newestAsOf.Seconds())
	}
}

// originLostDisk reports whether what an origin stored at some time in a span is gone.
func (r *record) originLostDisk(from, to time.Duration) bool {
	return r.anyOrigin(func(h *history) bool { return h.lostDisk.touch(from, to) })
}

// unarchived lists the numbers played before a time that nobody has called
// archived, or fetched. It leaves out those that may have gone with the origin's disk.
func (r *record) unarchived(before time.Duration) (numbers []uint64) {
	archived := r.archivedSums()
	for _, l := range r.lives {
		for _, e := range l.chunks() {
			due := r.sent[e.sha256].due
			if e.at < before && !archived[e.sha256] && !slices.Contains(numbers, e.Seq) && !r.originLostDisk(due, due+time.Second) {
				numbers = append(numbers, e.Seq)
			}
		}
	}
	return numbers
}

// secondsUnarchived lists the source's chunks of a span that nobody has called archived, or fetched.
func (r *record) secondsUnarchived(during span) (indexes []int) {
	archived := r.archivedSums()
	for sum, s := range r.sent {
		if s.item == "" && during.from <= s.due && s.due <= during.to && !archived[sum] {
			indexes = append(indexes, s.index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

func (r *record) archivedSums() map[string]bool {
	archived := map[string]bool{}
	for _, c := range r.claims {
		archived[c.SHA256] = true
	}
	for _, f := range r.fetches {
		archived[f.sha256] = true
	}
	return archived
}

// judge applies the rules that hold in every run.
func (r *record) judge() (v verdict) {
	for _, text := range r.surprise {
		v.add("surprise", "%s", text)
	}
	for _, l := range r.viewers() {
		r.judgeOrder(&v, l)
		r.judgeReports(&v, l)
		r.judgeSmall(&v, l)
	}
	r.judgeClaims(&v)
	r.judgeCopies(&v)
	r.judgeCover(&v)
	r.judgeFetches(&v)
	r.judgeListings(&v)
	return v
}

// viewers are the lives whose /played was read.
func (r *record) viewers() []*life {
	return slices.DeleteFunc(slices.Clone(r.lives), func(l *life) bool { return len(l.events) == 0 })
}
