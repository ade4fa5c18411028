package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/sender"
	"umbra/internal/net/forward"
	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
)

// show is a numbered clip that a sender sends in real time.
type show struct{ ffmpeg, sender *process }

func startShow(t *testing.T, origin *node) show {
	key, clip := keyIn(origin.RTMPURL), numberedClip(t, t.TempDir(), 0, 120)
	s := show{sender: start(t, umbra(t, "send", origin.Link, "--key", key, "--json", "--data", t.TempDir(), "--rtmp", "127.0.0.1:1935"))}
	eventually(t, "the sender to listen", func() bool { return s.sender.stdout.String() != "" })
	s.ffmpeg = start(t, exec.Command(need(t, "ffmpeg"), "-nostdin", "-loglevel", "warning", "-re", "-i", clip, "-c", "copy", "-f", "flv", "rtmp://127.0.0.1:1935/live/"+key))
	awaitSender(s.sender, sender.Live)
	return s
}

// finish stops the camera, and returns once the sender has found everything archived.
func (s show) finish() {
	s.ffmpeg.stop()
	if s.sender.signal(syscall.SIGINT); s.sender.wait() != 0 {
		s.sender.t.Fatalf("the sender has failed: %s", s.sender.stdout.String())
	}
}

// audience follows some viewers.
type audience struct {
	t      *testing.T
	played []func() []arrival
}

func follow(t *testing.T, viewers ...*node) audience {
	a := audience{t: t}
	for _, v := range viewers {
		a.played = append(a.played, arrivals(t, v))
	}
	return a
}

func (a audience) playsOn(chunks int) {
	a.t.Helper()
	var before []int
	for _, played := range a.played {
		before = append(before, len(played()))
	}
	for i, played := range a.played {
		eventually(a.t, fmt.Sprint("viewer ", i, " to play on"), func() bool { return len(played()) >= before[i]+chunks })
	}
}

// lastFrame fails the test if a viewer has missed a frame.
func (a audience) lastFrame() (last int) {
	a.t.Helper()
	for i, played := range a.played {
		got := stretchesOf(numbersPlayed(a.t, played()))
		if len(got) != 1 {
			a.t.Fatalf("viewer %d has played the frames %v", i, got)
		}
		last = max(last, got[0].last)
	}
	return last
}

func startKeepersInPublic(t *testing.T, link string) (keepers []*node) {
	for i := range 3 {
		keepers = append(keepers, startKeeper(t, link, "--listen", publicPort(t, 20+i)))
	}
	return keepers
}

func expectExportUpTo(t *testing.T, link string, last int) {
	t.Helper()
	if got := stretchesOf(exportedNumbers(t, link)); len(got) != 1 || got[0].first != 0 || got[0].last < last {
		t.Errorf("viewers have played up to frame %d, and the export has %v", last, got)
	}
}

func TestHiddenOriginsCarryAWholeEventAndNobodyLearnsWhereTheyAre(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	seen, home := startCapture(t), newHideout(t, 0)
	first := home.startOrigin(serverFlags(t, 3)...)
	servers := startServers(t, first, 3)
	backup := newHideout(t, 1).startOrigin("--backup", first.Link, "--data", folderWithKeyOf(t, first), "--upload", "20Mbps")
	if backup.Link != first.Link || namesAnOrigin([]byte(first.Link)) {
		t.Fatalf("the links are %s and %s", first.Link, backup.Link)
	}
	first.waitForwarding(3)
	backup.waitForwarding(3)
	keepers, viewer := startKeepersInPublic(t, first.Link), startViewer(t, first.Link, "--listen", publicPort(t, 30))
	volunteer := startRelay(t, first.Link, "volunteer", "--listen", publicPort(t, 31))
	show := startShow(t, first)
	tab := serveSite(t, first.Link)
	openPage(t, tab.HTTP)
	tab.waitState("live")
	viewer.waitState("live")
	watching := follow(t, viewer, tab)
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	first.waitServers("server-1 up", "server-2 up", "server-3 up", "volunteer up")
	for _, n := range append(slices.Clone(keepers), viewer, volunteer, tab) {
		if depth := n.status().Depth; depth == 1 {
			t.Errorf("the origin feeds the peer at %q, which lacks the pass", n.Listen)
		}
	}
	station, files := filepath.Join(t.TempDir(), "station"), 0
	archiveText(t, "authorise", first.Link, "--data", first.data, "--telescope", "east", "--out", station)
	addFile := func() {
		files++
		frame := filepath.Join(t.TempDir(), fmt.Sprint("frame-", files))
		writeOld(t, frame, []byte(rand.Text()))
		archiveText(t, "add", "--station", station, frame)
	}
	addFile()

	servers[0].kill() // the first doors in the link are its
	watching.playsOn(4)
	addFile()
	home.moveTo(1)
	watching.playsOn(4)
	servers[0] = servers[0].startAgain()
	first.waitForwarding(3)
	watching.playsOn(2)
	servers[1].kill()
	watching.playsOn(4)
	if !first.pair().Acting || backup.pair().Takeovers > 0 {
		t.Error("the loss of a server, or the new address, has caused a takeover")
	}
	first.kill()
	backup.waitActing(true)
	watching.playsOn(4)
	addFile()
	latecomer := startViewer(t, first.Link, "--listen", publicPort(t, 32))
	latecomer.waitState("live")

	last := watching.lastFrame()
	show.finish()
	expectExportUpTo(t, first.Link, last)
	if got := listed(t, first.Link, "--telescope", "east"); len(got) != files {
		t.Errorf("the archive lists %q", got)
	}
	for _, n := range slices.Concat(keepers, servers, []*node{viewer, volunteer, latecomer}) {
		expectIgnorant(t, n)
	}
	seen.expectNoLeak(t)
}

// flood sends each of the addresses so many bytes a second from forty hosts, until stop, which returns the bytes that it has sent.
// They ask for places, ask for repairs, and begin QUIC handshakes.
func flood(t *testing.T, doors []invite.Address, perSecond int) (stop func() int) {
	const hosts, firstHost, pause = 40, 100, 20 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	var sent atomic.Int64
	var flooding sync.WaitGroup
	for host := range hosts {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(publicPort(t, firstHost+host))))
		must(t, err)
		request := (&wire.Packet{Msg: &wire.Ask{Version: wire.Version, Purpose: []wire.Purpose{wire.ToJoin, wire.ToReattach}[host%2], WantsTime: true}}).Append(nil)
		if host%5 == 0 {
			request = append([]byte{0xc0, 0, 0, 0, 1}, make([]byte, wire.MaxDatagram-5)...)
		}
		flooding.Go(func() {
			defer conn.Close()
			for began, done := time.Now(), 0; ctx.Err() == nil; time.Sleep(pause) {
				for ; float64(done) < time.Since(began).Seconds()*float64(perSecond)/hosts; done += len(request) {
					for _, door := range doors {
						size, _ := conn.WriteToUDPAddrPort(request, netip.MustParseAddrPort(door.String()))
						sent.Add(int64(size))
					}
				}
			}
		})
	}
	return func() int {
		cancel()
		flooding.Wait()
		return int(sent.Load())
	}
}

func TestServersShieldAnOriginFromTenTimesTheirBudget(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	const uploadMbps, serverCount = 48, 3
	seen := startCapture(t)
	home := newHideout(t, 0)
	origin := home.startOrigin(append(serverFlags(t, serverCount), "--upload", fmt.Sprint(uploadMbps, "Mbps"))...)
	servers := startServers(t, origin, serverCount)
	origin.waitForwarding(serverCount)
	startKeepersInPublic(t, origin.Link)
	viewers := []*node{startViewer(t, origin.Link, "--listen", publicPort(t, 30)), startViewer(t, origin.Link, "--listen", publicPort(t, 31))}
	show := startShow(t, origin)
	for _, v := range viewers {
		v.waitState("live")
	}
	watching := follow(t, viewers...)
	link, err := invite.Parse(origin.Link)
	must(t, err)

	budget := origin.shelter().BudgetMbps
	stop := flood(t, forward.First.Doors(link.Entries), int(10*budget*1e6/8))
	began := time.Now()
	downBefore, upBefore := seen.bytes()
	watching.playsOn(8)
	down, up := seen.bytes()
	inMbps := func(bytes int) float64 { return float64(bytes) * 8 / 1e6 / time.Since(began).Seconds() }
	downMbps, upMbps := inMbps(down-downBefore), inMbps(up-upBefore)
	servers[slices.IndexFunc(servers, func(s *node) bool {
		return s.status().Peer == viewers[0].status().Parent || s == servers[serverCount-1]
	})].kill()
	watching.playsOn(4)
	last := watching.lastFrame()
	show.finish() // so keepers' acks get through
	flooded := origin.warns("shelter-flooded")
	floodMbps := inMbps(stop())

	t.Logf("with a budget of %g Mbps a server, %.0f Mbps came to the servers. The origin got %.1f Mbps and sent %.1f.", budget, floodMbps, downMbps, upMbps)
	// The servers' own reports, and a burst, come on top of the budget.
	if downMbps > 1.1*serverCount*budget || downMbps < budget || upMbps > uploadMbps/2 || floodMbps < 9*serverCount*budget || !flooded {
		t.Errorf("that is not within the origin's share, or not the flood that was meant. The console tells of it: %v", flooded)
	}
	origin.control("end", "", http.StatusNoContent)
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, incompressible(1<<20))
	for _, args := range [][]string{{"authorise", origin.Link, "--telescope", "east", "--out", frame + ".station"}, {"add", "--telescope", "east", frame}, {"close"}} {
		if out, err := home.site.at(umbra(t, append(append([]string{"archive"}, args...), "--data", origin.data)...)).CombinedOutput(); err != nil {
			t.Errorf("%v: %v: %s", args, err, out)
		}
	}
	expectExportUpTo(t, origin.Link, last)
	seen.expectNoLeak(t)
}

func TestTheConsoleSaysWhyServersDoNotForwardAndTheShowResumesWithOne(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	seen := startCapture(t)
	origin, other := newHideout(t, 0).startOrigin(append(serverFlags(t, 6), "--rtmp", "10.213.0.2:1935")...), startOrigin(t)
	relay := func(host int, link string, flags ...string) *node {
		return startRelay(t, link, fmt.Sprint("server-", host), append(flags, "--listen", publicPort(t, host))...)
	}
	says := func(code string, words ...string) {
		t.Helper()
		eventually(t, fmt.Sprint("the warning ", code, " with ", words), func() bool {
			for _, w := range origin.status().Warnings {
				if w.Code == code {
					return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(w.Text+w.Advice, word) })
				}
			}
			return false
		})
	}
	wrong := relay(1, origin.Link, "--pass", other.serverPass())
	relay(2, origin.Link)
	says("shelter-lost", "198.51.100.1:7400 has the wrong pass", "198.51.100.2:7400 has no pass", "198.51.100.3:7400 does not answer", "Copy the pass")
	eventually(t, "the server's log to tell of the pass", func() bool { return strings.Contains(wrong.stderr.String(), "lacks its pass") })

	pass := []string{"--pass", origin.serverPass()}
	taken, err := net.ListenPacket("udp", publicHost(t, 5)+":7401")
	must(t, err)
	defer taken.Close()
	shell(t, `nft "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in ip daddr 198.51.100.6 udp dport 7401 drop"`)
	good, walled := relay(3, origin.Link, pass...), relay(6, origin.Link, pass...)
	relay(4, other.Link, pass...)
	relay(5, origin.Link, pass...)
	eventually(t, "each server's problem", func() bool {
		var problems []string
		for _, s := range origin.shelter().Servers {
			problems = append(problems, s.Problem)
		}
		return slices.Equal(problems, []string{"wrong-pass", "no-pass", "", "other-broadcast", "port-taken", "door-closed"})
	})
	says("shelter-weakened", "5 of 6")

	publish(t, origin.RTMPURL)
	// This one's network passes no UDP, and its link names only the doors, so it must ask the origin over TCP.
	link, err := invite.Parse(origin.Link)
	must(t, err)
	link.Entries, link.Origins = nil, forward.First.Doors(link.Entries)[2:3]
	shell(t, "nft add rule ip wall in ip saddr %s meta l4proto udp drop", publicHost(t, 30))
	viewer := startViewer(t, link.String(), "--listen", publicPort(t, 30))
	viewer.waitState("live")
	watching := follow(t, viewer)
	good.kill()
	walled.kill()
	says("shelter-lost", "nobody gets the show")
	viewer.waitState("behind")
	good.startAgain()
	viewer.waitState("live")
	watching.playsOn(2)
	eventually(t, "the alarm to end", func() bool { return !origin.warns("shelter-lost") })
	seen.expectNoLeak(t)
}

func TestAHiddenOriginRefusesFlagsThatCannotWork(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	key, _, _ := strings.Cut(first.Link, "@")
	for want, args := range map[string][]string{
		"does not show whether the first": {"--data", folderWithKeyOf(t, first), "--backup", key + "@127.0.0.1:7401/entry/127.0.0.1:7400"},
		"give only one of them":           {"--server", "127.0.0.1", "--advertise", "127.0.0.1"},
		"another server cannot be at":     {"--server", "127.0.0.1:7400,127.0.0.1:7402"},
		"needs the next two ports":        {"--server", "127.0.0.1:65535"},
		"not a web address":               {"--server", "https://example.org:443"},
		"--no-backup is for a first orig": {"--no-backup"},
	} {
		if out, err := nodeCommand(t, "origin", args...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%v: %v: %s", args, err, out)
		}
	}
}
