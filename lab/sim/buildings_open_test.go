package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

// firstMiss plays a few seeds, and returns the limits that were missed on the first that missed any.
func (b buildings) firstMiss(t *testing.T) error {
	for seed := range uint64(20) {
		s := b.scenario(t)
		s.Seed = seed + 1
		if r := play(t, s, Options{Workers: 1}); len(r.Missed) > 0 {
			return fmt.Errorf("seed %d: %v", s.Seed, r.Missed)
		}
	}
	return nil
}

func TestStrangersBusyLinesCostNoFullPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := buildings{
		servers: 2, small: true, crowd: `kind = "phone", count = 60, per_line = 3, per_address = 60, download_mbps = [2, 20], arrive_s = [10, 50]`,
		expect: []string{"wide.lost_share <= 0.005"},
	}.firstMiss(t)
	knownbug.Open(t, "If many viewers at a carrier's address have full lines at once, others there can get the small picture though their own lines are free.", seen)
}

func TestPhonesAloneOnALineAllKeepAPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	seen := buildings{
		servers: 2, small: true, crowd: `kind = "phone", count = 30, per_line = 30, download_mbps = 15, arrive_s = [10, 30]`,
		expect: []string{"dark_share <= 0.001"},
	}.firstMiss(t)
	knownbug.Open(t, "Screens that fill one line with their own copies can lose seconds, though a small picture for each would fit.", seen)
}
