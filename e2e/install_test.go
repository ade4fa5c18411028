//go:build unix

package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// runIn runs a command to its end in dir, however long a build takes, and returns its output.
func runIn(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return string(out)
}

// TestDemoFromAReleaseOfAClone goes the whole way that a download does: a
// clone of the last commit, the release builder, the checksum, the archive,
// and the demo with no checkout, no ffmpeg and no other program at hand.
func TestDemoFromAReleaseOfAClone(t *testing.T) {
	work := t.TempDir()
	repository, err := filepath.Abs("..")
	must(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil {
		t.Skip("SKIPPED: this copy of the source is no git repository")
	}
	runIn(t, work, need(t, "git"), "clone", "--quiet", "--depth=1", "file://"+repository, "clone")
	clone := filepath.Join(work, "clone")
	runIn(t, clone, "go", "run", "./tools/release", "-out", work, "-version", "v0.0.1", runtime.GOOS+"/"+runtime.GOARCH)
	commit := strings.TrimSpace(runIn(t, clone, "git", "rev-parse", "HEAD"))
	runIn(t, clone, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-buildvcs=true", "-o", "../from-source", "./cmd/umbra")
	if version := runIn(t, work, "./from-source", "--version"); version != "umbra version "+commit[:12]+"\n" {
		t.Errorf("a build of commit %s says %q", commit, version)
	}
	must(t, os.RemoveAll(clone))
	t.Parallel() // only now: the builds would starve the tests that watch a picture

	folder := fmt.Sprintf("umbra-v0.0.1-%s-%s", runtime.GOOS, runtime.GOARCH)
	downloads, want := []string{folder + ".tar.gz"}, ""
	if runtime.GOOS == "linux" {
		downloads = append(downloads, folder+".deb", "umbra-v0.0.1-cloud-init.yaml")
	}
	for _, name := range downloads {
		download, err := os.ReadFile(filepath.Join(work, name))
		must(t, err)
		want += fmt.Sprintf("%x  %s\n", sha256.Sum256(download), name)
	}
	sums, err := os.ReadFile(filepath.Join(work, "SHA256SUMS"))
	must(t, err)
	if string(sums) != want {
		t.Errorf("SHA256SUMS holds %q, want %q", sums, want)
	}
	runIn(t, work, "tar", "-xzf", folder+".tar.gz")
	if notices := runIn(t, work, "cat", folder+"/LICENSE", folder+"/THIRD-PARTY-NOTICES.txt"); !strings.Contains(notices, "quic-go") {
		t.Error("the notices leave out a library")
	}
	program := filepath.Join(work, folder, "umbra")
	if version := runIn(t, work, program, "--version"); !strings.Contains(version, "v0.0.1") {
		t.Errorf("the version is %q", version)
	}

	scratch := t.TempDir()
	cmd := exec.Command(program, "demo", "--json")
	cmd.Dir, cmd.Env = t.TempDir(), []string{"HOME=" + scratch, "TMPDIR=" + scratch}
	checkDemo(t, startNode(t, cmd))
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

func checkDemo(t *testing.T, demo *node) {
	var ready struct {
		Site, Replay, Console string
		Keepers               []string
	}
	must(t, json.NewDecoder(strings.NewReader(demo.stdout.String())).Decode(&ready))

	player := openPage(t, demo.HTTP)
	player.waitText("state", "Live")
	eventually(t, "the eclipse to play", func() bool {
		return eval[int](player, `document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames`) > 90
	})
	player.look("demo-viewer")
	tab := openPage(t, ready.Site)
	tab.waitText("state", "Live")
	tab.look("demo-site")
	tab.waitText("chapters", "Third contact")
	tab.click("#chapters a")
	tab.waitPlaysOn("Not live")
	tab.visit(ready.Replay)
	tab.waitText("clock", "Shown live at")

	console := openPage(t, ready.Console)
	eventually(t, "the console to count the viewers", func() bool {
		viewers, _ := strconv.Atoi(console.text("viewers"))
		return viewers >= 20
	})
	console.waitText("keepers", "4")
	console.waitText("at-risk", "Nothing is at risk")
	console.waitText("end-button", "End broadcast")
	console.refuseText("warnings", "silent")
	console.look("demo-console")

	openPage(t, ready.Keepers[0]).waitText("state", "Keeping")
	if code := demo.stop(); code != 0 {
		t.Errorf("Ctrl+C ended the demo with %d", code)
	}
	player.waitText("state", "Not running")
}

// A double click starts umbra with no arguments. The browser here is a script
// that notes the address it was given.
func TestNoArgumentsAsksForALinkAndOpensThePlayer(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	programs := t.TempDir()
	opened := filepath.Join(programs, "opened")
	for _, opener := range []string{"xdg-open", "open"} {
		must(t, os.WriteFile(filepath.Join(programs, opener), []byte("#!/bin/sh\necho \"$1\" >\"$OPENED\"\n"), 0o755))
	}
	cmd := umbra(t)
	cmd.Env = append(cmd.Env, "PATH="+programs, "OPENED="+opened)
	keyboard, err := cmd.StdinPipe()
	must(t, err)
	viewer := &node{process: start(t, cmd)}

	io.WriteString(keyboard, "\r\nnot a link\r\n")
	eventually(t, "a second chance", func() bool { return strings.Count(viewer.stdout.String(), "Paste the link") == 3 })
	io.WriteString(keyboard, " \""+origin.Link+"\" \r\n")
	eventually(t, "the browser to be opened", func() bool {
		address, _ := os.ReadFile(opened)
		viewer.HTTP, _, _ = strings.Cut(string(address), "/#token=")
		return viewer.HTTP != ""
	})
	viewer.waitState("source-idle")
	if code := viewer.stop(); code != 0 {
		t.Errorf("Ctrl+C ended it with %d", code)
	}

	if code := start(t, umbra(t)).wait(); code != 0 {
		t.Errorf("with no input at all it exited with %d", code)
	}
}

// startUnit starts the command of the unit that describe prints, as systemd would. No service is installed.
func startUnit(t *testing.T, describe *exec.Cmd) *node {
	unit, err := describe.Output()
	must(t, err)

	var words []string
	for _, quoted := range regexp.MustCompile(`"[^"]*"`).FindAllString(string(unit), -1) {
		word, err := strconv.Unquote(quoted)
		must(t, err)
		words = append(words, strings.NewReplacer("%%", "%", "$$", "$").Replace(word))
	}
	cmd := exec.Command(words[0], append(words[1:], "--json")...)
	cmd.Dir = "/"
	return startNode(t, cmd)
}

func TestServiceUnitStartsAKeeper(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	const data = `my "100%" $disk`
	describe := umbra(t, "service", "print", origin.Link, "--data", data, "--keep", "2 gb", "--listen", anyPort, "--http", anyPort)
	describe.Dir = t.TempDir()
	keeper := startUnit(t, describe)
	openPage(t, keeper.HTTP).waitText("quota", "2 GB lent")
	if _, err := os.Stat(filepath.Join(describe.Dir, data)); err != nil {
		t.Errorf("the keeper did not use the folder that was named: %v", err)
	}
	keeper.signal(syscall.SIGTERM)
	if code := keeper.wait(); code != 0 {
		t.Errorf("stopping the service gave exit code %d", code)
	}

	for _, args := range [][]string{
		{"nonsense", "--data", "d", "--keep", "1GB"},
		{origin.Link, "--data", "d", "--keep", "lots"},
		{origin.Link, "--keep", "1GB"},
	} {
		if out, err := umbra(t, append([]string{"service", "print"}, args...)...).Output(); err == nil {
			t.Errorf("%v was accepted:\n%s", args, out)
		}
	}
}
