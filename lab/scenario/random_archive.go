package scenario

import "time"

// An archive makes a run several times as costly, so only one seed in so many has each kind.
const (
	archiveEvery   = 3
	handOverEvery  = 6
	largeFileEvery = 24
)

const stormEnd = randomGathering + randomStorm

// addArchive makes keepers of the club, and breaks their processes and disks.
func (g generator) addArchive(s *Scenario) {
	s.Crowds[0].KeepMB = pick(g, 12.0, 400, 400) // the least fills up within the run
	for range g.IntN(3) {
		s.Ingests = append(s.Ingests, Ingest{
			At: Fixed(g.between(0, stormEnd)), Files: 1 + g.IntN(4), FileMB: Range{0.1, 2}, UploadMbps: pick(g, 0.0, 8, 20),
		})
	}
	for range g.IntN(4) {
		f := Fault{
			At: Fixed(g.between(randomGathering, stormEnd)), Who: pick(g, WhoHolders, WhoHolders, "crowd:club"), Count: 1 + g.IntN(2),
			Do: pick(g, Rot, Rot, Discard, Fill, Skew, Tamper, Kill, Wipe, Rollback, Pause, Partition), For: Fixed(g.between(0.2, randomLongest)),
		}
		switch f.Do {
		case Skew:
			f.Offset, f.For = Fixed(pick(g, -3600.0, -45, 45, 3600)), Range{}
		case Rot:
			f.For = Range{}
		case Fill:
			if g.IntN(3) == 0 {
				f.Who, f.Count = WhoOrigin, 0
			}
		}
		s.Faults = append(s.Faults, f)
	}
	for _, at := range []float64{g.between(randomGathering, stormEnd+randomLongest), float64(s.Duration) - 10} {
		s.Fetches = append(s.Fetches, Fetch{At: Fixed(at), Clients: 1 + g.IntN(2), Count: 5})
	}
}

// addHandOvers has keepers retire and shrink their pledges while files arrive.
// Most steady keepers have room for half of a file, and not for all of it.
func (g generator) addHandOvers(s *Scenario) {
	s.Duration += 20
	g.addKeepers(s, pick(g, 40.0, 400), pick(g, 11.0, 11, 30))
	s.Ingests = []Ingest{{At: Fixed(g.between(4, 20)), Files: 1 + g.IntN(2), FileMB: Range{9, 12}, UploadMbps: 40}}
	for range 1 + g.IntN(4) {
		f := g.handOver(20)
		f.At = Fixed(g.between(randomGathering, stormEnd+randomLongest))
		f.Who = pick(g, WhoHolders, WhoHolders, "crowd:keepers", "crowd:steady")
		s.Faults = append(s.Faults, f)
		if g.IntN(2) == 0 {
			at := max(0, f.At[0]+g.between(-4, 4))
			s.Faults = append(s.Faults, Fault{
				At: Fixed(at), Do: pick(g, Rot, Kill, Wipe, Pause, Partition), Who: WhoHolders, Count: 1 + g.IntN(2),
			}.lasting(g.between(0.2, randomLongest)))
		}
	}
	s.Fetches = []Fetch{
		{At: Fixed(g.between(stormEnd, stormEnd+randomCalm)), Clients: 1, Count: 5},
		{At: Fixed(float64(s.Duration) - 10), Clients: 1, Count: 3, Of: OfLargest},
	}
}

// addLargeFile adds a file of two shelves, whose holders hand over while it
// arrives or as soon as it is archived, perhaps while they are cut off.
func (g generator) addLargeFile(s *Scenario) {
	const (
		shelfMB   = 67.2  // just over the most that a shelf holds
		longest   = 60    // that the holders are cut off
		usualLoss = 0.002 // up to which the file is added within the storm and the calm
	)
	s.Duration += 2 * longest
	g.addKeepers(s, 400, pick(g, 60.0, 120)) // the lesser has room for a half, and not for a whole shelf
	s.Ingests = []Ingest{{At: Fixed(g.between(randomGathering, stormEnd)), Files: 1, FileMB: Range{shelfMB, shelfMB + 8}, UploadMbps: 80}}
	if s.Network.Loss > usualLoss { // the file goes to a first keeper, and from there to the others
		s.Duration += 2 * Seconds(s.LargestTransfer().Round(time.Second).Seconds())
	}
	if g.IntN(2) == 0 {
		early := g.handOver(80)
		early.At, early.Who = Fixed(s.Ingests[0].At[0]+g.between(0, 20)), "crowd:keepers"
		s.Faults = append(s.Faults, early)
	}
	if g.IntN(4) > 0 {
		s.Faults = append(s.Faults, Fault{
			On: OnLargeFile, Do: pick(g, Partition, Partition, Partition, Mute, Pause), Who: WhoHolders, Count: pick(g, 2, 3, 3),
		}.lasting(g.between(randomLongest, longest)))
	}
	late := g.handOver(20)
	late.On, late.Who, late.Count = OnLargeFile, WhoHolders, pick(g, 2, 3, 3)
	s.Faults = append(s.Faults, late)
	s.Fetches = []Fetch{{At: Fixed(float64(s.Duration) - 10), Clients: 1, Count: 1, Of: OfLargest}}
}

// addKeepers adds two crowds of keepers on fast lines, of which one is steady.
func (g generator) addKeepers(s *Scenario, keepMB, steadyMB float64) {
	keepers := Crowd{
		Name: "keepers", Count: 6 + g.IntN(7), Arrive: Range{0, 4}, KeepMB: keepMB,
		Upload: []Tier{{1, Range{40, 100}}}, DownloadMbps: new(Fixed(200)), Churns: new(false),
	}
	steady := keepers
	steady.Name, steady.Count, steady.KeepMB, steady.Steady = "steady", 3+g.IntN(3), steadyMB, true
	s.Crowds = append(s.Crowds, keepers, steady)
}

// handOver retires a few keepers or lowers their pledges. Some owners change their minds.
func (g generator) handOver(mostMB float64) Fault {
	f := Fault{Do: pick(g, Retire, Pledge), Count: 1 + g.IntN(3)}
	if f.Do == Pledge {
		f.MB = Fixed(g.between(1, mostMB))
	}
	if g.IntN(4) == 0 {
		return f.lasting(g.between(0.2, randomLongest))
	}
	return f
}

// lasting has a fault undone after so many seconds, if it is one that can be.
func (f Fault) lasting(seconds float64) Fault {
	if f.Do != Rot {
		f.For = Fixed(seconds)
	}
	return f
}
