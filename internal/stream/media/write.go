package media

import (
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	videoTrack = 1
	audioTrack = 2

	// mark is the start of the box that every chunk carries. Players skip a `free` box.
	mark          = "\x00\x00\x00\x0ffreeumbra"
	formatVersion = 1
	flagBreak     = 1
)

// Init returns the initialisation segment (ftyp and moov) for these settings.
func (s Settings) Init() ([]byte, error) {
	init := fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: videoTrack, TimeScale: uint32(Second), Codec: &codecs.H264{SPS: s.SPS, PPS: s.PPS}},
	}}
	if s.Audio != (Audio{}) {
		init.Tracks = append(init.Tracks,
			&fmp4.InitTrack{ID: audioTrack, TimeScale: uint32(Second), Codec: &codecs.MPEG4Audio{Config: s.Audio.config()}})
	}
	var buf seekablebuffer.Buffer
	if err := init.Marshal(&buf); err != nil {
		return nil, fmt.Errorf("describing the stream's settings: %w", err)
	}
	return buf.Bytes(), nil
}

// Head returns a chunk's first bytes. init is Settings.Init's result if the chunk starts on an IDR
// frame, and nil if not. Fragments follow.
func Head(init []byte, isBreak bool) []byte {
	var flags byte
	if isBreak {
		flags = flagBreak
	}
	head := make([]byte, 0, len(init)+len(mark)+2)
	return append(append(append(head, init...), mark...), formatVersion, flags)
}

// Fragment returns one moof and mdat that hold the frames. Either list may be empty.
func Fragment(number uint32, video, audio []Frame) []byte {
	part := fmp4.Part{SequenceNumber: number}
	if len(video) > 0 {
		part.Tracks = append(part.Tracks, partTrack(videoTrack, video))
	}
	if len(audio) > 0 {
		part.Tracks = append(part.Tracks, partTrack(audioTrack, audio))
	}
	var buf seekablebuffer.Buffer
	if err := part.Marshal(&buf); err != nil {
		panic(err) // it fails only if the writer does, and this one is memory
	}
	return buf.Bytes()
}

func partTrack(id int, frames []Frame) *fmp4.PartTrack {
	track := &fmp4.PartTrack{ID: id, BaseTime: uint64(frames[0].DTS), Samples: make([]*fmp4.Sample, len(frames))}
	for i, f := range frames {
		if i+1 < len(frames) {
			f.Length = frames[i+1].DTS - f.DTS
		}
		track.Samples[i] = &fmp4.Sample{
			Duration:        uint32(f.Length),
			PTSOffset:       int32(f.Delay),
			IsNonSyncSample: id == videoTrack && !f.IDR,
			Payload:         f.Data,
		}
	}
	return track
}
