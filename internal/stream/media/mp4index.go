//go:build !js

package media

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
)

// trackIndex collects one track's sample tables while its frames are written. mediacommon's pmp4
// cannot do this job, because it allows a track only one sample description.
type trackIndex struct {
	descriptions  [][]byte // whole avc1 or mp4a boxes
	current       uint32   // the description of the frames to come, counted from 1
	width, height uint16   // of the largest picture

	last      Frame // its duration is known only when the next frame comes
	length    Ticks
	durations []mp4.SttsEntry
	delays    []mp4.CttsEntry
	keyframes []uint32
	sizes     []uint32
	runs      []mp4.StscEntry
	offsets   []uint64 // of each run of frames, from the first byte of media data
}

// describe sets the sample description of the frames to come. It takes it from the box of that
// type in an initialisation segment.
func (t *trackIndex) describe(init []byte, kind mp4.BoxType) error {
	found, err := mp4.ExtractBoxWithPayload(bytes.NewReader(init), nil, mp4.BoxPath{
		mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), mp4.BoxTypeStsd(), kind})
	if err != nil {
		return err
	} else if len(found) != 1 {
		return fmt.Errorf("the settings have %d %v boxes", len(found), kind)
	}
	if picture, ok := found[0].Payload.(*mp4.VisualSampleEntry); ok && picture.Height > t.height {
		t.width, t.height = picture.Width, picture.Height
	}
	description := init[found[0].Info.Offset:][:found[0].Info.Size]
	i := slices.IndexFunc(t.descriptions, func(d []byte) bool { return bytes.Equal(d, description) })
	if i < 0 {
		i, t.descriptions = len(t.descriptions), append(t.descriptions, description)
	}
	t.current = uint32(i + 1)
	return nil
}

// add notes frames whose bytes lie end to end from offset on.
func (t *trackIndex) add(frames []Frame, offset int64) {
	if len(frames) == 0 {
		return
	}
	t.offsets = append(t.offsets, uint64(offset))
	run := mp4.StscEntry{FirstChunk: uint32(len(t.offsets)), SamplesPerChunk: uint32(len(frames)), SampleDescriptionIndex: t.current}
	if n := len(t.runs); n == 0 || t.runs[n-1].SamplesPerChunk != run.SamplesPerChunk || t.runs[n-1].SampleDescriptionIndex != t.current {
		t.runs = append(t.runs, run)
	}
	for _, f := range frames {
		if len(t.sizes) > 0 {
			t.addDuration(f.DTS - t.last.DTS)
		}
		t.last, t.sizes = f, append(t.sizes, uint32(len(f.Data)))
		if f.IDR {
			t.keyframes = append(t.keyframes, uint32(len(t.sizes)))
		}
		if n := len(t.delays); n == 0 || t.delays[n-1].SampleOffsetV1 != int32(f.Delay) {
			t.delays = append(t.delays, mp4.CttsEntry{SampleOffsetV1: int32(f.Delay)})
		}
		t.delays[len(t.delays)-1].SampleCount++
	}
}

func (t *trackIndex) addDuration(d Ticks) {
	if n := len(t.durations); n == 0 || t.durations[n-1].SampleDelta != uint32(d) {
		t.durations = append(t.durations, mp4.SttsEntry{SampleDelta: uint32(d)})
	}
	t.durations[len(t.durations)-1].SampleCount++
	t.length += d
}

// finish gives the last frame its duration.
func (t *trackIndex) finish() {
	if len(t.sizes) > 0 {
		t.addDuration(max(t.last.Length, 1))
	}
}

// box is an MP4 box that is yet to be written: its fields, then boxes that are encoded already, then its children.
type box struct {
	fields   mp4.IImmutableBox
	encoded  [][]byte
	children []box
}

func newBox(fields mp4.IImmutableBox, children ...box) box {
	return box{fields: fields, children: children}
}

func (b box) write(w *mp4.Writer) error {
	if _, err := w.StartBox(&mp4.BoxInfo{Type: b.fields.GetType()}); err != nil {
		return err
	}
	if _, err := mp4.Marshal(w, b.fields, mp4.Context{}); err != nil {
		return err
	}
	if _, err := w.Write(slices.Concat(b.encoded...)); err != nil {
		return err
	}
	for _, child := range b.children {
		if err := child.write(w); err != nil {
			return err
		}
	}
	_, err := w.EndBox()
	return err
}

var (
	version1       = mp4.FullBox{Version: 1} // 64-bit times, and signed delays
	identityMatrix = [9]int32{fixedOne, 0, 0, 0, fixedOne, 0, 0, 0, 1 << 30}
)

// fileHeader returns all that comes before the media data of an MP4 file: ftyp, moov and the start of mdat.
func fileHeader(video, audio *trackIndex, dataSize int64) ([]byte, error) {
	var buf seekablebuffer.Buffer
	// The offsets in the header depend on its size. Its size does not depend on them, so the first pass finds it.
	for range 2 {
		dataStart := uint64(len(buf.Bytes()))
		buf.Reset()
		moov := newBox(&mp4.Moov{}, newBox(&mp4.Mvhd{FullBox: version1, Timescale: uint32(Second), DurationV1: uint64(max(video.length, audio.length)),
			Rate: fixedOne, Volume: 1 << 8, Matrix: identityMatrix, NextTrackID: audioTrack + 1}), video.trak(videoTrack, dataStart))
		if len(audio.sizes) > 0 {
			moov.children = append(moov.children, audio.trak(audioTrack, dataStart))
		}
		isom := [4]byte([]byte("isom"))
		ftyp := newBox(&mp4.Ftyp{MajorBrand: isom, CompatibleBrands: []mp4.CompatibleBrandElem{
			{CompatibleBrand: isom}, {CompatibleBrand: [4]byte([]byte("iso4"))}, {CompatibleBrand: [4]byte([]byte("mp41"))}}})
		for _, b := range []box{ftyp, moov} {
			if err := b.write(mp4.NewWriter(&buf)); err != nil {
				return nil, err
			}
		}
		buf.Write(mp4.EncodeBoxInfo(&mp4.BoxInfo{Type: mp4.BoxTypeMdat(), HeaderSize: mp4.LargeHeaderSize, Size: uint64(dataSize) + mp4.LargeHeaderSize}))
	}
	return buf.Bytes(), nil
}

func (t *trackIndex) trak(id uint32, dataStart uint64) box {
	const enabledInMovie, inThisFile = 3, 1
	head := &mp4.Tkhd{FullBox: mp4.FullBox{Version: 1, Flags: [3]byte{2: enabledInMovie}}, TrackID: id, DurationV1: uint64(t.length),
		Matrix: identityMatrix, Width: uint32(t.width) * fixedOne, Height: uint32(t.height) * fixedOne}
	handler, mediaHead := "vide", newBox(&mp4.Vmhd{FullBox: mp4.FullBox{Flags: [3]byte{2: 1}}})
	if id == audioTrack {
		handler, mediaHead, head.Volume = "soun", newBox(&mp4.Smhd{}), 1<<8
	}
	return newBox(&mp4.Trak{}, newBox(head), newBox(&mp4.Mdia{},
		newBox(&mp4.Mdhd{FullBox: version1, Timescale: uint32(Second), DurationV1: uint64(t.length), Language: [3]byte([]byte("und"))}),
		newBox(&mp4.Hdlr{HandlerType: [4]byte([]byte(handler))}),
		newBox(&mp4.Minf{}, mediaHead,
			newBox(&mp4.Dinf{}, newBox(&mp4.Dref{EntryCount: 1}, newBox(&mp4.Url{FullBox: mp4.FullBox{Flags: [3]byte{2: inThisFile}}}))),
			newBox(&mp4.Stbl{}, t.tables(dataStart)...))))
}

func (t *trackIndex) tables(dataStart uint64) []box {
	offsets := slices.Clone(t.offsets)
	for i := range offsets {
		offsets[i] += dataStart
	}
	tables := []box{
		{fields: &mp4.Stsd{EntryCount: uint32(len(t.descriptions))}, encoded: t.descriptions},
		newBox(&mp4.Stts{EntryCount: uint32(len(t.durations)), Entries: t.durations}),
		newBox(&mp4.Stsc{EntryCount: uint32(len(t.runs)), Entries: t.runs}),
		newBox(&mp4.Stsz{SampleCount: uint32(len(t.sizes)), EntrySize: t.sizes}),
		newBox(&mp4.Co64{EntryCount: uint32(len(offsets)), ChunkOffset: offsets}),
	}
	if len(t.keyframes) > 0 { // only pictures have keyframes and delays
		tables = append(tables,
			newBox(&mp4.Stss{EntryCount: uint32(len(t.keyframes)), SampleNumber: t.keyframes}),
			newBox(&mp4.Ctts{FullBox: version1, EntryCount: uint32(len(t.delays)), Entries: t.delays}))
	}
	return tables
}
