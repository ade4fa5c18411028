package catalogue

import (
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// BenchmarkPage times a page of 50 files and their count. Six telescopes have taken frames for two hours.
func BenchmarkPage(b *testing.B) {
	const perEntry, hour = 10, int64(time.Hour)
	for _, files := range []int{100_000, 1_000_000} {
		c, err := Open(disk.Dir(b.TempDir()), identity.KeyOf(indexKey), func() int64 { return math.MaxInt64 })
		var batch []Signed
		for i := 0; i < files/perEntry && err == nil; i++ {
			e := &Entry{Telescope: fmt.Sprint("scope", i%6), Shelves: []Shelf{{}}, Added: int64(i)}
			for frame := i / 6 * perEntry; len(e.Files) < perEntry; frame++ {
				name := fmt.Sprintf("Lights/run%03d/Corona_%07d.fits", frame/2000, frame)
				e.Files = append(e.Files, File{Name: name, Time: int64(frame) * (12 * hour / int64(files)), Hash: sha256.Sum256([]byte(e.Telescope + name))})
			}
			if batch = append(batch, Sign(indexKey, Position{1, uint32(i)}, e)); len(batch) == 1000 {
				_, err = c.Append(batch)
				batch = nil
			}
		}
		if err != nil {
			b.Fatal(err)
		}
		indexBytes := 0
		for _, block := range c.names.merged() {
			indexBytes += len(block.packed) + len(block.first)
		}
		runtime.GC()
		for name, q := range map[string]Query{
			"first": {}, "last": {Start: Cursor{Offset: files - 50}}, "moment": {Filter: Filter{Telescope: "scope1", From: hour - 10e9, To: hour + 10e9}},
			"text": {Filter: Filter{Name: "0012345"}}, "glob": {Filter: Filter{Name: "corona_*9?.f*"}},
		} {
			b.Run(fmt.Sprint(files, "/", name), func(b *testing.B) {
				for q.Limit, q.Count = 50, true; b.Loop(); {
					if page, err := c.Page(q); err != nil || len(page.Rows) == 0 {
						b.Fatal(err, page.Files)
					}
				}
				b.ReportMetric(float64(indexBytes)/float64(files), "index-B/file")
			})
		}
	}
}
