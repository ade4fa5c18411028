package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
)

// stalled opens no file until a time.
type stalled struct {
	disk.Dir
	until time.Time
}

func (d stalled) OpenFile(name string, flag int) (disk.File, error) {
	time.Sleep(time.Until(d.until))
	return d.Dir.OpenFile(name, flag)
}

func TestDrainOutlastsAStallAndCountsWhatAHungDiskLeaves(t *testing.T) {
	const files = 3 * maxWriters
	for stall, want := range map[time.Duration]int{8 * time.Second: 0, time.Hour: files} {
		synctest.Test(t, func(t *testing.T) {
			folder, began := t.TempDir(), time.Now()
			f := New(t.Context(), stalled{disk.Dir(folder), began.Add(stall)})
			for i := range files {
				f.PutWithFolder(fmt.Sprint("video/", i), []byte("a second"))
			}
			f.Drain("video")
			left := f.Drain("video") // a second call does not wait anew
			if written, _ := os.ReadDir(filepath.Join(folder, "video")); left != want || len(written) != files-want || time.Since(began) > lastPatience {
				t.Errorf("with a stall of %v, %d were left and %d written after %v", stall, left, len(written), time.Since(began))
			}
			time.Sleep(2 * stall)
		})
	}
}
