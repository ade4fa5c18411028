//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"umbra/lab/browser"
	"umbra/lab/clockstream"
	"umbra/lab/netmodel"
	"umbra/lab/procs"
)

const (
	// settling is how long after the tap the picture's lag and the browser's cost begin to count.
	settling = 10 * time.Second
	// reportEvery is how often a long trial prints its figures.
	reportEvery = 5 * time.Minute
)

// probe runs in the page, and posts a sample each second. Times count from the navigation, which is the tap.
const probe = `
if (!%t) localStorage.setItem("umbra-relay", "off");
const listen = Object.getOwnPropertyDescriptor(Worker.prototype, "onmessage").set;
if (!%t) Object.defineProperty(Worker.prototype, "onmessage", {set(take) { listen.call(this, (e) => e.data.kind === "segment" || take(e)) }});
const video = document.querySelector("video"), sample = {stalls: 0, chunks: 0, bytes: 0};
addEventListener("umbra-status", ({detail}) => {
	sample.loadedMs ??= performance.getEntriesByType("resource").find(({name}) => name.endsWith(".bin")).responseEnd;
	sample.startedMs ??= performance.now();
	if (detail.parent) sample.placedMs ??= performance.now();
	Object.assign(sample, {depth: detail.depth, children: detail.children.length, gaps: detail.counters.gaps, heap: detail.memory.heap_bytes, webAssembly: detail.memory.webassembly_bytes});
	Object.assign(sample, {busy: detail.relaying?.busy, copies: detail.relaying?.most_copies, relayed: detail.relaying?.relayed_bytes, sent: detail.counters.sent_bytes, nodeLagS: detail.lag_s, slots: detail.slots, uploadMbps: detail.upload_mbps});
});
for (const picture of ["umbra-played", "umbra-played-small"]) addEventListener(picture, ({detail}) => {
	if (detail.bytes) Object.assign(sample, {playedMs: sample.playedMs ?? performance.now(), chunks: sample.chunks + 1, bytes: sample.bytes + detail.bytes.length});
});
video.addEventListener("waiting", () => sample.movingMs && sample.stalls++);
video.requestVideoFrameCallback(function look(_, frame) {
	if (frame.presentedFrames < 2 || video.paused) return video.requestVideoFrameCallback(look);
	sample.movingMs = performance.now();
	const files = performance.getEntries().filter(({name}) => !/sample|added-/.test(name));
	sample.siteBytes = files.reduce((sum, {encodedBodySize = 0}) => sum + encodedBodySize, 0);
	sample.reloaded = files.some(({type}) => type === "reload");
});
setInterval(() => fetch("sample", {method: "POST", body: JSON.stringify({...sample, atMs: performance.now(), lagMs: %s})}), 1037);`

type sample struct {
	AtMS, LoadedMS, StartedMS, PlacedMS, PlayedMS, MovingMS, LagMS float64
	Heap, WebAssembly                                              int64
	Depth, Children, Gaps, Stalls, Chunks, Bytes, SiteBytes        int
	Slots, Copies, Relayed, Sent                                   int
	Busy, NodeLagS, UploadMbps                                     float64
	Reloaded                                                       bool
}

type result struct {
	tapS  float64
	lagsS []float64
}

// serveSite serves the page from a host of its own, by HTTP/2 over TLS unless the browser is Firefox, which cannot be told to trust it.
func (w *world) serveSite(samples chan<- sample) *httptest.Server {
	mux := http.NewServeMux()
	files := w.files
	if *wifi != "" {
		files = files.WithScript(browser.Phone{Connection: map[string]string{"told": "wifi"}[*wifi], Answer: "yes"}.Script())
	}
	mux.Handle("/", files.WithScript(fmt.Sprintf(probe, *children > 0, *decode, clockstream.LagScript)))
	mux.HandleFunc("POST /sample", func(_ http.ResponseWriter, r *http.Request) {
		var s sample
		if json.NewDecoder(r.Body).Decode(&s) == nil {
			select {
			case samples <- s:
			default:
			}
		}
	})
	h, server := w.addHostAt(2**webRTT-*rtt, netmodel.Open, 1000, 1000), &httptest.Server{Config: &http.Server{Handler: mux}, EnableHTTP2: true}
	check(h.Do(func() (err error) {
		server.Listener, err = net.Listen("tcp", h.ip+":8443")
		return err
	}))
	if *program == browser.Chromium {
		server.StartTLS()
	} else {
		server.Start()
	}
	return server
}

// trial opens the page in a new browser, at a random moment of a chunk.
func (w *world) trial(ctx context.Context, number int) result {
	ctx, end := context.WithCancel(ctx)
	defer end()
	samples := make(chan sample, 8)
	server := w.serveSite(samples)
	h := w.addHost(netmodel.ConeNAT, 20, *download)
	defer os.RemoveAll(h.folder)
	address := server.URL
	if *replay {
		address += "/?replay"
	}
	waiting := filepath.Join(h.folder, "tap.html")
	check(os.WriteFile(waiting, fmt.Appendf(nil, "<script>setTimeout(() => location = %q, %d)</script>", address, 3000+rand.N(1000)), 0o644))
	cmd, err := browser.Command(ctx, browser.Config{Program: *program, Profile: h.folder, Address: "file://" + waiting, Phone: *phone})
	check(err)
	var used memory
	if *program == browser.Chromium {
		// Chromium would cache nothing from a host whose certificate it merely ignores.
		key := sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
		cmd.Args = append(cmd.Args, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(key[:]))
		used.tools = attachDevTools(cmd)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(h.Start(cmd))
	defer syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)

	var r result
	var slowed sync.Once
	var s, from sample
	var busyBefore time.Duration
	for s.AtMS < hold.Seconds()*1000 {
		select {
		case s = <-samples:
		case <-time.After(time.Minute):
			check(fmt.Errorf("the page of trial %d is silent", number))
		}
		if *speed < 1 && s.AtMS >= slowFrom.Seconds()*1000 {
			slowed.Do(func() { go browser.Slow(ctx, *speed, cmd.Process.Pid) })
		}
		if *speed < 1 {
			fmt.Printf("  at %.0f s: busy %.2f, time for %d copies, upload %.1f Mbps, %d slots, %d children, %.1f MB relayed, lag %.1f s, %d gaps\n", s.AtMS/1000, s.Busy, s.Copies, s.UploadMbps, s.Slots, s.Children, float64(s.Relayed)/1e6, s.NodeLagS, s.Gaps)
		}
		if s.AtMS < settling.Seconds()*1000 {
			continue
		}
		if from.AtMS == 0 {
			go w.keepChildren(ctx)
		}
		if *decode && !*replay {
			r.lagsS = append(r.lagsS, s.LagMS/1000)
		}
		if *hold >= time.Minute {
			used.read(cmd.Process.Pid, s)
		}
		// With children, the first stretch holds the time in which they join, so a long trial's later ones count.
		if stretch := s.AtMS - from.AtMS; from.AtMS == 0 || stretch > min(reportEvery, *hold/2).Seconds()*1000 || s.AtMS >= hold.Seconds()*1000 {
			busy, _ := procs.Usage(procs.Groups()[cmd.Process.Pid]...)
			if from.AtMS > 0 && stretch > 5000 {
				fmt.Printf("  to %.0f s: %.3f cores, node busy %.2f, %d children, %.2f Mbps sent%s\n",
					s.AtMS/1000, (busy-busyBefore).Seconds()*1000/stretch, s.Busy, s.Children, float64(s.Sent-from.Sent)/125/stretch, used.report())
			}
			from, busyBefore = s, busy
		}
	}
	if s.Reloaded {
		check(fmt.Errorf("the page of trial %d has reloaded itself, so its times do not count from the tap", number))
	}
	r.tapS = s.MovingMS / 1000
	if r.tapS == 0 {
		r.tapS = math.Inf(1)
	}
	fmt.Printf("trial %d: %d kB, loaded %.2f s, started %.2f s, parent %.2f s, first chunk %.2f s, moving %.2f s; depth %d, %d gaps, %d stalls, %d kB a chunk; lag %s\n",
		number, s.SiteBytes/1000, s.LoadedMS/1000, s.StartedMS/1000, s.PlacedMS/1000, s.PlayedMS/1000, r.tapS, s.Depth, s.Gaps, s.Stalls, s.Bytes/max(s.Chunks, 1)/1000, spread(r.lagsS))
	return r
}
