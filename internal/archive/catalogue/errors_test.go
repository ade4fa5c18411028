package catalogue

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
)

func logBytes(log []Signed) []byte {
	raw := []byte(logMagic)
	for _, s := range log {
		raw = appendFrame(raw, s)
	}
	return raw
}

func diskWithLog(raw []byte) *fakedisk.FS {
	fsys := fakedisk.New()
	disk.Folder(fsys, logDir)
	disk.WriteFile(fsys, logName(1), raw)
	return fsys
}

func storedLog(fsys disk.FS) []byte {
	raw, _ := disk.ReadFile(fsys, logName(1), 1<<30)
	return raw
}

func TestALogOfAnotherVersionIsRefusedAndLeftAlone(t *testing.T) {
	header := logBytes(logOf(1, 3))
	header[len(logMagic)-1] = 2
	undecodable := slices.Concat(logOf(1, 1)[0][:positionBytes], bytes.Repeat([]byte{0xff}, 100))
	for _, raw := range [][]byte{header, []byte("UMBC\x00\x00\x00\x02 any layout"), logBytes([]Signed{undecodable})} {
		fsys := diskWithLog(raw)
		if _, err := Open(fsys, origin, unlimited); !errors.Is(err, disk.ErrVersion) || !bytes.Equal(storedLog(fsys), raw) {
			t.Errorf("opening gave %v", err)
		}
	}
}

func TestAnErrorAtAnyStepCostsNoEntry(t *testing.T) {
	log := logOf(1, 600) // several reads' worth
	before := logBytes(log[:599])
	for _, cause := range []error{syscall.EIO, syscall.EMFILE} {
		for step, struck := 0, true; struck; step++ {
			fsys := diskWithLog(before)
			stop := fsys.FailOnce(step, cause)
			c, err := Open(fsys, origin, unlimited)
			if err == nil {
				err = c.Check()
				if c.Heads()[1] != 599 {
					t.Fatalf("%v at step %d left %v", cause, step, c.Heads())
				}
				_, appending := c.Append(log)
				err = errors.Join(err, appending)
			}
			if struck = stop(); struck != errors.Is(err, cause) || cause == syscall.EMFILE && errors.Is(err, store.ErrDisk) {
				t.Fatalf("%v at step %d was reported as %v", cause, step, err)
			}
			if !bytes.HasPrefix(storedLog(fsys), before) {
				t.Fatalf("%v at step %d changed the log", cause, step)
			}
		}
	}
}

// The only peer has the damaged entry, and none of those after it.
func TestRepairOfALogKeepsTheEntriesBehindTheDamage(t *testing.T) {
	log := logOf(1, 8)
	for damaged := range log {
		for step, struck := 0, true; struck; step++ {
			raw := logBytes(log)
			raw[len(logBytes(log[:damaged]))+2*frameBytes] ^= 1
			fsys := diskWithLog(raw)
			c, err := Open(fsys, origin, unlimited)
			if err != nil || int(c.Heads()[1]) != damaged {
				t.Fatal(c.Heads(), err)
			}
			stop := fsys.FailOnce(step, syscall.EIO)
			c.Append(log[:damaged+1])
			if struck = stop(); struck {
				c, _ = Open(fsys, origin, unlimited)
				c.Append(log[:damaged+1])
			}
			if !sameEntries(contents(t, c), log) || !bytes.Equal(storedLog(fsys), logBytes(log)) {
				t.Fatalf("with entry %d damaged and an error at step %d, %v are left", damaged, step, c.Heads())
			}
		}
	}
}
