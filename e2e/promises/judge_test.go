package promises

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// soundRecord has an origin, four keepers on three hosts, and a viewer that keeps and plays
// 30 chunks, numbered from 100. The sixth is archived, and fetched.
func soundRecord() (*record, *life) {
	r := &record{sent: map[string]sent{}, end: seconds(31)}
	for i, host := range []string{"o", "a", "b", "c", "c", "v"} {
		h := &history{name: fmt.Sprint(i), host: host, origin: i == 0, keeps: i > 0}
		r.peers, r.lives = append(r.peers, h), append(r.lives, &life{history: h, id: h.name, span: span{0, forever}})
	}
	l := r.lives[5]
	l.events = []event{{Event: "state", State: "live"}}
	for i := range 30 {
		r.sent[fmt.Sprint(i)] = sent{index: i, due: seconds(float64(i))}
		l.events = append(l.events, event{Event: "chunk", Seq: uint64(100 + i), sha256: fmt.Sprint(i), at: seconds(float64(i) + 1.5)})
	}
	r.claims = []claim{{Item: "x", SHA256: "5", Seq: 105, Shelves: []string{"s"}, holders: [][]*history{slices.Clone(r.peers[1:4])}, at: seconds(7), by: r.lives[0]}}
	r.fetches = []fetch{{span: span{seconds(10), seconds(11)}, item: "x", sha256: "5"}}
	return r, l
}

func TestTheJudgeFindsEachBreachAndNothingElse(t *testing.T) {
	says := func(l *life, state string, at float64) {
		l.events = append(l.events, event{Event: "state", State: state, at: seconds(at)})
		slices.SortStableFunc(l.events, func(a, b event) int { return int(a.at - b.at) })
	}
	// jump has the numbers jump after 107, where some seconds are lost.
	jump := func(l *life, follows uint64, lost int) {
		l.events = slices.Delete(l.events, 9, 9+lost)
		for i := range l.events[9:] {
			l.events[9+i].Seq += 1000
		}
		l.events[9].Follows = follows
	}
	starve := func(l *life) { l.events = l.events[:12] } // its last chunk began at 10 s
	failFetch := func(r *record, down int) {
		r.fetches[0].sha256 = ""
		for _, h := range r.peers[1:][:down] {
			h.stopped = spans{{seconds(9), forever}}
		}
	}
	file := func(r *record) {
		r.sent["f"] = sent{item: "east/f", due: seconds(3)}
		r.claims = append(r.claims, claim{Item: "east/f", SHA256: "f", Shelves: []string{"t"}, holders: r.claims[0].holders, at: seconds(7), by: r.lives[0]})
	}
	upTo := func(to float64) coverage { return coverage{stated: true, runs: spans{{0, seconds(to)}}} }
	list := func(r *record, from float64, whole bool, items ...string) {
		file(r)
		r.listings = []listing{{span: span{seconds(from), seconds(20)}, items: items, whole: whole, coverage: upTo(from)}}
	}
	// twoShelves puts the item's first shelf on keepers 1, 2 and 3, and its second on these.
	twoShelves := func(r *record, a, b, c int) {
		r.claims[0].Shelves = append(r.claims[0].Shelves, "s2")
		r.claims[0].holders = append(r.claims[0].holders, []*history{r.peers[a], r.peers[b], r.peers[c]})
	}
	retire := func(r *record, peers ...int) {
		for _, i := range peers {
			gone := spans{{seconds(9), forever}}
			r.peers[i].shrunk, r.peers[i].retired, r.peers[i].stopped = spans{{seconds(8), forever}}, gone, gone
		}
	}
	countAt := func(r *record, at float64, copies []*history) {
		r.counts = []count{{span{seconds(at), seconds(at)}, map[string][]*history{"s": copies}}}
	}
	// night has the item's holders off, and these halves of it on the other two keepers.
	night := func(r *record, halves ...string) {
		failFetch(r, 3)
		countAt(r, 12, r.peers[1:4])
		r.fetches, r.nights, r.halves = nil, map[string]span{"x": {seconds(9), forever}}, map[string]string{}
		for i, half := range halves {
			r.halves[half], r.counts[0].copies[half] = "s", r.peers[4+i%2:][:1]
		}
	}
	// correct gives the file a second version, which is archived at that time, and has a fetch give one of the two.
	correct := func(r *record, at float64, fetched string) {
		file(r)
		r.sent["g"] = sent{item: "east/f", due: seconds(8)}
		r.claims = append(r.claims, claim{Item: "east/f", SHA256: "g", Shelves: []string{"u"}, holders: r.claims[0].holders, at: seconds(at), by: r.lives[0]})
		r.fetches[0].item, r.fetches[0].sha256 = "east/f", fetched
	}
	// handOver has keeper 1 shrink and leave its copy to keeper 5, and stops 2, 3 and one other during a failed fetch.
	handOver := func(r *record, down int) {
		failFetch(r, 0)
		r.peers[1].shrunk, r.peers[4].host = spans{{seconds(7.5), forever}}, "d"
		copies := map[string][]*history{"s": {r.peers[2], r.peers[3], r.peers[5]}}
		r.counts = []count{{span{seconds(9), seconds(9)}, copies}, {span{seconds(12), seconds(12)}, copies}}
		for _, i := range []int{2, 3, 4, down} {
			r.peers[i].stopped = spans{{seconds(9), forever}}
		}
	}
	stationSays := func(r *record, copies []*history) {
		file(r)
		r.claims = append(r.claims, claim{Item: "east/f", SHA256: "f", asked: seconds(8), at: seconds(9), copies: map[string][]*history{"t": copies}})
	}
	unreachedCorrection := func(r *record, newestAsOf float64) {
		correct(r, 9, "f")
		r.claims[2].holders, r.peers[5].stopped = [][]*history{{r.peers[1], r.peers[2], r.peers[5]}}, spans{{seconds(9), forever}}
		r.peers[1].stopped, r.peers[2].stopped = r.peers[5].stopped, r.peers[5].stopped
		r.fetches[0].coverage = upTo(8)
		r.fetches[0].newestAsOf = new(seconds(newestAsOf))
	}
	addAgain := func(r *record) {
		again := r.claims[1]
		again.at = seconds(9.6)
		r.claims = append(r.claims, again, claim{Item: "east/f", SHA256: "f", asked: seconds(9.5), at: seconds(9.7)})
	}
	withdraw := func(r *record, at float64) { r.withdrawn = map[string]span{"east/f": {seconds(at), seconds(at)}} }
	// takeOver has the viewer play this chunk last, under a later run's number.
	takeOver := func(l *life, chunk string) {
		at := l.events[30].at
		l.events = append(l.events[:30], event{Event: "gap", From: 129, To: 999, at: at}, event{Event: "chunk", Seq: 1000, sha256: chunk, at: at})
	}
	revoke := func(r *record, at float64) { file(r); r.revoked = map[string]time.Duration{"east": seconds(at)} }
	for _, c := range []struct {
		name, want string
		spoil      func(*record, *life)
	}{
		{"sound", "", func(*record, *life) {}},
		{"forged", "wrong bytes", func(_ *record, l *life) { l.events[30].sha256 = "?"; l.to = seconds(30) }},
		{"repeated", "number does not rise", func(_ *record, l *life) { l.events[30] = l.events[29] }},
		{"back after a restart", "number does not rise", func(_ *record, l *life) { l.previous = &life{events: l.events[:3]} }},
		{"skipped", "silent skip", func(_ *record, l *life) { l.events = slices.Delete(l.events, 9, 10) }},
		{"a jump that says nothing", "silent skip", func(_ *record, l *life) { jump(l, 0, 0) }},
		{"a jump that names the last chunk", "", func(_ *record, l *life) { jump(l, 107, 0) }},
		{"a jump that names another", "silent skip", func(_ *record, l *life) { jump(l, 106, 0) }},
		{"a jump that hides a lost second", "replaced", func(_ *record, l *life) { jump(l, 107, 1) }},
		{"skipped with a gap", "", func(_ *record, l *life) { l.events[9] = event{Event: "gap", From: 108, To: 108} }},
		{"gap over what was played", "false gap", func(_ *record, l *life) { l.events[9] = event{Event: "gap", From: 107, To: 108} }},
		{"next chunk under a missing one's number", "replaced", func(_ *record, l *life) { l.events = l.events[:30]; l.events[29].sha256 = "29" }},
		{"archived under a played number", "two contents", func(r *record, _ *life) { r.claims[0].Seq = 106 }},
		{"behind in time", "", func(_ *record, l *life) { starve(l); says(l, "behind", 18.9) }},
		{"behind late", "behind unreported", func(_ *record, l *life) { starve(l); says(l, "behind", 19.1) }},
		{"behind for nothing", "stale behind", func(_ *record, l *life) { says(l, "behind", 5); says(l, "live", 8.1) }},
		{"idle for nothing", "stale source-idle", func(_ *record, l *life) { says(l, "source-idle", 5); says(l, "live", 8.1) }},
		{"left out", "joiner not told", func(_ *record, l *life) { l.events = nil; says(l, "queued", 5.1) }},
		{"two holders on one host", "false archived", func(r *record, _ *life) { r.claims[0].holders[0][0] = r.peers[4] }},
		{"the origin as a holder", "false archived", func(r *record, _ *life) { r.claims[0].holders[0][0] = r.peers[0] }},
		{"a holder without it", "false archived", func(r *record, _ *life) { r.claims[0].lacking = []string{"2"} }},
		{"another item fetched", "wrong bytes", func(r *record, _ *life) { r.fetches[0].sha256 = "6" }},
		{"no fetch with two down", "fetch failed", func(r *record, _ *life) { failFetch(r, 2) }},
		{"no fetch with three down", "", func(r *record, _ *life) { failFetch(r, 3) }},
		{"unknown with three down", "called unknown", func(r *record, _ *life) { failFetch(r, 3); r.fetches[0].unknown = true }},
		{"no fetch of a ruin", "", func(r *record, _ *life) { failFetch(r, 0); r.ruined = map[string]bool{"x": true} }},
		{"a ruin delivered", "wrong bytes", func(r *record, _ *life) { r.fetches[0].sha256 = "?"; r.ruined = map[string]bool{"x": true} }},
		{"a whole list", "", func(r *record, _ *life) { list(r, 10, true, "east/f") }},
		{"a short list as whole", "short list", func(r *record, _ *life) { failFetch(r, 3); list(r, 10, true) }},
		{"a short list that says so", "", func(r *record, _ *life) { list(r, 10, false) }},
		{"a list begun before the file", "", func(r *record, _ *life) { list(r, 6, true) }},
		{"a list with a stranger", "false list", func(r *record, _ *life) { list(r, 10, false, "west/f") }},
		{"a list that states no spans", "no spans", func(r *record, _ *life) { list(r, 10, true, "east/f"); r.listings[0].coverage = coverage{} }},
		{"a list that lacks a chunk", "short list", func(r *record, _ *life) { list(r, 10, true, "east/f"); r.listings[0].chunks = true }},
		{"a list as of before the file, whose holders are down", "", func(r *record, _ *life) { failFetch(r, 3); list(r, 10, true); r.listings[0].coverage = upTo(6) }},
		{"a list as of before the file, which is in reach", "short list", func(r *record, _ *life) {
			failFetch(r, 0)
			r.fetches = nil
			list(r, 10, true)
			r.listings[0].coverage = upTo(6)
		}},
		{"a page's list as of a moment ago", "", func(r *record, _ *life) {
			list(r, 8, true)
			r.listings[0].coverage, r.listings[0].cached = upTo(6), true
		}},
		{"a page's list of a moment ago as current", "not current", func(r *record, _ *life) {
			list(r, 8, true)
			r.listings[0].coverage, r.listings[0].cached = upTo(6), true
			r.listings[0].current = true
		}},
		{"a current list without a file whose holders are down", "not current", func(r *record, _ *life) {
			failFetch(r, 3)
			list(r, 10, true)
			r.listings[0].coverage = upTo(6)
			r.listings[0].current = true
		}},
		{"a current list begun before the file", "", func(r *record, _ *life) { list(r, 6, true); r.listings[0].current = true }},
		{"a file after a closed list", "not current", func(r *record, _ *life) { list(r, 6, true); r.listings[0].closed = true }},
		{"a page's list as of long ago", "short list", func(r *record, _ *life) {
			list(r, 14, true)
			r.listings[0].coverage, r.listings[0].cached = upTo(6), true
		}},
		{"a short list by a wrong clock", "short list", func(r *record, _ *life) {
			failFetch(r, 3)
			list(r, 10, true)
			r.lives[0].skew, r.listings[0].runs = -time.Hour, spans{{-time.Hour, seconds(10) - time.Hour}}
		}},
		{"a list that vouches for the future", "false span", func(r *record, _ *life) { list(r, 10, true, "east/f"); r.listings[0].coverage = upTo(30) }},
		{"a list that vouches for a dead origin", "false span", func(r *record, _ *life) {
			list(r, 19, true, "east/f")
			r.lives[0].to, r.peers[0].stopped = seconds(8), spans{{seconds(8), forever}}
		}},
		{"an old list of a healthy archive", "stale list", func(r *record, _ *life) { list(r, 19, true, "east/f"); r.listings[0].coverage = upTo(12) }},
		{"doubt in a healthy archive", "stale list", func(r *record, _ *life) { list(r, 19, false, "east/f") }},
		{"an old list with a keeper down", "", func(r *record, _ *life) {
			r.peers[1].cut = spans{{0, seconds(15)}}
			list(r, 19, true, "east/f")
			r.listings[0].coverage = upTo(12)
		}},
		{"unknown inside a span", "called unknown", func(r *record, _ *life) { failFetch(r, 3); r.fetches[0].unknown, r.fetches[0].coverage = true, upTo(8) }},
		{"unknown as of before it", "", func(r *record, _ *life) { failFetch(r, 3); r.fetches[0].unknown, r.fetches[0].coverage = true, upTo(6) }},
		{"the newer version", "", func(r *record, _ *life) { correct(r, 9, "g") }},
		{"the older version", "old version", func(r *record, _ *life) { correct(r, 9, "f") }},
		{"the only version so far", "", func(r *record, _ *life) { correct(r, 12, "f") }},
		{"a chunk under a file's name", "wrong bytes", func(r *record, _ *life) { correct(r, 9, "6") }},
		{"two shelves", "", func(r *record, _ *life) { twoShelves(r, 2, 4, 5) }},
		{"a second shelf on two hosts", "false archived", func(r *record, _ *life) { twoShelves(r, 3, 4, 5) }},
		{"no fetch with two of each shelf down", "fetch failed", func(r *record, _ *life) {
			twoShelves(r, 2, 4, 5)
			failFetch(r, 2)
			r.peers[5].stopped = r.peers[1].stopped
		}},
		{"no fetch after three retired", "fetch failed", func(r *record, _ *life) { failFetch(r, 0); retire(r, 1, 2, 3) }},
		{"no fetch after one retired, with three other hosts down", "", func(r *record, _ *life) { failFetch(r, 5); retire(r, 1) }},
		{"no fetch from a holder that is up, after another shrank", "fetch failed", func(r *record, _ *life) {
			failFetch(r, 2)
			r.peers[1].shrunk, r.peers[5].stopped = spans{{seconds(8), forever}}, r.peers[1].stopped
		}},
		{"no fetch from a successor, while a keeper without the shelf is down", "fetch failed", func(r *record, _ *life) { handOver(r, 3) }},
		{"no fetch with the successor down too", "", func(r *record, _ *life) { handOver(r, 5) }},
		{"a copy that left a holder for another keeper", "acknowledged copy deleted", func(r *record, _ *life) { countAt(r, 8, r.peers[2:]) }},
		{"a station's claim with no copies", "false archived", func(r *record, _ *life) { stationSays(r, nil) }},
		{"a station's claim with three", "", func(r *record, _ *life) { stationSays(r, r.peers[1:4]) }},
		{"a span by another clock than its run's", "false span", func(r *record, _ *life) {
			list(r, 10, true, "east/f")
			r.lives[0].skew = time.Hour
		}},
		{"a list as of the future", "false span", func(r *record, _ *life) { list(r, 10, true, "east/f"); r.listings[0].asOf = new(time.Hour) }},
		{"the newest as of after its correction", "false newest", func(r *record, _ *life) { unreachedCorrection(r, 9.5) }},
		{"the newest as of before its correction", "", func(r *record, _ *life) { unreachedCorrection(r, 8.5) }},
		{"the first version, added again", "", func(r *record, _ *life) { correct(r, 9, "f"); addAgain(r) }},
		{"the second, after the first was added again", "old version", func(r *record, _ *life) { correct(r, 9, "g"); addAgain(r) }},
		{"an unknown order after a lost disk", "", func(r *record, _ *life) {
			correct(r, 9, "f")
			r.fetches[0].unordered, r.peers[0].lostDisk = true, spans{{0, seconds(8)}}
		}},
		{"an unknown order for no reason", "false doubt", func(r *record, _ *life) { correct(r, 9, "g"); r.fetches[0].unordered = true }},
		{"no fetch from halves", "fetch failed", func(r *record, _ *life) { failFetch(r, 3); r.nights = map[string]span{"x": {seconds(9), forever}} }},
		{"three halves at night", "", func(r *record, _ *life) { night(r, "even", "odd", "xor") }},
		{"two halves at night", "halves deleted", func(r *record, _ *life) { night(r, "even", "odd") }},
		{"three copies left after a holder shrank", "", func(r *record, _ *life) {
			countAt(r, 8, r.peers[2:])
			r.peers[1].shrunk = spans{{seconds(7.5), forever}}
		}},
		{"three copies left on two hosts", "copies deleted", func(r *record, _ *life) { countAt(r, 8, r.peers[3:]) }},
		{"no copy before it was archived", "", func(r *record, _ *life) { countAt(r, 6, nil) }},
		{"listed after it was withdrawn", "withdrawn in vain", func(r *record, _ *life) { list(r, 10, true, "east/f"); withdraw(r, 9) }},
		{"listed while it was withdrawn", "", func(r *record, _ *life) { list(r, 10, true, "east/f"); withdraw(r, 11) }},
		{"not listed once it is withdrawn", "", func(r *record, _ *life) { list(r, 10, true); withdraw(r, 9) }},
		{"not listed before it is withdrawn", "short list", func(r *record, _ *life) { list(r, 10, true); withdraw(r, 21) }},
		{"a second played twice across a takeover", "wrong bytes", func(_ *record, l *life) { takeOver(l, "28") }},
		{"the next second after a takeover", "", func(_ *record, l *life) { takeOver(l, "29") }},
		{"a holder on the backup's host", "false archived", func(r *record, _ *life) { r.peers = append(r.peers, &history{host: "a", origin: true}) }},
		{"added before it was revoked", "", func(r *record, _ *life) { revoke(r, 4) }},
		{"added after it was revoked", "revoked in vain", func(r *record, _ *life) { revoke(r, 2) }},
	} {
		r, l := soundRecord()
		c.spoil(r, l)
		v := r.judge()
		r.judgeNumbers(&v)
		kinds := map[string]bool{}
		for _, b := range v {
			kinds[b.kind] = true
		}
		if got := slices.Collect(maps.Keys(kinds)); !slices.Equal(got, []string{c.want}) && (c.want != "" || got != nil) {
			t.Errorf("%s: got %v, want %q", c.name, v, c.want)
		}
	}

	r, l := soundRecord()
	r.peers[0].stopped, r.peers[0].lostDisk = spans{{seconds(7), seconds(9)}}, spans{{0, seconds(4)}}
	if got := r.unarchived(seconds(9)); !slices.Equal(got, []uint64{106, 107}) {
		t.Errorf("played just before the origin died, and not archived: %v", got)
	}

	var v verdict
	r.judgeFirstChunk(&v, l)
	late := &life{history: l.history, events: []event{l.events[0], {Event: "chunk", sha256: "0", at: seconds(9.5)}}}
	if r.judgeFirstChunk(&v, late); len(v) != 1 || v[0].kind != "old video as live" {
		t.Errorf("a joiner that begins with old video: %v", v)
	}

	v = nil
	r.judgeKept(&v, l)
	r.judgeResumed(&v, l, seconds(10), 2*time.Second)
	starve(l)
	r.judgeResumed(&v, l, seconds(11), 5*time.Second)
	if r.judgeKept(&v, l); len(v) != 14 || v[0].kind != "not back" || v[1].kind != "stream lost" {
		t.Errorf("a starved viewer: %v", v)
	}
}
