package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

// PathID names some absolute paths on this computer, and gives away neither them nor the computer.
func PathID(paths ...string) uint64 {
	sum := sha256.Sum256([]byte(strings.Join(append([]string{Given(), ID()}, paths...), "\x00")))
	return binary.BigEndian.Uint64(sum[:])
}
