package e2e

// The rehearsal of docs/event-day.md, from the first picture to a researcher's verified copy.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
	"umbra/internal/stream/media/mediatest"
)

// ownNetwork runs the test again in a network namespace, where it may make links and shape them. It reports whether this is that run.
func ownNetwork(t *testing.T) (inside bool) {
	const mark = "UMBRA_TEST_OWN_NETWORK"
	if os.Getenv(mark) != "" {
		shell(t, "ip link set lo up")
		return true
	}
	inner := exec.CommandContext(t.Context(), need(t, "unshare"), "--map-root-user", "--net", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	inner.Env = append(os.Environ(), mark+"=1")
	out, err := inner.CombinedOutput()
	if t.Logf("%s", out); bytes.Contains(out, []byte("--- SKIP")) {
		t.SkipNow()
	}
	must(t, err)
	return false
}

func shell(t *testing.T, format string, args ...any) {
	t.Helper()
	script := fmt.Sprintf(format, args...)
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// outpost is a telescope's computer, behind a line of 2 Mbps whose modem queues 300 ms.
type outpost struct{ holder *process }

func newOutpost(t *testing.T, number int) outpost {
	s := outpost{start(t, exec.Command("unshare", "--net", "sh", "-c", "echo ready; exec sleep 600"))}
	eventually(t, "the site's network", func() bool { return s.holder.stdout.String() != "" })
	shell(t, `ip link add site%[1]d type veth peer name modem netns %[2]d
		ip addr add 10.211.%[1]d.1/24 dev site%[1]d; ip link set site%[1]d up
		nsenter -t %[2]d -n sh -ec 'ip link set lo up; ip addr add 10.211.%[1]d.2/24 dev modem; ip link set modem up
			ip route add default via 10.211.%[1]d.1; tc qdisc add dev modem root tbf rate 2mbit burst 3k latency 300ms'`, number, s.holder.cmd.Process.Pid)
	return s
}

// at makes a command run at the site.
func (s outpost) at(cmd *exec.Cmd) *exec.Cmd {
	there := exec.Command("nsenter", append([]string{"-t", fmt.Sprint(s.holder.cmd.Process.Pid), "-n"}, cmd.Args...)...)
	there.Env = cmd.Env
	return there
}

// picture is one of the frames of a telescope's clip.
type picture struct{ telescope, number int }

const clipFrames = 300

// telescopeClip encodes 0.9 Mbps that no other telescope shows, and notes each frame's hash in known.
func telescopeClip(t *testing.T, telescope int, known map[string]picture) string {
	file := filepath.Join(t.TempDir(), "clip.mp4")
	mediatest.FFmpeg(t, nil, fmt.Sprintf("%s -vf scale=320:180,hue=h=%d,noise=alls=30:allf=t -b:v 800k -maxrate 800k -bufsize 400k -b:a 64k -t %d %s",
		goodStream, 60*telescope, clipFrames/30, file))
	for i, hash := range mediatest.Hashes(string(mediatest.FFmpeg(t, nil, "-i "+file+" "+mediatest.HashOutput))) {
		known[hash] = picture{telescope, i}
	}
	return file
}

// shots decodes what a viewer played, and returns the telescopes in the order in which they were on air.
// It fails the test on a gap, on a frame that no telescope sent, and on one that is missing within a shot.
func shots(t *testing.T, played []arrival, known map[string]picture) (telescopes []int) {
	last, frames := picture{telescope: -1}, 0
	for i, c := range played {
		if len(c.data) == 0 {
			t.Errorf("a gap came after %d chunks", i)
			continue
		}
		for _, hash := range mediatest.Hashes(string(mediatest.FFmpeg(t, c.data, "-i pipe:0 "+mediatest.HashOutput))) {
			p, ok := known[hash]
			switch frames++; {
			case !ok:
				t.Fatalf("the frame after %+v is damaged", last)
			case p.telescope != last.telescope:
				telescopes = append(telescopes, p.telescope)
			case p.number != (last.number+1)%clipFrames:
				t.Errorf("%+v came after %+v", p, last)
			}
			last = p
		}
	}
	t.Logf("checked %d frames in %d chunks", frames, len(played))
	return telescopes
}

type shownProgramme struct {
	Title, Telescope string
	Announcement     struct{ Text string }
	Markers          []struct {
		TimeMS int64 `json:"time_ms"`
	}
}

// shows waits until the viewer's programme is as wanted, and returns it.
func (n *node) shows(what string, wanted func(shownProgramme) bool) shownProgramme {
	n.t.Helper()
	var s struct{ Programme shownProgramme }
	began := time.Now()
	eventually(n.t, what, func() bool { n.getJSON("/status", &s); return wanted(s.Programme) })
	n.t.Logf("%s reached the viewer after %v", what, time.Since(began).Round(10*time.Millisecond))
	return s.Programme
}

func (n *node) showsTelescope(name string) {
	n.t.Helper()
	n.shows("the cut to "+name, func(p shownProgramme) bool { return p.Telescope == name })
}

// rehearsal is a show from six telescopes. The first two send by SRT, from sites that are stations too.
type rehearsal struct {
	observatory
	viewer   *node
	sites    []outpost
	encoders []*process
	known    map[string]picture
}

func startRehearsal(t *testing.T) *rehearsal {
	address := func(host int) string {
		shell(t, "ip addr add 10.211.0.%d/32 dev lo", host)
		return fmt.Sprintf("10.211.0.%d:0", host)
	}
	r := &rehearsal{observatory: observatory{t: t, files: map[string][]byte{}}, known: map[string]picture{}, sites: []outpost{newOutpost(t, 1), newOutpost(t, 2)}}
	own := address(1)
	r.origin = startOrigin(t, "--listen", own, "--srt", own, "--title", "Totality", "--telescope", "east,west,Luxor,Cádiz,roof,ship")
	for i := range 3 {
		r.keepers = append(r.keepers, startKeeper(t, r.origin.Link, "--listen", address(2+i)))
	}
	r.viewer = startViewer(t, r.origin.Link, "--listen", address(5))
	for i, scope := range r.origin.Telescopes {
		clip := "-re -stream_loop -1 -i " + telescopeClip(t, i, r.known) + " -c copy "
		encoder := ffmpeg(t, clip+"-f flv "+scope.RTMPURL)
		if i < len(r.sites) {
			encoder = r.sites[i].at(ffmpeg(t, clip+"-f mpegts "+scope.SRTURL))
		}
		r.encoders = append(r.encoders, start(t, encoder))
		r.viewer.waitState("live")
	}
	return r
}

// upload has a site add a frame for every 6 s around a moment, with the defaults of 'archive add'.
func (r *rehearsal) upload(number int, around time.Time) {
	t, name, dir := r.t, r.origin.Telescopes[number].Name, r.t.TempDir()
	station := filepath.Join(dir, name+".station")
	r.atOrigin("authorise", r.origin.Link, "--telescope", name, "--out", station)
	for i := range 7 {
		file, frame := fmt.Sprintf("lights/%d.fits", i), frametest.Corona(300+number, around.Add(time.Duration(i-3)*6*time.Second))
		writeOld(t, filepath.Join(dir, file), frame)
		r.files[name+"/"+file] = frame
	}
	began := time.Now()
	add := start(t, r.sites[number].at(umbra(t, "archive", "add", "--json", "--station", station, filepath.Join(dir, "lights"))))
	if code := add.wait(); code != 0 {
		t.Fatalf("%s's add exited with %d", name, code)
	}
	size := 0 // on the line, where the frames are packed
	for line := range strings.Lines(add.stdout.String()) {
		var said struct {
			Event  string
			Stored int
		}
		if must(t, json.Unmarshal([]byte(line), &said)); said.Event == "archived" {
			size += said.Stored
		}
	}
	mbps := float64(size) * 8e-6 / time.Since(began).Seconds()
	if t.Logf("%s added %d bytes at %.2f Mbps", name, size, mbps); size == 0 || mbps > 2 {
		t.Errorf("%s's line is not narrow", name)
	}
}

func TestARehearsalFromSixTelescopesToAVerifiedEdition(t *testing.T) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: the rehearsal takes about 90 s; set UMBRA_LARGE_TESTS=1")
	}
	t.Parallel()
	if need(t, "tc"); !ownNetwork(t) {
		return
	}
	r := startRehearsal(t)
	origin, viewer := r.origin, r.viewer
	played := arrivals(t, viewer)
	cut := func(name string) {
		origin.control("cut", fmt.Sprintf(`{"name":%q}`, name), 204)
		viewer.showsTelescope(name)
		playOn(t, 2, viewer)
	}
	viewer.shows("the title", func(p shownProgramme) bool { return p.Title == "Totality" && p.Telescope == "east" })
	origin.control("announce", `{"text":"Totality in 2 minutes"}`, 204)
	viewer.shows("the announcement", func(p shownProgramme) bool { return p.Announcement.Text == "Totality in 2 minutes" })
	origin.control("mark", `{"name":"Second contact"}`, 204)
	contact := time.UnixMilli(viewer.shows("the marker", func(p shownProgramme) bool { return len(p.Markers) == 1 }).Markers[0].TimeMS)

	// Each station's feed is on air for the whole of its upload, so the viewer would see any frame that it lost.
	r.upload(0, contact)
	playOn(t, 2, viewer)
	cut("west")
	r.upload(1, contact)
	playOn(t, 2, viewer)
	origin.control("mark", `{"name":"Third contact"}`, 204)
	cut("Luxor")
	cut("Cádiz")
	r.encoders[3].signal(syscall.SIGSTOP)
	viewer.showsTelescope("roof")
	playOn(t, 2, viewer)
	r.encoders[4].kill()
	viewer.showsTelescope("ship")
	playOn(t, 2, viewer)
	origin.control("end", "", 204)
	viewer.waitState("ended")
	if order := shots(t, played(), r.known); !slices.Equal(order, []int{0, 1, 2, 3, 4, 5}) {
		t.Errorf("the telescopes were on air in the order %v", order)
	}

	eventually(t, "the show to be archived", func() bool { return origin.originArchive().Origin.Waiting == 0 })
	var edition struct{ Link, SHA256 string }
	must(t, json.Unmarshal([]byte(r.atOrigin("publish", "--title", "Totality", "--author", "The stations", "--licence", "CC-BY-4.0", "--json")), &edition))
	link := archiveCommand(t, 0, "link", origin.Link)[0].Link
	origin.kill()

	if got := len(listed(t, link, "--telescope", "stream")); got < len(played()) {
		t.Errorf("%d chunks were played, and %d are archived", len(played()), got)
	}
	query, fetched := []string{link, "--telescope", "east", "--at", "second contact", "--within", "10s"}, t.TempDir()
	if got := listed(t, query...); !slices.Equal(got, []string{"east/lights/2.fits", "east/lights/3.fits", "east/lights/4.fits"}) {
		t.Errorf("around second contact it lists %q", got)
	}
	archiveCommand(t, 1, slices.Concat([]string{"get", "--out", t.TempDir()}, query)...) // the origin is off, and the archive was not closed
	archiveText(t, slices.Concat([]string{"get", "--accept-doubt", "--out", fetched}, query)...)
	if got := r.tool(fetched, "fitsheader", "-k", "DATE-OBS", "east/lights/3.fits"); !strings.Contains(got, contact.UTC().Format("2006-01-02T15:04:05.000")) {
		t.Errorf("second contact was at %v, and astropy read %s", contact, got)
	}
	mirror := t.TempDir()
	r.tool(mirror, "rclone", "copy", "--http-url", r.keepers[0].HTTP+"/archive/edition/"+edition.SHA256+"/", ":http:", ".")
	for _, n := range append(r.keepers, viewer) {
		n.kill()
	}
	if got := archiveCommand(t, 0, "verify", edition.Link, "--dir", mirror); len(got) != len(r.files) {
		t.Errorf("it verified %d files of %d", len(got), len(r.files))
	}
	for name, want := range r.files {
		if got, _ := os.ReadFile(filepath.Join(mirror, name)); !bytes.Equal(got, want) {
			t.Errorf("the mirror's %s is not what the station added", name)
		}
	}
}
