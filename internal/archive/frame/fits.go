package frame

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
)

var fitsMagic = []byte("SIMPLE  =")

// A FITS file is a series of units, each a header of 80-byte cards and then data, both padded to whole blocks.
const (
	cardBytes, blockBytes = 80, 2880
	maxHeaderBlocks       = 256
	maxAxes               = 8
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

func describeFITS(r io.Reader, size int64) Info {
	h, headerBytes, err := readHeader(r)
	info := Info{Observed: h.observed(), Unfinished: err != nil || float64(headerBytes)+h.dataBytes() > float64(size)}
	// A compressed image, and that of many an observatory, follows an empty first unit.
	if info.Observed.IsZero() && err == nil && h.dataBytes() == 0 {
		next, _, _ := readHeader(r)
		next["TIMESYS"] = cmp.Or(next["TIMESYS"], h["TIMESYS"])
		info.Observed = next.observed()
	}
	return info
}

// aheadOfUTC is how far the other time scales have been ahead of UTC since 2017.
var aheadOfUTC = map[string]time.Duration{"TAI": 37 * time.Second, "TT": 69184 * time.Millisecond, "TDT": 69184 * time.Millisecond, "GPS": 18 * time.Second}

var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", "02/01/06T15:04:05"}

// observed is zero unless the header gives a time of day.
func (h header) observed() time.Time {
	ahead := aheadOfUTC[strings.ToUpper(h["TIMESYS"])]
	date := cmp.Or(h["DATE-OBS"], h["DATE_OBS"])
	for _, text := range []string{date, date + " " + cmp.Or(h["TIME-OBS"], h["UT-START"], h["UTSTART"], h["UT"]), h["DATE-BEG"]} {
		text = strings.ToUpper(strings.Join(strings.Fields(text), "T"))
		for _, layout := range dateLayouts {
			if t, err := time.Parse(layout, text); err == nil && !plausible(t).IsZero() {
				return t.Add(-ahead).UTC()
			}
		}
	}
	const mjdOf1970, dayMs = 40587, 86_400_000
	if mjd := h.number("MJD-OBS", 0); mjd > 0 && mjd < 1e6 {
		return plausible(time.UnixMilli(int64(math.Round((mjd - mjdOf1970) * dayMs))).Add(-ahead).UTC())
	}
	return time.Time{}
}
