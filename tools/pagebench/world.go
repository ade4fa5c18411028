//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/launch"
	"umbra/internal/app/site"
	"umbra/lab/clockstream"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

const (
	oneSlot    = "3.5Mbps"
	threeSlots = "9Mbps"
	noSlot     = "100kbps"
	// fullRate adds noise, so that the encoder sends 2 Mbps. Filler would not do, as the origin removes it.
	fullRate = "-vf scale=640:360:flags=neighbor,setsar=1,format=yuv420p,noise=c0s=30:c0f=t -threads 1 -preset ultrafast"
)

// world is a live broadcast and its page.
type world struct {
	sw    *fabric.Switch
	hosts int
	link  string
	files site.Files
}

type host struct {
	*fabric.Host
	ip, folder string
}

func newWorld(ctx context.Context) *world {
	began := time.Now()
	sw, err := fabric.NewSwitch(fabric.Config{Now: func() time.Duration { return time.Since(began) }, Shards: 1, KindOf: func(byte) fabric.Kind { return fabric.Control }})
	check(err)
	w := &world{sw: sw}
	h := w.addHost(netmodel.Open, 100, 100)
	onAir, endShow := context.WithCancel(ctx)
	context.AfterFunc(ctx, endShow)
	upload := oneSlot
	if *replay {
		upload = "60Mbps"
	}
	origin := w.start(onAir, h, "origin", "--advertise", h.ip+":7400", "--rtmp", launch.AnyPort, "--upload", upload)
	w.link = origin.Link
	if *replay {
		var keepers []string
		for range 4 {
			keeper := w.addHost(netmodel.Open, 10, 100)
			w.start(ctx, keeper, "keep", origin.Link, "--keep", "1GB")
			keepers = append(keepers, keeper.ip+":7400")
		}
		w.link += "/keepers/" + strings.Join(keepers, ",")
	}

	encoder := exec.CommandContext(ctx, "ffmpeg", strings.Fields(strings.Join([]string{clockstream.Input, clockstream.Encoding, fullRate, "-f flv", origin.RTMPURL}, " "))...)
	frames, err := encoder.StdinPipe()
	check(err)
	check(h.Start(encoder))
	go clockstream.Write(frames)

	write := exec.CommandContext(ctx, *umbra, "site", w.link, "--out", h.folder+"/site")
	write.Stdout, write.Stderr = os.Stdout, os.Stderr
	check(fabric.Run(write))
	w.files, err = site.Read(os.DirFS(h.folder+"/site"), ".")
	check(err)
	if *replay {
		time.Sleep(*hold + settling)
		endShow()
	}
	if *children > 0 || *replay {
		return w
	}
	// The first relay feeds two leaves and the second, below which all the room is.
	for _, limit := range []string{threeSlots, noSlot, noSlot, threeSlots} {
		w.start(ctx, w.addHost(netmodel.Open, 20, 100), "watch", w.link, "--max-upload", limit)
		time.Sleep(4 * time.Second) // to play and to measure its upload
	}
	return w
}

func (w *world) addHost(nat netmodel.Filter, uploadMbps, downloadMbps float64) host {
	return w.addHostAt(*rtt, nat, uploadMbps, downloadMbps)
}

// addHostAt adds a host with its own round trip. That of a pair is the mean of the two hosts'.
func (w *world) addHostAt(rtt time.Duration, nat netmodel.Filter, uploadMbps, downloadMbps float64) host {
	w.hosts++
	line := fabric.Line{
		Host: w.hosts, Address: fabric.AddressOf(w.hosts, 0), UploadMbps: uploadMbps, DownloadMbps: downloadMbps, Seed: uint64(w.hosts),
		Quality: netmodel.Quality{RTT: rtt, Loss: *loss, Queue: 200 * time.Millisecond}, Access: netmodel.Access{NAT: nat},
	}
	h, err := w.sw.AddHost(line)
	check(err)
	folder, err := os.MkdirTemp(fabric.Scratch, "")
	check(err)
	return host{h, line.Address.IP().String(), folder}
}

// start runs umbra until ctx ends.
func (w *world) start(ctx context.Context, h host, role string, args ...string) (ready daemon.Ready) {
	cmd := launch.Host{Program: *umbra, Home: h.folder, ID: h.ip}.Node(ctx, h.folder, role, append(args, "--listen", ":7400", "--no-portmap")...)
	events, err := cmd.StdoutPipe()
	check(err)
	check(h.Start(cmd))
	if err := json.NewDecoder(events).Decode(&ready); err != nil {
		check(fmt.Errorf("umbra %s did not start: %w", role, err))
	}
	go cmd.Wait()
	return ready
}

// keepChildren runs programs that need a parent, and replaces one each minute, until ctx ends.
func (w *world) keepChildren(ctx context.Context) {
	hosts, stops := make([]host, *children), make([]func(), *children)
	for turn := 0; *children > 0 && ctx.Err() == nil; turn++ {
		i := turn % *children
		if turn < *children {
			hosts[i] = w.addHost(netmodel.ConeNAT, 5, 50)
		} else {
			time.Sleep(time.Minute)
			stops[i]()
			time.Sleep(time.Second)
		}
		if ctx.Err() == nil {
			var life context.Context
			life, stops[i] = context.WithCancel(ctx)
			w.start(life, hosts[i], "watch", w.link, "--max-upload", noSlot)
		}
	}
}
