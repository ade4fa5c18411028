package socket

import (
	"net/netip"
	"testing"
)

func TestAnInboxThatNobodyReadsIsBounded(t *testing.T) {
	for _, size := range []int{1, 1200, maxUDPBytes} {
		in, data := newInbox(), make([]byte, size)
		for range 2 * maxInboxLen {
			in.put(netip.MustParseAddrPort("192.0.2.1:1"), data, size, nil)
		}
		held := 0
		for _, a := range in.queue {
			held += cap(a.data)
		}
		if held == 0 || held > maxInboxBytes+maxUDPBytes || len(in.queue) > maxInboxLen {
			t.Errorf("it holds %d arrivals of %d bytes, in %d bytes", len(in.queue), size, held)
		}
	}
}
