package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"umbra/internal/app/launch"
	"umbra/internal/base/lacking"
	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/report"
)

// labCores is what the tests other than the smoke run need, side by side.
const labCores = 8

func buildLab(t *testing.T) labBinary {
	if err := fabric.Usable(); err != nil {
		lacking.Skip(t, "%v", err)
	}
	lab := labBinary(filepath.Join(t.TempDir(), "umbra-lab"))
	if out, err := exec.Command("go", "build", "-o", string(lab), ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return lab
}

// TestRealProcesses drives the built umbra-lab, as its users do.
func TestRealProcesses(t *testing.T) {
	lab := buildLab(t)
	// Each run builds umbra. With an empty cache, ten compilers at once would
	// take a minute, and starve the runs that had begun.
	for _, tags := range []string{"", "lab"} {
		if err := launch.Build(t.Context(), os.DevNull, tags); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv(secretVariable, "a secret for the tests")
	// The runs mostly wait, so they go side by side whatever -parallel says.
	var runs sync.WaitGroup
	for name, test := range map[string]func(*testing.T){
		"smoke": lab.smoke, "refusals": lab.refusals, "killed": lab.killed,
		"every act": lab.everyAct, "household": lab.household, "machines": lab.machines, "hand-over": lab.handOver, "hidden": lab.hidden,
	} {
		runs.Go(func() { t.Run(name, test) })
	}
	runs.Wait()
}

type labBinary string

type labReport struct {
	report.Report
	Extra struct {
		TreeCheck struct{ Agreed, Disagreed int } `json:"tree_check"`
		Household struct {
			Relays     int
			WorstPing  float64 `json:"worst_relay_ping_added_p95_ms"`
			RivalShare float64 `json:"least_rival_share"`
			Peak       float64 `json:"peak_upload_mbps"`
		}
	} `json:"extra"`
}

// play fails the test for any violation.
func (lab labBinary) play(t *testing.T, scenario string, flags ...string) labReport {
	return lab.playPrepared(t, scenario, func() []string { return flags })
}

// timeless are the violations that no slow machine excuses.
var timeless = []string{
	check.WrongBytes, check.NotRising, check.SilentSkip, check.FalseGap, check.TwoContents,
	check.FalseArchived, check.FetchFailed, check.ItemLost, check.SelfExit, check.OffAir,
}

// playPrepared calls prepare for the flags of each run. An overloaded lab has played another network than the scenario's,
// so such a run is played again whatever its result. The last is judged whole, since umbra itself may cause the overload.
func (lab labBinary) playPrepared(t *testing.T, scenario string, prepare func() (flags []string)) labReport {
	const mostRuns = 3
	for run := 1; ; run++ {
		r, failure := lab.playOnce(t, scenario, prepare()...)
		wrong := slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return slices.Contains(timeless, v.Kind) })
		if r.Overloaded && !wrong && run < mostRuns {
			continue
		}
		if failure != nil {
			t.Fatal(failure)
		}
		return r
	}
}

// playOnce returns the report, and how the lab exited.
func (lab labBinary) playOnce(t *testing.T, scenario string, flags ...string) (labReport, error) {
	path := filepath.Join(t.TempDir(), "report.json")
	out, failure := exec.Command(string(lab), append([]string{"run", scenario, "--worst", "--report", path}, flags...)...).CombinedOutput()
	t.Logf("%s", out)
	var r labReport
	text, _ := os.ReadFile(path)
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatal(errors.Join(failure, err))
	}
	t.Logf("%+v", r.Extra)
	return r, failure
}

func needCores(t *testing.T) {
	if runtime.NumCPU() < labCores {
		lacking.Skip(t, "it needs %d cores", labCores)
	}
}

func (lab labBinary) smoke(t *testing.T) {
	r := lab.play(t, "../../scenarios/smoke.toml")
	if r.Lost != 0 || r.Owed < 900 || r.Depth.Max < 3 {
		t.Errorf("%d of %d chunks were lost, in a tree %d deep", r.Lost, r.Owed, r.Depth.Max)
	}
	if check := r.Extra.TreeCheck; check.Agreed < 500 || check.Disagreed > check.Agreed/100 {
		t.Errorf("the reported tree against the switch's counts: %+v", check)
	}
}

func (lab labBinary) everyAct(t *testing.T) {
	needCores(t)
	r := lab.play(t, "testdata/every-act.toml")
	played := slices.DeleteFunc(r.Faults, func(f report.Fault) bool { return f.Undo })
	if len(played) != 22 || r.Recovery.BehindAtEnd != 0 {
		t.Errorf("%d faults were played, and left %+v", len(played), r.Recovery)
	}
	if a := r.Archive; a == nil || a.Items < 40 || a.Unarchived > 0 || a.Fetched != 12 || a.LeastCopiesAtEnd < 3 {
		t.Errorf("the archive: %+v", a)
	}
}

// handOver is judged by the limits in its scenario.
func (lab labBinary) handOver(t *testing.T) { lab.play(t, "testdata/hand-over.toml") }

// hidden is judged likewise.
func (lab labBinary) hidden(t *testing.T) {
	needCores(t)
	lab.play(t, "testdata/hidden.toml")
}

func (lab labBinary) household(t *testing.T) {
	needCores(t)
	t.Run("limited", func(t *testing.T) {
		t.Parallel()
		if h := lab.play(t, "../../scenarios/household.toml", "--max-upload", "9Mbps").Extra.Household; h.Peak < 5 {
			t.Errorf("no relay came near its limit: %+v", h)
		}
	})
	t.Run("unlimited", func(t *testing.T) {
		t.Parallel()
		r := lab.play(t, "../../scenarios/household.toml")
		if h := r.Extra.Household; h.Relays < 5 || h.WorstPing > 50 || h.RivalShare < 0.7 || r.Lost != 0 {
			t.Errorf("%+v, and %d chunks lost", h, r.Lost)
		}
	})
}

// startPart returns the address of a part on loopback.
func (lab labBinary) startPart(t *testing.T) (*exec.Cmd, string) {
	cmd := exec.CommandContext(t.Context(), string(lab), "part", "--listen", "127.0.0.1:0")
	out, _ := cmd.StdoutPipe()
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return cmd, strings.TrimSpace(line[strings.LastIndex(line, " "):])
}

func (lab labBinary) machines(t *testing.T) {
	needCores(t)
	r := lab.playPrepared(t, "testdata/two-sites.toml", func() []string {
		_, first := lab.startPart(t)
		_, second := lab.startPart(t)
		doomed, third := lab.startPart(t)

		stranger := exec.Command(string(lab), "run", "../../scenarios/smoke.toml", "--machines", first)
		stranger.Env = append(os.Environ(), secretVariable+"=not the right secret")
		if out, _ := stranger.CombinedOutput(); stranger.ProcessState.ExitCode() != exitUnplayable {
			t.Fatalf("a run with the wrong secret: %s", out)
		}

		time.AfterFunc(36*time.Second, func() { doomed.Process.Kill() })
		return []string{"--machines", fmt.Sprintf("east=%s,west=%s,east=%s", first, second, third), "--site-rtt", "east:west=80ms"}
	})
	if len(r.Faults) != 3 || r.Faults[0].Victims != 8 || r.Faults[2].Victims != 9 {
		t.Errorf("the faults as played: %+v", r.Faults)
	}
	if r.JoinS.Max < 5 {
		t.Error("the viewer that came to the site while it was cut off got through")
	}
	if last := r.Timeline[len(r.Timeline)-1]; r.Lost != 0 || r.ViewersPeak != 27 || last.Playing != 18 {
		t.Errorf("%d chunks lost; %d played at the peak and %d at the end", r.Lost, r.ViewersPeak, last.Playing)
	}
}

func (lab labBinary) refusals(t *testing.T) {
	for want, args := range map[string][]string{
		"--no-archive leaves out": {"../../scenarios/archive.toml", "--no-archive", "--scale", "0.01"},
		"-tags lab":               {"testdata/every-act.toml", "--umbra", string(lab), "--scale", "0.1"},
		"no such site":            {"testdata/two-sites.toml"},
		"did not start":           {"../../scenarios/smoke.toml", "--umbra", string(lab), "--scale", "0.1"},
	} {
		cmd := exec.Command(string(lab), append([]string{"run"}, args...)...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != exitUnplayable || !bytes.Contains(out, []byte(want)) {
			t.Errorf("%v: %v: %s", args, cmd.ProcessState, out)
		}
	}
}

// killed shows that no peer outlives a lab that had no chance to clean up.
func (lab labBinary) killed(t *testing.T) {
	mark := fmt.Sprint("LAB_TEST_MARK=", time.Now().UnixNano())
	await := func(what string, holds func(marked int) bool) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			environments, _ := filepath.Glob("/proc/[0-9]*/environ")
			marked := slices.DeleteFunc(environments, func(path string) bool {
				text, _ := os.ReadFile(path)
				return !bytes.Contains(text, []byte(mark)) || !bytes.Contains(text, []byte("UMBRA_LAB_ISOLATED"))
			})
			if holds(len(marked)) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%s: %d processes", what, len(marked))
			}
		}
	}
	cmd := exec.CommandContext(t.Context(), string(lab), "run", "../../scenarios/smoke.toml", "--scale", "0.2")
	cmd.Env = append(os.Environ(), mark)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	await("the run did not start", func(marked int) bool { return marked >= 4 })
	cmd.Process.Kill()
	cmd.Wait()
	await("some outlived the lab", func(marked int) bool { return marked == 0 })
}
