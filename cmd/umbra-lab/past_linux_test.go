package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"umbra/lab/knownbug"
)

func buildLabForLargeTest(t *testing.T) labBinary {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	return buildLab(t)
}

// These are judged by the limits in their scenarios. They need four minutes and two idle cores.
func TestRealProgramsWatchThePast(t *testing.T) {
	lab := buildLabForLargeTest(t)
	t.Run("going back", func(t *testing.T) { lab.play(t, "testdata/going-back.toml") })
	t.Run("the replay", func(t *testing.T) { lab.play(t, "../../scenarios/replay-lab.toml") })
}

// It needs six idle cores and 8 GB.
func TestFiveHundredRealProgramsWatchTheReplay(t *testing.T) {
	r, failure := buildLabForLargeTest(t).playOnce(t, "testdata/replay-500.toml")
	if r.ViolationCount > 0 {
		t.Fatal(failure)
	}
	var seen error
	if len(r.Missed) > 0 {
		seen = fmt.Errorf("it misses %q", r.Missed)
	}
	knownbug.Open(t, "While a third of the servers and a fifth of the viewers are killed, 500 replays can wait for 2% of the time.", seen)
}

func TestRealPagesWatchTheReplayInTheLab(t *testing.T) {
	cmd := exec.Command(string(buildLabForLargeTest(t)), "run", "testdata/page-replays.toml")
	out, err := cmd.CombinedOutput()
	var seen error
	if cmd.ProcessState.ExitCode() == exitUnplayable && bytes.Contains(out, []byte("needs real video")) {
		seen = fmt.Errorf("%s", out)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Open(t, "The lab cannot play the replay in real pages, so no crowd of them has been measured.", seen)
}
