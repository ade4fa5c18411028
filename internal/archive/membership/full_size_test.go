package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// BenchmarkFullSize has one keeper's view of 3 TB in 100,000 files, each on
// five of 1,000 keepers.
func BenchmarkFullSize(b *testing.B) {
	const files, keepers, fileBytes = 100_000, 1000, 30e6
	_, origin, _ := ed25519.GenerateKey(nil)
	cfg := Config{
		FS: disk.Dir(b.TempDir()), Key: origin, Tick: DefaultTick, Fresh: true, Log: slog.Default(),
		Link: invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "10.1.0.1", Port: 1}}},
	}
	open := func() *Node {
		n, err := Open(b.Context(), cfg, func() int64 { return math.MaxInt64 })
		if err != nil {
			b.Fatal(err)
		}
		return n
	}
	holder := func(k int) catalogue.Holder {
		return catalogue.Holder{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(k >> 8), byte(k)}), 7400)}
	}
	n, held := open(), make([][]store.ShortID, keepers)
	var entries []catalogue.Signed
	for i := range files {
		name := fmt.Sprintf("2027-08-02/totality/Light_%06d_0.001s_Bin1 [Ha].fits", i)
		s := catalogue.Shelf{ID: sha256.Sum256([]byte(name)), Size: fileBytes}
		for nth := range placement.FileCopies {
			k := nth*keepers/placement.FileCopies + rand.IntN(keepers/placement.FileCopies)
			if held[k] = append(held[k], s.ID.Short()); nth < placement.Quorum {
				s.Holders = append(s.Holders, holder(k))
			}
		}
		entries = append(entries, catalogue.Sign(origin, catalogue.Position{Run: 1, Index: uint32(i)}, &catalogue.Entry{
			Telescope: fmt.Sprint("telescope ", i%6), Shelves: []catalogue.Shelf{s}, Files: []catalogue.File{{Name: name, Size: fileBytes, Time: 1.8e18, Hash: s.ID}},
		}))
	}
	if err := n.Append(entries); err != nil {
		b.Fatal(err)
	}
	for k, shelves := range held {
		_, key, _ := ed25519.GenerateKey(nil)
		slices.Sort(shelves)
		n.Roster.Add(0, SignRecord(key, identity.KeyOf(origin), 1, placement.Keeper{Addr: holder(k).Addr, Open: true}, shelves), 0)
	}
	n.saveRoster()
	entries, held = nil, nil

	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			n = open()
		}
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-in-memory")
		b.ReportMetric(float64(n.DiskBytes())/1e6, "MB-on-disk")
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			if items, err := client.List(b.Context(), n, catalogue.Filter{}); len(items) != files {
				b.Fatal(len(items), err)
			}
		}
	})
	b.Run("find holders by name", func(b *testing.B) {
		for b.Loop() {
			items, _ := client.List(b.Context(), n, catalogue.Filter{Wanted: []string{"telescope 3/2027-08-02/totality/Light_099999_0.001s_Bin1 [Ha].fits"}})
			if _, holders, _ := n.Locate(b.Context(), []store.ShortID{items[0].Entry.Shelves[0].ID.Short()}, 0); len(holders[0]) != placement.FileCopies {
				b.Fatal(holders)
			}
		}
	})
}
