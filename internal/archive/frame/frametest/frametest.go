// Package frametest makes FITS and SER files for tests.
package frametest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// Header is a FITS header of the cards, which are given as they are written.
func Header(cards ...string) []byte {
	var header []byte
	for _, card := range append(cards, "END") {
		header = fmt.Appendf(header, "%-80s", card)
	}
	return padded(header, ' ')
}

func padded(data []byte, with byte) []byte {
	return append(data, bytes.Repeat([]byte{with}, (2880-len(data)%2880)%2880)...)
}

// Corona is a square 16-bit FITS image of totality. The Moon's radius is a tenth of the side,
// and the corona falls with the fourth power of the distance.
func Corona(side int, observed time.Time) []byte {
	number := func(key string, n int) string { return fmt.Sprintf("%-8s= %20d", key, n) }
	file := Header(fmt.Sprintf("SIMPLE  = %20s", "T"), number("BITPIX", 16), number("NAXIS", 2), number("NAXIS1", side), number("NAXIS2", side),
		number("BZERO", 32768), number("BSCALE", 1), "DATE-OBS= '"+observed.UTC().Format("2006-01-02T15:04:05.000")+"'")
	for i := range side * side {
		light := 500.0 + float64(i*7919%13)
		if radii := math.Hypot(float64(i%side-side/2), float64(i/side-side/2)) / float64(side) * 10; radii > 1 {
			light += 60_000 / math.Pow(radii, 4)
		}
		file = binary.BigEndian.AppendUint16(file, uint16(light)-32768)
	}
	return padded(file, 0)
}

// SERFrameBytes is the size of each frame that follows a SER header.
const SERFrameBytes = 64 * 48

// SER is the header of a SER video.
func SER(frames int, observed time.Time) []byte {
	header := []byte("LUCAM-RECORDER")
	for _, field := range []int{0, 0, 0, 64, 48, 8, frames} {
		header = binary.LittleEndian.AppendUint32(header, uint32(field))
	}
	header = binary.LittleEndian.AppendUint64(append(header, make([]byte, 120)...), Ticks(observed.Add(2*time.Hour)))
	return binary.LittleEndian.AppendUint64(header, Ticks(observed))
}

// Ticks is a time as SER writes it.
func Ticks(t time.Time) uint64 {
	return uint64(t.Unix()-time.Time{}.Unix())*10_000_000 + uint64(t.Nanosecond()/100)
}
