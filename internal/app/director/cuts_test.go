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
