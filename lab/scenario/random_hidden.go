package scenario

import (
	"slices"
	"strings"
)

// WithServers adds three servers to a random scenario, and may hide its origins behind them. Faults strike them like any other peer.
// But none is for good, since an origin with no server left reaches nobody.
func WithServers(s *Scenario, hidden bool) *Scenario {
	s.Name = strings.Replace(s.Name, "random", "random-servers", 1)
	s.Crowds = append(s.Crowds, Crowd{Name: "shelter", Kind: Relay, Count: 3, InLink: 3, Arrive: Range{0, 1}, Upload: []Tier{{1, Fixed(20)}}, Churns: new(false)})
	if s.HasIPv6() {
		s.Crowds[len(s.Crowds)-1].Family = Dual
	}
	for i := range s.Faults {
		switch f := &s.Faults[i]; {
		case f.Who == WhoOrigin || f.Who == WhoBackup || f.Who.Kind() == WhoCrowd:
		case f.Do == Readdress:
			f.Who = Who("crowd:" + s.Crowds[1].Name) // every family has its homes there
		case slices.Contains(Stops, f.Do) && f.For == Range{}:
			f.For = Fixed(randomLongest)
		}
	}
	if s.Origin.Hidden = hidden; s.Backup != nil {
		s.Backup.Hidden = hidden
	}
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}
