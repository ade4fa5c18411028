package frame_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/frame"
	"umbra/internal/archive/frame/frametest"
	"umbra/internal/archive/pack"
)

func imagesOf(file []byte) []pack.Span { return frame.Images(bytes.NewReader(file), int64(len(file))) }

func TestImagesAreFoundWhereHeadersPutThem(t *testing.T) {
	corona, at := frametest.Corona(120, time.Time{}), time.Unix(1e9, 0)
	sixteen := pack.Layout{Bytes: 2, Kind: pack.Signed, Width: 120, Channels: 1}
	eight := pack.Layout{Bytes: 1, AnyOrder: true, Width: 64, Channels: 1}
	unit := func(kind, bits string) []byte {
		return append(frametest.Header("XTENSION= '"+kind+"'", "BITPIX  = "+bits, "NAXIS   = 2", "NAXIS1  = 30", "NAXIS2  = 12"), make([]byte, 2880)...)
	}
	for name, c := range map[string]struct {
		file []byte
		want []pack.Span
	}{
		"a table and doubles after an image": {slices.Concat(corona, unit("BINTABLE", "8"), unit("IMAGE", "-64")), []pack.Span{
			{At: 2880, Size: 28800, Layout: sixteen}, {At: 14 * 2880, Size: 2880, Layout: pack.Layout{Bytes: 8, Kind: pack.Float, Width: 30, Channels: 1}},
		}},
		"cut short":              {corona[:5001], []pack.Span{{At: 2880, Size: 2120, Layout: sixteen}}},
		"a video with times":     {append(frametest.SER(2, at), make([]byte, 2*frametest.SERFrameBytes+16)...), []pack.Span{{At: 178, Size: 2 * frametest.SERFrameBytes, Layout: eight}}},
		"a capture that crashed": {append(frametest.SER(0, at), make([]byte, 5000)...), []pack.Span{{At: 178, Size: 5000, Layout: eight}}},
		"text":                   {bytes.Repeat([]byte("corona "), 1000), nil},
	} {
		if got := imagesOf(c.file); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func FuzzImages(f *testing.F) {
	f.Add(frametest.Corona(8, time.Time{}))
	f.Add(frametest.SER(3, time.Time{}))
	f.Add(append(frametest.Header("SIMPLE  = T", "BITPIX  = 16", "NAXIS   = 3", "NAXIS1  = -1e300", "NAXIS2  = 1e300", "NAXIS3  = 1e300", "PCOUNT  = 1e9"), "samples"...))
	f.Add(append(frametest.Header("SIMPLE  = T", "BITPIX  = 8", "NAXIS   = 3", "NAXIS1  = 1e300", "NAXIS2  = 1e300", "NAXIS3  = 0"), "samples"...))
	f.Fuzz(func(t *testing.T, file []byte) {
		var end int64
		for _, image := range imagesOf(file) {
			if image.At < end || image.Size <= 0 || image.At+image.Size > int64(len(file)) {
				t.Fatalf("%+v in a file of %d bytes", image, len(file))
			}
			end = image.At + image.Size
			pack.Pack(file[image.At:min(end, image.At+pack.BlockBytes)], image.Layout, 0)
		}
	})
}
