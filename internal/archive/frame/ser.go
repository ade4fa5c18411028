package frame

import (
	"encoding/binary"
	"io"
	"slices"
	"time"
)

// serMagics begin the files of most capture programs, and of INDI. Others are known by their size.
var serMagics = []string{"LUCAM-RECORDER", "INDI-RECORDER\x00"}

// serHeader begins a SER file. The frames follow it, and then perhaps a time for each.
type serHeader struct {
	Magic                        [14]byte
	Camera, Colour, LittleEndian int32
	Width, Height, Depth, Frames uint32
	Observer, Instrument, Scope  [40]byte
	LocalTime, UTC               int64
}

const (
	serHeaderBytes = 178
	serFirstRGB    = 100 // colours from here on have three planes
	// SER counts time in ticks of 100 ns from the start of the year 1.
	ticksPerSecond, secondsBefore1970 = 10_000_000, 62_135_596_800
)

func (h *serHeader) isNamed() bool { return slices.Contains(serMagics, string(h.Magic[:])) }

func (h *serHeader) sampleBytes() int {
	if h.Depth > 8 {
		return 2
	}
	return 1
}

func (h *serHeader) channels() int {
	if h.Colour >= serFirstRGB {
		return 3
	}
	return 1
}

// frameBytes is a float, since a damaged header's sizes can overflow an integer.
func (h *serHeader) frameBytes() float64 {
	return float64(h.Width) * float64(h.Height) * float64(h.sampleBytes()*h.channels())
}

// end is where the frames end.
func (h *serHeader) end() float64 { return serHeaderBytes + float64(h.Frames)*h.frameBytes() }

// fits reports whether a file has exactly the size that the header gives.
func (h *serHeader) fits(size int64) bool {
	end := h.end()
	return end > serHeaderBytes && h.Depth >= 1 && h.Depth <= 16 && (float64(size) == end || float64(size) == end+8*float64(h.Frames))
}

func describeSER(file io.ReaderAt, size int64) Info {
	var h serHeader
	file.ReadAt(h.Magic[:], 0)
	named := h.isNamed()
	if binary.Read(io.NewSectionReader(file, 0, size), binary.LittleEndian, &h) != nil {
		return Info{Unfinished: named}
	}
	frameBytes, end := h.frameBytes(), h.end()
	if !named && !h.fits(size) {
		return Info{}
	}
	// A capture program writes the count of frames last.
	info := Info{Observed: serTime(h.UTC), Unfinished: h.Frames == 0 || float64(size) < end || float64(size) >= end+8*float64(h.Frames)+frameBytes}
	var first [8]byte
	if info.Observed.IsZero() && !info.Unfinished {
		if _, err := file.ReadAt(first[:], int64(end)); err == nil {
			info.Observed = serTime(int64(binary.LittleEndian.Uint64(first[:])))
		}
	}
	if local := serTime(h.LocalTime); info.Observed.IsZero() && !local.IsZero() {
		info.UnreadTime = local.Format(time.DateTime) + " in an unknown time zone"
	}
	return info
}

func serTime(ticks int64) time.Time {
	ticks &= 1<<62 - 1 // .NET keeps the kind of time in the top two bits
	return plausible(time.Unix(ticks/ticksPerSecond-secondsBefore1970, ticks%ticksPerSecond*100).UTC())
}
