package frame

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"

	"umbra/internal/archive/pack"
)

// Images returns where a file of that size has samples, if its headers are to be believed. The spans are in order, and within the file.
func Images(file io.ReaderAt, size int64) []pack.Span {
	start := make([]byte, serHeaderBytes)
	file.ReadAt(start, 0) // a shorter file matches no format
	if bytes.HasPrefix(start, fitsMagic) {
		return imagesFITS(file, size)
	}
	var h serHeader
	binary.Decode(start, binary.LittleEndian, &h)
	if !h.isNamed() && !h.fits(size) || h.Width == 0 {
		return nil
	}
	// A capture that crashed has no count of frames, so all the rest is taken for them.
	end := float64(size)
	if h.Frames > 0 {
		end = min(end, h.end())
	}
	layout := pack.Layout{Bytes: h.sampleBytes(), AnyOrder: true, Width: int(min(h.Width, maxSide)), Channels: h.channels()}
	return appendImage(nil, serHeaderBytes, int64(end), layout)
}

func imagesFITS(file io.ReaderAt, size int64) (images []pack.Span) {
	var at int64
	for range maxUnits {
		h, headerBytes, err := readHeader(io.NewSectionReader(file, at, size-at))
		if err != nil {
			break
		}
		at += headerBytes
		length := min(float64(size-at), h.dataBytes())
		if math.IsNaN(length) {
			break
		}
		end := at + int64(length)
		bits := int(h.number("BITPIX", 0))
		if (h["XTENSION"] == "" || h["XTENSION"] == "IMAGE") && decoders[bits] != nil {
			layout := pack.Layout{Bytes: max(bits, -bits) / 8, Width: int(min(max(h.axis(1), 0), maxSide)), Channels: 1}
			if h.axis(1) == 3 && h.axis(3) > 1 { // the colours of each pixel lie together
				layout.Width, layout.Channels = int(min(max(h.axis(2), 0), maxSide)), 3
			}
			if bits < 0 {
				layout.Kind = pack.Float
			} else if bits > 8 {
				layout.Kind = pack.Signed
			}
			images = appendImage(images, at, end, layout)
		}
		if at = int64(math.Ceil(float64(end)/blockBytes)) * blockBytes; at >= size {
			break
		}
	}
	return images
}

// appendImage appends the whole samples between two places, if there are any.
func appendImage(images []pack.Span, from, to int64, layout pack.Layout) []pack.Span {
	if size := (to - from) / int64(layout.Bytes) * int64(layout.Bytes); size > 0 {
		return append(images, pack.Span{At: from, Size: size, Layout: layout})
	}
	return images
}
