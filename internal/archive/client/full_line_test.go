package client

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/unit"
	"umbra/lab/knownbug"
)

// Other transfers keep the queue of the holder's line full for two minutes.
func TestALastHolderWhoseLineIsFullGivesTheFileLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 100*unit.Kbps)
		h.add(1, 100_000)
		other, until, done := net.UDPAddrFromAddrPort(h.network.Add(0, 0).Addr), time.Now().Add(2*time.Minute), make(chan struct{})
		go func() {
			defer close(done)
			for ; time.Now().Before(until); time.Sleep(time.Millisecond) {
				h.all[0].WriteTo(make([]byte, 1200), other)
			}
		}()
		time.Sleep(time.Second)
		f, _ := h.fetcher(0)
		_, failures := h.get(f, 10*time.Minute)
		knownbug.Open(t, "A download from a last holder whose line of 100 kbps is already full with others can fail.", errors.Join(failures...))
		<-done
		time.Sleep(time.Minute)
	})
}
