package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"umbra/lab/report"
)

// TestSimulatorCommands drives the built umbra-lab, as its users do.
func TestSimulatorCommands(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	if out, err := exec.Command("go", "build", "-o", in("umbra-lab.exe"), ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	run := func(exit int, want string, args ...string) string {
		t.Helper()
		cmd := exec.Command(in("umbra-lab.exe"), args...)
		out, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != exit || !strings.Contains(string(out), want) {
			t.Errorf("%v: want exit %d and %q, got %v:\n%.2000s", args, exit, want, cmd.ProcessState, out)
		}
		return string(out)
	}
	read := func(name string) (r report.Report) {
		text, _ := os.ReadFile(in(name))
		if err := json.Unmarshal(text, &r); err != nil {
			t.Fatal(err)
		}
		return r
	}
	write := func(name, text string) string {
		if err := os.WriteFile(in(name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return in(name)
	}
	const smoke, chaos = "../../scenarios/smoke.toml", "../../scenarios/chaos.toml"

	run(0, "PLAY", "sim", smoke, "--seed", "7", "--scale", "0.5", "--trace", "3", "--report", in("r.json"), "--html", in("r.html"))
	page, _ := os.ReadFile(in("r.html"))
	if r := read("r.json"); r.Seed != 7 || r.ViewersTried != 20 || r.Violations == nil || !strings.Contains(string(page), "no violation") {
		t.Errorf("seed %d, %d viewers, violations %v, and a page of %d bytes", r.Seed, r.ViewersTried, r.Violations, len(page))
	}
	if out := run(0, "Silence:300ms", "sim", smoke, "--tune", "silence=300ms", "--upload"); !strings.Contains(out, "free slots, ") {
		t.Errorf("no account of the upload in:\n%s", out)
	}
	run(0, "scope-1 failed", "sim", chaos, "--scale", "0.02") // one keeper is too few
	run(exitViolation, "process-exited", "sim", smoke, "--tune", "SliceFragments=0")

	smokeText, _ := os.ReadFile(smoke)
	expecting := func(limit string) string { return write("expect.toml", "expect = ['"+limit+"']\n"+string(smokeText)) }
	run(0, "0 violations", "sim", expecting("lag_s.p99 <= 8"))
	run(exitViolation, "MISSED    lag_s.p99 <= 0.5: lag_s.p99 is 1.", "sim", expecting("lag_s.p99 <= 0.5"))
	run(exitUnplayable, `no figure "lag_s.p98"`, "sim", expecting("lag_s.p98 <= 8"))

	run(exitUnplayable, "weather", "sim", write("unknown.toml", "weather = 1"))
	run(exitUnplayable, "Loudness", "sim", smoke, "--tune", "Loudness=11")
	run(exitUnplayable, "missing", "sim", smoke, "--report", in("missing/r.json"))

	run(0, "0 of 2 runs failed", "random", "--small=false", "--runs", "2")
	self := in("umbra-lab.exe")
	run(0, "2 of 2 seeds played alike", "compare", self, self, "--small=false", "--runs", "2")
	run(exitViolation, "process-exited", "compare", self, self, "--scenario", smoke, "--scale", "0.2", "--runs", "6", "--tune", "SliceFragments=0")
	run(exitUnplayable, "Loudness", "compare", self, self, "--runs", "2", "--tune", "Loudness=11")
	run(0, "small_mbps", "replay", "--lines", "2", "--print")
	run(0, "random-2", "replay", "--small=false", "2", "--report", in("replayed.json"))
	run(0, "random-2", "sim", write("printed.toml", run(0, "[[fault]]", "replay", "--small=false", "2", "--print")), "--report", in("printed.json"))
	if !reflect.DeepEqual(read("replayed.json"), read("printed.json")) {
		t.Error("a printed scenario plays differently from its seed")
	}
}
