// Package frame reads the files that telescope cameras write: FITS images and SER videos.
// It knows them by their first bytes, whatever their names, and never changes one.
package frame

import (
	"bytes"
	"compress/gzip"
	"io"
	"time"
)

// Info is what a file's header says. It is zero for other formats, and for a header that cannot be read.
type Info struct {
	// Observed is when the exposure, or a video's first frame, began. It is zero if the header does not say.
	Observed time.Time
	// Unfinished says that the header promises other data than the file has, as during a capture.
	Unfinished bool
}

var gzipMagic = []byte{0x1f, 0x8b}

// Describe reads the header of a file of that size.
func Describe(file io.ReaderAt, size int64) Info {
	start := make([]byte, len(serMagic))
	file.ReadAt(start, 0) // a shorter file matches no format
	whole := io.NewSectionReader(file, 0, size)
	switch {
	case bytes.HasPrefix(start, fitsMagic):
		return describeFITS(whole, size)
	case bytes.Equal(start, serMagic):
		return describeSER(file, size)
	case bytes.HasPrefix(start, gzipMagic):
		if unpacked, err := gzip.NewReader(whole); err == nil {
			return Info{Observed: describeFITS(unpacked, 0).Observed}
		}
	}
	return Info{}
}

// plausible is the time, or zero for what cameras write when they have no clock.
func plausible(t time.Time) time.Time {
	if t.Year() < 1800 || t.Year() > 2200 || t.Unix() == 0 {
		return time.Time{}
	}
	return t
}
