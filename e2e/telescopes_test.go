//go:build unix

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// telescopeColours gives each telescope a picture of one colour, by which it is known on a screen.
var telescopeColours = []string{"ff0000", "00ff00", "0000ff", "ffff00", "00ffff", "ff00ff"}

// startTelescopes starts an origin with an encoder for each name. Every other one sends by SRT, and at another size.
func startTelescopes(t *testing.T, names string, flags ...string) (origin *node, encoders []*process) {
	origin = startOrigin(t, append(flags, "--telescope", names, "--srt", anyPort)...)
	for i, scope := range origin.Telescopes {
		size, to := "160x90", []string{"-f", "flv", scope.RTMPURL}
		if i%2 == 1 {
			size, to = "320x180", []string{"-f", "mpegts", scope.SRTURL}
		}
		args := strings.Fields(fmt.Sprintf("-nostdin -loglevel error -re -f lavfi -i color=0x%s:s=%s:r=30 -f lavfi -i sine=r=48000 "+
			"-c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -b:a 32k", telescopeColours[i], size))
		encoders = append(encoders, start(t, exec.Command(need(t, "ffmpeg"), append(args, to...)...)))
		if i == 0 {
			origin.waitState("live")
		}
	}
	return origin, encoders
}

// waitColour waits until a video or a canvas shows a telescope's picture.
func (p *page) waitColour(selector string, telescope int) {
	p.t.Helper()
	eventually(p.t, fmt.Sprint(selector, " to show telescope ", telescope+1), func() bool {
		return telescopeColours[telescope] == eval[string](p, `(source => {
			if (!source) return ""
			const canvas = new OffscreenCanvas(3, 3).getContext("2d")
			canvas.drawImage(source, 0, 0, 3, 3)
			return [...canvas.getImageData(1, 1, 1, 1).data.slice(0, 3)].map(value => value > 127 ? "ff" : "00").join("")
		})(document.querySelector(%q))`, selector)
	})
}

func TestSixTelescopesAreCutOnTheConsoleAndOneDies(t *testing.T) {
	t.Parallel()
	origin, encoders := startTelescopes(t, "east,west,Luxor,Cádiz,<b>roof</b>,ship")
	viewer := startViewer(t, origin.Link)
	player, console := openPage(t, viewer.HTTP), openPage(t, origin.ownPage())
	for i := range encoders {
		console.waitColour(fmt.Sprintf("#telescopes li:nth-child(%d) canvas", i+1), i)
	}
	player.waitColour("video", 0)
	player.waitText("telescope", "east")

	console.press("4")
	player.waitColour("video", 3)
	player.waitText("telescope", "Cádiz")
	run(console, chromedp.Click("#telescopes li:nth-child(5) button"))
	player.waitColour("video", 4)
	player.waitText("telescope", "<b>roof</b>")

	encoders[4].signal(syscall.SIGSTOP)
	player.waitColour("video", 5)
	console.waitText("warnings", "so ship took over")
	console.waitText("telescopes", "Stalled")
	console.look("console-telescopes")
	encoders[5].kill()
	player.waitColour("video", 0)
	var s struct{ Counters struct{ Gaps int } }
	if viewer.getJSON("/status", &s); s.Counters.Gaps > 0 {
		t.Errorf("the viewer had %d gaps", s.Counters.Gaps)
	}

	console.enter("telescope-name", "spare")
	console.waitText("telescopes", "7 · spare")
	origin.control("end", "", 204)
	eventually(t, `no tile to say "On air" after the end`, func() bool { return !strings.Contains(console.text("telescopes"), "On air") })
	if restarted := origin.restart(); len(restarted.Telescopes) != 7 {
		t.Errorf("after a restart the telescopes are %+v", restarted.Telescopes)
	}
}

func TestTheAudienceIsToldOfTheShow(t *testing.T) {
	t.Parallel()
	starts := time.Now().Add(90 * time.Minute).UTC().Format("2006-01-02 15:04")
	origin := startOrigin(t, "--title", "Luxor <2027>", "--starts", starts)
	keepers := startKeepers(t, origin, 3)
	viewer := startViewer(t, origin.Link)
	player, console := openPage(t, viewer.HTTP), openPage(t, origin.ownPage())
	player.waitText("title", "Luxor <2027>")
	player.waitText("curtain-title", "Starts in 1:2")
	player.waitText("state", "Starting soon")
	player.look("viewer-countdown")

	publishClock(t, origin.RTMPURL)
	console.enter("starts", "")
	player.waitText("state", "Live")
	player.press("x") // a gesture
	eval[bool](player, `document.querySelector("video").requestFullscreen().then(() => true)`)
	console.enter("announce-text", "Totality in 2 minutes")
	player.waitText("announcement", "Totality in 2 minutes")
	eventually(t, "the announcement to lie above the full screen", func() bool { return player.seen("announcement") })
	eval[bool](player, `document.exitFullscreen().then(() => true)`)
	eventually(t, "a few seconds of the show", func() bool {
		_, list := viewer.get("/archive/replay/replay.m3u8")
		return strings.Count(string(list), ".m4s") >= 9
	})

	console.click("#contacts button:nth-child(2)")
	player.waitText("chapters", "Second contact")
	player.look("viewer-programme")
	console.look("console-programme")
	var s struct {
		Programme struct {
			Markers []struct {
				TimeMS int64 `json:"time_ms"`
			}
		}
	}
	viewer.getJSON("/status", &s)
	player.click("#chapters a")
	player.waitText("lag", "behind live")
	// The archive's page takes the same address of a moment.
	eval[string](player, `document.querySelector("header nav a").hash = document.querySelector("#chapters a").hash`)
	player.click("header nav a")
	eventually(t, "the replay", func() bool { return eval[bool](player, `!!document.getElementById("to-live")`) })
	player.waitText("clock", "Shown live at")
	shown, err := time.Parse("Shown live at 2006-01-02 15:04:05 UTC", player.text("clock"))
	must(t, err)
	if early := time.UnixMilli(s.Programme.Markers[0].TimeMS).Sub(shown); early > 7*time.Second {
		t.Errorf("the replay starts %v before the marker", early)
	}
	player.waitText("chapters", "Second contact")
	player.click("#to-live a")
	eventually(t, "the live page", func() bool { return eval[bool](player, `!!document.getElementById("announcement")`) })
	player.waitText("state", "Live")

	for control, body := range map[string]string{
		"programme": `{"starts":"noon"}`, "announce": `{"text":"` + strings.Repeat("x", 201) + `"}`, "mark": `{"name":" "}`, "cut": `{"name":"none"}`,
	} {
		origin.control(control, body, 400)
	}

	// The chapters outlive the origin.
	eventually(t, "the marker to be archived", func() bool {
		_, moments := keepers[0].get("/archive/moments")
		return strings.Contains(string(moments), "Second contact")
	})
	origin.kill()
	_, link := keepers[0].get("/archive/link")
	openPage(t, startViewer(t, string(link)).HTTP+"/browse").waitText("chapters", "Second contact")
}
