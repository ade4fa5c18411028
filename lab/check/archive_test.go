package check

import (
	"slices"
	"testing"
)

// twoShelves has six keepers, peers 1 to 6, and a file that is called archived at 12 s.
func twoShelves(first, second []PeerID) run {
	r := newRun()
	for peer := range PeerID(6) {
		r.watcher(58)
		r.Archive.Keeps(peer + 1)
	}
	r.Archive.Added(Item{SHA256: "ff", Size: 70e6, At: at(5)})
	r.Archive.Archived(Claim{At: at(12), Name: "file", SHA256: "ff", Holders: [][]PeerID{first, second}})
	return r
}

func (r run) kinds(totals Totals) (kinds []string) {
	for _, v := range r.Finish(totals).Violations {
		kinds = append(kinds, v.Kind)
	}
	return kinds
}

func TestEveryShelfNeedsThreeHostsOfItsOwn(t *testing.T) {
	if got := twoShelves([]PeerID{1, 2, 3}, []PeerID{4, 5}).kinds(Totals{}); !slices.Equal(got, []string{FalseArchived}) {
		t.Errorf("got %v", got)
	}
}

// In each case a fetch of the file fails, and no copy of one shelf is left at the end.
func TestALossIsJudgedByEachShelfsOwnHolders(t *testing.T) {
	for name, c := range map[string]struct {
		second, retired []PeerID
		down            []ProcID
		promised        bool
	}{
		"all are up":                              {[]PeerID{4, 5, 6}, nil, nil, true},
		"two of each shelf's holders are down":    {[]PeerID{4, 5, 6}, nil, []ProcID{1, 2, 4, 5}, true},
		"all of the last shelf's are down":        {[]PeerID{4, 5, 6}, nil, []ProcID{4, 5, 6}, false},
		"all of the last shelf's have retired":    {[]PeerID{4, 5, 6}, []PeerID{4, 5, 6}, []ProcID{1, 2}, true},
		"three that may have taken over are down": {[]PeerID{1, 2, 3}, []PeerID{1, 2, 3}, []ProcID{4, 5, 6}, false},
		"only one retired, and three are down":    {[]PeerID{1, 2, 3}, []PeerID{1}, []ProcID{4, 5, 6}, true},
	} {
		r := twoShelves([]PeerID{1, 2, 3}, c.second)
		for _, peer := range c.retired {
			r.Archive.HandOver(at(13), peer)
		}
		for _, p := range c.down {
			r.Stop(at(20), p)
		}
		r.Archive.Fetched(Fetch{Client: r.AddHost(10), Name: "file", Began: at(30), End: at(35), Error: "none"})
		var want []string
		if c.promised {
			want = []string{FetchFailed, ItemLost}
		}
		if got := r.kinds(Totals{Copies: map[string]int{"ff": 0}}); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestWhatCountsAsUnarchived(t *testing.T) {
	restart := func(r run, sameDisk bool) {
		r.Stop(at(22), 0)
		r.Start(at(23), OriginPeer, OriginHost, sameDisk)
	}
	for name, c := range map[string]struct {
		index int // of the one chunk that is played, and not archived
		fault func(run)
		want  int
	}{
		"a played chunk":                     {20, func(run) {}, 1},
		"just before the last 5 s":           {54, func(run) {}, 1},
		"in the last 5 s":                    {55, func(run) {}, 0},
		"before a restart on the same disk":  {20, func(r run) { restart(r, true) }, 1},
		"within 5 s before the disk is lost": {17, func(r run) { r.Archive.Harm(at(22), OriginPeer); restart(r, false) }, 0},
		"longer before the disk is lost":     {16, func(r run) { r.Archive.Harm(at(22), OriginPeer); restart(r, false) }, 1},
		"after the disk is lost":             {24, func(r run) { r.Archive.Harm(at(22), OriginPeer); restart(r, false) }, 1},
		"before the origin stops for good":   {20, func(r run) { r.Stop(at(22), 0) }, 1},
		"before bytes rot on its disk":       {20, func(r run) { r.Archive.Harm(at(22), OriginPeer) }, 1},
		"before its disk is lost for good":   {20, func(r run) { r.Archive.Harm(at(22), OriginPeer); r.Stop(at(22), 0) }, 0},
		"a file, and a chunk that nobody plays": {55, func(r run) {
			r.Archive.Added(Item{SHA256: "f", At: at(9)})
			r.Archive.Added(Item{SHA256: "c", IsChunk: true})
		}, 1},
	} {
		r := newRun()
		r.play(r.start(0, 1), c.index, c.index, 1.5)
		r.Archive.Added(Item{SHA256: "aa", At: Due(c.index + 1), IsChunk: true, Index: c.index})
		c.fault(r)
		equal(t, name, r.finish().Archive.Unarchived, c.want)
	}
}
