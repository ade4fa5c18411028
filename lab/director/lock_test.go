package director

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
)

// timesOf returns when the diary noted an act, by peer. It fails the test if one had it twice.
func timesOf(t *testing.T, w *diary, act string) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, line := range w.lines {
		if words := strings.Fields(line); words[1] == act {
			if _, again := times[words[2]]; again {
				t.Errorf("again: %s", line)
			}
			times[words[2]], _ = time.ParseDuration(words[0])
		}
	}
	return times
}

func TestALockedPageIsHiddenAndThenFrozen(t *testing.T) {
	const phones = "[[crowd]]\ncount = 1000\nkind = 'phone'\narrive_s = 0\nupload = [{ share = 1, mbps = 1 }]\n"
	for name, c := range map[string]struct {
		keys        string
		least, most int
		replaced    bool
	}{
		"a fault":                 {"[[fault]]\nat_s = 9\ndo = 'lock'\nwho = 'random'\ncount = 100\nevery_s = 30", 200, 200, false},
		"an exit":                 {"[churn]\nper_min = 0.5\nexits = { quit = 0.5, lock = 0.5 }", 160, 235, false},
		"a crowd's rate":          {"lock_per_min = 0.25", 180, 260, false},
		"a crowd that is kept up": {"lock_per_min = 0.25\n[churn]\nreplace = true", 205, 295, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, phones+c.keys)
			hidden, frozen, longest := timesOf(t, w, "hide"), timesOf(t, w, "lock"), time.Duration(0)
			if n := len(hidden); n < c.least || n > c.most {
				t.Errorf("%d locked, want %d to %d", n, c.least, c.most)
			}
			for peer, at := range hidden {
				after := frozen[peer] - at
				if longest = max(longest, after); at < 55*time.Second && (after < 0 || after > 5*time.Second) {
					t.Errorf("peer %s was hidden at %v, and frozen at %v", peer, at, frozen[peer])
				}
			}
			if replacements := len(w.started) - 1001; longest < 4*time.Second || c.replaced && replacements != len(hidden) || !c.replaced && replacements != 0 {
				t.Errorf("%d replaced the %d that locked, which ran for up to %v more", replacements, len(hidden), longest)
			}
		})
	}
}

func TestALockedProgramGoesSilentAtOnce(t *testing.T) {
	if got := fmt.Sprint(play(t, chain+`fault = [{at_s=10, do="lock", who="strongest"}]`).lines); got != "[10s lock 4]" {
		t.Errorf("got %s", got)
	}
}

func TestAScenarioOfThePastIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		chain + "rewind = [{ at_s = 30, share = 0.3, to_s = [5, 10], for_s = 9 }]":            "[[rewind]]",
		"crowd = [{ count = 1, replay_from_s = [5, 9], upload = [{ share = 1, mbps = 1 }] }]": "replay_from_s",
	} {
		s := parse(t, text)
		if _, err := New(s, &diary{}, check.New(s)); err == nil || !strings.Contains(err.Error(), "cannot play "+want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
}
