package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"pgregory.net/rapid"

	"umbra/internal/base/disk/fakedisk"
)

func content(size int, seed byte) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func unlimited() int64 { return 1 << 40 }

// whole reads a shelf back through a store.
func whole(s *Store, id ID) (data []byte, err error) {
	m, err := s.Manifest(id)
	for piece := 0; err == nil && piece < m.Pieces(); piece++ {
		var p []byte
		p, err = s.Piece(id, piece, nil)
		data = append(data, p...)
	}
	return data, err
}

// The process dies, or its disk fails, at each step of the write path in turn.
// It may then be started again, and asked again, before the power goes. Whatever
// either would have acknowledged must be there afterwards, and so must be
// whatever a store finds on that disk and would vouch for.
func TestAcksSurvivePowerLossAtEveryStep(t *testing.T) {
	shelves := [][]byte{content(PieceBytes+100, 1), content(1000, 2), nil}
	for steps, finished := 0, false; !finished; steps++ {
		for _, restart := range []bool{false, true} {
			fsys, acked := fakedisk.New(), map[ID]bool{}
			fsys.StopAfter(steps)
			if s, err := Open(fsys, unlimited); err == nil {
				for _, data := range shelves {
					if m := Describe(data); s.Keep(m, data) == nil {
						acked[m.ID()] = true
					}
				}
			}
			finished = len(acked) == len(shelves)
			if fsys.StopAfter(-1); restart {
				s, err := Open(fsys, unlimited)
				if err != nil {
					t.Fatal(err)
				}
				for _, id := range s.Held() {
					acked[id] = s.Has(id)
				}
			}
			for seed := range uint64(12) {
				var luck *rand.Rand
				if seed > 0 {
					luck = rand.New(rand.NewPCG(seed, uint64(steps)))
				}
				after, err := Open(fsys.PowerLoss(luck), unlimited)
				if err != nil {
					t.Fatal(err)
				}
				for _, data := range shelves {
					id := Describe(data).ID()
					claimed := after.Has(id)
					if got, err := whole(after, id); (acked[id] || claimed) && (err != nil || !bytes.Equal(got, data)) {
						t.Fatalf("after %d steps (restart %v, seed %d): acked %v, claimed %v: %v", steps, restart, seed, acked[id], claimed, err)
					}
				}
			}
		}
	}
}

func TestFullDiskGivesNoAckAndRecovers(t *testing.T) {
	fsys, data := fakedisk.New(), content(1000, 1)
	s, _ := Open(fsys, unlimited)
	m := Describe(data)
	for steps := range 5 {
		if fsys.StopAfter(steps); !errors.Is(s.Keep(m, data), ErrDisk) || s.Has(m.ID()) {
			t.Fatalf("a write that failed at step %d was vouched for", steps)
		}
		if used, _ := s.Usage(); used != 0 {
			t.Fatalf("%d bytes stay reserved", used)
		}
	}
	if fsys.StopAfter(-1); s.Keep(m, data) != nil {
		t.Fatal("it does not recover")
	}
}

func TestStoreTakesOnlyTheRightBytesWithinItsLimit(t *testing.T) {
	data := content(2*PieceBytes, 1)
	m := Describe(data)
	s, _ := Open(fakedisk.New(), func() int64 { return FileBytes(m.Size()) + 10 })
	if _, err := s.Begin(m); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Begin(Describe([]byte("x"))); err != ErrFull {
		t.Errorf("room that is reserved was given away: %v", err)
	}
	for _, piece := range []int{-1, 1, 2} {
		if err := s.Put(m.ID(), piece, data[:PieceBytes]); err != ErrDamaged {
			t.Errorf("piece 0 passed for %d: %v", piece, err)
		}
	}
	if s.Put(m.ID(), 0, data[:PieceBytes]) != nil || s.Commit(m.ID()) == nil || s.Has(m.ID()) {
		t.Error("half a shelf was sealed")
	}
}

// pausing gives its first part, runs a function, and then gives the rest.
func pausing(data []byte, at int, meanwhile func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:at]), readerFunc(meanwhile), bytes.NewReader(data[at:]))
}

type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestBytesThatFlowInCountOnlyIfTheyAreThePiece(t *testing.T) {
	data, lie := content(PieceBytes, 1), content(PieceBytes, 2)
	m := Describe(data)
	id := m.ID()
	s, _ := Open(fakedisk.New(), unlimited)
	s.Begin(m)
	for what, err := range map[string]error{
		"other bytes":    s.Receive(id, 0, bytes.NewReader(lie), PieceBytes),
		"too few":        s.Receive(id, 0, bytes.NewReader(data[1:]), PieceBytes),
		"another length": s.Receive(id, 0, bytes.NewReader(data), PieceBytes-1),
		"another piece":  s.Receive(id, 1, bytes.NewReader(data), PieceBytes),
	} {
		if err != ErrDamaged || !s.Lacks(id, 0) {
			t.Errorf("%s: %v", what, err)
		}
	}
	// A liar stalls halfway, is overtaken, and goes on.
	s.Receive(id, 0, pausing(lie, PieceBytes/2, func() {
		if err := s.Receive(id, 0, bytes.NewReader(data), PieceBytes); err != nil {
			t.Errorf("a stalled sender kept the piece out: %v", err)
		}
	}), PieceBytes)

	// The shelf is sealed while its piece is on its way to another keeper.
	piece, err := s.Serve(id, 0)
	if err != nil {
		t.Fatal(err)
	}
	got, err := io.ReadAll(io.MultiReader(io.LimitReader(piece, 1000), readerFunc(func() { s.Commit(id) }), piece))
	if held, _ := whole(s, id); err != nil || !bytes.Equal(got, data) || !bytes.Equal(held, data) {
		t.Errorf("the piece was spoilt: %v", err)
	}
}

func TestARottenPieceIsNotServedAndTheOthersAre(t *testing.T) {
	fsys, data := fakedisk.New(), content(PieceBytes+100, 1)
	m := Describe(data)
	s, _ := Open(fsys, unlimited)
	s.Keep(m, data)
	f, _ := fsys.OpenFile(fileName(m.ID()), os.O_RDWR)
	f.WriteAt([]byte{^data[PieceBytes-1]}, int64(len(m))+PieceBytes-1)
	if _, err := s.Serve(m.ID(), 0); err != ErrDamaged || s.Has(m.ID()) {
		t.Errorf("the rotten piece: %v", err)
	}
	piece, err := s.Serve(m.ID(), 1)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := io.ReadAll(piece); !bytes.Equal(got, data[PieceBytes:]) {
		t.Error("the sound piece has other bytes")
	}
}

func TestBuilderIgnoresHowBytesAreCut(t *testing.T) {
	data := content(3*PieceBytes, 1)
	rapid.Check(t, func(t *rapid.T) {
		rest := data[:rapid.IntRange(0, len(data)).Draw(t, "size")]
		want := Describe(rest)
		var b Builder
		for range 5 {
			n := rapid.IntRange(0, len(rest)).Draw(t, "cut")
			b.Write(rest[:n])
			rest = rest[n:]
		}
		if b.Write(rest); !bytes.Equal(b.Manifest(), want) {
			t.Fatal("the manifests differ")
		}
	})
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(Describe(nil)), []byte{}, 0)
	f.Add([]byte(Describe([]byte("abc"))), []byte("abc"), 0)
	f.Fuzz(func(t *testing.T, raw, data []byte, piece int) {
		m, err := ParseManifest(raw)
		if err == nil && (m.Size() > MaxBytes || m.Pieces() == 1 && m.Check(piece, data) == nil && Describe(data).ID() != m.ID()) {
			t.Fatal("a manifest accepts what it does not describe")
		}
	})
}
