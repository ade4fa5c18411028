package lane

import (
	"net/netip"
	"slices"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// group is the children at some addresses, whose lines are alike.
type group struct {
	addresses, each int
	carried, slow   bool // whether they once got the whole stream, and whether they now get half of it through a growing queue
}

// cuts reports whether a parent with such children blames its own uplink.
func cuts(upload unit.Rate, groups ...group) bool {
	const stream = 2 * unit.Mbps
	var paths []*Path
	for g, group := range groups {
		for i := range group.addresses * group.each {
			p := &Path{Host: wire.HostOf(netip.AddrFrom4([4]byte{198, 51, byte(g), byte(i / group.each)}))}
			var f wire.Feedback
			p.Feedback(start, &f, stream)
			paths = append(paths, p)
			if !group.carried && !group.slow {
				continue // it has only just come
			}
			for step, whole := range []bool{group.carried, !group.slow} {
				rate := stream.Times(1.06)
				if !whole {
					rate, f.Queue = stream/2, f.Queue+200*ms
				}
				f.Got, f.Bytes = f.Got+50, f.Bytes+uint32(rate.Bytes(500*ms))
				p.Feedback(start+unit.Instant(500*ms)*unit.Instant(step+1), &f, stream)
			}
		}
	}
	var u Uplink
	u.Declare(upload)
	u.Judge(start.Add(1000*ms), paths[0], slices.Values(paths), 0, stream)
	return u.Reduced()
}

func TestChildrensSlowLinesAreNotTakenForTheParents(t *testing.T) {
	const server, origin = 900 * unit.Mbps, 60 * unit.Mbps
	fast := group{addresses: 1, each: 1, carried: true}
	for name, c := range map[string]struct {
		upload unit.Rate
		groups []group
		cuts   bool
	}{
		"one school":                          {origin, []group{{1, 25, true, true}}, false},
		"five schools at an idle server":      {server, []group{{5, 15, true, true}}, false},
		"ten schools beside one calm child":   {server, []group{{10, 30, true, true}, fast}, false},
		"slow phones at an idle server":       {server, []group{{40, 1, false, true}}, false},
		"slow phones beside one calm child":   {origin, []group{{20, 1, false, true}, fast}, false},
		"the uplink sags under two children":  {server, []group{{2, 1, true, true}}, true},
		"the uplink sags under three schools": {origin, []group{{3, 8, true, true}}, true},
		"a newcomer cannot acquit the uplink": {origin, []group{{20, 1, false, true}, {1, 1, false, false}}, true},
		"the declared upload was never there": {origin, []group{{20, 1, false, true}}, true},
	} {
		if got := cuts(c.upload, c.groups...); got != c.cuts {
			t.Errorf("%s: the upload was cut: %v", name, got)
		}
	}
}
