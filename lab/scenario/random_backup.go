package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// RandomBackup makes a small scenario from a seed, with two origins. They are parted, frozen, stopped and
// restarted on old or empty disks in any order, among Random's faults. At most one of them stays down.
func RandomBackup(seed uint64) *Scenario {
	s, g := Random(seed), generator{rand.New(rand.NewPCG(seed, 0x6261636b))}
	s.Name, s.Backup = fmt.Sprint("random-backup-", seed), &Backup{UploadMbps: pick(g, 6.0, 8, 20, 60)}
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.Who == WhoOrigin && f.For == Range{} && f.Do != Skew })
	count := 1 + g.IntN(5)
	for i := range count {
		f := Fault{
			At: Fixed(g.between(randomGathering, randomGathering+randomStorm)), For: Fixed(g.between(0.2, randomLongest)),
			Who: pick(g, WhoOrigin, WhoOrigin, WhoBackup), Do: pick(g, Quit, Kill, Vanish, Wipe, Rollback, Pause, Pause, Partition, Partition, Partition, Mute, Skew),
		}
		switch {
		case f.Do == Skew:
			f.Offset, f.For = Fixed(pick(g, -3600.0, -45, 45, 3600)), Range{}
		case f.Do == Partition:
			f.With = pick(g, 0, 0.1, 0.5, 0.9)
		case i == count-1 && slices.Contains(Stops, f.Do) && g.IntN(3) == 0:
			f.For = Range{}
		}
		s.Faults = append(s.Faults, f)
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At[0], b.At[0]) })
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}

// RandomOffAir is RandomBackup in which the operator also ends the broadcast and reopens it, around a fault at the other origin.
func RandomOffAir(seed uint64) *Scenario {
	s, g := RandomBackup(seed), generator{rand.New(rand.NewPCG(seed, 0x6f6666))}
	near := pick(g, slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return !f.Who.IsOrigin() })...)
	end := Fault{At: Fixed(near.At[0] + g.between(-2, near.For[0]+1)), For: Fixed(g.between(0.5, 6)), Do: End, Who: WhoOrigin}
	if near.Who == WhoOrigin {
		end.Who = WhoBackup
	}
	s.Faults = append(s.Faults, end)
	if err := s.Complete(); err != nil {
		panic(err)
	}
	return s
}
