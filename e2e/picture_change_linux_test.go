package e2e

// Changes between the full and the small picture, as the pages draw them in real browsers.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/lab/browser"
)

// longestStill is how long a change of picture may stand still. Only a quiet machine can be held to that.
const longestStill = 500 * time.Millisecond

var onQuietMachine = os.Getenv("UMBRA_LARGE_TESTS") != ""

// unlikeSmall makes the clock stream differ from its small picture in frame rate, profile and order of frames.
const unlikeSmall = "-preset ultrafast -threads 1 -qp 10 -g 90 -bf 2 -coder 1 -ac 2"

// filters make it differ in size too, or give it so much grain that the thinned picture needs seconds to pay for a keyframe.
var filters = map[string]string{"encoded": "scale=768:432:flags=neighbor", "thinned": "format=yuv420p,noise=c0s=40"}

// startTwoPictures starts a show whose small picture is "encoded" or "thinned".
func startTwoPictures(t *testing.T, method string, args ...string) *node {
	cmd := nodeCommand(t, "origin", append([]string{"--rtmp", anyPort, "--small", "300kbps"}, args...)...)
	if method == "thinned" {
		cmd.Env = append(cmd.Env, "PATH=")
	}
	origin := startNode(t, cmd)
	publishClock(t, origin.RTMPURL, strings.Fields(unlikeSmall+" -vf "+filters[method])...)
	return origin
}

// drawn is a frame on a screen. Its times are Unix ms.
type drawn struct {
	At, Made int64
	Width    int
	Position float64
	Decoders int // how many the page has started
	Failures int // of those
	// ChangingSpeed is set while WebKit holds its playhead still to change speed. It may draw a frame
	// beyond the playhead meanwhile, and then goes on from the playhead.
	ChangingSpeed bool
}

// frameLog stands before a page, and gathers what testdata/frames.js reports from it.
type frameLog struct {
	http.ServeMux
	mu     sync.Mutex
	frames []drawn
	notice string
	press  bool
}

func newFrameLog(t *testing.T, page string) *frameLog {
	target, err := url.Parse(page)
	must(t, err)
	l := new(frameLog)
	l.Handle("/", &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Header.Set("Origin", page)
		},
		ModifyResponse: addFramesScript,
		ErrorHandler:   quietly,
	})
	l.Handle("/frames.js", http.FileServer(http.Dir("testdata")))
	l.HandleFunc("/frames", l.take)
	return l
}

// quietly is a proxy's ErrorHandler that logs nothing, since browsers drop requests.
func quietly(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }

func addFramesScript(r *http.Response) error {
	if r.Request.URL.Path != "/" {
		return nil
	}
	defer r.Body.Close()
	page, err := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(page, []byte("<title>"), []byte(`<script type="module" src="/frames.js"></script><title>`), 1)))
	r.Header.Del("Content-Length")
	return err
}

func (l *frameLog) take(w http.ResponseWriter, r *http.Request) {
	var report struct {
		Frames []drawn
		Notice string
	}
	json.NewDecoder(r.Body).Decode(&report)
	l.mu.Lock()
	defer l.mu.Unlock()
	json.NewEncoder(w).Encode(l.press)
	l.frames, l.notice, l.press = append(l.frames, report.Frames...), report.Notice, false
}

// waitFor waits until the page gives the notice, and then shows a frame that was made later.
func (l *frameLog) waitFor(t *testing.T, notice string) {
	t.Helper()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if t.Failed() {
			t.Logf("the notice is %q, and the last frames are %+v", l.notice, l.frames[max(0, len(l.frames)-3):])
		}
	}()
	since := time.Now()
	eventually(t, fmt.Sprintf("a new picture under the notice %q", notice), func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !strings.Contains(l.notice, notice) {
			since = time.Now()
		}
		return len(l.frames) > 0 && l.frames[len(l.frames)-1].Made > since.Add(2*time.Second).UnixMilli()
	})
}

// change presses the switch, and returns the frames from then until the other picture plays.
func (l *frameLog) change(t *testing.T, notice string) []drawn {
	t.Helper()
	l.mu.Lock()
	l.frames, l.press = nil, true
	l.mu.Unlock()
	l.waitFor(t, notice)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.frames)
}

// checkChange holds the frames of one change to their order, and logs how long they stood still.
// A thinned picture is still by nature, so there it is the playing that counts.
func checkChange(t *testing.T, name string, frames []drawn, method string) {
	t.Helper()
	var still, leap int64
	last := frames[0]
	for _, f := range frames {
		if f.Made < last.Made || f.Decoders != last.Decoders || f.Failures > 0 {
			t.Fatalf("%s: the picture went back, or the decoder failed or was started again: %+v came after %+v", name, f, last)
		}
		if f.ChangingSpeed && f.Width == last.Width {
			continue
		}
		if f.Made != last.Made || method == "thinned" && f.Position != last.Position {
			still, leap, last = max(still, f.At-last.At), max(leap, f.Made-last.Made), f
		}
	}
	t.Logf("%s: stood still for %d ms, longest leap %d ms", name, still, leap)
	// ffmpeg takes each second at once, and then waits for the next.
	if onQuietMachine && still >= longestStill.Milliseconds() && !strings.HasPrefix(name, "ffmpeg") {
		t.Errorf("%s: the picture stood still for %d ms", name, still)
	}
}

// openHeadless shows an address in one of the lab's browsers.
func openHeadless(t *testing.T, program, address string) {
	need(t, program)
	profile, err := os.MkdirTemp("", "umbra-browser-") // not t.TempDir, which fails if a dying helper process still writes
	must(t, err)
	cmd, err := browser.Command(context.Background(), browser.Config{Program: program, Profile: profile, Address: address})
	must(t, err)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	t.Cleanup(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
		os.RemoveAll(profile)
	})
}

// Each browser, page and method is tried. With UMBRA_LARGE_TESTS set, all their combinations are, and timed.
// It runs beside no other test, since a page that is starved of processor time starts a new decoder.
func TestPagesChangePictureInEveryBrowser(t *testing.T) {
	usual := []string{"chromium/site/thinned", "chromium/program/encoded", "firefox-esr/site/encoded", "webkit/site/encoded"}
	for _, program := range []string{browser.Chromium, browser.Firefox, "webkit"} {
		for _, page := range []string{"program", "site"} {
			for _, method := range []string{"encoded", "thinned"} {
				name := program + "/" + page + "/" + method
				if slices.Contains(usual, name) || onQuietMachine {
					t.Run(name, func(t *testing.T) { changePictures(t, program, page, method) })
				}
			}
		}
	}
}

func changePictures(t *testing.T, program, page, method string) {
	t.Parallel()
	origin := startTwoPictures(t, method)
	var log *frameLog
	var address string
	if page == "program" {
		viewer := startViewer(t, origin.Link)
		log = newFrameLog(t, viewer.HTTP)
		address = httpapi.OwnerURL(serve(t, log), viewer.Token)
	} else {
		files := siteFor(t, origin.Link)
		switch program {
		case "webkit":
			files = files.WithScript(asIPhone)
		case browser.Firefox: // it gets no WebRTC connection on loopback
			files = files.WithScript(overBridge)
		}
		log = newFrameLog(t, serve(t, files))
		log.Handle("/datagrams", bridge(origin.Listen))
		address = serve(t, log)
	}
	if program == "webkit" {
		openWebKit(t, address)
	} else {
		openHeadless(t, program, address)
	}
	log.waitFor(t, "the full picture")
	down, up := log.change(t, "you chose to save data"), log.change(t, "the full picture")
	checkChange(t, "down", down, method)
	checkChange(t, "up", up, method)
	if first, last := down[0].Width, up[len(up)-1].Width; first != last {
		t.Errorf("the picture was %d pixels wide, and has come back with %d", first, last)
	}
}
