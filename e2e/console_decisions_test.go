//go:build unix

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

type toldMarker struct {
	Name   string
	TimeMS int64 `json:"time_ms"`
}

type toldProgramme struct {
	Title, Telescope string
	StartsMS         int64 `json:"starts_ms"`
	Announcement     struct{ Text string }
	Markers          []toldMarker
}

func (n *node) programme() toldProgramme {
	var s struct{ Programme toldProgramme }
	n.getJSON("/status", &s)
	return s.Programme
}

func (n *node) waitOnAir(telescope string) {
	n.t.Helper()
	eventually(n.t, telescope+" to be on air", func() bool { return n.programme().Telescope == telescope })
}

// feedTelescopes starts an encoder for each of an origin's telescopes. The first is live before the others connect.
func feedTelescopes(origin *node) {
	for _, scope := range origin.Telescopes {
		args := "-nostdin -loglevel error -re -f lavfi -i color=red:s=160x90:r=10 -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 10 -f flv "
		start(origin.t, exec.Command(need(origin.t, "ffmpeg"), strings.Fields(args+scope.RTMPURL)...))
		origin.waitSending(scope.Name)
	}
}

// startPairWithTelescopes gives the backup the telescopes in another order.
func startPairWithTelescopes(t *testing.T) (first, backup *node) {
	one, two := ownPort(t), ownPort(t)
	first = startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two, "--telescope", "east,west,ship")
	backup = startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--telescope", "east,ship,west")
	backup.waitActing(false)
	feedTelescopes(first)
	feedTelescopes(backup)
	return first, backup
}

// openConsole returns one whose controls are unlocked.
func openConsole(origin *node) *page {
	console := openPage(origin.t, origin.ownPage())
	console.waitText("contacts", "Second contact")
	return console
}

func (n *node) waitForThreeKeepers() {
	n.t.Helper()
	eventually(n.t, "three keepers", func() bool {
		var s struct {
			Archive struct {
				Origin struct{ Takers struct{ Hosts int } }
			}
		}
		n.getJSON("/status", &s)
		return s.Archive.Origin.Takers.Hosts == 3
	})
}

const contactButton = "#contacts button:nth-child(2)"

func TestClicksOnAFrozenOriginDoNothingWhenItWakes(t *testing.T) {
	t.Parallel()
	first, backup := startPairWithTelescopes(t)
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	frozen, other := openConsole(first), openConsole(backup)
	for _, console := range []*page{frozen, other} {
		console.waitText("telescopes", "2 · west")
	}
	eval[bool](frozen, `(now => { Date.now = () => now() + 3600e3; return true })(Date.now)`)
	eval[bool](other, `(now => { Date.now = () => now() - 3600e3; return true })(Date.now)`)

	first.signal(syscall.SIGSTOP)
	frozen.press("2")
	frozen.click(contactButton)
	frozen.enter("announce-text", "glasses OFF")
	backup.waitActing(true)
	other.press("3")
	other.click(contactButton)
	other.waitText("markers", "Second contact")
	other.enter("announce-text", "glasses ON")
	other.waitText("announce-result", "other origin does not answer")
	backup.waitOnAir("ship")
	want := backup.programme()
	frozen.waitText("announce-result", "No answer")

	first.signal(syscall.SIGCONT)
	frozen.waitText("markers", "Second contact")
	// The title comes after whatever the first origin has made of the clicks.
	first.control("programme", `{"title":"Awake"}`, http.StatusNoContent)
	for _, n := range []*node{backup, viewer} {
		eventually(t, "the title", func() bool { return n.programme().Title == "Awake" })
		if got := n.programme(); got.Announcement.Text == "glasses OFF" || got.Telescope == "west" || !slices.Equal(got.Markers, want.Markers) {
			t.Errorf("the programme was %+v, and is now %+v", want, got)
		}
	}
}

// The calls have only what the documented curl commands send.
func TestAPlainCallToAFrozenOriginDoesNothingWhenItWakes(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	call := func(name, body string, patience time.Duration) int {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, "POST", origin.HTTP+"/control/"+name, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	origin.signal(syscall.SIGSTOP)
	eventually(t, "the origin to freeze", func() bool { return call("programme", "{}", time.Second) == 0 })
	waiting := make(chan int)
	go func() { waiting <- call("end", "", patience) }()
	call("announce", `{"text":"glasses OFF"}`, 5*time.Second)
	origin.signal(syscall.SIGCONT)
	if code := <-waiting; code != http.StatusGone {
		t.Errorf("a caller that has waited gets %d", code)
	}
	eventually(t, "a new call to work", func() bool { return call("programme", `{"title":"Awake"}`, patience) == http.StatusNoContent })
	if got, state := origin.decided(), origin.status().State; got != "2 Mbps Awake" || state == "ended" {
		t.Errorf("the origin is %s, with %s", state, got)
	}
}

func TestTheCutAndAllMarkersComeFromTheKeepersToAnOriginThatMissedThem(t *testing.T) {
	t.Parallel()
	first, backup := startPairWithTelescopes(t)
	startKeepers(t, first, 3)
	viewer := startViewer(t, first.Link)
	first.waitForThreeKeepers()
	first.kill()
	backup.waitActing(true)
	backup.waitForThreeKeepers()
	console := openConsole(backup)
	console.waitText("telescopes", "Its address") // so the tiles are unlocked
	run(console, chromedp.Click(`//button[contains(., "ship")]`))
	backup.waitOnAir("ship")
	for i := range 12 {
		name := fmt.Sprintf("Bead %d of the diamond ring", i)
		console.enter("mark-name", name)
		console.waitText("markers", name)
	}
	console.waitText("mark-result", "Marked")
	want := backup.programme().Markers
	backup.stop()

	first = first.startAgain()
	feedTelescopes(first)
	openConsole(first).waitText("markers", "Bead 0")
	for _, n := range []*node{first, viewer} {
		n.waitOnAir("ship")
		eventually(t, "all the markers", func() bool { return slices.Equal(n.programme().Markers, want) })
	}
}

func TestAConsoleOverwritesNothingThatItHasNotShown(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	one, other := openConsole(first), openConsole(backup)
	one.enter("starts", "2127-08-02 10:00")
	other.waitText("starts", "10:00")
	other.enter("starts", "2127-08-02 11:30")
	other.waitText("programme-result", "Viewers see it now")
	want := backup.programme().StartsMS
	one.waitText("starts", "11:30")
	one.enter("title", "Luxor")
	other.waitText("title", "Luxor")
	if got := first.programme().StartsMS; got != want {
		t.Errorf("saving the title has moved the countdown from %d to %d", want, got)
	}

	one.press(" and Aswan")
	other.enter("title", "Cádiz")
	other.click(contactButton)
	one.waitText("markers", "Second contact")
	one.press(kb.Enter)
	one.waitText("programme-result", "nothing was done")
	if got := first.programme().Title; got != "Cádiz" {
		t.Errorf("the title is %q", got)
	}
	one.press(kb.Enter)
	other.waitText("title", "Luxor and Aswan")
}

func TestAContactIsMovedOnlyOnRequestAndCanBePutBack(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	console := openConsole(origin)
	console.click(contactButton)
	console.waitText("markers", "Second contact")
	first := origin.programme().Markers

	console.click(contactButton)
	console.waitText("move-harm", "already marked")
	console.press(kb.Enter)
	console.waitText("mark-result", "stays")
	if got := origin.programme().Markers; !slices.Equal(got, first) {
		t.Fatalf("%v has become %v", first, got)
	}

	console.click(contactButton)
	console.waitText("move-harm", "already marked")
	asked := time.Now()
	console.look("console-move-marker")
	console.click("#move-dialog .danger")
	console.waitText("earlier-markers", "Put back")
	if moved := origin.programme().Markers[0].TimeMS; moved == first[0].TimeMS || moved > asked.UnixMilli() {
		t.Errorf("the marker has moved from %d to %d, and the question came at %d", first[0].TimeMS, moved, asked.UnixMilli())
	}

	origin = origin.restart()
	console = openConsole(origin)
	console.waitText("earlier-markers", "Put back")
	console.look("console-earlier-markers")
	console.click("#earlier-markers button")
	eventually(t, "the marker's first time", func() bool { return slices.Equal(origin.programme().Markers, first) })
}

func TestTheConsoleSaysWhichOriginIsSilent(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	console := openConsole(first)
	console.enter("title", "Luxor")
	console.waitText("programme-result", "Viewers see it now")
	backup.kill()
	console.waitText("backup", "The backup does not answer")
	console.waitTextGone("programme-result", "Viewers")
	first = first.restart()
	openConsole(first).waitText("backup", "The backup does not answer")

	first.kill()
	backup = backup.startAgain()
	console = openConsole(backup)
	console.waitText("backup", "The first origin does not answer")
	console.enter("title", "Aswan")
	console.waitText("programme-result", "Saved here, but")
	startViewer(t, first.Link)
	console.waitText("warnings", "The first origin does not answer, so nothing can take over")
}
