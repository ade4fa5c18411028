package scenario

import "testing"

func TestServersFitEveryFamilyOfSchedulesAndKeepTheirAddresses(t *testing.T) {
	for _, generate := range []func(uint64) *Scenario{Random, RandomLines, RandomBackup} {
		for seed := range uint64(200) {
			s := WithServers(generate(seed), seed%2 == 0)
			for _, f := range s.Faults {
				if f.Do == Readdress && f.Who.Kind() != WhoCrowd && f.Who != WhoOrigin && f.Who != WhoBackup {
					t.Errorf("%s readdresses %s, which may be a server", s.Name, f.Who)
				}
			}
		}
	}
}
