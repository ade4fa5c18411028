package media

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
)

// Fingerprint hashes a chunk without its times, since each origin puts it on a timeline of its own. The lower half
// stands for the pictures, or for all of an opaque chunk. The upper half stands for the sound.
func Fingerprint(chunk []byte) uint64 {
	content := framesOf(chunk)
	return uint64(soundPrint(content.Audio))<<32 | uint64(picturePrint(content.Video))
}

// Pictures identifies a chunk's part of the source. It is the same at two origins that cut one encoder's stream alike.
type Pictures struct {
	// Print stands for all the pictures. It is zero if it was not recorded, as in the first three releases.
	Print uint32
	// Opening stands for the first of them, and Count says how many there are, up to 255. So a chunk that
	// an origin ended early can be told from the next second. Both are zero in the first four releases.
	Opening uint16
	Count   uint8
}

// PicturesOf reads them from a chunk.
func PicturesOf(chunk []byte) Pictures {
	video := framesOf(chunk).Video
	return Pictures{max(1, picturePrint(video)), uint16(picturePrint(video[:1])), uint8(min(len(video), math.MaxUint8))}
}

// EachPicture returns a print of each of a chunk's pictures. Its low half is the Opening of a chunk that begins with that picture.
func EachPicture(chunk []byte) (prints []uint32) {
	for _, f := range framesOf(chunk).Video {
		prints = append(prints, picturePrint([]Frame{f}))
	}
	return prints
}

// framesOf takes an opaque chunk for one picture.
func framesOf(chunk []byte) Content {
	content, err := Parse(chunk)
	if err != nil || len(content.Video) == 0 {
		return Content{Video: []Frame{{Data: chunk}}}
	}
	return content
}

func picturePrint(frames []Frame) uint32 {
	sum := sha256.New()
	for _, f := range frames {
		sum.Write(f.Data)
	}
	return binary.BigEndian.Uint32(sum.Sum(nil)[4:])
}

// soundPrint hashes only the largest frame, which is seldom silent, and stays the same more often than not if a few frames go to another chunk.
func soundPrint(frames []Frame) uint32 {
	var most uint64
	for _, f := range frames {
		most = max(most, uint64(len(f.Data))<<32|uint64(crc32.ChecksumIEEE(f.Data)))
	}
	return uint32(most)
}
