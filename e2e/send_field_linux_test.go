package e2e

// A telescope in a field: the recipe of docs/event-day.md, behind a carrier's symmetric NAT, on a line that drops.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// field is a computer with 8 Mbps of upload. Its carrier gives each flow a random port.
type field struct {
	t             *testing.T
	carrier, site outpost
	dir           string // its home, and its working folder
	recipe        *process
}

func newField(t *testing.T) *field {
	network := func() outpost {
		holder := start(t, exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up; echo ready; exec sleep 900"))
		eventually(t, "a network", func() bool { return holder.stdout.String() != "" })
		return outpost{holder}
	}
	f := &field{t: t, carrier: network(), site: network(), dir: t.TempDir()}
	shell(t, `ip link add field type veth peer name outside netns %[1]d; ip addr add 10.212.1.1/24 dev field; ip link set field up
		ip link add inside netns %[1]d type veth peer name modem netns %[2]d
		nsenter -t %[2]d -n sh -ec 'ip addr add 100.64.0.2/24 dev modem; ip link set modem up; ip route add default via 100.64.0.1'`,
		f.carrier.holder.cmd.Process.Pid, f.site.holder.cmd.Process.Pid)
	f.atCarrier(`ip addr add 100.64.0.1/24 dev inside; ip link set inside up; ip link set outside up; echo 1 >/proc/sys/net/ipv4/ip_forward
		tc qdisc add dev outside root tbf rate 8mbit burst 16k latency 200ms
		nft "add table ip line; add chain ip line out { type nat hook postrouting priority 100; }; add rule ip line out oifname outside masquerade fully-random"
		nft "add chain ip line through { type filter hook forward priority 0; }"`)
	f.moveTo(2)
	return f
}

func (f *field) atCarrier(script string) {
	f.t.Helper()
	shell(f.t, "nsenter -t %d -n sh -ec '%s'", f.carrier.holder.cmd.Process.Pid, script)
}

// moveTo gives the site another public address, and forgets its flows.
func (f *field) moveTo(host int) {
	f.atCarrier(fmt.Sprintf("ip addr flush dev outside; ip addr add 10.212.1.%d/24 dev outside; ip route add default via 10.212.1.1", host))
}

func (f *field) cutLine()  { f.atCarrier("nft add rule ip line through drop") }
func (f *field) mendLine() { f.atCarrier("nft flush chain ip line through") }

// runRecipe runs the manual's commands for the camera as they are written. The umbra on their path also copies its input to received.ts.
func (f *field) runRecipe(link, key string) {
	manual, err := os.ReadFile("../docs/event-day.md")
	must(f.t, err)
	_, step, _ := strings.Cut(string(manual), "Connect the camera\n")
	recipe := strings.TrimPrefix(strings.Split(step, "```")[1], "sh")
	must(f.t, os.WriteFile(filepath.Join(f.dir, "umbra"), fmt.Appendf(nil, "#!/bin/sh\ntee received.ts | %s \"$@\"\n", umbraPath), 0o700))
	cmd := f.site.at(exec.Command("sh", "-c", strings.NewReplacer("LINK", link, "KEY", key).Replace(recipe)))
	cmd.Dir, cmd.Env = f.dir, append(os.Environ(), "HOME="+f.dir, "XDG_CONFIG_HOME=", "PATH="+f.dir+":"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID} // so that killing the shell kills the whole pipeline
	f.recipe = start(f.t, cmd)
}

func (f *field) awaitState(words string) {
	f.t.Helper()
	eventually(f.t, "the sender to say "+words, func() bool {
		lines := strings.Split(strings.TrimSpace(f.recipe.stdout.String()), "\n")
		return strings.Contains(lines[len(lines)-1], words)
	})
}

// received counts the frames that the last recipe's ffmpeg has written.
func (f *field) received() int {
	packets, err := exec.Command(need(f.t, "ffprobe"), "-v", "quiet", "-select_streams", "v", "-show_entries", "packet=size", filepath.Join(f.dir, "received.ts")).Output()
	must(f.t, err)
	return strings.Count(string(packets), "[PACKET]")
}

// serverAddress returns one that the field can reach.
func serverAddress(t *testing.T, host int) string {
	shell(t, "ip addr add 10.212.0.%d/32 dev lo", host)
	return fmt.Sprintf("10.212.0.%d:7400", host)
}

func inOwnNetworkWithNAT(t *testing.T) bool {
	t.Parallel()
	need(t, "tc")
	need(t, "nft")
	return ownNetwork(t)
}

// numbersPlayed decodes what a viewer got.
func numbersPlayed(t *testing.T, played []arrival) []int {
	var all []byte
	for _, c := range played {
		all = append(all, c.data...)
	}
	return numbersIn(t, "pipe:0", all)
}

// With UMBRA_LARGE_TESTS it has the drops and the limits of time that docs/figures.md gives. Those need a quiet machine.
func TestAFieldSiteLosesNoFrame(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	harmless, long, liveWithin := []time.Duration{time.Second, 2 * time.Second}, []time.Duration{8 * time.Second}, patience
	if os.Getenv("UMBRA_LARGE_TESTS") != "" {
		harmless, long, liveWithin = []time.Duration{time.Second, 4 * time.Second, 4 * time.Second, 4 * time.Second}, append(long, time.Minute), 3*time.Second
	}
	const secondClip, secondClipSeconds = 20000, 5
	f, one, two := newField(t), serverAddress(t, 1), serverAddress(t, 2)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two)
	backup := startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--upload", "20Mbps")
	for i := range 3 {
		startKeeper(t, first.Link, "--listen", serverAddress(t, 3+i))
	}
	viewer := startViewer(t, first.Link, "--listen", serverAddress(t, 6))
	numberedClip(t, f.dir, 0, 200)
	f.runRecipe(first.Link, keyIn(first.RTMPURL))
	f.awaitState("Live. Origins: 2")
	viewer.waitState("live")
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	played := arrivals(t, viewer)
	playsOn := func(chunks int) {
		t.Helper()
		before := len(played())
		eventually(t, "the viewer to play on", func() bool {
			return len(slices.DeleteFunc(played()[before:], func(c arrival) bool { return len(c.data) == 0 })) >= chunks && viewer.status().State == "live"
		})
	}
	drop := func(length time.Duration) (back time.Time) {
		f.cutLine()
		time.Sleep(length)
		f.mendLine()
		return time.Now()
	}

	playsOn(1)
	t.Logf("at first the lag is %.2f s", viewer.status().LagS)
	f.moveTo(3)
	playsOn(3)
	for _, length := range harmless {
		drop(length)
		playsOn(int(length.Seconds()) + 3)
		t.Logf("after a drop of %v the lag is %.1f s", length, viewer.status().LagS)
	}
	if got := stretchesOf(numbersPlayed(t, played())); len(got) != 1 {
		t.Errorf("through a change of address and drops of %v, the viewer got the frames %v", harmless, got)
	}
	for _, length := range long {
		back := drop(length)
		playsOn(1)
		took := time.Since(back)
		t.Logf("after a drop of %v the viewer was live in %v, with a lag of %.1f s", length, took.Round(10*time.Millisecond), viewer.status().LagS)
		if took > liveWithin {
			t.Error("that is too long")
		}
		playsOn(2)
	}

	first.kill() // it is still being sent the last drop's seconds
	backup.waitActing(true)
	playsOn(2)
	first.startAgain()
	f.cutLine()
	f.awaitState("Offline")
	time.Sleep(2 * time.Second)
	f.recipe.kill()
	received := f.received()
	numberedClip(t, f.dir, secondClip, secondClipSeconds)
	f.runRecipe(first.Link, keyIn(first.RTMPURL))
	f.mendLine()
	for range len(long) - 1 { // a minute's backlog takes longer than one wait allows
		select {
		case <-f.recipe.running.Done:
		case <-time.After(patience):
		}
	}
	t.Cleanup(func() { t.Log(f.recipe.stdout.String()) })
	if code := f.recipe.wait(); code != 0 {
		t.Fatalf("the sender exited with %d", code)
	}

	got := stretchesOf(exportedNumbers(t, first.Link))
	t.Logf("ffmpeg had written %d frames at the kill, and the export has %v", received, got)
	// The last few frames before the kill may still have been in the pipe.
	if len(got) != 2 || got[0].first != 0 || got[0].last < received-clipFPS || got[1] != (stretch{secondClip, secondClip + secondClipSeconds*clipFPS - 1}) {
		t.Error("that is not every frame once")
	}
}
