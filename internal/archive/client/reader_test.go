package client

import (
	"bytes"
	"crypto/sha256"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
)

func TestFileThatItsStationMisdescribedIsNeverReadWhole(t *testing.T) {
	data := bytes.Repeat([]byte("frame"), store.PieceBytes)
	shelves, _ := store.Open(fakedisk.New(), func() int64 { return 1 << 30 })
	m := store.Describe(data)
	if err := shelves.Keep(m, data); err != nil {
		t.Fatal(err)
	}
	for sum, want := range map[[sha256.Size]byte]error{sha256.Sum256(data): nil, {1}: errMisdescribed} {
		entry := catalogue.Entry{Shelves: []catalogue.Shelf{{ID: m.ID(), Size: m.Size()}}, Files: []catalogue.File{{Size: m.Size(), Hash: sum}}}
		r := (&Fetcher{Local: shelves}).Open(t.Context(), entry.Items()[0], nil)
		r.Read(make([]byte, 1)) // as the HTTP server does before it begins
		r.Seek(0, io.SeekStart)
		if got, err := io.ReadAll(r); err != want || bytes.Equal(got, data) != (want == nil) {
			t.Errorf("read %d bytes: %v", len(got), err)
		}
	}
}

func TestAPausedReaderGivesBackWhatItFetchedAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := bytes.Repeat([]byte("a frame"), 4*store.PieceBytes)
		shelves, _ := store.Open(fakedisk.New(), func() int64 { return 1 << 30 })
		m := store.Describe(data)
		if err := shelves.Keep(m, data); err != nil {
			t.Fatal(err)
		}
		entry := catalogue.Entry{Shelves: []catalogue.Shelf{{ID: m.ID(), Size: m.Size()}}, Files: []catalogue.File{{Size: m.Size(), Hash: sha256.Sum256(data)}}}
		fetcher := &Fetcher{Local: shelves}
		r := fetcher.Open(t.Context(), entry.Items()[0], nil)
		holds := func() (bytes, sharedPieces int) {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.buffer), fetcher.ahead.used
		}
		start := make([]byte, 7*store.PieceBytes+5)
		_, err := io.ReadFull(r, start)
		if _, shared := holds(); err != nil || shared == 0 {
			t.Fatalf("it holds %d pieces ahead: %v", shared, err)
		}
		time.Sleep(holdAhead + time.Millisecond)
		synctest.Wait()
		if own, shared := holds(); shared != 0 || own != store.PieceBytes {
			t.Errorf("after a pause it holds %d bytes, and %d shared pieces", own, shared)
		}
		rest, err := io.ReadAll(r)
		if _, shared := holds(); err != nil || !bytes.Equal(append(start, rest...), data) || shared != 0 {
			t.Errorf("it went on for %d bytes, and holds %d shared pieces: %v", len(rest), shared, err)
		}
	})
}
