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

func TestALastHolderOfWhomOnlyAFewPacketsArriveIsWaitedFor(t *testing.T) {
	for _, dies := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := newHolders(t, 1, 100*unit.Kbps)
			h.add(1, 100_000)
			h.all[0].crowded.Store(true)
			time.AfterFunc(2*time.Minute, func() { h.all[0].Cut.Store(dies); h.all[0].crowded.Store(false) })
			f, _ := h.fetcher(0)
			fetched, failures := h.get(f, 4*time.Minute)
			if (fetched == 0) != dies || (len(failures) == 1) != dies {
				t.Errorf("dies=%v: it fetched %d files, with the failures %v", dies, fetched, failures)
			}
			time.Sleep(3 * time.Minute)
		})
	}
}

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
		knownbug.Open(t, "A download fails if the last holder's line is so full that none of its packets arrives for 20 s.", errors.Join(failures...))
		<-done
		time.Sleep(time.Minute)
	})
}
