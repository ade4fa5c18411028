package frame

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
)

var fitsMagic = []byte("SIMPLE  =")

// A FITS file is a series of units, each a header of 80-byte cards and then data, both padded to whole blocks.
const (
	cardBytes, blockBytes = 80, 2880
	maxHeaderBlocks       = 256
	maxAxes               = 8
	maxUnits              = 4096
)

var errNotFITS = errors.New("it is not a FITS file")

// header has the value of each card, without quotes and comment.
type header map[string]string

// readHeader reads one unit's header, and returns it with its size.
func readHeader(r io.Reader) (h header, size int64, err error) {
	h = header{}
	block := make([]byte, blockBytes)
	for range maxHeaderBlocks {
		n, err := io.ReadFull(r, block)
		if size == 0 && !bytes.HasPrefix(block, fitsMagic) && !bytes.HasPrefix(block, []byte("XTENSION=")) && (err == nil || n > 0) {
			return h, 0, errNotFITS
		}
		size += int64(n)
		for at := 0; at+cardBytes <= n; at += cardBytes {
			card := string(block[at : at+cardBytes])
			if strings.TrimSpace(card[:8]) == "END" {
				return h, size, nil
			}
			if key := strings.ToUpper(strings.TrimSpace(card[:8])); card[8] == '=' && h[key] == "" {
				h[key] = cardValue(card[9:])
			}
		}
		if err != nil {
			return h, size, err
		}
	}
	return h, size, errNotFITS
}

func cardValue(text string) string {
	end := "/"
	if text = strings.TrimSpace(text); strings.HasPrefix(text, "'") {
		text, end = text[1:], "'"
	}
	value, _, _ := strings.Cut(text, end)
	return strings.TrimSpace(value)
}

func (h header) number(key string, byDefault float64) float64 {
	if n, err := strconv.ParseFloat(strings.ReplaceAll(h[key], "D", "E"), 64); err == nil && !math.IsNaN(n) && !math.IsInf(n, 0) {
		return n
	}
	return byDefault
}

func (h header) axis(n int) float64 { return h.number(fmt.Sprint("NAXIS", n), 0) }

// dataBytes is the size of the unit's data, without padding.
func (h header) dataBytes() float64 {
	axes := int(min(h.number("NAXIS", 0), maxAxes))
	if axes <= 0 {
		return 0
	}
	size := math.Abs(h.number("BITPIX", 8)) / 8
	for n := 1; n <= axes; n++ {
		size *= max(h.axis(n), 0)
	}
	return size + max(h.number("PCOUNT", 0), 0)
}

// unfinishedFITS reports whether a file ends inside one of its units, or before the units that its first announces.
func unfinishedFITS(file io.ReaderAt, size int64) bool {
	var at, announced float64
	for unit := range maxUnits {
		if at >= float64(size) && unit > 0 {
			return float64(unit) <= announced
		}
		h, headerBytes, err := readHeader(io.NewSectionReader(file, int64(at), size-int64(at)))
		if errors.Is(err, errNotFITS) && unit > 0 {
			return float64(unit) <= announced // other bytes may follow the last unit
		}
		if at += float64(headerBytes) + h.dataBytes(); err != nil || at > float64(size) {
			return true
		}
		if at = math.Ceil(at/blockBytes) * blockBytes; unit == 0 {
			if announced = h.number("NEXTEND", 0); h["EXTEND"] == "T" && h.dataBytes() == 0 {
				announced = max(announced, 1)
			}
		}
	}
	return false
}
