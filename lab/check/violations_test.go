package check

import (
	"slices"
	"testing"
)

// recordCase builds a record that has one violation of a kind, or none.
type recordCase struct {
	name, kind string
	build      func(run)
}

// Each broken record has a neighbour that just keeps the promise, with no kind.
var records = []recordCase{
	{"flawless", "", func(r run) { r.watcher(58) }},
	{"bytes that the source never sent", WrongBytes, func(r run) { r.chunk(r.watcher(57), 59.5, 158, NotSource) }},
	{"old bytes under a new number", WrongBytes, func(r run) { r.chunk(r.watcher(57), 59.5, 158, 3) }},
	{"bytes from the future", WrongBytes, func(r run) { r.chunk(r.watcher(57), 59.5, 158, 70) }},
	{"the same number twice", NotRising, func(r run) { r.chunk(r.watcher(57), 59.5, 157, 58) }},
	{"going back after a restart", NotRising, func(r run) { restart(r, true) }},
	{"going back after a wipe", "", func(r run) { restart(r, false) }},
	{"a skip with no gap", SilentSkip, func(r run) { r.play(r.watcher(19), 21, 58, 1.5) }},
	{"a missing chunk replaced by the next", SilentSkip, func(r run) { r.chunk(r.watcher(56), 59.5, 157, 58) }},
	{"a gap that is too short", SilentSkip, func(r run) { skip(r, [2]int{20, 21}) }},
	{"a gap that starts late", SilentSkip, func(r run) { skip(r, [2]int{21, 22}) }},
	{"a gap in two reports", "", func(r run) { skip(r, [2]int{20, 20}, [2]int{21, 22}) }},
	{"a gap over what is then played", FalseGap, func(r run) { skip(r, [2]int{20, 23}) }},
	{"two contents under one number", TwoContents, func(r run) {
		r.watcher(58)
		p := r.start(55, 1)
		r.chunk(p, 57.5, 155, 56)
	}},
	{"behind and silent", SilentBehind, func(r run) { r.outage(r.watcher(19)) }},
	{"behind, said late", SilentBehind, func(r run) { reported(r, "behind", 28.1, 41.5) }},
	{"behind, said in time", "", func(r run) { reported(r, "behind", 27.9, 44.4) }},
	{"behind, said at exactly 9 s", "", func(r run) { reported(r, "behind", 28, 41.5) }},
	{"behind, said a microsecond late", SilentBehind, func(r run) { reported(r, "behind", 28.000001, 41.5) }},
	{"behind, taken back with the chunk", "", func(r run) { liveAgainAt(r, 41.5004) }},
	{"behind, taken back a millisecond before it", SilentBehind, func(r run) { liveAgainAt(r, 41.4994) }},
	{"behind, taken back early", SilentBehind, func(r run) { reported(r, "behind", 27, 41) }},
	{"behind, taken back late", StaleReport, func(r run) { reported(r, "behind", 27, 44.6) }},
	{"queued after admission", SilentBehind, func(r run) { reported(r, "queued", 27, 41.5) }},
	{"idle with the source running", StaleReport, func(r run) { reported(r, "source-idle", 27, 41.5) }},
	{"ended with nobody ending it", StaleReport, func(r run) { reported(r, "ended", 27, 41.5) }},
	{"ended by the operator", "", func(r run) {
		r.offAir = spans{{at(20), at(40)}}
		reported(r, "ended", 21, 41.5)
	}},
	{"playing through an end", OffAir, func(r run) {
		r.offAir = spans{{at(20.5), at(23.5)}}
		r.watcher(58)
	}},
	{"playing through an end, after the other origin has lost its disk", OffAir, func(r run) {
		r.SetEnded(at(20.5), OriginPeer+1, true)
		r.Archive.Harm(at(20.5), OriginPeer)
		r.SetEnded(at(23.5), OriginPeer+1, false)
		r.watcher(58)
	}},
	{"playing through an end that keepers had before its origin lost its disk", OffAir, func(r run) {
		r.SetEnded(at(20.5), OriginPeer, true)
		r.Logged(at(20.5), 0)
		r.Archive.Harm(at(20.5), OriginPeer)
		r.SetEnded(at(23.5), OriginPeer, false)
		r.watcher(58)
	}},
	{"archiving a second from off air", OffAir, func(r run) {
		r.offAir = spans{{at(9), at(10)}}
		for range 3 {
			p := r.watcher(8)
			r.gap(p, 9, 9)
			r.play(p, 10, 58, 1.5)
		}
		r.archived(1, 2, 3)
	}},
	{"idle with the origin frozen", "", func(r run) {
		r.Pause(at(20), 0, true)
		r.Pause(at(40), 0, false)
		reported(r, "source-idle", 22, 41.5)
	}},
	{"idle behind a partition", StaleReport, func(r run) {
		reported(r, "source-idle", 22, 41.5)
		r.Heal(at(40), r.Partition(at(20), []HostID{1}))
	}},
	{"silent with the origin dead", SilentBehind, func(r run) {
		r.watcher(19)
		r.Stop(at(20), 0)
	}},
	{"live and never playing", SilentBehind, func(r run) { r.state(r.start(0, 1), 1, "live") }},
	{"back within a second of a pause", "", func(r run) { paused(r, 40.6) }},
	{"silent for over a second after a pause", SilentBehind, func(r run) { paused(r, 40.4) }},
	{"a dishonest peer's silence", "", func(r run) { r.Misbehave(at(15), r.watcher(19), true) }},
	{"a joiner left in the dark", JoinerUntold, func(r run) { r.state(r.start(10, 1), 15.1, "queued") }},
	{"a joiner told only that it is behind", JoinerUntold, func(r run) { r.state(r.start(10, 1), 11, "behind") }},
	{"a joiner told in time", "", func(r run) { r.state(r.start(10, 1), 14.9, "queued") }},
	{"a joiner with no path", "", func(r run) {
		r.start(10, 1)
		r.Partition(at(12), []HostID{1})
	}},
	{"79% of the stream from the named parent for 5 s", TreeMisreported, func(r run) { fed(r, 79, 79, 79, 79, 79) }},
	{"80% from the named parent", "", func(r run) { fed(r, 80, 80, 80, 80, 80, 80) }},
	{"nothing from the named parent for 4 s, twice", "", func(r run) { fed(r, 0, 0, 0, 0, 100, 0, 0, 0, 0) }},
	{"the whole stream from the named parent, and again from another", TreeMisreported, func(r run) { fedTwice(r, 100_000) }},
	{"the whole stream from another, and most of it again from the named parent", TreeMisreported, func(r run) { fedTwice(r, 80_000) }},
	{"an exit", SelfExit, func(r run) { r.Observe(Observation{Kind: SawExit, Proc: r.watcher(58), At: at(59)}) }},
	{"archived on three hosts", "", func(r run) { r.keepers(); r.archived(1, 2, 3) }},
	{"archived with the origin as a holder", FalseArchived, func(r run) { r.keepers(); r.archived(0, 1, 2) }},
	{"archived on two hosts", FalseArchived, func(r run) {
		r.keepers()
		r.play(r.Start(0, r.AddPeer(), 1, false), 0, 58, 1.5)
		r.archived(1, 2, 4)
	}},
	{"archived under a strange hash", FalseArchived, func(r run) {
		r.keepers()
		r.Archive.Archived(Claim{Name: "item", SHA256: "bb", Holders: [][]PeerID{{1, 2, 3}}})
	}},
	{"archived under a number that was played with other bytes", TwoContents, func(r run) {
		r.keepers()
		r.Archive.Added(Item{SHA256: "bb", IsChunk: true, Index: 20})
		r.Archive.Archived(Claim{Name: "another run's", Seq: firstSeq + 9, SHA256: "bb", Holders: [][]PeerID{{1, 2, 3}}})
	}},
	{"a fetch of other bytes", WrongBytes, func(r run) { fetch(r, Fetch{SHA256: "bb"}) }},
	{"a fetch that fails with two holders down", FetchFailed, func(r run) { fetch(r, Fetch{Error: "none"}, 1, 2) }},
	{"a fetch that fails with all holders down", "", func(r run) { fetch(r, Fetch{Error: "none"}, 1, 2, 3) }},
	{"the third holder was wiped, and back long before the claim", FetchFailed, func(r run) { wipedBeforeTheClaim(r, 4) }},
	{"the third holder was wiped after its ack", "", func(r run) { wipedBeforeTheClaim(r, 13) }},
}

// fed gives a viewer one second of stream for each percentage that its parent sends.
func fed(r run, percents ...int64) {
	p := r.watcher(58)
	r.attach(p, 0, 0)
	for i, percent := range percents {
		r.SawStream(p, Due(10+i), 100_000, 1000*percent)
	}
}

// fedTwice has another peer send a viewer the whole stream for 5 s, beside what its parent sends.
func fedTwice(r run, fromParent int64) {
	p := r.watcher(58)
	r.attach(p, 0, 0)
	for i := range misreportedSeconds {
		r.SawStream(p, Due(10+i), 100_000+fromParent, fromParent)
	}
}

func wipedBeforeTheClaim(r run, back float64) {
	fetch(r, Fetch{Error: "none"}, 1, 2)
	wiped := r.start(0, 10)
	r.Archive.claims[0].Holders[0][2] = PeerID(wiped)
	r.Archive.Harm(at(3), PeerID(wiped))
	r.Stop(at(3), wiped)
	r.state(r.Start(at(back), PeerID(wiped), r.HostOf(PeerID(wiped)), false), back, "queued")
}

func restart(r run, sameDisk bool) {
	r.Stop(at(21), r.watcher(19))
	r.play(r.Start(at(22), 1, 1, sameDisk), 19, 58, 4)
}

func skip(r run, gaps ...[2]int) {
	p := r.watcher(19)
	for _, g := range gaps {
		r.gap(p, g[0], g[1])
	}
	r.play(p, 23, 58, 1.5)
}

func reported(r run, state string, from, to float64) {
	p := r.watcher(19)
	r.state(p, from, state)
	r.state(p, to, "live")
	r.outage(p)
}

// liveAgainAt has a viewer that is behind play a fresh chunk at 41.5004 s.
func liveAgainAt(r run, when float64) {
	p := r.watcher(19)
	r.state(p, 27, "behind")
	r.state(p, when, "live")
	r.gap(p, 20, 39)
	r.play(p, 40, 58, 1.5004)
}

func paused(r run, until float64) {
	p := r.watcher(19)
	r.Pause(at(21), p, true)
	r.Pause(at(until), p, false)
	r.outage(p)
}

func fetch(r run, f Fetch, down ...ProcID) {
	r.keepers()
	r.archived(1, 2, 3)
	for _, p := range down {
		r.Stop(at(20), p)
	}
	f.Client, f.Name, f.Began, f.End = r.AddHost(10), "item", at(30), at(35)
	r.Archive.Fetched(f)
}

func (c recordCase) judge(t *testing.T, r run) {
	c.build(r)
	found := r.finish().Violations
	kinds := []string{}
	for _, v := range found {
		kinds = append(kinds, v.Kind)
	}
	if want := slices.DeleteFunc([]string{c.kind}, func(k string) bool { return k == "" }); !slices.Equal(kinds, want) {
		t.Errorf("want %v, got %v", want, found)
	}
}

func TestEachBrokenPromiseIsFoundAndNothingElse(t *testing.T) {
	for _, record := range records {
		t.Run(record.name, func(t *testing.T) { record.judge(t, newRun()) })
	}
}
