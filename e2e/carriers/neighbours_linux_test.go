package carriers

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"umbra/internal/base/lacking"
	"umbra/lab/netmodel"
)

// transfer runs the kernel's own TCP between two hosts, with the given congestion control, and counts the bytes that arrive.
func (w *world) transfer(from, to *peer, congestion string) *atomic.Int64 {
	var listener net.Listener
	must(w.t, to.host.Do(func() (err error) {
		listener, err = net.Listen("tcp4", ":9000")
		return err
	}))
	defer listener.Close()
	var refused error
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			refused = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)
		})
	}}
	var out net.Conn
	must(w.t, from.host.Do(func() (err error) {
		out, err = dialer.Dial("tcp4", netip.AddrPortFrom(to.addr().Addr(), 9000).String())
		return err
	}))
	context.AfterFunc(w.ctx, func() { out.Close() })
	if refused != nil {
		lacking.Skip(w.t, "this kernel has no %s: %v", congestion, refused)
	}
	in, err := listener.Accept()
	must(w.t, err)
	context.AfterFunc(w.ctx, func() { in.Close() })
	arrived := new(atomic.Int64)
	w.running.Go(func() {
		for block := make([]byte, 64<<10); w.ctx.Err() == nil; {
			out.Write(block)
		}
	})
	w.running.Go(func() {
		for n, err := int64(0), error(nil); err == nil; arrived.Add(n) {
			n, err = io.CopyN(io.Discard, in, 16<<10)
		}
	})
	return arrived
}

func TestARelayLeavesALineWithCoDelToAnUpload(t *testing.T) {
	t.Parallel()
	const lineMbps, measureFor = 10, 15 * time.Second
	for _, congestion := range []string{"cubic", "bbr"} {
		t.Run(congestion, func(t *testing.T) {
			w := newWorld(t, oneSlot)
			relay := w.startViewer("relay", line{uploadMbps: lineMbps, rtt: 40 * time.Millisecond, shaper: netmodel.Shaper{CoDel: true}})
			relay.playsUnder(w.origin).hasSlot()
			var leaves []*peer
			for i := range 3 {
				leaves = append(leaves, w.startViewer(fmt.Sprint("leaf ", i), line{uploadMbps: noSlot}))
			}
			for _, leaf := range leaves {
				leaf.playsUnder(relay)
			}
			arrived := w.transfer(relay, w.addPeer("server", line{uploadMbps: 100, rtt: 40 * time.Millisecond}), congestion)
			time.Sleep(netmodel.GivingWay)
			before := arrived.Load()
			time.Sleep(measureFor)
			share := float64(arrived.Load()-before) * 8 / measureFor.Seconds() / (lineMbps * 1e6)
			if t.Logf("the upload got %.2f of the line", share); share < 0.7 {
				t.Fail()
			}
			w.keepPlaying(1, relay)
		})
	}
}

func TestAViewerLosesNothingBesideADownloadBehindADeepQueue(t *testing.T) {
	t.Parallel()
	for _, congestion := range []string{"cubic", "bbr"} {
		t.Run(congestion, func(t *testing.T) {
			w := newWorld(t, oneSlot)
			viewer := w.startViewer("viewer", line{uploadMbps: 2, downloadMbps: 20, queue: time.Second}).playsUnder(w.origin)
			w.transfer(w.addPeer("server", line{uploadMbps: 100, rtt: 10 * time.Millisecond}), viewer, congestion)
			w.keepPlaying(25, viewer)
		})
	}
}
