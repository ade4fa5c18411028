package archive

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

// A page's list has the dates that were signed, also where the origin's clock was later found to be an hour slow.
func TestBlocksGoByTheDatesInAPagesList(t *testing.T) {
	began := time.Date(2026, 8, 12, 15, 0, 0, 0, time.UTC)
	var chunks []catalogue.Item
	for seq := uint64(1); seq <= mostUndivided+1; seq++ {
		file := catalogue.File{Name: catalogue.ChunkName(7, seq), Seq: seq, Time: began.Add(time.Duration(seq) * time.Second).UnixNano(), Facts: catalogue.ChunkFacts{Start: catalogue.Keyframe}}
		it := (&catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}}).Items()[0]
		chunks = append(chunks, it.Redated(it.Time+int64(time.Hour)))
	}
	if blocks := blocksOf(chunks); len(blocks) != 3 || blocks[0].Number != began.UnixNano()/int64(blockLength) {
		t.Errorf("the blocks are %+v", blocks)
	}
}

func TestAWebHostsListOffersWhatNoKeeperHas(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	var rows []archived.Row
	for seq := uint64(1); seq <= 3; seq++ {
		rows = append(rows, archived.Row{At: archived.PlaceOf(catalogue.ChunkName(7, seq), seq, int64(seq)*1e9), Available: seq == 2})
	}
	stretches, _ := archived.Stretches(rows, func(i int) ([]byte, error) {
		file := catalogue.File{Name: rows[i].At.Name(), Seq: rows[i].At.Seq, Time: int64(rows[i].At.Time)}
		return catalogue.Sign(key, catalogue.Position{Run: 1}, &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}}), nil
	})
	survey := archived.NewSurvey(identity.KeyOf(key))
	err := survey.Add("host", allAvailable(codec.Encode(archived.List{Stretches: stretches})))
	if show := survey.Show(nil); err != nil || len(show) != 3 || !show[0].Available || !show[2].Available {
		t.Errorf("the show is %+v: %v", show, err)
	}
}

// A video that is shown twice can give the same bytes twice, and a station can add a copy of a chunk. All then share one shelf.
func TestABrowserGetsAChunksOwnEntryThoughOthersShareItsShelf(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	entries, err := catalogue.Open(fakedisk.New(), identity.KeyOf(key), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	data := []byte("one second")
	shelf := store.Describe(data)
	for i, it := range []struct {
		telescope, name string
		seq             uint64
	}{{catalogue.Stream, catalogue.ChunkName(1, 5), 5}, {catalogue.Stream, catalogue.ChunkName(2, 9), 9}, {"east", "copy.mp4", 0}} {
		file := catalogue.File{Name: it.name, Seq: it.seq, Size: shelf.Size(), Hash: sha256.Sum256(data)}
		entry := &catalogue.Entry{Telescope: it.telescope, Files: []catalogue.File{file}, Shelves: []catalogue.Shelf{{ID: shelf.ID(), Size: shelf.Size()}}}
		if _, err := entries.Append([]catalogue.Signed{catalogue.Sign(key, catalogue.Position{Run: 1, Index: uint32(i)}, entry)}); err != nil {
			t.Fatal(err)
		}
	}
	node := &membership.Node{Catalogue: entries}
	chunks, err := client.List(t.Context(), node, catalogue.Filter{Telescope: catalogue.Stream})
	if err != nil || len(chunks) != 2 {
		t.Fatalf("listed %d chunks: %v", len(chunks), err)
	}
	for _, chunk := range chunks {
		signed, err := signedEntry(t.Context(), node, chunk)
		if err == nil {
			_, _, err = archived.Open(identity.KeyOf(key), chunk.Name, append(archived.Head(signed), data...))
		}
		if err != nil {
			t.Errorf("%s: %v", chunk.Name, err)
		}
	}
}
