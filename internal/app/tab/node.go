//go:build js

package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"strconv"
	"syscall/js"
	"time"

	"umbra/internal/base/clock"
	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/transport"
	"umbra/internal/net/webrtc/carrier"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/internal/tuning"
)

// A joiner is told within 5 s that it must wait. That leaves usualLoad for the page to load, and a longer time counts
// as waiting, up to mostCounted, so that the node still has a second in which to find a place.
const usualLoad, mostCounted = 1500 * time.Millisecond, tuning.QueuedAfter - time.Second

// node drives a pictures.Viewer with the browser's connections and timer, as package peer does with a socket.
type node struct {
	key       ed25519.PrivateKey
	broadcast identity.Key
	viewer    *pictures.Viewer
	carrier   *carrier.Carrier
	endpoint  *transport.Endpoint
	output    *output
	parent    identity.ID // as the page was last told
	wish      int         // the page's number for the second that it last asked for
	notes     []byte      // likewise

	clock *clock.Clock
	armed unit.Instant // when the timer rings; zero once it has
	timer js.Value
	ring  js.Func

	line     line
	relaying relaying
	limit    unit.Rate // as last given to the viewer
}

func newNode(broadcast ed25519.PublicKey, start js.Value) *node {
	key, before := recallEarlier(start.Get("left"))
	self, _ := identity.Of(key.Public().(ed25519.PublicKey)) // a key that comes from a seed is valid
	n := &node{key: key, broadcast: identity.Key(broadcast), output: new(output), limit: tuning.WatchingUpload}
	n.clock = clock.New(func(t time.Time) time.Time { return t })
	n.carrier = carrier.New(start.Get("links"), n.receive)
	n.endpoint = transport.NewEndpoint(key, broadcast, n.carrier)
	n.ring = callback(func() { n.turn(func(unit.Instant) { n.armed = 0 }) })

	n.relaying.facts.Device, n.relaying.page.Memory = deviceOf(start.Get("device")), memoryOf(start.Get("consent"))
	cfg := tree.ViewerConfig{ShowsNotes: true, Past: n.pastConfig(), OnlyReplays: start.Get("onlyReplays").Truthy(), Phone: n.relaying.facts.Phone, Config: tree.Config{
		Self: self, Broadcast: wire.TagOf(broadcast), Verifier: chunk.NewVerifier(broadcast), MaxUpload: n.limit, Carrier: n.carrier,
		Origins: addresses(start.Get("origins")),
	}}
	cfg.Device = wire.Devices{Browsers: 1}
	if cfg.Phone {
		cfg.Device = wire.Devices{Phones: 1}
		n.carrier.FeedByChannel()
	}
	cfg.Played, _ = strconv.ParseUint(start.Get("played").String(), 10, 64) // zero unless the page was reloaded
	cfg.Waited = min(max(time.Duration(start.Get("loadedMs").Int())*time.Millisecond-usualLoad, 0), mostCounted)
	rand.Read(cfg.Seed[:])
	n.viewer = pictures.NewViewer(n.clock.Peek(), pictures.ViewerConfig{ViewerConfig: cfg, Small: sink{n.output, chunk.Small}}, struct {
		*transport.Endpoint
		playout.Sink
	}{n.endpoint, sink{n.output, chunk.Full}})
	n.line = line{download: unit.Rate(start.Get("downloadBps").Float()), savesData: start.Get("device").Get("smallOnly").Bool()}
	// The page is connected to one entry peer already, so that is asked first.
	entries := addresses(start.Get("entries"))
	if i := slices.IndexFunc(entries, func(a netip.AddrPort) bool { return a.String() == start.Get("first").String() }); i >= 0 {
		n.viewer.AddEntries(entries[i : i+1])
	}
	n.viewer.AddEntries(entries)
	if before.resumption != nil {
		n.viewer.Resume(n.clock.Peek(), before.resumption, before.away)
	}
	return n
}

func addresses(list js.Value) (addrs []netip.AddrPort) {
	for i := range list.Length() {
		if addr, err := netip.ParseAddrPort(list.Index(i).String()); err == nil && addr.Addr().Zone() == "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// turn runs one event and then the viewer, sends what that queued, and sets the timer.
func (n *node) turn(event func(now unit.Instant)) {
	now, slept := n.clock.Read(time.Now())
	if slept {
		n.armed = 0
		n.viewer.Woke(now)
	}
	event(now)
	n.viewer.SaveData(now, n.line.wantsSmall(now, n.viewer))
	n.limitUpload(now)
	n.relaying.decide(now, n.viewer, n.carrier.CanRelay()) // before anything more is sent, since the event may have told of another network
	next := n.viewer.Advance(now)
	notes := n.viewer.Full.Notes()
	if !bytes.Equal(notes, n.notes) {
		n.output.changed, n.notes = true, notes
		n.relaying.heed(notes)
		n.relaying.decide(now, n.viewer, n.carrier.CanRelay())
		next = n.viewer.Advance(now)
	}
	n.carrier.Flush()
	// A timer that rings too early costs less than setting it again for each datagram.
	if n.armed == 0 || next < n.armed {
		n.armed = next
		wait := min(next.Sub(n.clock.Peek()), time.Hour) + time.Millisecond - 1
		worker.Call("clearTimeout", n.timer)
		n.timer = worker.Call("setTimeout", n.ring, wait.Milliseconds())
	}
	if parent := n.viewer.Parent(); n.output.changed || parent != n.parent {
		n.output.changed, n.parent = false, parent
		n.postStatus(now)
		n.postResumption(now)
	}
	n.relaying.busy += n.clock.Peek().Sub(now)
}

func (n *node) receive(batch []datagram.Datagram) {
	n.turn(func(now unit.Instant) {
		arrived := time.Now()
		for _, d := range batch {
			n.endpoint.Receive(arrived, d, func(p *wire.Packet) { n.viewer.Receive(now, p) })
		}
	})
}

// obey carries out a message from the page.
func (n *node) obey(message js.Value) {
	switch message.Get("kind").String() {
	case "device":
		n.relaying.facts.Device = deviceOf(message.Get("device"))
		n.line.savesData = message.Get("device").Get("smallOnly").Bool()
		n.report()
	case "answer":
		n.relaying.page.Answer(message.Get("yes").Bool())
		n.report()
	case "other-tabs":
		n.relaying.page.Share(memoryOf(message.Get("consent")))
		n.report()
	case "restart":
		n.output.restart()
		if message.Get("recent").Truthy() {
			n.output.showRecent(n.viewer.Full.HasLentSlot(n.clock.Peek()))
		}
	case "past":
		n.output.showPast(message)
	case "look-back", "fetch", "loaded", "hold":
		n.turn(func(now unit.Instant) { n.obeyPast(now, message) })
	case "quit":
		// A page that is closing cannot wait for its children to move, so it skips to the end of that wait. Its parent can then give them its slot.
		n.turn(n.viewer.Quit)
		n.viewer.Advance(n.clock.Peek().Add(tuning.HandOverTime))
		n.carrier.Flush()
	}
}

// limitUpload follows the stream's rate, and what the carrier has learnt about the browser and its line.
func (n *node) limitUpload(now unit.Instant) {
	limit := tuning.WatchingUpload
	if n.carrier.CanFeed() && n.carrier.Carries(n.viewer.Full.Rate()) {
		limit = 0
	}
	if limit != n.limit {
		n.limit = limit
		n.viewer.SetMaxUpload(now, limit)
	}
}

// report measures the processor, and tells the page the status.
func (n *node) report() {
	n.turn(func(now unit.Instant) {
		n.relaying.measure(now, n.viewer)
		n.output.changed = true
	})
}
