package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	videoTrack = 1
	audioTrack = 2

	// mark is the start of the box that every chunk carries. Players skip a `free` box.
	mark          = "\x00\x00\x00\x0ffreeumbra"
	formatVersion = 1
	flagBreak     = 1

	// The bitrates in an initialisation segment are nominal. Players do not use them.
	nominalVideoRate = 1000000
	nominalAudioRate = 128825

	fixedOne = 1 << 16 // 1 as a fixed-point number
)

var unitMatrix = u32(fixedOne, 0, 0, 0, fixedOne, 0, 0, 0, 1<<30)

// Init returns the initialisation segment (ftyp and moov) for these settings.
func (s Settings) Init() ([]byte, error) {
	tracks, err := s.videoTrack()
	extends := trackDefaults(videoTrack)
	if s.Audio != (Audio{}) && err == nil {
		var audio []byte
		audio, err = s.Audio.track()
		tracks, extends = append(tracks, audio...), append(extends, trackDefaults(audioTrack)...)
	}
	if err != nil {
		return nil, fmt.Errorf("describing the stream's settings: %w", err)
	}
	header := boxed("mvhd", u32(0, 0, 0, 1000, 0, fixedOne), u16(256), zeros(10), unitMatrix, zeros(24), u32(1<<32-1))
	return append(boxed("ftyp", []byte("mp42\x00\x00\x00\x01mp41mp42isomhlsf")), boxed("moov", header, tracks, boxed("mvex", extends))...), nil
}

func trackDefaults(id uint32) []byte { return boxed("trex", u32(0, id, 1, 0, 0, 0)) }

func (s Settings) videoTrack() ([]byte, error) {
	var sps h264.SPS
	if len(s.PPS) == 0 {
		return nil, errors.New("no H.264 parameters")
	} else if err := sps.Unmarshal(s.SPS); err != nil {
		return nil, fmt.Errorf("reading the H.264 SPS: %w", err)
	}
	const dotsPerInch, depth = 72 * fixedOne, 24
	width, height := uint16(sps.Width()), uint16(sps.Height())
	shape, shownWidth := []byte(nil), width
	if across, down := pixelShape(sps); across != down {
		shape, shownWidth = boxed("pasp", u32(across, down)), uint16(min(uint32(width)*across/down, math.MaxUint16))
	}
	config := boxed("avcC", []byte{1}, s.SPS[1:4], []byte{0xff, 0xe1}, u16(uint16(len(s.SPS))), s.SPS, []byte{1}, u16(uint16(len(s.PPS))), s.PPS)
	description := boxed("avc1", u32(0, 1), zeros(16), u16(width, height), u32(dotsPerInch, dotsPerInch, 0), u16(1), zeros(32), u16(depth, 0xffff),
		config, shape, boxed("btrt", u32(0, nominalVideoRate, nominalVideoRate)))
	header := boxed("tkhd", u32(3, 0, 0, videoTrack), zeros(24), unitMatrix, u16(shownWidth, 0, height, 0))
	return track(header, "vide", "VideoHandler", boxed("vmhd", u32(1, 0, 0)), description), nil
}

func (a Audio) track() ([]byte, error) {
	config, err := a.config().Marshal()
	descriptor := func(tag byte, parts ...[]byte) []byte {
		body := slices.Concat(parts...)
		return append([]byte{tag, 0x80, 0x80, 0x80, byte(len(body))}, body...)
	}
	const aac, audioStream, sampleBits = 0x40, 0x15, 16
	decoder := descriptor(4, []byte{aac, audioStream, 0, 0, 0}, u32(nominalAudioRate, nominalAudioRate), descriptor(5, config))
	description := boxed("mp4a", u32(0, 1, 0, 0), u16(uint16(a.Channels), sampleBits, 0, 0), u32(uint32(a.Rate)*fixedOne),
		boxed("esds", u32(0), descriptor(3, u16(audioTrack), zeros(1), decoder, descriptor(6, []byte{2}))),
		boxed("btrt", u32(0, nominalAudioRate, nominalAudioRate)))
	header := boxed("tkhd", u32(3, 0, 0, audioTrack), zeros(16), u16(0, 1, 256, 0), unitMatrix, zeros(8))
	return track(header, "soun", "SoundHandler", boxed("smhd", zeros(8)), description), err
}

// track returns a trak box with empty tables, since the frames come in fragments.
func track(header []byte, kind, name string, mediaHeader, description []byte) []byte {
	const noLanguage = 0x55c4
	tables := boxed("stbl", boxed("stsd", u32(0, 1), description), boxed("stts", zeros(8)), boxed("stsc", zeros(8)), boxed("stsz", zeros(12)), boxed("stco", zeros(8)))
	return boxed("trak", header, boxed("mdia",
		boxed("mdhd", u32(0, 0, 0, uint32(Second), 0), u16(noLanguage, 0)),
		boxed("hdlr", zeros(8), []byte(kind), zeros(12), []byte(name), zeros(1)),
		boxed("minf", mediaHeader, boxed("dinf", boxed("dref", u32(0, 1), boxed("url ", u32(1)))), tables)))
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
	moof := func(dataStart int) []byte {
		return boxed("moof", boxed("mfhd", u32(0, number)), trackFragment(videoTrack, video, dataStart), trackFragment(audioTrack, audio, dataStart+sizeOf(video)))
	}
	dataStart, dataSize := len(moof(0))+boxHeader, sizeOf(video)+sizeOf(audio)
	out := append(make([]byte, 0, dataStart+dataSize), moof(dataStart)...)
	out = append(append(out, u32(uint32(boxHeader+dataSize))...), "mdat"...)
	for _, f := range slices.Concat(video, audio) {
		out = append(out, f.Data...)
	}
	return out
}

func sizeOf(frames []Frame) (size int) {
	for _, f := range frames {
		size += len(f.Data)
	}
	return size
}

// trackFragment returns the traf box for frames whose bytes begin at offset from the moof, if there are any.
func trackFragment(id uint32, frames []Frame, offset int) []byte {
	if len(frames) == 0 {
		return nil
	}
	flags := uint32(runHasOffset | runHasLengths | runHasSizes)
	for _, f := range frames {
		if id == videoTrack && !f.IDR {
			flags |= runHasFlags
		}
		if f.Delay != 0 {
			flags |= runHasDelays
		}
	}
	run := u32(wideVersion|flags, uint32(len(frames)), uint32(offset))
	add := func(v uint32) { run = binary.BigEndian.AppendUint32(run, v) }
	for i, f := range frames {
		if i+1 < len(frames) {
			f.Length = frames[i+1].DTS - f.DTS
		}
		add(uint32(f.Length))
		add(uint32(len(f.Data)))
		if flags&runHasFlags != 0 && f.IDR {
			add(0)
		} else if flags&runHasFlags != 0 {
			add(noKeyframe)
		}
		if flags&runHasDelays != 0 {
			add(uint32(f.Delay))
		}
	}
	start := binary.BigEndian.AppendUint64(u32(wideVersion), uint64(frames[0].DTS))
	return boxed("traf", boxed("tfhd", u32(offsetFromMoof, id)), boxed("tfdt", start), boxed("trun", run))
}
