package director

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

// site is an origin whose switcher puts the preferred telescope on air if that sends, and otherwise any that does.
type site struct {
	cutFollower
	set        decision.Set
	sending    map[string]bool
	onAir      string
	standingBy bool
}

func (s *site) Telescopes() (all []ingest.Telescope) {
	for _, name := range []string{"A", "B"} {
		if !s.sending[s.onAir] && s.sending[name] {
			s.onAir = name
		}
	}
	for _, name := range []string{"A", "B"} {
		all = append(all, ingest.Telescope{Name: name, OnAir: name == s.onAir, Sending: s.sending[name]})
	}
	return all
}

func (s *site) Prefer(name string) {
	if s.sending[name] {
		s.onAir = name
	}
}

func TestATelescopeThatStoodInOnOneSideOfASplitDoesNotReplaceOneThatNeverStopped(t *testing.T) {
	for want, stalls := range map[string]bool{"A": false, "B": true} {
		now := unit.Instant(1e18)
		cut := decision.Set{}.Merge(decision.Set{}.Next(now, cutKey, "A"))
		first := &site{set: cut, sending: map[string]bool{"A": true, "B": true}}
		backup := &site{set: cut, sending: map[string]bool{"A": true, "B": true}, standingBy: true}
		run := func(d time.Duration, together bool) {
			for end := now.Add(d); now < end; now = now.Add(time.Second / 4) {
				if together {
					first.set = first.set.Merge(backup.set.All()...)
					backup.set = first.set
				}
				for _, s := range []*site{first, backup} {
					s.set = s.set.Merge(s.follow(s, s.set, now, !s.standingBy, true)...)
				}
			}
		}
		run(5*time.Second, true)
		backup.standingBy, backup.sending["A"], first.sending["A"] = false, false, !stalls
		run(awaitTelescope+10*time.Second, false)
		first.standingBy, backup.sending["A"], first.sending["A"] = true, true, true
		if run(2*time.Second, true); backup.onAir != want {
			t.Errorf("after the split %s is on air, and not %s", backup.onAir, want)
		}
		first.standingBy, backup.standingBy = false, true
		if run(time.Minute, true); first.onAir != want {
			t.Errorf("after the hand-back %s is on air, and not %s", first.onAir, want)
		}
	}
}

// sites are two origins with the telescopes A and B. The operator has cut to A, and the first origin acts.
type sites struct {
	first, backup *site
	now           unit.Instant
}

func newSites() *sites {
	cut := decision.Set{}.Merge(decision.Set{}.Next(someTime, cutKey, "A"))
	p := &sites{
		first:  &site{set: cut, sending: map[string]bool{"A": true, "B": true}},
		backup: &site{set: cut, sending: map[string]bool{"A": true, "B": true}, standingBy: true},
		now:    someTime,
	}
	p.run(5*time.Second, true)
	return p
}

func (p *sites) run(d time.Duration, together bool) {
	for end := p.now.Add(d); p.now < end; p.now = p.now.Add(time.Second / 4) {
		if together {
			p.first.set = p.first.set.Merge(p.backup.set.All()...)
			p.backup.set = p.first.set
		}
		for _, s := range []*site{p.first, p.backup} {
			s.set = s.set.Merge(s.follow(s, s.set, p.now, !s.standingBy, true)...)
			s.set = s.set.Merge(newChoices(s.set)...)
		}
	}
}

func TestASplitMakesNoCut(t *testing.T) {
	p := newSites()
	cut := p.first.set.Get(cutKey)
	p.first.sending["A"] = false
	p.run(3*time.Second, true)
	p.backup.standingBy, p.backup.sending["B"] = false, false
	p.run(awaitTelescope+5*time.Second, false)
	p.first.standingBy, p.first.sending["A"], p.backup.sending["B"] = true, true, true
	p.run(5*time.Second, true)
	if got := p.backup.set.Get(cutKey); got != cut || ChoicesAmong(p.backup.set.All()).StandingOf("A", p.now) != Chosen {
		t.Errorf("the operator cut only to A, and the last cut is %v", got)
	}
}

func TestAnOriginThatWasCutOffDoesNotUndoTheCut(t *testing.T) {
	for _, bothAct := range []time.Duration{0, time.Second} {
		p := newSites()
		p.first.sending["A"], p.backup.sending["B"], p.backup.standingBy = false, false, false
		p.run(8*time.Second, false)
		p.first.sending["A"], p.backup.sending["B"] = true, true
		p.run(bothAct, true)
		p.first.standingBy = true
		for range 200 {
			if p.run(time.Second/4, true); p.backup.onAir != "A" {
				t.Fatalf("both acted for %v after they met, and %s is on air", bothAct, p.backup.onAir)
			}
		}
		if p.first.onAir != "A" {
			t.Errorf("the first origin would take the show back with %s", p.first.onAir)
		}
	}
}

func TestATelescopeIsWantedAsSoonAsItStandsInForOneThatIsAwaited(t *testing.T) {
	p := newSites()
	p.first.cutFollower, p.first.sending["A"] = cutFollower{}, false // a restart, after which A stays away
	restarted := p.now
	p.run(2*time.Second, true)
	if got := ChoicesAmong(p.first.set.All()).StandingOf("B", restarted); got != Chosen {
		t.Errorf("B is on air, and has the standing %d", got)
	}
	p.first.sending["A"] = true
	if p.run(time.Second, true); p.first.onAir != "A" {
		t.Errorf("A is back in time, and %s is on air", p.first.onAir)
	}
}
