package store

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"umbra/internal/base/disk/fakedisk"
)

func TestAFileThatIsCutShortOrHalfMendedIsNoCopyAfterARestart(t *testing.T) {
	data := bytes.Repeat([]byte("sun"), PieceBytes)
	m := Describe(data)
	id, raw := m.ID(), append(bytes.Clone(m), data...)
	if s, err := openWithRoom(diskWithShelf(id, raw[:len(raw)-1])); err != nil || s.Has(id) || len(s.Held()) > 0 {
		t.Errorf("a file that is cut short is held: %v", err)
	}

	fsys := diskWithShelf(id, raw)
	s, _ := openWithRoom(fsys)
	fsys.Remove(fileName(id))
	get := func(pieces int) func(int) ([]byte, error) {
		return func(piece int) ([]byte, error) {
			if piece >= pieces {
				return nil, errors.New("no holder answers")
			}
			return data[piece*PieceBytes:][:PieceBytes], nil
		}
	}
	if s.Has(id) || s.Mend(m, get(1)) == nil {
		t.Fatal("it is held, or was mended, without its bytes")
	}
	if restarted, _ := openWithRoom(fsys); len(restarted.Held()) > 0 {
		t.Error("what a failed mend left is held")
	}
	if err := errors.Join(s.Mend(m, get(m.Pieces())), Check(fsys, id)); err != nil || !s.Has(id) {
		t.Errorf("it was not mended: %v", err)
	}
}

func TestTheStoreReportsWhileItsDriveHangs(t *testing.T) {
	held, arriving, offered := Describe([]byte("sun")), Describe([]byte("moon")), Describe([]byte("star"))
	for name, operation := range map[string]func(*Store){
		"begin": func(s *Store) { s.Begin(offered) },
		"drop":  func(s *Store) { s.Drop(held.ID()) },
		"sweep": func(s *Store) { s.Sweep(0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			fsys, hang := fakedisk.New(), make(chan struct{})
			defer close(hang)
			s, _ := openWithRoom(fsys)
			s.Keep(held, []byte("sun"))
			s.Begin(arriving)
			fsys.SetFault(func(bool) error { <-hang; return nil })
			go operation(s)
			synctest.Wait()
			if !s.mu.TryLock() {
				t.Fatalf("%s holds the lock that every report needs", name)
			}
			s.mu.Unlock()
		})
	}
}
