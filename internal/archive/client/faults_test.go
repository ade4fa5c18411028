package client

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
)

func TestANarrowDownloadIsSpentOnWholeFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, size, span = 500 * unit.Kbps, 3 * store.PieceBytes, 4 * time.Minute
		h := newHolders(t, 12, 0)
		for range 32 {
			h.add(1, size)
		}
		f, _ := h.fetcher(rate)
		if fetched, failures := h.get(f, span); fetched < rate.Bytes(span)/size/2 || len(failures) > 0 {
			t.Errorf("the line carries %d files, and %d were fetched; failures: %v", rate.Bytes(span)/size, fetched, failures)
		} else {
			t.Log(fetched, "files were fetched")
		}
	})
}

func TestSmallFilesOfOneShelfAreWrittenAsTheyArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		h.add(80, 100_000)
		f, _ := h.fetcher(unit.Mbps)
		if fetched, _ := h.get(f, 30*time.Second); fetched < 20 {
			t.Errorf("the line carries 37 files, and %d were written", fetched)
		}
	})
}

func TestTheSlowestHolderGivesEveryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 16
		h := newHolders(t, 1, 100*unit.Kbps)
		for range files {
			h.add(1, 100_000)
		}
		f, _ := h.fetcher(0)
		if fetched, failures := h.get(f, 256*time.Second); fetched != files {
			t.Errorf("in twice the time that the line needs, %d of %d were fetched: %v", fetched, files, failures)
		}
	})
}

func TestAFastHolderGivesAFileWhileSlowOnesTakeEveryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 2, 0)
		h.add(1, 3*store.PieceBytes)
		f, _ := h.fetcher(0)
		line := &f.Endpoint.Down
		line.Carry(t.Context(), rpc.Transfer{Peer: h.all[1].contact, Bytes: store.PieceBytes}, func() error { return nil })
		for slow := range byte(50) {
			go line.Carry(t.Context(), rpc.Transfer{Peer: rpc.Contact{Key: [32]byte{slow}}}, func() error { <-t.Context().Done(); return nil })
		}
		synctest.Wait()
		if fetched, failures := h.get(f, 10*time.Second); fetched != 1 {
			t.Errorf("it was not fetched: %v", failures)
		}
	})
}

// cutEvery cuts a line for 12 s, which ends its connections, after each span for which it has been up.
func cutEvery(t *testing.T, up time.Duration, cut func(bool)) {
	go func() {
		for off := true; ; off = !off {
			select {
			case <-time.After(map[bool]time.Duration{true: up, false: 12 * time.Second}[off]):
				cut(off)
			case <-t.Context().Done():
				return
			}
		}
	}()
}

func TestAPieceThatNeedsLongerThanTheLineStaysUpArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 100*unit.Kbps)
		h.add(1, store.PieceBytes)
		f, line := h.fetcher(0)
		cutEvery(t, 10*time.Second, line.Cut.Store)
		if fetched, failures := h.get(f, 5*time.Minute); fetched != 1 {
			t.Errorf("it was not fetched: %v", failures)
		}
	})
}

func TestEachOutageIsWaitedForAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 12
		h := newHolders(t, 1, 0)
		for range files {
			h.add(1, 2*store.PieceBytes)
		}
		f, line := h.fetcher(unit.Mbps)
		for _, begins := range []time.Duration{5 * time.Second, 50 * time.Second} {
			time.AfterFunc(begins, func() { line.Cut.Store(true) })
			time.AfterFunc(begins+24*time.Second, func() { line.Cut.Store(false) }) // of which 10 s pass before it is noticed
		}
		if fetched, failures := h.get(f, 10*time.Minute); fetched != files {
			t.Errorf("%d of %d were fetched: %v", fetched, files, failures)
		}
	})
}

func TestOneOutageIsWaitedForOnceHoweverManyFilesItHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 6 * maxEntries
		h := newHolders(t, 1, 0)
		for range files {
			h.add(1, 100)
		}
		h.all[0].Cut.Store(true)
		f, _ := h.fetcher(0)
		if _, failures := h.get(f, 100*time.Second); len(failures) != files {
			t.Errorf("only %d of %d were reported", len(failures), files)
		}
	})
}

func TestAHolderThatIsAlwaysBusyIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		h.add(1, 100)
		h.all[0].busy.Store(true)
		f, _ := h.fetcher(0)
		began := time.Now()
		if _, failures := h.get(f, time.Hour); len(failures) != 1 || !errors.Is(failures[0], ErrUnavailable) || time.Since(began) < 10*time.Minute {
			t.Errorf("after %v: %v", time.Since(began), failures)
		}
	})
}

func TestAHolderIsFoundWhereALinkHasLedToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		moved := h.all[0]
		moved.contact.Addr = netip.MustParseAddrPort("10.99.0.1:7400")
		h.add(1, 100)
		f, _ := h.fetcher(0)
		if _, err := rpc.Held.Call(t.Context(), f.Endpoint, rpc.Contact{Addr: moved.Addr}, nil); err != nil {
			t.Fatal(err)
		}
		if fetched, failures := h.get(f, 4*time.Second); fetched != 1 {
			t.Errorf("it was not fetched at once: %v", failures)
		}
		if census, _ := f.Count(t.Context(), h.items, true); len(census[h.items[0].Entry.Shelves[0].ID]) != 1 {
			t.Errorf("the copies are %v", census)
		}
	})
}

func TestACountWaitsOnceForAHolderThatLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 4, 0)
		for range 50 {
			h.add(1, 100)
		}
		h.all[0].scrubbed = func() { h.all[0].Cut.Store(true) }
		f, _ := h.fetcher(0)
		began := time.Now()
		census, err := f.Count(t.Context(), h.items, true)
		if err != nil || time.Since(began) > 30*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		for _, it := range h.items {
			if hosts, _ := census.Copies(it); hosts != 3 {
				t.Fatalf("%s is on %d hosts", it.Path(), hosts)
			}
		}
	})
}

func TestAFileIsFetchedFromAnEarlierEntryIfItsLatestHoldersAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		h.add(3, 1000)
		first := h.items[0].Entry
		data := h.shelves[first.Shelves[0].ID][1000:]
		gone := catalogue.Holder{Key: [32]byte{1}, Addr: netip.MustParseAddrPort("10.99.0.1:7400")}
		shelf := catalogue.Shelf{ID: store.Describe(data).ID(), Size: int64(len(data)), Holders: []catalogue.Holder{gone}}
		h.hidden, h.items = h.items, (&catalogue.Entry{Telescope: "east", Files: first.Files[1:], Shelves: []catalogue.Shelf{shelf}}).Items()
		f, _ := h.fetcher(0)
		if fetched, failures := h.get(f, 2*time.Minute); fetched != 2 {
			t.Errorf("a download has %d files: %v", fetched, failures)
		}
		var read bytes.Buffer
		if err := f.Copy(t.Context(), &read, h.items[1], nil); err != nil || !bytes.Equal(read.Bytes(), data[1000:]) {
			t.Errorf("a reader has %d bytes: %v", read.Len(), err)
		}
	})
}

// Other clients' pieces can crowd out every handshake on such a line, which to this client is the same as a cut.
func TestAHolderThatCrawlsIsWaitedForLongerThanOneThatWasFast(t *testing.T) {
	for rate, waited := range map[unit.Rate]bool{40 * unit.Kbps: true, unit.Mbps: false} {
		synctest.Test(t, func(t *testing.T) {
			const files = 2
			h := newHolders(t, 1, rate)
			for range files {
				h.add(1, store.PieceBytes)
			}
			f, line := h.fetcher(0)
			cut := rate.Time(store.PieceBytes)
			time.AfterFunc(cut, func() { line.Cut.Store(true) })
			time.AfterFunc(cut+2*time.Minute, func() { line.Cut.Store(false) })
			if fetched, failures := h.get(f, time.Hour); (fetched == files) != waited {
				t.Errorf("at %v, %d of %d were fetched: %v", rate, fetched, files, failures)
			}
		})
	}
}
