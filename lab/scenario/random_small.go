package scenario

import "math/rand/v2"

// WithSmall gives a random scenario a small picture, and phones that need it: some on slow lines, and
// often more than there is room for. It keeps the scenario's own crowds and faults, and returns it.
func WithSmall(s *Scenario) *Scenario {
	g := generator{rand.New(rand.NewPCG(s.Seed, 0x736d616c6c))}
	s.Stream.SmallMbps = pick(g, 0.15, 0.3, 0.3, 0.3)
	phones := Crowd{
		Name: "phones", Kind: Phone, Count: 1 + pick(g, 0, s.Viewers()/4, s.Viewers()), Upload: []Tier{{1, Range{0.3, 1}}},
		Arrive: Range{4, pick(g, randomGathering, float64(stormEnd))}, Unreachable: 1, Symmetric: 0.25,
	}
	slow := phones
	slow.Name, slow.Count, slow.DownloadMbps, slow.QueueMs = "slow-phones", 1+g.IntN(5), &Range{0.6, 1.5}, new(400.0)
	s.Crowds = append(s.Crowds, phones, slow)
	if g.IntN(4) == 0 {
		s.Faults = append(s.Faults, Fault{
			At: Fixed(g.between(randomGathering, stormEnd)), Do: Relabel, Who: pick(g, WhoStrongest, "crowd:club"), Count: 1 + g.IntN(3),
		}.lasting(g.between(0.2, randomLongest)))
	}
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}
