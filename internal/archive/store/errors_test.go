package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
)

func openWithRoom(fsys disk.FS) (*Store, error) { return Open(fsys, func() int64 { return 1 << 30 }) }

// diskWithShelf stores raw under a shelf's name.
func diskWithShelf(id ID, raw []byte) *fakedisk.FS {
	fsys := fakedisk.New()
	disk.Folder(fsys, shelvesDir)
	disk.WriteFile(fsys, fileName(id), raw)
	return fsys
}

func TestAnErrorAtAnyStepNeverMarksASoundShelfDamaged(t *testing.T) {
	data, other := bytes.Repeat([]byte("sun"), PieceBytes/2), []byte("moon")
	m := Describe(data)
	id, raw := m.ID(), append(bytes.Clone(m), data...)
	for _, cause := range []error{syscall.EIO, syscall.EMFILE} {
		for step, struck := 0, true; struck; step++ {
			fsys := diskWithShelf(id, raw)
			stop := fsys.FailOnce(step, cause)
			s, err := openWithRoom(fsys)
			if err != nil {
				stop()
				continue
			}
			s.Has(id)
			_, piece := s.Piece(id, 1, nil)
			_, served := s.Serve(id, 0)
			reads, write := errors.Join(piece, served, s.Scrub(id, nil)), s.Keep(Describe(other), other)
			struck = stop()
			if errors.Is(reads, ErrDamaged) || errors.Is(reads, ErrDisk) || cause == syscall.EMFILE && errors.Is(write, ErrDisk) || len(s.Damaged()) > 0 {
				t.Fatalf("%v at step %d gave %v and %v; damaged: %v", cause, step, reads, write, s.Damaged())
			}
			for _, id := range s.Unreadable() {
				if s.Has(id) || cause == syscall.EMFILE {
					t.Fatalf("%v at step %d: a shelf is wrongly unreadable, or is vouched for though it is", cause, step)
				}
				s.Scrub(id, nil)
			}
			if stored, _ := disk.ReadFile(fsys, fileName(id), 1<<30); !s.Has(id) || !bytes.Equal(stored, raw) {
				t.Fatalf("%v at step %d cost the shelf", cause, step)
			}
		}
	}
}

func TestAShelfOfAnotherVersionIsNotDamage(t *testing.T) {
	m := Describe([]byte("sun"))
	changed := Manifest(bytes.Clone(m))
	changed[len(magic)-1] = 2
	for id, want := range map[ID]error{changed.ID(): disk.ErrVersion, m.ID(): ErrDamaged} {
		s, err := openWithRoom(diskWithShelf(id, append(bytes.Clone(changed), "sun"...)))
		if err != nil {
			t.Fatal(err)
		}
		if err := s.Scrub(id, nil); !errors.Is(err, want) || s.Has(id) || (len(s.Damaged()) > 0) != (want == ErrDamaged) {
			t.Errorf("got %v, not %v; damaged: %v", err, want, s.Damaged())
		}
	}
}
