package writeback

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
)

// unhurried is a disk that takes a moment for each file.
type unhurried struct{ disk.Dir }

func (d unhurried) OpenFile(name string, flag int) (disk.File, error) {
	time.Sleep(10 * time.Millisecond)
	return d.Dir.OpenFile(name, flag)
}

func TestFlushWritesWhatWaitsBehindBusyWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		f := New(t.Context(), unhurried{disk.Dir(folder)})
		for i := range 3 * maxWriters {
			f.Put(fmt.Sprint(99-i), []byte("a second"), 0) // the writers are busy with the last names
		}
		flushed := f.Flush()
		if files, _ := os.ReadDir(folder); !flushed || len(files) != 3*maxWriters {
			t.Errorf("Flush said %v, and the disk has %d of %d files", flushed, len(files), 3*maxWriters)
		}
	})
}
