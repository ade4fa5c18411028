package sim

import (
	"fmt"
	"strings"
	"testing"

	"umbra/internal/tree"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

func requireLimits(t *testing.T, r *report.Report) {
	t.Helper()
	if len(r.Missed) > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestSchoolsMeetsItsLimits(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s := load(t, "schools")
			s.Seed = seed + 1
			requireLimits(t, play(t, s, Options{Workers: 2}))
		})
	}
}

// buildings describes a small broadcast to screens behind routers without hairpin.
type buildings struct {
	servers int
	small   bool
	crowd   string // its keys, besides those that all have
	faults  string
	expect  []string
}

func (b buildings) scenario(t *testing.T) *scenario.Scenario {
	crowds := []string{`{name = "screens", no_hairpin = true, unreachable = 1, rtt_ms = [20, 40], upload = [{share = 1, mbps = 5}], ` + b.crowd + `}`}
	if b.servers > 0 {
		crowds = append(crowds, fmt.Sprintf(`{name = "servers", kind = "relay", count = %d, in_link = %[1]d, arrive_s = [0, 2], download_mbps = 1000, upload = [{share = 1, mbps = 1000}]}`, b.servers))
	}
	s, err := scenario.Parse(fmt.Appendf(nil, `
		seed = 1
		duration_s = 70
		measure_from_s = 10
		stream = {mbps = 2, size_jitter = 0.15}
		origin = {upload_mbps = 60}
		network = {rtt_ms = [20, 160], loss = 0.002}
		crowd = [%s]
		fault = [%s]`, strings.Join(crowds, ", "), b.faults))
	if err != nil {
		t.Fatal(err)
	}
	s.Name, s.Expect = t.Name(), b.expect
	if b.small {
		s.Stream.SmallMbps = 0.3
	}
	return s
}

func TestABuildingSharesOneCopy(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	const room = `kind = "browser", count = 40, per_line = 40, download_mbps = 3, arrive_s = [10, 20]`
	oneCopy := []string{"lost <= 0", "join_s.p99 <= 5", "copies_per_building.max <= 1.3"}
	atHead := func(do string) string { return `{at_s = 25, every_s = 12, who = "largest-subtree", do = ` + do + `}` }
	cases := map[string]buildings{
		"the head closes its lid":      {crowd: room, faults: atHead(`"vanish"`), expect: oneCopy},
		"the head quits":               {crowd: room, faults: atHead(`"quit"`), expect: oneCopy},
		"the head is paused":           {crowd: room, faults: atHead(`"pause", for_s = [0.3, 10]`), small: true, expect: oneCopy},
		"its children go with it":      {crowd: room, faults: `{at_s = 30, do = "vanish", who = "largest-subtree", count = 9}`, expect: oneCopy},
		"neighbours forge slices":      {crowd: room, faults: `{at_s = 30, do = "tamper", who = "largest-subtree", count = 3}`, expect: oneCopy},
		"neighbours withhold slices":   {crowd: room, faults: `{at_s = 30, do = "withhold", who = "depth:2", count = 3}`, expect: oneCopy},
		"the origin restarts":          {crowd: room, faults: `{at_s = 30, do = "kill", who = "origin", for_s = 15}`, expect: oneCopy},
		"250 programs start at a bell": {servers: 2, crowd: `count = 250, per_line = 250, download_mbps = 10, arrive_s = [10, 11]`, expect: oneCopy},
		"250 tabs stay shallow": {
			crowd:  `kind = "browser", count = 250, per_line = 250, download_mbps = 10, arrive_s = [10, 15]`,
			expect: append([]string{"depth.mean <= 4"}, oneCopy...),
		},
		"half the directories fail": {
			servers: 4, crowd: `kind = "browser", count = 120, per_line = 20, download_mbps = 10, arrive_s = [10, 50]`,
			faults: `{at_s = 25, do = "vanish", who = "crowd:servers", count = 2}, {at_s = 45, do = "kill", who = "crowd:screens", share = 0.3}`, expect: oneCopy,
		},
		"five schools have one address": {servers: 2, crowd: `kind = "browser", count = 100, per_line = 20, per_address = 100, download_mbps = 10, arrive_s = [10, 30]`, expect: oneCopy},
		"laptops feed phones": {
			crowd:  `kind = "browser", phones = 0.75, count = 40, per_line = 40, download_mbps = 20, arrive_s = [10, 30]`,
			expect: []string{"lost <= 0", "copies_per_building.max <= 1.5"},
		},
		"IPv6 needs no multicast": {crowd: room + `, lan = "no-multicast", family = "dual"`, expect: oneCopy},
		"the line carries only the small picture": {
			servers: 2, small: true, crowd: `kind = "browser", count = 40, per_line = 40, download_mbps = 1.2, arrive_s = [10, 20]`,
			faults: `{at_s = 30, every_s = 15, do = "vanish", who = "crowd:screens", share = 0.3}`,
			expect: []string{"dark_share <= 0", "first_picture_s.p99 <= 6", "copies_per_building.max <= 0.25"},
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireLimits(t, play(t, c.scenario(t), Options{Workers: 1}))
		})
	}
}

func TestTheConsoleCountsEveryScreenOfABuilding(t *testing.T) {
	t.Parallel()
	s := buildings{crowd: `count = 12, per_line = 12, download_mbps = 3, arrive_s = [0, 3]`}.scenario(t)
	s.Duration = 15
	var last tree.OriginStatus
	requireLimits(t, play(t, s, Options{Workers: 1, Console: func(shown tree.OriginStatus) { last = shown }}))
	if last.People == nil || last.People.Watching != 12 {
		t.Errorf("the console shows %+v", last.People)
	}
}

// The line carries a small picture for each of 30 screens, or for about 25 of 60.
func TestScreensThatAreKeptApartShareTheLineAsSmallPictures(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for crowd, limit := range map[string]string{
		`count = 30, per_line = 30, download_mbps = 20, lan = "apart"`:        "dark_share <= 0.02",
		`count = 60, per_line = 60, download_mbps = 10, lan = "no-multicast"`: "dark_share <= 0.68",
	} {
		s := buildings{servers: 2, small: true, crowd: `kind = "browser", arrive_s = [10, 30], ` + crowd, expect: []string{limit}}.scenario(t)
		s.MeasureFrom, s.Duration = 60, 120
		requireLimits(t, play(t, s, Options{Workers: 1}))
	}
}

func TestStrangersAtOneAddressJoinAsSoonAsOthers(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	var joins [2]float64
	for i, perAddress := range []int{1, 50} {
		crowd := fmt.Sprintf(`kind = "browser", count = 100, per_address = %d, arrive_s = [10, 25]`, perAddress)
		s := buildings{servers: 2, small: true, crowd: crowd, expect: []string{"lost <= 0", "join_s.p99 <= 3"}}.scenario(t)
		s.Duration = 40
		r := play(t, s, Options{Workers: 1})
		requireLimits(t, r)
		joins[i] = r.JoinS.P50
	}
	if joins[1] > joins[0]+0.15 {
		t.Errorf("the median join takes %.2f s at a carrier's address, and %.2f s elsewhere", joins[1], joins[0])
	}
}

func TestNewcomersOnOneLineLeaveEverybodyAPicture(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := buildings{small: true, crowd: `kind = "phone", count = 14, per_line = 14, download_mbps = 8, arrive_s = [5, 45]`, expect: []string{"dark_share <= 0.005"}}.scenario(t)
	for s.Seed = 1; s.Seed <= 4; s.Seed++ {
		if r := play(t, s, Options{Workers: 1}); len(r.Missed)+len(r.Violations) > 0 {
			t.Errorf("seed %d missed %v, with the violations %v", s.Seed, r.Missed, r.Violations)
		}
	}
}
