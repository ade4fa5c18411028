package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
)

// PathID names a path on this computer, and gives away neither of them.
func PathID(path string) uint64 {
	if full, err := filepath.Abs(path); err == nil {
		path = full
	}
	sum := sha256.Sum256([]byte(Given() + "\x00" + ID() + "\x00" + path))
	return binary.BigEndian.Uint64(sum[:])
}
