package pictures

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

type inBrowser struct{}

func (inBrowser) Traits() nat.Traits { return nat.Traits{Browser: true} }

// fullHouse has pages that came a second apart, of which the first have the full picture and the last wait.
func fullHouse(t *testing.T, small unit.Rate) *audience {
	a := &audience{home: newHomeUnder(t, fastLine, 8*unit.Mbps)}
	a.originCfg.SmallRate, a.viewer.cfg.Carrier = small, inBrowser{}
	a.origin = NewOrigin(a.now, a.originCfg, a.above)
	for range 6 {
		a.join()
		a.run(1)
	}
	a.run(10)
	if !a.hasFull(a.members[0]) || a.hasFull(a.members[3]) {
		t.Fatalf("those with the full picture are %v", a.withFull())
	}
	return a
}

func (a *audience) hasFull(m *member) bool {
	s := m.Showing(a.now)
	return !m.Done() && s.Picture == chunk.Full && s.State == playout.Live
}

func (a *audience) withFull() (members []int) {
	for i, m := range a.members {
		if a.hasFull(m) {
			members = append(members, i)
		}
	}
	return members
}

// reload closes a page, and opens it again with its storage after so many seconds.
func (a *audience) reload(m *member, seconds int) {
	stored, cfg := m.Full.Resumption(a.now).Bytes(), m.cfg
	m.Quit(a.now)
	a.run(seconds)
	cfg.Played, cfg.Seed[1] = m.Played(), cfg.Seed[1]+1
	m.Viewer = NewViewer(a.now, cfg, m.line)
	m.Resume(a.now, wire.ReadResumption(stored), time.Duration(seconds)*time.Second)
}

var bothKinds = map[string]unit.Rate{"with the small picture": smallRate, "without it": 0}

func TestAViewerThatComesStraightBackHasItsPlace(t *testing.T) {
	for name, small := range bothKinds {
		for _, seconds := range []int{4, 5} {
			t.Run(fmt.Sprintf("%s, after %d s", name, seconds), func(t *testing.T) {
				a := fullHouse(t, small)
				before := a.withFull()
				a.reload(a.members[0], seconds)
				if a.run(3); !slices.Equal(a.withFull(), before) {
					t.Errorf("those with the full picture were %v, and are %v", before, a.withFull())
				}
			})
		}
	}
}

func TestAPageThatComesBackSlowlyOrAfreshHasItsPlace(t *testing.T) {
	for name, comeBack := range map[string]func(*audience, *member){
		"after 8 s": func(a *audience, m *member) { a.reload(m, 8) },
		"without its storage": func(a *audience, m *member) {
			m.Quit(a.now)
			a.run(5)
			cfg := m.cfg
			cfg.Played, cfg.Seed[1] = m.Played(), cfg.Seed[1]+1
			m.Viewer = NewViewer(a.now, cfg, m.line)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := fullHouse(t, smallRate)
			comeBack(a, a.members[0])
			a.run(20)
			var seen error
			if s := a.members[0].Showing(a.now); s.State != playout.Live {
				t.Fatalf("it shows %+v", s)
			} else if s.Picture == chunk.Small {
				seen = fmt.Errorf("20 s after it came back, it shows %+v", s)
			}
			knownbug.Open(t, "While others wait, a page loses its place in the full picture if its reload takes over 5 s, or if it has no storage.", seen)
		})
	}
}

func TestAViewerThatComesBackLateMovesNobodyDown(t *testing.T) {
	a := fullHouse(t, smallRate)
	places := len(a.withFull())
	a.reload(a.members[0], 14)
	before := a.withFull()
	if len(before) != places {
		t.Fatalf("its slot is still kept: %v have the full picture", before)
	}
	a.run(20)
	if s := a.members[0].Showing(a.now); !slices.Equal(a.withFull(), before) || s.State != playout.Live {
		t.Errorf("those with the full picture were %v, and are %v; it shows %+v", before, a.withFull(), s)
	}
}

func TestAViewerKeepsItsTurnThroughAReload(t *testing.T) {
	for name, small := range bothKinds {
		t.Run(name, func(t *testing.T) {
			a := fullHouse(t, small)
			next := a.members[len(a.withFull())]
			a.reload(next, 2)
			a.run(5)
			a.members[0].Quit(a.now)
			if a.run(12); !a.hasFull(next) {
				t.Errorf("the slot that came free went to another: %v have the full picture", a.withFull())
			}
		})
	}
}

func TestAViewerThatSavesDataForAWhileKeepsItsPlace(t *testing.T) {
	for seconds, kept := range map[int]bool{25: true, 45: false} {
		t.Run((time.Duration(seconds) * time.Second).String(), func(t *testing.T) {
			a := fullHouse(t, smallRate)
			first, places := a.members[0], len(a.withFull())
			first.SaveData(a.now, true)
			if a.run(seconds); a.hasFull(first) {
				t.Fatal("it saves no data")
			}
			first.SaveData(a.now, false)
			if a.run(6); a.hasFull(first) != kept || len(a.withFull()) != places {
				t.Errorf("%v have the full picture, of %d places", a.withFull(), places)
			}
		})
	}
}
