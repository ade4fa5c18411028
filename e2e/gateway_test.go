//go:build unix

package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// startNginx runs the recipe in the docs, with this test's addresses in it, and returns its own address.
func startNginx(t *testing.T, first, second *node) string {
	page, err := os.ReadFile("../docs/relay.md")
	must(t, err)
	_, recipe, _ := strings.Cut(string(page), "```nginx\n")
	recipe, _, _ = strings.Cut(recipe, "```")
	dir, addr := t.TempDir(), ownPort(t)
	recipe = strings.NewReplacer("/var/cache/nginx/umbra", dir+"/cache", "listen 80", "listen "+addr+" backlog=1024",
		"127.0.0.1:8081", first.hostOf(first.Gateway), "192.0.2.2:8081", second.hostOf(second.Gateway)).Replace(recipe)
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		recipe += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, dir)
	}
	config := filepath.Join(dir, "nginx.conf")
	must(t, os.WriteFile(config, fmt.Appendf(nil,
		"daemon off; master_process off; pid %s/pid; events { worker_connections 2048; } http { access_log off; %s }", dir, recipe), 0o644))
	start(t, exec.Command(need(t, "nginx"), "-e", "stderr", "-p", dir, "-c", config))
	eventually(t, "nginx to serve the playlist", func() bool {
		response, err := http.Get("http://" + addr + "/live.m3u8")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return "http://" + addr
}

// hlsCrowd is players that each fetch every segment, and what they all saw.
type hlsCrowd struct {
	t      *testing.T
	base   string
	client http.Client

	mu             sync.Mutex
	hashes         map[string][sha256.Size]byte
	requests, hits int
	slowest        time.Duration // between two new segments, for any player
}

func (c *hlsCrowd) get(path string) (body []byte, cached bool) {
	response, err := c.client.Get(c.base + "/" + path)
	if err != nil {
		c.t.Errorf("%s: %v", path, err)
		return nil, false
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		c.t.Errorf("%s: %s, %v", path, response.Status, err)
	}
	return body, response.Header.Get("X-Cache") == "HIT"
}

var gatewaySegment = regexp.MustCompile(`live/\w+-(\d+)\.m4s`)

// play fetches so many segments in a row.
func (c *hlsCrowd) play(segments int) {
	time.Sleep(rand.N(time.Second))
	next, lastAt := 0, time.Now()
	for deadline := time.Now().Add(patience + time.Duration(segments)*time.Second); segments > 0 && !c.t.Failed(); wait.For(c.t.Context(), time.Second) {
		playlist, _ := c.get("live.m3u8")
		listed := gatewaySegment.FindAllStringSubmatch(string(playlist), -1)
		for i, match := range listed {
			number, _ := strconv.Atoi(match[1])
			if number < next || next == 0 && i < len(listed)-1 {
				continue
			} else if next != 0 && number != next {
				c.t.Errorf("a player went from segment %d to %d", next-1, number)
			}
			body, cached := c.get(match[0])
			c.note(match[0], body, cached, time.Since(lastAt))
			next, segments, lastAt = number+1, segments-1, time.Now()
		}
		if time.Now().After(deadline) {
			c.t.Errorf("a player still lacks %d segments", segments)
		}
	}
}

func (c *hlsCrowd) note(name string, body []byte, cached bool, waited time.Duration) {
	hash := sha256.Sum256(body)
	c.mu.Lock()
	defer c.mu.Unlock()
	if other, ok := c.hashes[name]; ok && other != hash {
		c.t.Errorf("%s came with two contents", name)
	}
	c.hashes[name], c.slowest = hash, max(c.slowest, waited)
	if c.requests++; cached {
		c.hits++
	}
}

// With UMBRA_LARGE_TESTS set, the stream has its full rate, which makes 1 Gbps of traffic, and lasts a minute.
// It runs alone, since a player that this process leaves without processor time for some seconds misses a segment.
func TestFiveHundredPlayersOutlastAGatewayBehindNginx(t *testing.T) {
	const players = 500
	seconds, settings := 10, []string{"-s", "160x90", "-b:v", "50k", "-maxrate", "50k", "-b:a", "16k"}
	if os.Getenv("UMBRA_LARGE_TESTS") != "" {
		seconds, settings = 60, nil
	}
	origin := startOrigin(t)
	publish(t, origin.RTMPURL, settings...)
	var gateways []*node
	for range 2 { // the second starts later
		gateways = append(gateways, startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort)))
		gateways[len(gateways)-1].waitState("live")
	}
	crowd := &hlsCrowd{t: t, base: startNginx(t, gateways[0], gateways[1]), hashes: map[string][sha256.Size]byte{}}
	crowd.client = http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: players}}
	defer crowd.client.CloseIdleConnections()

	var playing sync.WaitGroup
	for range players {
		playing.Go(func() { crowd.play(seconds) })
	}
	playing.Go(func() { // and a real one
		out, err := mediatest.Command(t, fmt.Sprintf("-i %s/live.m3u8 -frames:v %d %s", crowd.base, 30*seconds, mediatest.HashOutput)).CombinedOutput()
		if pictures := len(mediatest.Hashes(string(out))); err != nil || pictures != 30*seconds {
			t.Errorf("ffmpeg decoded %d pictures: %v\n%.2000s", pictures, err, regexp.MustCompile(`(?m)^(0,|#).*\n`).ReplaceAll(out, nil))
		}
	})
	time.Sleep(time.Duration(seconds) * time.Second / 3)
	gateways[0].kill()
	playing.Wait()
	share := float64(crowd.hits) / float64(crowd.requests)
	t.Logf("%.2f%% of %d segment requests hit the cache. The longest wait for a segment was %v.", 100*share, crowd.requests, crowd.slowest)
	if share <= 0.99 {
		t.Error("over 99% should hit it")
	}
}

// A restart makes the segments' numbers leap, and the playlist begin anew.
func TestAnotherSitesPlayerFollowsAGatewayThroughARestartOfTheOrigin(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	publish(t, origin.RTMPURL)
	gateway := startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort))
	eventually(t, "a playlist", func() bool {
		response, err := http.Get(gateway.Gateway)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	p := openBrowser(t)
	p.visit(serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><video muted autoplay></video><script src="%s/assets/vendor/hls.light.min.js"></script>
			<script>var video = document.querySelector("video"), hls = new Hls(); hls.loadSource(%q); hls.attachMedia(video)</script>`, gateway.HTTP, gateway.Gateway)
	})))
	playsAt := func(height int) {
		t.Helper()
		eventually(t, fmt.Sprint("a picture of height ", height), func() bool { return eval[int](p, "video.videoHeight") == height })
		frames := func() int { return eval[int](p, "video.getVideoPlaybackQuality().totalVideoFrames") }
		from := frames()
		eventually(t, "it to go on", func() bool { return frames() > from+90 })
	}
	playsAt(360)
	publish(t, origin.restart().RTMPURL, "-s", "320x180")
	playsAt(180)
}

// The backup takes over between two keyframes that are 8 s apart.
func TestAGatewaysPlayerLosesNoFrameAtATakeover(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	gateway := startNode(t, nodeCommand(t, "relay", first.Link, "--gateway", anyPort))
	publishToBoth(t, first.RTMPURL, backup.RTMPURL, "-g", "240")
	eventually(t, "a playlist, and the backup to be ready", func() bool {
		response, err := http.Get(gateway.Gateway)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK && first.pair().Ready && backup.pair().Ready
	})
	recording := filepath.Join(t.TempDir(), "show.gray")
	start(t, exec.Command(need(t, "ffmpeg"), strings.Fields(fmt.Sprintf("-nostdin -loglevel error -i %s %s -flush_packets 1 %s", gateway.Gateway, clockBars, recording))...))
	recorded := func(until time.Time) (problem string) {
		eventually(t, "the recording to go on", func() bool {
			bars, _ := os.ReadFile(recording)
			problem = eachFrameOnce(bars, until)
			return problem != endsEarly
		})
		return problem
	}
	recorded(time.Now())
	first.kill()
	if problem := recorded(time.Now().Add(10 * time.Second)); problem != "" {
		t.Error(problem)
	}
}

// ffmpeg drops an HLS segment that begins before the last one did, at a gateway and in the replay.
func TestTimestampsRiseWhenAnOriginWithALowerOffsetTakesOver(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	played := arrivals(t, startViewer(t, first.Link))
	starts := func() (all []media.Ticks) {
		for _, a := range played() {
			if c, err := media.Parse(a.data); err == nil {
				all = append(all, c.Video[0].DTS)
			}
		}
		return all
	}
	awaitChunks := func(n int) {
		n += len(starts())
		eventually(t, "more chunks", func() bool { return len(starts()) >= n })
	}
	first.waitActing(true)
	backup.waitActing(false)
	first.signal(syscall.SIGSTOP) // the encoder queues for it meanwhile, so its offset is higher by those seconds
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	awaitChunks(3)
	first.signal(syscall.SIGCONT)
	backup.waitActing(false)
	first.waitActing(true)
	awaitChunks(3)
	first.kill()
	backup.waitActing(true)
	awaitChunks(4)
	all := starts()
	for i := 1; i < len(all); i++ {
		if back := all[i-1] - all[i]; back > media.Second/2 {
			t.Errorf("chunk %d of %d begins %v before the last", i, len(all), back.Duration())
		}
	}
}
