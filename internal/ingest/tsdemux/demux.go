// Package tsdemux takes MPEG-TS apart into the byte streams of one H.264 track and one AAC track,
// and says where bytes are missing from them. It does no I/O and has no clock.
package tsdemux

import (
	"bytes"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"umbra/internal/stream/media"
)

const (
	// PacketSize and SyncByte describe a transport packet.
	PacketSize = 188
	SyncByte   = 0x47

	// MaxStray is how much input may pass with no sign of packets.
	MaxStray = 512 << 10
	// MaxWithoutVideo is how much input may pass while the tables name no H.264 track.
	MaxWithoutVideo = 8 << 20
)

// strides are the distances between packets: plain, with M2TS's timecode, and with DVB's parity bytes.
var strides = []int{PacketSize, 192, 204}

// ErrNoVideo is the error of input that is not MPEG-TS, or has no video.
var ErrNoVideo = errors.New("not MPEG-TS with video")

// CodecError is the error of a stream whose only video is not H.264. It is the codec's name.
type CodecError string

func (e CodecError) Error() string { return "the video is " + string(e) }

// Demuxer reads one stream, or several that follow each other.
type Demuxer struct {
	video, sound track
	onSound      func(Sound)

	rest         []byte // less than a packet, or what is needed to find the stride
	stride       int    // zero until packets are found
	skip         int    // bytes after the last packet that are still to come
	stray        int    // bytes passed over, less those of packets since
	withoutVideo int
	hadVideo     bool
	tables       tables
	err          error
}

// Sound describes a programme's sound.
type Sound struct {
	Tracks int
	HasAAC bool
	// Other names the codec of the first track that is not AAC, if there is one.
	Other string
}

// New returns a Demuxer. It calls onSound each time that the chosen programme's table comes.
func New(video, sound Stream, onSound func(Sound)) *Demuxer {
	clock := new(clock)
	clock.Initialize()
	return &Demuxer{video: track{out: video, clock: clock}, sound: track{out: sound, clock: clock}, onSound: onSound,
		tables: tables{sections: map[uint16]*sections{patPID: {}}}}
}

// Write takes the next bytes. After an error the stream cannot go on.
func (d *Demuxer) Write(data []byte) error {
	d.rest = append(d.rest, data...)
	d.rest = append(d.rest[:0], d.packets(d.rest, false)...)
	return d.err
}

// packets takes the whole packets in data, and returns what is left. It finds their boundaries again
// after a torn one, as when an encoder is killed and another continues on the same pipe.
func (d *Demuxer) packets(data []byte, atEnd bool) []byte {
	for d.err == nil {
		n := min(d.skip, len(data))
		if data, d.skip = data[n:], d.skip-n; len(data) < PacketSize {
			break
		}
		// The next packet's first byte is checked if it has come, but is not waited for.
		if d.stride > 0 && !startsPackets(data, d.stride, 2) {
			d.stride = 0
			d.Lost()
		}
		if d.stride == 0 {
			if len(data) <= 2*strides[len(strides)-1] && !atEnd {
				break
			}
			d.stride = findStride(data)
		}
		if d.stride == 0 {
			d.skip = 1
			if d.stray++; d.stray > MaxStray {
				d.err = ErrNoVideo
			}
			continue
		}
		d.packet(data[:PacketSize])
		d.skip, d.stray = d.stride, max(0, d.stray-PacketSize)
	}
	return data
}

func findStride(data []byte) int {
	for _, stride := range strides {
		if startsPackets(data, stride, 3) {
			return stride
		}
	}
	return 0
}

func startsPackets(data []byte, stride, count int) bool {
	for at := 0; at < min(len(data), count*stride); at += stride {
		if data[at] != SyncByte {
			return false
		}
	}
	return true
}

// packet is a transport packet that has a payload.
type packet struct {
	payload       []byte
	counter       byte
	starts        bool // a PES packet or a section starts in it
	discontinuous bool // its counter need not follow the last
	stuffed       bool // it was filled up, as the last packet of a PES packet is
	unreadable    bool // it is marked as damaged, or scrambled
}

func (d *Demuxer) packet(raw []byte) {
	if d.video.pid == 0 {
		if d.withoutVideo += PacketSize; d.withoutVideo > MaxWithoutVideo {
			d.err = d.tables.whyNoVideo()
		}
	}
	pid := uint16(raw[1]&0x1f)<<8 | uint16(raw[2])
	p := packet{payload: raw[4:], counter: raw[3] & 15, starts: raw[1]&0x40 != 0, unreadable: raw[1]&0x80 != 0 || raw[3]&0xc0 != 0}
	if raw[3]&0x20 != 0 {
		size := min(int(raw[4]), len(raw)-5)
		p.payload, p.unreadable = raw[5+size:], p.unreadable || size < int(raw[4])
		p.discontinuous, p.stuffed = size > 0 && raw[5]&0x80 != 0, size == 0 || raw[5] == 0 || raw[4+size] == 0xff
	}
	if raw[3]&0x10 == 0 {
		p.payload = nil
	}
	switch {
	case pid != patPID && pid == d.video.pid:
		d.video.packet(p)
	case pid != patPID && pid == d.sound.pid:
		d.sound.packet(p)
	case d.tables.sections[pid] != nil && !p.unreadable && len(p.payload) > 0:
		d.tables.sections[pid].packet(p, func(section []byte) { d.section(pid, section) })
	}
}

// Lost says that input is missing before the next Write. The packets' own counters miss a loss of 16.
func (d *Demuxer) Lost() {
	d.video.lose()
	d.sound.lose()
}

// VideoPacketEnded reports whether the video's last PES packet is known to be complete.
func (d *Demuxer) VideoPacketEnded() bool { return d.video.ended() }

// VideoPacketHasItsLength is VideoPacketEnded without any guess from the packet's filling. It is false
// for the longest packet so far, since a muxer with a limit puts the rest of such a picture in another.
func (d *Demuxer) VideoPacketHasItsLength() bool {
	v := &d.video
	return v.bounded && v.ended() && v.length < v.longest && !v.overflows
}

// Close takes what is left at the input's end. It returns an error if there never was any video.
func (d *Demuxer) Close() error {
	torn := d.packets(d.rest, true)
	d.video.end(len(torn) > 2 && bytes.Equal([]byte{torn[1] & 0x1f, torn[2]}, []byte{byte(d.video.pid >> 8), byte(d.video.pid)}))
	if d.err == nil && !d.hadVideo && d.withoutVideo+d.stray+len(torn) > 0 {
		return d.tables.whyNoVideo()
	}
	return d.err
}

// clock unwraps the 33-bit timestamps, and counts them from the first.
type clock struct {
	mpegts.TimeDecoder
	first int64
	begun bool
}

func (c *clock) decode(raw int64) int64 {
	if !c.begun {
		c.first, c.begun = raw, true
	}
	return c.Decode(raw)
}

// FirstStamp returns the stream's first timestamp, from which all those that are passed on count.
func (d *Demuxer) FirstStamp() media.Ticks { return media.Ticks(d.video.clock.first) }
