package archive_test

import (
	"crypto/sha256"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/net/invite"
)

// walled drops what comes from the ports beyond its wall, and sends late.
type walled struct {
	net.PacketConn
	beyond *sync.Map
	delay  func() time.Duration
}

func (w walled) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := w.PacketConn.ReadFrom(p)
		if err != nil {
			return n, from, err
		}
		if _, cut := w.beyond.Load(from.(*net.UDPAddr).Port); !cut {
			return n, from, nil
		}
	}
}

func (w walled) WriteTo(p []byte, to net.Addr) (int, error) {
	data := append([]byte{}, p...)
	time.AfterFunc(w.delay(), func() { w.PacketConn.WriteTo(data, to) })
	return len(p), nil
}

// slowTick lets a swarm of dozens run beside other tests.
const slowTick = 5 * tick

func newSlowSwarm(t *testing.T) *swarm {
	s := newSwarm(t, 0)
	s.origin.stop()
	s.origin.cfg.Tick = slowTick
	s.origin.start()
	return s
}

// The keepers that answer first are many and agree with each other. Those with the correction are slower.
func TestANameGivesTheCorrectionThatOnlyTheLinksOtherKeepersHave(t *testing.T) {
	const many = 33 // more than a client learns from its first answer
	a := adder{newSlowSwarm(t), t.TempDir() + "/receipt"}
	var nearSide, farSide sync.Map
	var longLine atomic.Int64
	nearDelay := func() time.Duration { return time.Duration(longLine.Load()) }
	farDelay := func() time.Duration { return nearDelay()*3/2 + 20*time.Millisecond }
	for range 3 {
		a.addKeeper(func(h *host) {
			h.cfg.Tick = slowTick
			h.wrap = func(c net.PacketConn) net.PacketConn { return walled{c, &nearSide, farDelay} }
		})
	}
	far, dir := a.keepers, t.TempDir()
	a.run(a.write(dir, "wrong", longAgo))
	for range many {
		a.addKeeper(func(h *host) {
			h.cfg.KeepBytes, h.cfg.Tick = 1<<20, slowTick
			h.wrap = func(c net.PacketConn) net.PacketConn { return walled{c, &farSide, nearDelay} }
		})
	}
	near := a.keepers[len(far):]
	a.awaitKeepers(len(a.keepers))
	link := a.link
	for _, h := range []*host{near[0], far[0], near[1]} {
		link.Keepers = append(link.Keepers, invite.AddressOf(h.addr.AddrPort()))
	}
	for _, h := range near {
		a.await("it has the first version", func() bool { return h.peer.Status().Items == 1 })
	}
	for _, h := range append(far[:len(far):len(far)], a.origin) {
		farSide.Store(h.addr.Port, true)
	}
	for _, h := range near {
		nearSide.Store(h.addr.Port, true)
	}
	a.run(a.write(dir, string(noise(2<<20)), longAgo)) // only the far keepers have room for it
	right, _ := a.event(frame)
	a.origin.stop()
	a.await("the near side has forgotten the far one", func() bool { return near[0].peer.Status().Keepers == many })
	time.Sleep(12 * slowTick) // and has heard no news for long
	// On a satellite line, finding the first version takes all the time that a search usually has.
	for _, delay := range []time.Duration{0, 600 * time.Millisecond} {
		longLine.Store(int64(delay))
		caller, err := archive.Dial(t.Context(), link, nil, "")
		must(t, err)
		defer caller.Close()
		items, err := client.List(t.Context(), caller, catalogue.Filter{Wanted: []string{frame}})
		if must(t, err); fmt.Sprintf("%x", items[0].Hash) != right.SHA256 || items[1].Hash != sha256.Sum256([]byte("wrong")) {
			t.Errorf("with a delay of %v it gave %d versions, and not the correction first", delay, len(items))
		}
	}
}
