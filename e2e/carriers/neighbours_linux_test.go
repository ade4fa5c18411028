package carriers

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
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

// fairShare of a relay's line is left to somebody else's upload.
const fairShare = 0.7

// shareBehindCoDel starts an upload beside a relay with three children, and returns its share of the line.
func (w *world) shareBehindCoDel(congestion string) float64 {
	const lineMbps, measureFor = 10, 15 * time.Second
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
	w.t.Logf("the upload got %.2f of the line", share)
	w.keepPlaying(1, relay)
	return share
}

func TestARelayLeavesALineWithCoDelToAnUploadByBBR(t *testing.T) {
	if newWorld(t, oneSlot).shareBehindCoDel("bbr") < fairShare {
		t.Fail()
	}
}

// CUBIC causes so few losses that about one relay in ten notices it late. That is a known issue, which
// TestEachHouseholdBehindAShortQueueGetsItsShare shows in the simulator. This test bounds how often it happens.
func TestMostRelaysLeaveALineWithCoDelToAnUploadByCUBIC(t *testing.T) {
	const lines = 11
	var missed atomic.Int32
	var runs sync.WaitGroup
	atOnce := make(chan struct{}, max(1, runtime.NumCPU()/2))
	for i := range lines {
		runs.Go(func() {
			atOnce <- struct{}{}
			defer func() { <-atOnce }()
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				if newWorldAlone(t, netmodel.IPv4, oneSlot).shareBehindCoDel("cubic") < fairShare {
					missed.Add(1)
				}
			})
		})
	}
	if runs.Wait(); missed.Load() > lines/2 {
		t.Errorf("on %d of %d lines the upload got under %g of it", missed.Load(), lines, fairShare)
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
