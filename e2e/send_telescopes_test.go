package e2e

// What the archive takes from a sender whose line has dropped, while the show goes on without it.

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"umbra/internal/app/sender"
	"umbra/internal/net/invite"
)

// droppingLine passes datagrams between a sender and the origins, unless it is down.
type droppingLine struct {
	link  string
	down  atomic.Bool
	ports []string // from which it reaches the origins
}

func newDroppingLine(t *testing.T, origin *node) *droppingLine {
	link, err := invite.Parse(origin.Link)
	must(t, err)
	l := &droppingLine{link: origin.Link}
	for _, address := range link.Origins {
		l.leadTo(t, netip.MustParseAddrPort(address.String()))
	}
	return l
}

func (l *droppingLine) leadTo(t *testing.T, far netip.AddrPort) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	l.ports = append(l.ports, fmt.Sprint(conn.LocalAddr().(*net.UDPAddr).Port))
	l.link = strings.Replace(l.link, far.String(), conn.LocalAddr().String(), 1)
	go func() {
		var near netip.AddrPort
		buffer := make([]byte, 1<<16)
		for {
			n, from, err := conn.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case l.down.Load():
			case from == far:
				conn.WriteToUDPAddrPort(buffer[:n], near)
			default:
				near = from
				conn.WriteToUDPAddrPort(buffer[:n], far)
			}
		}
	}()
}

// numberedCamera sends frames like those of numberedClip for ever. Only every other second begins with a keyframe.
func numberedCamera(t *testing.T, first int, url string) *process {
	return numberedCameraWith(t, first, 2, url)
}

// numberedCameraWith has its keyframes so many seconds apart.
func numberedCameraWith(t *testing.T, first, keyframesApart int, url string) *process {
	bars := fmt.Sprintf("color=s=%dx16:r=%d,geq=lum='25+200*mod(floor((N+%d)/pow(2,floor(X/8))),2)':cb=128:cr=128", 8*numberBits, clipFPS, first)
	return start(t, ffmpeg(t, "-re -f lavfi -i "+bars+" -re -f lavfi -i sine=r=48000 -c:v libx264 -preset ultrafast -tune zerolatency -g "+fmt.Sprint(keyframesApart*clipFPS)+" -c:a aac -f flv "+url))
}

func TestTheArchiveTakesADroppedTelescopesSecondsWhileItWasChosen(t *testing.T) {
	t.Parallel()
	dropEastThroughCutsAndAnEnd(t, startOrigin(t, "--telescope", "east", "--telescope", "west"))
}

func TestTheArchiveTakesADroppedTelescopesSecondsWithABackup(t *testing.T) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	t.Parallel()
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two, "--telescope", "east,west")
	startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--telescope", "east,west").waitActing(false)
	dropEastThroughCutsAndAnEnd(t, first)
}

func dropEastThroughCutsAndAnEnd(t *testing.T, origin *node) {
	const westFrom = 20000
	for range 3 {
		startKeeper(t, origin.Link)
	}
	line := newDroppingLine(t, origin)
	folders := []string{t.TempDir(), t.TempDir()}
	send := func(link string, telescope int, rtmp string) *node {
		return startNode(t, umbra(t, "send", link, "--key", origin.Telescopes[telescope].RTMPURL, "--json", "--data", folders[telescope], "--rtmp", rtmp))
	}
	startSite := func(link string, telescope, firstFrame int, state sender.State) (site, encoder *process) {
		n := send(link, telescope, anyPort)
		encoder = numberedCamera(t, firstFrame, n.RTMPURL)
		awaitSender(n.process, state)
		return n.process, encoder
	}
	east, _ := startSite(line.link, 0, 0, sender.Live)
	// record waits until east owes so many more seconds, and returns how many more that became.
	record := func(seconds int) int {
		owed := senderStatus(east).Seconds
		eventually(t, "the sender to record more", func() bool { return senderStatus(east).Seconds >= owed+seconds })
		return senderStatus(east).Seconds - owed
	}

	line.down.Store(true)
	onAir := record(9)
	line.down.Store(false)
	awaitSender(east, sender.Live)
	west, westEncoder := startSite(origin.Link, 1, westFrom, sender.Reserve)
	line.down.Store(true)
	awaitSender(west, sender.Live)
	displaced := record(3)
	origin.control("end", "", 204)
	record(4)
	origin.control("reopen", "", 204)
	reopened := record(6)
	origin.control("cut", `{"name":"west"}`, 204)
	record(7)
	east.kill()
	if code := send(origin.Link, 0, "off").wait(); code != 0 {
		t.Fatalf("the sender that delivers the rest exited with %d", code)
	}
	westEncoder.stop()
	awaitSender(west, sender.NoEncoder)
	eventually(t, "nothing to be owed", func() bool { return senderStatus(west).Seconds == 0 })

	own := stretchesOf(exportedNumbers(t, origin.Link, "--telescope", "East"))
	if len(own) != 2 || own[0].first != 0 || own[0].last < (onAir+displaced)*clipFPS || own[1].first-own[0].last <= clipFPS || own[1].last-own[1].first > (reopened+4)*clipFPS {
		t.Fatalf("the archive has east's frames %v, of which the last %d s were after the reopening", own, reopened)
	}
	copies, _ := filepath.Glob(filepath.Join(folders[0], "not-wanted", "*", "*.mp4"))
	if len(copies) < 4 {
		t.Errorf("east has kept only %q of what was not wanted during its drop", copies)
	}
	exported := exportedWithStandIns(t, origin.Link)
	show := stretchesOf(exported)
	if len(show) < 2 || show[0].first != 0 || show[0].last < onAir*clipFPS || show[0].last >= own[0].last || show[1].first < westFrom {
		t.Errorf("the show has the frames %v, and east has sent %v", show, own)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(exported)))) != len(exported) {
		t.Errorf("the show has a frame twice: %v", show)
	}
	if replayed := stretchesOf(numbersIn(t, origin.HTTP+"/archive/replay/replay.m3u8", nil)); !slices.Equal(replayed, show) {
		t.Errorf("the replay has the frames %v, and the export %v", replayed, show)
	}
	_, notes := origin.get("/archive/show")
	for _, want := range []string{`"not-seen-live"`, `"displaced"`, `"not_seen_live":[`} {
		if !strings.Contains(string(notes), want) {
			t.Errorf("the show's notes lack %s: %s", want, notes)
		}
	}
	t.Logf("the show has the frames %v, and east has sent %v", show, own)
}
