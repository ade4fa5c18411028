package media

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
)

// Fingerprint hashes a chunk without its times, since each origin puts it on a timeline of its own. The lower half
// stands for the pictures, or for all of an opaque chunk. The upper half stands for the sound.
func Fingerprint(chunk []byte) uint64 {
	sum := sha256.New()
	content, err := Parse(chunk)
	if err != nil {
		sum.Write(chunk)
		content = Content{}
	}
	for _, f := range content.Video {
		sum.Write(f.Data)
	}
	return uint64(soundPrint(content.Audio))<<32 | uint64(binary.BigEndian.Uint32(sum.Sum(nil)[4:]))
}

// soundPrint hashes only the largest frame, which is seldom silent, and stays the same more often than not if a few frames go to another chunk.
func soundPrint(frames []Frame) uint32 {
	var most uint64
	for _, f := range frames {
		most = max(most, uint64(len(f.Data))<<32|uint64(crc32.ChecksumIEEE(f.Data)))
	}
	return uint32(most)
}
