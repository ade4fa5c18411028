// Package frame reads the files that telescope cameras write: FITS images and SER videos.
// It knows them by their first bytes, whatever their names, and never changes one.
package frame

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"time"
)

// Info is what a file's header says. It is zero for other formats, and for a header that cannot be read.
type Info struct {
	// Observed is when the exposure, or a video's first frame, began. It is zero if the header does not say.
	Observed time.Time
	// Unfinished says that the header promises other data than the file has, as during a capture.
	Unfinished bool
	// UnreadTime quotes a time in the header that could not be used, if Observed is zero.
	UnreadTime string
}

var gzipMagic = []byte{0x1f, 0x8b}

// Describe reads the header of a file of that size.
func Describe(file io.ReaderAt, size int64) Info {
	start := make([]byte, len(fitsMagic))
	file.ReadAt(start, 0) // a shorter file matches no format
	switch {
	case bytes.HasPrefix(start, fitsMagic):
		info := observedFITS(io.NewSectionReader(file, 0, size))
		info.Unfinished = unfinishedFITS(file, size)
		return info
	case bytes.HasPrefix(start, gzipMagic):
		return describeGzip(file, size)
	}
	return describeSER(file, size)
}

func describeGzip(file io.ReaderAt, size int64) Info {
	unpacked, err := gzip.NewReader(io.NewSectionReader(file, 0, size))
	if err != nil {
		return Info{}
	}
	r := bufio.NewReader(unpacked)
	if start, _ := r.Peek(len(fitsMagic)); !bytes.Equal(start, fitsMagic) {
		return Info{}
	}
	info := observedFITS(r)
	// A finished file ends with its unpacked size, which is a whole number of blocks.
	var last [4]byte
	file.ReadAt(last[:], size-int64(len(last)))
	unpackedSize := binary.LittleEndian.Uint32(last[:])
	info.Unfinished = unpackedSize == 0 || unpackedSize%blockBytes != 0
	return info
}

// plausible is the time, or zero for what cameras write when they have no clock.
func plausible(t time.Time) time.Time {
	if t.Year() < 1800 || t.Year() > 2200 || t.Unix() == 0 {
		return time.Time{}
	}
	return t
}
