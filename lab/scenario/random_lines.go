package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// RandomLines makes a small scenario from a seed, in which viewers on all kinds of
// line are watching when more come than there is room for. About half have faults.
func RandomLines(seed uint64) *Scenario {
	g := generator{rand.New(rand.NewPCG(seed, 0x6c696e6573))}
	s := &Scenario{
		Name: fmt.Sprint("random-lines-", seed), Seed: seed, CheckJoiners: true, FiguresOnlyReported: true,
		Duration: randomGathering + randomStorm + randomLongest + randomCalm,
		Stream:   Stream{Mbps: 2, SizeJitter: pick(g, 0, 0.15, 0.3), KeyframeShare: pick(g, 0.1, 0.3, 0.3, 0.6)},
		Origin:   Origin{UploadMbps: pick(g, 6.0, 8, 12, 20)},
		Network:  Network{RTTMs: pick(g, Range{20, 160}, Range{8, 30}), Loss: pick(g, 0, 0.002, 0.002, 0.01), QueueMs: 100},
	}
	club := Crowd{Name: "club", Count: 1 + g.IntN(3), Arrive: Range{0, 4}, Upload: []Tier{{1, Range{8, 20}}}}
	club.Family = Dual
	s.Crowds = []Crowd{club}
	for i := range 1 + g.IntN(3) {
		arrive := Range{g.between(0, 4), pick(g, 4.0, randomGathering, randomGathering+randomStorm)}
		s.Crowds = append(s.Crowds, g.onSomeLine(Crowd{Name: fmt.Sprint("homes-", i+1), Count: 4 + g.IntN(9), Arrive: arrive, Upload: homeUploads()}))
	}
	// These cannot relay. There are about as many as the others have safe slots, so some must wait.
	count := int(s.Origin.UploadMbps/2.5) + 4*club.Count + s.Viewers()*3/2
	from := g.between(randomGathering, randomGathering+randomStorm/2)
	arrive := Range{from, from + pick(g, 1.0, 10, 30)}
	s.Crowds = append(s.Crowds, g.onSomeLine(Crowd{Name: "late", Count: count, Arrive: arrive, Upload: []Tier{{1, Range{0.5, 2}}}}))
	if g.IntN(2) == 0 {
		s.Churn = &Churn{PerMin: pick(g, 0.1, 0.5), During: Range{randomGathering, randomGathering + randomStorm + randomLongest}, Replace: true}
	}
	for range pick(g, 0, 0, 1, 3) {
		s.Faults = append(s.Faults, g.fault())
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At[0], b.At[0]) })
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}

// onSomeLine gives a crowd up to two of the traits of real lines. Every such line can carry the stream to its viewers.
func (g generator) onSomeLine(c Crowd) Crowd {
	c.Unreachable, c.Symmetric = pick(g, 0, 0.3, 0.8), 0.1
	for range g.IntN(3) {
		switch g.IntN(8) {
		case 0: // households
			c.PerLine, c.PerAddress, c.DownloadMbps = new(pick(g, 2, 3)), nil, nil
		case 1: // a carrier's NAT
			c.PerLine, c.PerAddress, c.Unreachable, c.Symmetric = nil, new(pick(g, 4, 40)), 1, 0.5
		case 2: // NATs that are hard to pass
			c.Unreachable, c.Symmetric = 0.9, 0.6
		case 3: // Wi-Fi
			c.JitterMs, c.Loss, c.Stalls = pick(g, 10.0, 30, 100), new(0.01), &Stalls{Every: Range{2, 8}, ForMs: Range{50, 300}}
		case 4: // a tunnel
			c.MTU = new(pick(g, 1280, 1400))
		case 5:
			c.Family = pick(g, IPv6, Dual)
		case 6: // a satellite
			c.RTTMs, c.Loss = &Range{500, 900}, new(pick(g, 0.01, 0.02))
		case 7: // a narrow downlink behind a deep queue
			c.PerLine, c.DownloadMbps, c.QueueMs = nil, new(Fixed(pick(g, 2.6, 4))), new(1500.0)
		}
	}
	return c
}
