package frame

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"image"
	"math"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
)

var contact = time.Date(2027, 8, 2, 10, 5, 7, 250e6, time.UTC)

func fits(cards ...string) []byte {
	return frametest.Header(append([]string{"SIMPLE  =                    T"}, cards...)...)
}

func gzipped(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(data)
	w.Close()
	return packed.Bytes()
}

func TestHeadersGiveTheTimeOfObservation(t *testing.T) {
	video := make([]byte, 2*frametest.SERFrameBytes)
	observed, silent := Info{Observed: contact}, Info{}
	for name, c := range map[string]struct {
		file []byte
		want Info
	}{
		"DATE-OBS":            {frametest.Corona(20, contact), observed},
		"a comment, spaces":   {fits("DATE-OBS= '2027-08-02 10:05:07.2500000 ' / start of the exposure"), observed},
		"a zone":              {fits("DATE-OBS= '2027-08-02T12:05:07.25+02:00'"), observed},
		"TIME-OBS":            {fits("DATE-OBS= '2027-08-02'", "TIME-OBS= '10:05:07.250'"), observed},
		"an old date":         {fits("DATE-OBS= '02/08/27'", "UT      = '10:05:07.250'"), observed},
		"MJD-OBS":             {fits("MJD-OBS = 61619.420222800926"), observed},
		"GPS time":            {fits("TIMESYS = 'GPS'", "DATE-OBS= '2027-08-02T10:05:25.250'"), observed},
		"a second block":      {fits(append(slices.Repeat([]string{"COMMENT x"}, 50), "DATE-OBS= '2027-08-02T10:05:07.250'")...), observed},
		"an extension":        {append(fits("NAXIS   = 0"), frametest.Header("XTENSION= 'BINTABLE'", "DATE-OBS= '2027-08-02T10:05:07.250Z'")...), observed},
		"gzip":                {gzipped(frametest.Corona(20, contact)), observed},
		"only a date":         {fits("DATE-OBS= '2027-08-02'"), silent},
		"nonsense":            {fits("DATE-OBS= 'noon'"), silent},
		"no clock":            {fits("DATE-OBS= '1970-01-01T00:00:00'"), silent},
		"not FITS":            {[]byte("DATE-OBS= '2027-08-02T10:05:07.250'"), silent},
		"empty":               {nil, silent},
		"half an image":       {frametest.Corona(100, contact)[:9000], Info{Observed: contact, Unfinished: true}},
		"SER":                 {append(frametest.SER(2, contact), video...), observed},
		"SER with a trailer":  {binary.LittleEndian.AppendUint64(append(frametest.SER(2, time.Time{}), video...), frametest.Ticks(contact)), observed},
		"SER with no time":    {append(frametest.SER(2, time.Time{}), video...), silent},
		"SER with no count":   {append(frametest.SER(0, contact), video...), Info{Observed: contact, Unfinished: true}},
		"SER short of frames": {append(frametest.SER(3, contact), video...), Info{Observed: contact, Unfinished: true}},
	} {
		if got := Describe(bytes.NewReader(c.file), int64(len(c.file))); !got.Observed.Equal(c.want.Observed) || got.Unfinished != c.want.Unfinished {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func brightness(picture image.Image, x, y int) int {
	red, _, _, _ := picture.At(x, y).RGBA()
	return int(red >> 8)
}

func TestAPreviewShowsTheOuterCoronaAndDoesNotBurnOutTheInner(t *testing.T) {
	picture, err := Preview(bytes.NewReader(gzipped(frametest.Corona(2000, contact))))
	if err != nil || picture.Bounds().Dx() != 1000 {
		t.Fatal(err)
	}
	at := func(radii float64) int { return brightness(picture, 500+int(100*radii), 500) }
	// On a linear scale, three radii would have a brightness of 3.
	if moon, outer, middle, inner := at(0), at(3), at(2), at(1.2); moon > 10 || outer < 40 || middle < outer+30 || inner < middle+30 || inner == 255 {
		t.Errorf("the Moon has %d, and the corona %d, %d and %d", moon, outer, middle, inner)
	}
}

func TestAPreviewReadsFloatsFromTheBottomUpAndLeavesBlanksBlack(t *testing.T) {
	file := append(fits("NAXIS   = 0"), frametest.Header("XTENSION= 'IMAGE   '", "BITPIX  = -32", "NAXIS   = 2", "NAXIS1  = 2", "NAXIS2  = 2")...)
	for _, v := range []float64{9e-6, 9e-6, math.NaN(), 1e-6} {
		file = binary.BigEndian.AppendUint32(file, math.Float32bits(float32(v)))
	}
	picture, err := Preview(bytes.NewReader(file))
	if err != nil || brightness(picture, 0, 1) != 255 || brightness(picture, 0, 0) != 0 {
		t.Errorf("it gave %v and %v", picture, err)
	}
	for _, bad := range [][]byte{nil, []byte("text"), file[:len(file)-1], fits("BITPIX  = 16", "NAXIS   = 2", "NAXIS1  = 1E9", "NAXIS2  = 1E9")} {
		if _, err := Preview(bytes.NewReader(bad)); !errors.Is(err, ErrNoPreview) {
			t.Errorf("a bad file of %d bytes gave %v", len(bad), err)
		}
	}
}

func FuzzAnyFileCanBeDescribedAndPreviewed(f *testing.F) {
	f.Add(frametest.Corona(8, contact))
	f.Add(frametest.SER(1, contact))
	f.Fuzz(func(_ *testing.T, file []byte) {
		Describe(bytes.NewReader(file), int64(len(file)))
		Preview(bytes.NewReader(file))
	})
}
