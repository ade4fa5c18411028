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

// holders gives those who hold any of a claim's shelves.
func (r *record) holders(c claim) []*history { return slices.Concat(c.holders...) }

// hosts names the peers' hosts, each once, without the origin's.
func (r *record) hosts(peers []*history) (hosts []string) {
	for _, h := range peers {
		if h.host != r.peers[0].host && !slices.Contains(hosts, h.host) {
			hosts = append(hosts, h.host)
		}
	}
	return hosts
}

// judgeCopies wants every archived shelf on three hosts' disks at every count.
// Counts are taken only in runs that lose no disk, so that only umbra itself removes copies.
func (r *record) judgeCopies(v *verdict) {
	for _, c := range r.claims {
		for i, shelf := range c.Shelves {
			if j := slices.IndexFunc(r.counts, func(n count) bool { return n.from >= c.at && len(r.hosts(n.copies[shelf])) < 3 }); j >= 0 {
				v.add("copies deleted", "shelf %d of %s, archived at %.1f s, was on the hosts %v at %.1f s, and on %v at the end", i+1, c.Item, c.at.Seconds(),
					r.hosts(r.counts[j].copies[shelf]), r.counts[j].from.Seconds(), r.hosts(r.counts[len(r.counts)-1].copies[shelf]))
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

// fetchable reports whether an item was archived before a fetch, and each of its shelves had at most two hosts down.
func (r *record) fetchable(c claim, during span) bool {
	return !r.ruined[c.Item] && c.by != nil && c.at <= during.from &&
		!slices.ContainsFunc(c.holders, func(holders []*history) bool { return r.hostsDown(c, holders, during) > 2 })
}

// hostsDown counts a shelf's hosts that were down, or had lost it, at any time
// during a fetch. Once a holder has been asked to shrink, any keeper may have its
// copy instead, so all keepers count. One that has retired needs to be up no more.
func (r *record) hostsDown(c claim, holders []*history, during span) int {
	moved := slices.ContainsFunc(holders, func(h *history) bool { return h.shrunk.touch(c.at-ackAge, during.to) })
	down := map[string]bool{}
	for _, h := range r.peers {
		lost := h.lost(c, during.to) || moved && h.lostDisk.touch(c.at, during.to)
		if (slices.Contains(holders, h) || moved && h.keeps) && !h.retired.touch(0, during.from) && (lost || h.away(during)) {
			down[h.host] = true
		}
	}
	return len(down)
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
		case slices.ContainsFunc(r.claims, func(c claim) bool {
			return c.Item == f.item && r.sent[c.SHA256].due > s.due && c.at <= f.from && r.mustKnow(c, f.span, f.coverage)
		}):
			v.add("old version", "%s, from %.1f to %.1f s, came back as it was at %.1f s", f.item, f.from.Seconds(), f.to.Seconds(), s.due.Seconds())
		}
	}
}

// unarchived lists the numbers played before a time that nobody has called
// archived, or fetched. It leaves out those that may have gone with the origin's disk.
func (r *record) unarchived(before time.Duration) (numbers []uint64) {
	archived := map[string]bool{}
	for _, c := range r.claims {
		archived[c.SHA256] = true
	}
	for _, f := range r.fetches {
		archived[f.sha256] = true
	}
	for _, l := range r.lives {
		for _, e := range l.chunks() {
			due := r.sent[e.sha256].due
			if e.at < before && !archived[e.sha256] && !slices.Contains(numbers, e.Seq) && !r.peers[0].lostDisk.touch(due, due+time.Second) {
				numbers = append(numbers, e.Seq)
			}
		}
	}
	return numbers
}

// judge applies the rules that hold in every run.
func (r *record) judge() (v verdict) {
	for _, text := range r.surprise {
		v.add("surprise", "%s", text)
	}
	for _, l := range r.viewers() {
		r.judgeOrder(&v, l)
		r.judgeReports(&v, l)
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
