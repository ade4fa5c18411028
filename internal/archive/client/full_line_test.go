package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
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

func TestTwoSlowHostsCannotHoldEveryTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		h.add(1, store.PieceBytes)
		fetchPiece := func(ctx context.Context, f *Fetcher) error {
			return rpc.Get.Use(ctx, f.Endpoint, h.all[0].contact, rpc.PieceRef{Shelf: h.items[0].Entry.Shelves[0].ID}, func(piece rpc.PieceStream) error {
				_, err := io.Copy(io.Discard, piece.Bytes)
				return err
			})
		}
		ctx, stop := context.WithCancel(t.Context())
		var fetching sync.WaitGroup
		for range 2 {
			slow, _ := h.fetcher(200 * unit.Kbps)
			for range 24 {
				fetching.Go(func() {
					for ctx.Err() == nil {
						fetchPiece(ctx, slow)
					}
				})
			}
		}
		time.Sleep(10 * time.Second)
		honest, _ := h.fetcher(0)
		began := time.Now()
		err := fetchPiece(ctx, honest)
		if err != nil && !errors.Is(err, rpc.ErrBusy) {
			t.Error(err)
		} else if took := time.Since(began); err == nil && took > 5*time.Second {
			err = fmt.Errorf("one piece took %v", took)
		}
		stop()
		fetching.Wait()
		knownbug.Open(t, "Two hosts that fetch very slowly can hold all of a keeper's transfers, so that honest fetchers wait or fail.", err)
		time.Sleep(time.Minute)
	})
}
