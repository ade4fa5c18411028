package station

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
	"umbra/internal/archive/pack"
)

func TestAShelfsPiecesAreTheSameFromMemoryAndFromItsFiles(t *testing.T) {
	noise := make([]byte, 700_000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	contents := [][]byte{noise, frametest.Corona(700, time.Time{}), nil, slices.Concat(noise, make([]byte, blockBytes), noise), []byte("x")}
	var batch fileBatch
	var sums []hash.Hash
	for _, content := range contents {
		path := filepath.Join(t.TempDir(), "frame")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		batch.files, batch.size, sums = append(batch.files, file{path: path, size: int64(len(content))}), batch.size+int64(len(content)), append(sums, sha256.New())
	}
	p := &addPass{adder: newAdder(t.Context(), AddJob{}, new(Receipt), nil)}
	p.kept.Store(maxKeptBytes - 100_000) // so only some blocks stay in memory
	s, err := p.shelve(t.Context(), batch, 0, sums)
	if err != nil {
		t.Fatal(err)
	}
	var stored []byte
	for range 2 {
		stored = nil
		for piece := range s.manifest.Pieces() {
			data, err := s.readPiece(piece, nil)
			if err != nil || s.manifest.Check(piece, data) != nil {
				t.Fatalf("piece %d is not the manifest's: %v", piece, err)
			}
			stored = append(stored, data...)
		}
		if s.release(); p.kept.Load() != maxKeptBytes-100_000 {
			t.Errorf("%d bytes count as kept", p.kept.Load())
		}
	}
	for i, content := range contents {
		length := int64(len(content)) - s.saved[i]
		back, err := pack.Unpack(stored[:length], int64(len(content)))
		if stored = stored[length:]; err != nil || !bytes.Equal(back, content) || [sha256.Size]byte(sums[i].Sum(nil)) != sha256.Sum256(content) {
			t.Errorf("file %d did not come back: %v", i, err)
		}
	}
	if len(stored) > 0 || s.saved[0] != 0 || s.saved[1] == 0 || s.saved[3] == 0 {
		t.Errorf("%d bytes are left over, and %v are saved", len(stored), s.saved)
	}
}
