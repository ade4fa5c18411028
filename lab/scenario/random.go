package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The parts of a random scenario, in seconds: a crowd gathers, things break, and
// all is calm for long enough to see whether everyone comes back.
const (
	randomGathering = 8
	randomStorm     = 25
	randomLongest   = 12 // that a fault lasts
	randomCalm      = 25
)

// Random makes a small scenario of faults from a seed. Every fault that
// takes upload or honesty away is undone, and no exit is for good but a few, so
// that capacity usually allows everyone back.
func Random(seed uint64) *Scenario {
	g := generator{rand.New(rand.NewPCG(seed, 0x756d627261))}
	s := &Scenario{
		Name: fmt.Sprint("random-", seed), Seed: seed, FiguresOnlyReported: true,
		Duration: randomGathering + randomStorm + randomLongest + randomCalm,
		Stream:   Stream{Mbps: 2, SizeJitter: pick(g, 0, 0.15, 0.3), KeyframeShare: pick(g, 0.1, 0.3, 0.3, 0.6)},
		Origin:   Origin{UploadMbps: pick(g, 6.0, 8, 20, 60)},
		Network: Network{
			RTTMs:   pick(g, Range{20, 160}, Range{20, 160}, Range{8, 30}, Range{60, 300}),
			Loss:    pick(g, 0, 0.002, 0.002, 0.01, 0.02),
			QueueMs: pick(g, 50.0, 100, 100, 1000),
		},
	}
	count := 10 + g.IntN(50)
	s.Crowds = []Crowd{
		{Name: "club", Count: 3 + count/6, Arrive: Range{0, 4}, Upload: []Tier{{1, Range{8, 20}}}},
		{
			Name: "public", Count: count, Arrive: Range{g.between(0, 4), pick(g, 4.0, randomGathering, randomGathering+randomStorm)},
			Order:       pick(g, OrderRandom, OrderRandom, WeakestFirst, StrongestFirst),
			Upload:      homeUploads(),
			Unreachable: pick(g, 0, 0, 0.3, 0.75), Symmetric: 0.1, PerHost: new(pick(g, 1, 1, 1, 1, 2)),
		},
	}
	if g.IntN(2) == 0 {
		s.Churn = &Churn{
			PerMin: pick(g, 0.1, 0.5, 1.5), During: Range{randomGathering, randomGathering + randomStorm},
			Pick: pick(g, PickUniform, YoungFirst), Replace: true,
		}
	}
	for range 1 + g.IntN(7) {
		s.Faults = append(s.Faults, g.fault())
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At[0], b.At[0]) })
	// The archive has its own random numbers, and its tables go last, so it
	// changes no draw of the live schedule.
	switch archive := (generator{rand.New(rand.NewPCG(seed, 0x6b656570))}); {
	case seed%archiveEvery == 0:
		archive.addArchive(s)
	case seed%largeFileEvery == 1:
		archive.addLargeFile(s)
	case seed%handOverEvery == 1:
		archive.addHandOvers(s)
	}
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}

func homeUploads() []Tier {
	return []Tier{{0.35, Range{0.5, 2}}, {0.25, Range{2, 5}}, {0.2, Range{5, 10}}, {0.2, Range{10, 20}}}
}

type generator struct{ *rand.Rand }

func pick[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// between draws to a tenth, so that the scenario reads well when printed.
func (g generator) between(least, most float64) float64 {
	return math.Round(10*Range{least, most}.Draw(g.Rand)) / 10
}

func (g generator) fault() Fault {
	f := Fault{At: Fixed(g.between(randomGathering, randomGathering+randomStorm)), For: Fixed(g.between(0.2, randomLongest))}
	if g.IntN(5) == 0 {
		f.Who, f.Do = WhoOrigin, pick(g, Quit, Kill, Vanish, Wipe, Rollback, Pause, Partition, Mute, Throttle, Skew)
	} else {
		f.Who = pick(g, WhoRandom, WhoRandom, WhoLargestSubtree, WhoStrongest, "depth:1", "depth:2", "crowd:club")
		f.Do = pick(g, Quit, Kill, Vanish, Wipe, Rollback, Pause, Partition, Mute, Throttle, Readdress, Tamper, Withhold, Boast, Squat)
		if g.IntN(2) == 0 {
			f.Share = pick(g, 0.1, 0.2, 0.5)
		} else {
			f.Count = 1 + g.IntN(3)
		}
	}
	switch {
	case f.Do == Throttle:
		f.Mbps = Fixed(pick(g, 0.3, 0.5, 2, 4))
	case f.Do == Skew:
		f.Offset, f.For = Fixed(pick(g, -3600.0, -45, 45, 3600)), Range{}
	case f.Do == Readdress, slices.Contains(Stops, f.Do) && f.Count > 0 && g.IntN(2) == 0:
		f.For = Range{}
	}
	return f
}
