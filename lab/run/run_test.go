//go:build linux

package run

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/part"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// judge feeds a conductor eight made-up seconds of an origin and two viewers.
// Both name the origin as their parent; change may spoil each second.
func judge(t *testing.T, change func(*part.Second)) *report.Report {
	return judgeLookingBack(t, "", change)
}

// judgeLookingBack is judge with viewers that name a parent for the past too.
func judgeLookingBack(t *testing.T, pastParent string, change func(*part.Second)) *report.Report {
	s, err := scenario.Parse([]byte(`
duration_s = 8
stream.mbps = 2
origin.upload_mbps = 10
crowd = [{ count = 2, upload = [{ share = 1, mbps = 10 }] }]`))
	if err != nil {
		t.Fatal(err)
	}
	c := newConductor(s, Config{MaxUploadMbps: 4, Progress: io.Discard, Trace: io.Discard})
	m := &machine{outbox: make(chan part.Order, outboxSize)}
	c.machines = []*machine{m}
	if c.director, err = director.New(s, c.world, c.checker); err != nil {
		t.Fatal(err)
	}
	c.director.StartOrigin()
	c.director.Step(0)
	for second := range 8 {
		seen := part.Second{Index: second}
		for id, name := range []string{"origin", "a", "b"} {
			proc, at := check.ProcID(id), check.Due(second)
			status := part.Status{Proc: proc, At: at, Name: name}
			if id > 0 {
				status.Parent, status.PastParent = "origin", pastParent
				seen.Traffic = append(seen.Traffic, fabric.Traffic{Host: id, StreamFrom: map[int]int64{0: 260_000}})
				c.take(m, check.Observation{Kind: check.SawState, Proc: proc, At: at, State: "live"})
			}
			c.take(m, status)
		}
		change(&seen)
		c.take(m, seen)
	}
	return c.report()
}

func TestWhatOnlyTheLabSees(t *testing.T) {
	for want, change := range map[string]func(*part.Second){
		"":                         func(*part.Second) {},
		check.TreeMisreported:      func(s *part.Second) { s.Traffic[1].StreamFrom = map[int]int64{0: 200_000, 1: 60_000} },
		MaxUploadExceeded:          func(s *part.Second) { s.Traffic[0].Sent[fabric.Archive], s.Traffic[0].Dropped = 400_000, 150_000 },
		"overloaded: the switch":   func(s *part.Second) { s.Switch.Lateness.Add(8 * time.Millisecond) },
		"overloaded: the checker":  func(s *part.Second) { s.Checker.Add(time.Second) },
		"overloaded: the delay in": func(s *part.Second) { s.Starts.Add(time.Second) },
		"overloaded: for 8 s":      func(s *part.Second) { s.Waiting = 0.5 },
	} {
		r := judge(t, change)
		found := r.Notes
		for _, v := range r.Violations {
			found = append(found, v.Kind)
		}
		got := strings.Join(found, "\n")
		if !strings.HasPrefix(got, want) || len(found) != min(len(want), 1) || r.Overloaded != strings.HasPrefix(want, "overloaded") {
			t.Errorf("want %q, got %q, with overloaded %v", want, got, r.Overloaded)
		}
	}
}

func TestOnlyTheNamedHolderMaySendThePastBesideTheStream(t *testing.T) {
	for holder, want := range map[string]int{"a": 0, "origin": 1} {
		r := judgeLookingBack(t, holder, func(s *part.Second) { s.Traffic[1].StreamFrom[1] = 260_000 })
		if r.ViolationCount != want {
			t.Errorf("with the past from a, and %s named for it, the violations are %v", holder, r.Violations)
		}
	}
}

func TestOnlyPiecesAreLeftOutOfTheOriginsControlTraffic(t *testing.T) {
	s := newSources(6)
	traffic := make([]check.Traffic, 6)
	for second, pushed := range []int64{0, 0, 0, 700, 700, 700} {
		s.takeStatus(part.Status{At: check.Due(second), PushedBytes: pushed})
		if second == 2 {
			s.adding++
		} else if second == 3 {
			s.takeIngested(part.Ingested{Host: check.OriginHost})
		}
		origin, station := fabric.Traffic{Full: 700}, fabric.Traffic{Host: 1}
		origin.Sent[fabric.Archive], station.Sent[fabric.Archive], traffic[second].OriginControl = 1000, 1, 1000
		s.takeTraffic(second, origin, true)
		s.takeTraffic(second, station, true)
	}
	for second, want := range []int64{1000, 1000, 300, 300, 300, 1000} {
		if got := s.withoutData(slices.Clone(traffic))[second].OriginControl; got != want {
			t.Errorf("second %d has %d bytes of control, not %d", second, got, want)
		}
	}
	if s.fileBytes != 2*1000+6 {
		t.Errorf("%d bytes left the sources", s.fileBytes)
	}
}

func TestHostsGoWhereThereIsRoom(t *testing.T) {
	c := &conductor{setting: &setting{machines: fleet{{number: 0}, {number: 1}, {number: 2}, {number: 3, lost: true}}}}
	deal := func(hosts int, busy ...float64) (got [4]int) {
		for i, share := range busy {
			c.load.add(c.machines[i], &part.Second{Busy: share, Usage: make([]part.Usage, 100)}, false)
		}
		for range hosts {
			got[c.machines.place().number]++
		}
		return got
	}
	if got := deal(300); got != [4]int{100, 100, 100} {
		t.Errorf("idle machines got %v", got)
	}
	if got := deal(200, 0.4, 0.6, 0.2); got != [4]int{0, 0, 200} {
		t.Errorf("busy machines got %v", got)
	}
}

func TestTheSeriesTellsKeepersApart(t *testing.T) {
	var c costs
	for id, keeps := range []int64{0, 0, 1e9} {
		of := director.Process{ID: check.ProcID(id), Peer: check.PeerID(id), Host: check.HostID(id), KeepBytes: keeps}
		c.add(part.Usage{Proc: of.ID, RSS: []int64{90e6, 20e6, 30e6}[id]}, of, 0, true)
	}
	if s := c.series()[0]; s.Origin.RSSMB != 90 || s.OtherRSSMB.Max != 20 || s.KeeperRSSMB.Max != 30 || s.RSSMB.Max != 30 {
		t.Errorf("%+v", s)
	}
}
