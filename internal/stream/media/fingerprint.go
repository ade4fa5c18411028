package media

import (
	"crypto/sha256"
	"encoding/binary"
)

// Fingerprint hashes a chunk's pictures without their times, since each origin puts them on a timeline of its own. An opaque chunk is hashed whole.
func Fingerprint(chunk []byte) uint64 {
	sum := sha256.New()
	if content, err := Parse(chunk); err != nil {
		sum.Write(chunk)
	} else {
		for _, f := range content.Video {
			sum.Write(f.Data)
		}
	}
	return binary.BigEndian.Uint64(sum.Sum(nil))
}
