//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/app/launch"
	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/net/socket"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
	"umbra/lab/director"
	"umbra/lab/scenario"
)

const (
	streamRate = 2 * unit.Mbps
	oneSlot    = 3300 * unit.Kbps
	// settleFor lets the relay take the origin's one slot, and find that it can be reached.
	settleFor = 4 * time.Second
)

// show returns the lab's stream, of which 30% is keyframes.
func show() *scenario.Scenario {
	const day = 24 * 60 * 60 // the source does not recognise chunks beyond its duration
	stream := scenario.Stream{Mbps: streamRate.InMbps(), SizeJitter: 0.15, KeyframeShare: 0.3}
	return &scenario.Scenario{Duration: day, Stream: stream}
}

// signed takes the headers of the origin's chunks.
type signed chan chunk.Header

func (signed) State(playout.State)   {}
func (signed) Gap(_, _ uint64)       {}
func (s signed) Play(c *chunk.Chunk) { s <- c.Header }

// runPeer runs a node on a new socket until ctx ends.
func runPeer(ctx context.Context, listen string, cfg peer.Config) (*peer.Peer, netip.AddrPort) {
	var err error
	cfg.Socket, err = socket.Listen(listen)
	check(err)
	_, cfg.Key, err = ed25519.GenerateKey(nil)
	check(err)
	cfg.Wall = func(t time.Time) time.Time { return t }
	p, err := peer.New(cfg)
	check(err)
	go p.Run(ctx)
	p.Status() // the first turn
	return p, cfg.Socket.Addr()
}

// runOrigin runs an origin with one slot until ctx ends, and prints its link. That names the relay as its entry peer.
func runOrigin(ctx context.Context) {
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	config := tree.OriginConfig{Key: key, Rate: streamRate, Began: unit.Instant(time.Now().UnixNano()), Reserve: func(uint64) {}}
	config.Upload, config.Origins = oneSlot, []netip.AddrPort{addressFor(invite.UsualPort + 1)}
	sink := make(signed, 16)
	origin, addr := runPeer(ctx, config.Origins[0].String(), peer.Config{Broadcast: public, Sink: sink, Origin: &failover.BroadcasterConfig{OriginConfig: config}})
	fmt.Println(invite.Link{Key: public, Origins: []invite.Address{invite.AddressOf(addr)}, Entries: []invite.Address{invite.AddressOf(addressFor(invite.UsualPort))}})
	go shrink(origin, sink)
	encode(ctx, origin)
}

// addressFor returns one with a free port on loopback. On a real address the port is fixed, so that a firewall can name it.
func addressFor(fixed uint16) netip.AddrPort {
	addr := netip.MustParseAddr(*host)
	if !addr.IsLoopback() {
		return netip.AddrPortFrom(addr, fixed)
	}
	s, err := socket.Listen(net.JoinHostPort(*host, "0"))
	check(err)
	defer s.Close()
	return s.Addr()
}

// startOrigin runs the origin in a process of its own, where the children cannot hold it up.
func startOrigin(ctx context.Context) invite.Link {
	self, err := os.Executable()
	check(err)
	cmd := exec.CommandContext(ctx, self, append([]string{"-origin"}, os.Args[1:]...)...)
	output, err := cmd.StdoutPipe()
	check(err)
	_, err = launch.Start(cmd)
	check(err)
	var text string
	_, err = fmt.Fscan(output, &text)
	check(err)
	link, err := invite.Parse(text)
	check(err)
	return link
}

// relay is the process that is measured.
type relay struct {
	pid  int
	http string
	stop func()
}

// uploadMbps returns the least of the relay's line and what it thinks that its processor can send.
func (r relay) uploadMbps() float64 {
	var status httpapi.Status
	response, err := http.Get(r.http + "/status")
	check(err)
	defer response.Body.Close()
	check(json.NewDecoder(response.Body).Decode(&status))
	return status.UploadMbps
}

// startBroadcast starts the origin and the relay.
func startBroadcast(ctx context.Context) (invite.Link, relay) {
	onItsCores := setCoresAside(*cores)
	link := startOrigin(ctx)
	folder, err := os.MkdirTemp("", "relaybench")
	check(err)
	cmd := launch.Host{Program: *umbra, Home: folder}.Node(ctx, folder, "relay", link.String(), "--upload", *upload, "--no-portmap", "--listen", link.Entries[0].String())
	cmd.Stderr = os.Stderr
	process, ready, err := launch.StartNode(ctx, onItsCores(cmd))
	check(err)
	wait.For(ctx, settleFor)
	return link, relay{cmd.Process.Pid, ready.HTTP, func() {
		process.Kill()
		os.RemoveAll(folder)
	}}
}

func encode(ctx context.Context, origin *peer.Peer) {
	source, began := director.NewSource(show()), time.Now()
	for index := 0; ; index++ {
		pieces := source.Pieces(index)
		for i, piece := range pieces {
			if !wait.For(ctx, time.Until(began.Add(piece.At))) {
				return
			}
			origin.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
				if i == 0 {
					node.Feed.BeginChunk(now, true)
				}
				if node.Feed.Write(now, piece.Bytes); i == len(pieces)-1 {
					node.Feed.EndChunk(now)
				}
			})
		}
	}
}
