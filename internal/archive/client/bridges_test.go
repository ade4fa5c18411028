package client

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
)

// behindBridge makes files whose only holder has an IPv6 address, and a client that has reached a bridge over IPv4.
func behindBridge(t *testing.T, files, size int) (h *holders, bridge *standIn, f *Fetcher) {
	h = newHolders(t, 1, 0)
	bridge = h.all[0]
	bridge.contact = rpc.Contact{Key: [32]byte{1}, Addr: netip.MustParseAddrPort("[2001:db8::1]:7400")}
	for range files {
		h.add(1, size)
	}
	f, _ = h.fetcher(unit.Mbps)
	if _, err := rpc.Held.Call(t.Context(), f.Endpoint, rpc.Contact{Addr: bridge.Addr}, nil); err != nil {
		t.Fatal(err)
	}
	return h, bridge, f
}

func TestABridgeIsWaitedForLikeAHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 3 * maxEntries
		h, bridge, f := behindBridge(t, files, store.PieceBytes)
		for _, begins := range []time.Duration{40 * time.Second, 100 * time.Second} {
			time.AfterFunc(begins, func() { bridge.Cut.Store(true) })
			time.AfterFunc(begins+24*time.Second, func() { bridge.Cut.Store(false) }) // of which 10 s pass before it is noticed
		}
		if fetched, failures := h.get(f, time.Hour); fetched != files {
			t.Errorf("%d of %d were fetched: %v", fetched, files, failures)
		}
	})
}

func TestABridgeThatHasGoneIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 6 * maxEntries
		h, bridge, f := behindBridge(t, files, 100)
		bridge.Cut.Store(true)
		if _, failures := h.get(f, 100*time.Second); len(failures) != files {
			t.Errorf("only %d of %d were reported", len(failures), files)
		}
	})
}
