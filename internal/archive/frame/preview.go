package frame

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/color"
	"io"
	"math"
	"slices"
)

const (
	// PreviewSide is the most pixels along a preview's longer side.
	PreviewSide = 1024
	// maxPreviewBytes is the most of a file that a preview reads, and maxSide the widest image.
	maxPreviewBytes, maxSide = 1 << 30, 1 << 16
	// maxEmptyUnits may come before the image.
	maxEmptyUnits = 4
)

// ErrNoPreview marks the errors that are the file's fault, and not its source's.
var ErrNoPreview = errors.New("there is no preview")

// Preview reads a FITS file's first image from start to end, and returns it reduced and stretched.
// Three planes are shown as red, green and blue; of any other cube, the first plane is shown.
func Preview(file io.Reader) (image.Image, error) {
	r := bufio.NewReaderSize(file, 64<<10)
	if start, _ := r.Peek(len(gzipMagic)); bytes.Equal(start, gzipMagic) {
		unpacked, err := gzip.NewReader(r)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoPreview, err)
		}
		r = bufio.NewReader(unpacked)
	}
	picture, err := readImage(r)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, gzip.ErrChecksum) {
		err = fmt.Errorf("%w: the file ends before its image does", ErrNoPreview)
	} else if errors.Is(err, errNotFITS) {
		err = fmt.Errorf("%w: %w", ErrNoPreview, err)
	}
	return picture, err
}

func readImage(r io.Reader) (image.Image, error) {
	h, _, err := readHeader(r)
	for empty := 0; err == nil && h.dataBytes() == 0 && empty < maxEmptyUnits; empty++ {
		h, _, err = readHeader(r)
	}
	if err != nil {
		return nil, err
	}
	planes := 1
	if h.number("NAXIS", 0) == 3 && h.axis(3) == 3 {
		planes = 3
	}
	bits := int(h.number("BITPIX", 0))
	switch w, rows := h.axis(1), h.axis(2); {
	case h["XTENSION"] != "" && h["XTENSION"] != "IMAGE" || decoders[bits] == nil || w < 1 || rows < 1:
		return nil, fmt.Errorf("%w: the file holds a table or a tile-compressed image", ErrNoPreview)
	case max(w, rows) > maxSide || w*rows*float64(planes)*math.Abs(float64(bits))/8 > maxPreviewBytes:
		return nil, fmt.Errorf("%w: the image is over 1 GiB, or over 65,536 pixels wide", ErrNoPreview)
	}
	var reduced []plane
	for range planes {
		p, err := readPlane(r, h, bits)
		if err != nil {
			return nil, err
		}
		reduced = append(reduced, p)
	}
	return render(reduced, h["ROWORDER"] != "TOP-DOWN"), nil
}

// decoders read one stored pixel, by BITPIX.
var decoders = map[int]func([]byte) float64{
	8:   func(b []byte) float64 { return float64(b[0]) },
	16:  func(b []byte) float64 { return float64(int16(binary.BigEndian.Uint16(b))) },
	32:  func(b []byte) float64 { return float64(int32(binary.BigEndian.Uint32(b))) },
	64:  func(b []byte) float64 { return float64(int64(binary.BigEndian.Uint64(b))) },
	-32: func(b []byte) float64 { return float64(math.Float32frombits(binary.BigEndian.Uint32(b))) },
	-64: func(b []byte) float64 { return math.Float64frombits(binary.BigEndian.Uint64(b)) },
}

// plane has the mean of each square of pixels, or NaN where all are blank.
type plane struct {
	width, height int
	values        []float64
}

func readPlane(r io.Reader, h header, bits int) (plane, error) {
	width, height := int(h.axis(1)), int(h.axis(2))
	bin := (max(width, height) + PreviewSide - 1) / PreviewSide
	if h["BAYERPAT"] != "" {
		bin += bin % 2 // whole cells of the colour filter, or it would show as a grid
	}
	p := plane{width: (width + bin - 1) / bin, height: (height + bin - 1) / bin}
	p.values = make([]float64, p.width*p.height)
	decode, size := decoders[bits], max(bits, -bits)/8
	blank, scale := h.number("BLANK", math.NaN()), h.number("BSCALE", 1) // BZERO only shifts, which the stretch undoes
	counts, row := make([]int32, len(p.values)), make([]byte, width*size)
	for y := range height {
		if _, err := io.ReadFull(r, row); err != nil {
			return p, err
		}
		for x, first := 0, y/bin*p.width; x < width; x++ {
			if v := decode(row[x*size:]); v != blank && !math.IsNaN(v) && !math.IsInf(v, 0) {
				p.values[first+x/bin] += v
				counts[first+x/bin]++
			}
		}
	}
	for i, count := range counts {
		p.values[i] *= scale / float64(count) // NaN for a count of zero
	}
	return p, nil
}

// stretch maps values to brightness with an inverse hyperbolic sine, which is linear for the sky and
// logarithmic above it. The corona falls a thousandfold within a few solar radii, so a linear
// scale would show only its inner rim.
func stretch(planes []plane) func(float64) uint8 {
	var values []float64
	for _, p := range planes {
		for i := 0; i < len(p.values); i += 1 + len(p.values)>>17*2 { // an odd step, so that no column is favoured
			if v := p.values[i]; !math.IsNaN(v) && !math.IsInf(v, 0) {
				values = append(values, v)
			}
		}
	}
	if len(values) == 0 {
		return func(float64) uint8 { return 0 }
	}
	slices.Sort(values)
	quantile := func(q float64) float64 { return values[int(q*float64(len(values)-1))] }
	// White ignores a few hot pixels. The knee is a few times the spread of the darker half, which is sky.
	black, white := quantile(0.01), quantile(0.9995)
	if white <= black {
		white = max(quantile(1), black+1)
	}
	knee := max(2*(quantile(0.5)-black), (white-black)/10_000)
	return func(v float64) uint8 {
		if math.IsNaN(v) || v <= black {
			return 0
		}
		return uint8(255 * min(math.Asinh((v-black)/knee)/math.Asinh((white-black)/knee), 1))
	}
}

// render draws the planes. FITS stores the bottom row first, unless the camera says otherwise.
func render(planes []plane, bottomFirst bool) image.Image {
	first, shade := planes[0], stretch(planes)
	picture := image.NewRGBA(image.Rect(0, 0, first.width, first.height))
	for i := range first.values {
		x, y := i%first.width, i/first.width
		if bottomFirst {
			y = first.height - 1 - y
		}
		red := shade(first.values[i])
		pixel := color.RGBA{red, red, red, 255}
		if len(planes) == 3 {
			pixel.G, pixel.B = shade(planes[1].values[i]), shade(planes[2].values[i])
		}
		picture.SetRGBA(x, y, pixel)
	}
	return picture
}
