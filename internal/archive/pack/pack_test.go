package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// scene is a kind of image, and the most that may remain of it.
type scene struct {
	name   string
	layout Layout
	// sample appends one, given a smooth brightness from 0 to 1, noise of deviation 1, and its place in the image.
	sample  func(data []byte, light, noise float64, x, y int) []byte
	percent int
}

const sceneWidth = 300

var big, little = binary.BigEndian, binary.LittleEndian

func mono(bytes int, kind Kind) Layout {
	return Layout{Bytes: bytes, Kind: kind, Width: sceneWidth, Channels: 1}
}

// Noise of deviation d alone needs log2(4.13 d) bits a sample, and each limit is within about a bit of that.
var scenes = []scene{
	{"8 bits", mono(1, Unsigned), func(d []byte, l, n float64, _, _ int) []byte { return append(d, byte(20+200*l+2*n)) }, 46},
	{"16 bits that cross zero", mono(2, Signed), func(d []byte, l, n float64, _, _ int) []byte {
		return big.AppendUint16(d, uint16(int(30000+5000*l+8*n)-32768))
	}, 38},
	{"12 bits, widened", mono(2, Signed), func(d []byte, l, n float64, _, _ int) []byte {
		return big.AppendUint16(d, uint16(100+3000*l+8*n)<<4|7)
	}, 38},
	{"a little-endian mosaic", Layout{Bytes: 2, AnyOrder: true, Width: sceneWidth, Channels: 1}, func(d []byte, l, n float64, x, y int) []byte {
		return little.AppendUint16(d, uint16(500+2000*l*float64(1+x%2+3*(y%2))+8*n))
	}, 40},
	{"colour", Layout{Bytes: 1, Width: sceneWidth / 3, Channels: 3}, func(d []byte, l, n float64, x, _ int) []byte {
		return append(d, byte(20+70*l*float64(1+x%3)+2*n))
	}, 48},
	{"32 bits", mono(4, Signed), func(d []byte, l, n float64, _, _ int) []byte {
		return big.AppendUint32(d, uint32(int32(1e5*l-5e4+500*n)))
	}, 38},
	{"floats", mono(4, Float), func(d []byte, l, n float64, _, _ int) []byte {
		return big.AppendUint32(d, math.Float32bits(float32(1+l+n/1000)))
	}, 51},
	{"floats about zero", mono(4, Float), func(d []byte, _, n float64, _, _ int) []byte {
		return big.AppendUint32(d, math.Float32bits(float32(n)))
	}, 87},
	{"floats, widened", mono(8, Float), func(d []byte, l, n float64, _, _ int) []byte {
		return big.AppendUint64(d, math.Float64bits(float64(float32(1+l+n/1000))))
	}, 26},
	{"a disc on black", mono(2, Signed), func(d []byte, l, n float64, _, _ int) []byte {
		if l < 0.5 {
			return big.AppendUint16(d, 0)
		}
		return big.AppendUint16(d, uint16(20000*l+100*n))
	}, 33},
	{"text", Layout{}, func(d []byte, l, _ float64, x, _ int) []byte { return fmt.Appendf(d, "%d,%.2f\n", x, l) }, 40},
}

func (s scene) draw(size int) (data []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := 0; len(data) < size; i++ {
		x, y := i%sceneWidth, i/sceneWidth
		data = s.sample(data, (1+math.Sin(float64(x)/48)*math.Cos(float64(y)/70))/2, random.NormFloat64(), x, y)
	}
	return data[:size]
}

func packPart(original []byte, layout Layout) (stored []byte) {
	var index Index
	size := int64(len(original))
	blocks := Cut(0, size, []Span{{0, size, layout}})
	for _, b := range blocks {
		data := original[b.At:][:b.Size]
		packed := Pack(data, b.Layout, IndexBytes(len(blocks)))
		index.Add(len(data), len(packed), Checksum(data))
		stored = append(stored, packed...)
	}
	return append(stored, index.Bytes()...)
}

func comesBack(t *testing.T, original []byte, layout Layout) (stored []byte) {
	t.Helper()
	stored = packPart(original, layout)
	if back, err := Unpack(stored, int64(len(original))); err != nil || !bytes.Equal(back, original) || len(stored) > len(original) {
		t.Fatalf("%d bytes with layout %+v were stored in %d, and did not come back: %v", len(original), layout, len(stored), err)
	}
	return stored
}

func TestImagesShrinkToNearlyTheirNoise(t *testing.T) {
	for _, s := range scenes {
		original := s.draw(BlockBytes + 40_000)
		if percent := 100 * len(comesBack(t, original, s.layout)) / len(original); percent > s.percent {
			t.Errorf("%s: %d%% remains, and %d%% may", s.name, percent, s.percent)
		}
	}
}

func TestRandomBytesAreStoredAsTheyAre(t *testing.T) {
	original := make([]byte, 2*BlockBytes+8)
	rand.NewChaCha8([32]byte{}).Read(original)
	for _, s := range scenes {
		if !bytes.Equal(packPart(original, s.layout), original) {
			t.Errorf("with the layout of %s, they were changed", s.name)
		}
	}
}

// Pack would hide a fault of the encoder by storing the block as it is, so this looks beneath it.
func TestAnyLayoutGivesAnyBytesBack(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 150 {
		original := scenes[random.IntN(len(scenes))].draw(8 + random.IntN(1<<random.IntN(17)))
		layout := scenes[random.IntN(len(scenes))].layout
		layout.Width = []int{0, 1, 2, 3, sceneWidth, 1 << 16}[random.IntN(6)]
		original = original[:len(original)&^(7*random.IntN(2))]
		for range random.IntN(20) {
			original[random.IntN(len(original))] = byte(random.Uint32())
		}
		packAndCompare(t, original, layout)
	}
}

func packAndCompare(t *testing.T, original []byte, layout Layout) {
	packed, back := Again(original, layout), make([]byte, len(original))
	if packed == nil {
		return
	}
	if err := new(workspace).unpack(back, packed); err != nil || !bytes.Equal(back, original) {
		t.Fatalf("%d bytes with layout %+v did not come back: %v", len(original), layout, err)
	}
	if !bytes.Equal(new(workspace).pack(original, layout), packed) {
		t.Fatalf("%d bytes with layout %+v were packed in two ways", len(original), layout)
	}
}

func TestABombIsRefusedWithoutBeingUnpacked(t *testing.T) {
	var unsized bytes.Buffer
	encoder, _ := zstd.NewWriter(&unsized, zstd.WithWindowSize(BlockBytes), zstd.WithEncoderLevel(zstd.SpeedFastest))
	encoder.Write(make([]byte, 4<<20))
	encoder.Close()
	for name, frames := range map[string][]byte{
		"one that states no size": unsized.Bytes(),
		"one that states it":      encoder.EncodeAll(make([]byte, 4<<20), nil),
		"many frames":             bytes.Repeat(compress(nil, make([]byte, BlockBytes)), 1000),
	} {
		frames = bytes.Repeat(frames, 100_000/len(frames))
		header, _ := binary.Append([]byte{methodSamples}, big, samplesHeader{
			Format: format{Bytes: 1}, Predictor: predictor{Back: [4]uint32{1, 1, 1, 1}}, GroupBytes: uint32(len(frames)),
		})
		for _, start := range [][]byte{{methodGeneral}, header} {
			var index Index
			index.Add(BlockBytes, len(start)+len(frames), 0)
			stored := slices.Concat(start, frames, index.Bytes())
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Unpack(stored, BlockBytes)
			runtime.ReadMemStats(&after)
			if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrMalformed) || used > 4<<20 {
				t.Errorf("%s gave %v, and took %d bytes", name, err, used)
			}
		}
	}
}

func TestNoDamageGivesOtherBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, s := range scenes {
		original := s.draw(MinImageBytes)
		sound := packPart(original, s.layout)
		for n := range 120 {
			stored := slices.Clone(sound)
			stored[[]int{n / 3, len(stored) - 1 - n/3, random.IntN(len(stored))}[n%3]] ^= 1 << random.IntN(8)
			if back, err := Unpack(stored, int64(len(original))); err == nil && !bytes.Equal(back, original) {
				t.Fatalf("%s: a flipped bit went unnoticed", s.name)
			}
		}
		for _, size := range []int{len(original) - 1, len(original) + 1, 1 << 40} {
			if _, err := Unpack(sound, int64(size)); err == nil {
				t.Errorf("%s: it was taken for %d bytes", s.name, size)
			}
		}
	}
}

func FuzzUnpackBlock(f *testing.F) {
	for _, s := range scenes {
		f.Add(Again(s.draw(1600), s.layout), uint32(1600))
	}
	f.Fuzz(func(t *testing.T, packed []byte, size uint32) {
		// What the buffers held before must not show in the result.
		first, second := make([]byte, size%(BlockBytes+1)), bytes.Repeat([]byte{0xa5}, int(size%(BlockBytes+1)))
		used := workspaces.Get().(*workspace)
		defer workspaces.Put(used)
		if a, b := new(workspace).unpack(first, packed), used.unpack(second, packed); a != b || a == nil && !bytes.Equal(first, second) {
			t.Fatalf("two readings differ: %v, %v", a, b)
		}
	})
}

func FuzzUnpackPart(f *testing.F) {
	f.Add(packPart(bytes.Repeat([]byte("corona"), 100_000), Layout{}), uint32(600_000))
	f.Fuzz(func(t *testing.T, stored []byte, size uint32) {
		if original, err := Unpack(stored, int64(size%(4<<20))); err == nil && len(original) != int(size%(4<<20)) {
			t.Fatalf("it gave %d bytes", len(original))
		}
	})
}

func FuzzPack(f *testing.F) {
	for i, s := range scenes {
		f.Add(s.draw(1600), uint8(i), uint16(20))
	}
	f.Fuzz(func(t *testing.T, original []byte, scene uint8, width uint16) {
		if layout := scenes[int(scene)%len(scenes)].layout; len(original) > 0 && len(original) <= BlockBytes {
			layout.Width = int(width)
			packAndCompare(t, original, layout)
		}
	})
}

func BenchmarkPack(b *testing.B) {
	for _, s := range scenes {
		original := s.draw(BlockBytes)
		packed := Pack(original, s.layout, 0)
		b.Run(s.name+"/with proof", func(b *testing.B) {
			b.SetBytes(BlockBytes)
			for b.Loop() {
				Pack(original, s.layout, 0)
			}
		})
		b.Run(s.name+"/back", func(b *testing.B) {
			b.SetBytes(BlockBytes)
			w, back := new(workspace), make([]byte, BlockBytes)
			for b.Loop() {
				w.unpack(back, packed)
			}
		})
	}
}
