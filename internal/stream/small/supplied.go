package small

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// maxSupplied is more seconds than a backup origin catches up with when it takes over.
const maxSupplied = 32

// supplied holds the small chunks that a source has sent itself, until their full chunks are signed. A full chunk has no
// number before then, and a backup origin signs only a few of those that it gets, so each is known by its bytes.
type supplied struct {
	mu      sync.Mutex
	waiting []suppliedChunk
}

type suppliedChunk struct {
	fullSum [sha256.Size]byte
	bytes   []byte
}

func (s *supplied) add(c suppliedChunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting[max(0, len(s.waiting)+1-maxSupplied):], c)
}

// take returns the small chunk for a full one, or nil. It forgets the older ones.
func (s *supplied) take(full []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		return nil
	}
	sum := sha256.Sum256(full)
	i := slices.IndexFunc(s.waiting, func(c suppliedChunk) bool { return c.fullSum == sum })
	if i < 0 {
		return nil
	}
	found := s.waiting[i]
	s.waiting = s.waiting[i+1:]
	return found.bytes
}
