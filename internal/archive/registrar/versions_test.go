package registrar

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

func TestVersionsKeepTheirOrderAcrossRestartsWithTheClockSetBack(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	c, err := catalogue.Open(disk.Dir(t.TempDir()), identity.KeyOf(key), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	now, run := time.Now(), uint64(0)
	add := func(content byte, after int64) int64 { // each call is a new run of the origin, a day earlier than the last
		e := &catalogue.Entry{Telescope: "east", Added: after, Shelves: []catalogue.Shelf{{ID: store.ID{content}}}, Files: []catalogue.File{{Name: "frame", Hash: [32]byte{content}}}}
		now, run = now.AddDate(0, 0, -1), run+1
		if err := new(versions).assign(c, e, now); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Append([]catalogue.Signed{catalogue.Sign(key, catalogue.Position{Run: run}, e)}); err != nil {
			t.Fatal(err)
		}
		return e.Added
	}
	first, repeat, second, back := add(1, 0), add(1, 0), add(2, 0), add(1, 0)
	if repeat != first || second <= first || back <= second {
		t.Errorf("a version has %d, its repeat %d, the next version %d, and the first again %d", first, repeat, second, back)
	}
	if lost := back + 1000; add(1, lost) <= lost {
		t.Error("a version does not follow one that only the station knows")
	}
	if greatest := add(3, math.MaxInt64); add(4, 0) <= greatest || greatest <= back {
		t.Error("a station's number overflowed the order")
	}
}
