package tsdemux

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"
)

const (
	patPID             = 0
	patTable, pmtTable = 0, 2
	// A section has this many bytes before its entries, and a check word after them.
	sectionHead, crcBytes = 8, 4

	typePrivate, typeAAC, typeH264 = 0x06, 0x0f, 0x1b
	registrationDescriptor         = 0x05
)

// Codecs that umbra does not carry, by stream type.
var (
	otherVideo = map[byte]string{0x01: "MPEG-1", 0x02: "MPEG-2, ffmpeg's default for MPEG-TS", 0x10: "MPEG-4 Part 2",
		0x24: "HEVC (H.265)", 0x33: "VVC (H.266)", 0xea: "VC-1"}
	otherSound = map[byte]string{0x03: "MP2 or MP3", 0x04: "MP2 or MP3", 0x11: "AAC in LATM framing", 0x1c: "AAC with no framing",
		0x80: "PCM", 0x81: "AC-3", 0x82: "DTS", 0x83: "TrueHD", 0x87: "E-AC-3"}

	// A private track is sound only if a descriptor says so. Otherwise it is data or subtitles.
	soundByDescriptor   = map[byte]string{0x6a: "AC-3", 0x7a: "E-AC-3", 0x7b: "DTS", 0x7c: "AAC in a private track"}
	soundByRegistration = map[string]string{"Opus": "Opus", "AC-3": "AC-3", "EAC3": "E-AC-3", "BSSD": "PCM", "DTS1": "DTS", "DTS2": "DTS", "DTS3": "DTS"}
)

// tables is what the PAT and the PMTs last said.
type tables struct {
	sections   map[uint16]*sections // by PID
	programmes map[uint16]*programme
	chosen     uint16 // the programme that is being read, or zero
}

type programme struct {
	tablePID   uint16
	patSection byte
	described  bool // its PMT has come

	video, sound           uint16 // the first H.264 and AAC tracks, or zero
	otherVideo, otherSound string
	soundTracks            int
}

func (d *Demuxer) section(pid uint16, s []byte) {
	if s[5]&1 == 0 { // announced, but not yet in force
		return
	}
	number, entries := binary.BigEndian.Uint16(s[3:]), s[sectionHead:len(s)-crcBytes]
	if pid == patPID && s[0] == patTable {
		d.tables.readPAT(entries, s[6], s[7])
	} else if p := d.tables.programmes[number]; s[0] == pmtTable && p != nil && p.tablePID == pid {
		p.readPMT(entries)
		d.choose(number, p)
	}
}

// choose keeps to one programme for as long as it has H.264, and otherwise takes the first that does.
func (d *Demuxer) choose(number uint16, p *programme) {
	t := &d.tables
	if chosen := t.programmes[t.chosen]; chosen != nil && chosen != p && chosen.video != 0 {
		return
	}
	if p.video != 0 || number == t.chosen {
		t.chosen, d.hadVideo, d.withoutVideo = number, true, 0
		d.video.follow(p.video)
		d.sound.follow(p.sound)
		d.onSound(Sound{Tracks: p.soundTracks, HasAAC: p.sound != 0, Other: p.otherSound})
	}
	for _, other := range t.programmes {
		if other.video != 0 || !other.described {
			return
		}
	}
	if err := t.whyNoVideo(); err != ErrNoVideo { // with no video at all, a later table may add some
		d.err = err
	}
}

func (t *tables) whyNoVideo() error {
	for _, number := range slices.Sorted(maps.Keys(t.programmes)) {
		if name := t.programmes[number].otherVideo; name != "" {
			return CodecError(name)
		}
	}
	return ErrNoVideo
}

func (t *tables) readPAT(entries []byte, section, lastSection byte) {
	programmes := map[uint16]*programme{}
	for number, p := range t.programmes {
		if p.patSection != section && p.patSection <= lastSection {
			programmes[number] = p
		}
	}
	for ; len(entries) >= 4; entries = entries[4:] {
		number, pid := binary.BigEndian.Uint16(entries), binary.BigEndian.Uint16(entries[2:])&0x1fff
		if p := t.programmes[number]; p != nil && p.tablePID == pid {
			programmes[number] = p
		} else if number != 0 { // zero names the network's table
			programmes[number] = &programme{tablePID: pid, patSection: section}
		}
	}
	readers := map[uint16]*sections{patPID: t.sections[patPID]}
	for _, p := range programmes {
		readers[p.tablePID] = cmp.Or(t.sections[p.tablePID], &sections{})
	}
	t.programmes, t.sections = programmes, readers
}

func (p *programme) readPMT(entries []byte) {
	if len(entries) < 4 {
		return
	}
	*p = programme{tablePID: p.tablePID, patSection: p.patSection, described: true}
	for _, entries = cutDescriptors(entries[2:]); len(entries) >= 5; {
		kind, pid := entries[0], binary.BigEndian.Uint16(entries[1:])&0x1fff
		var descriptors []byte
		switch descriptors, entries = cutDescriptors(entries[3:]); kind {
		case typeH264:
			p.video = cmp.Or(p.video, pid)
		case typeAAC:
			p.sound = cmp.Or(p.sound, pid)
			p.soundTracks++
		case typePrivate:
			p.addOtherSound(privateSound(descriptors))
		default:
			p.otherVideo = cmp.Or(p.otherVideo, otherVideo[kind])
			p.addOtherSound(otherSound[kind])
		}
	}
}

// addOtherSound takes the name of a track's codec, which is empty if the track is not sound.
func (p *programme) addOtherSound(codec string) {
	if codec != "" {
		p.otherSound = cmp.Or(p.otherSound, codec)
		p.soundTracks++
	}
}

// cutDescriptors splits off a list of descriptors, which follows its 12-bit length.
func cutDescriptors(b []byte) (descriptors, rest []byte) {
	end := min(len(b), 2+int(binary.BigEndian.Uint16(b)&0xfff))
	return b[2:end], b[end:]
}

func privateSound(descriptors []byte) (name string) {
	for name == "" && len(descriptors) >= 2 {
		end := min(len(descriptors), 2+int(descriptors[1]))
		if name = soundByDescriptor[descriptors[0]]; descriptors[0] == registrationDescriptor {
			name = soundByRegistration[string(descriptors[2:min(end, 6)])]
		}
		descriptors = descriptors[end:]
	}
	return name
}

// sections gathers the table sections of one PID. One may span packets, and a packet may hold several.
type sections struct {
	part     []byte
	begins   bool   // a section begins with the next packet's first byte
	rejected []byte // the last section whose check word was wrong
}

func (s *sections) packet(p packet, take func(section []byte)) {
	data := p.payload
	if p.starts {
		start := min(len(data), 1+int(data[0]))
		if len(s.part) > 0 {
			s.add(data[1:start], take)
		}
		s.part, s.begins = nil, start == len(data)
		s.add(data[start:], take)
	} else if len(s.part) > 0 || s.begins {
		s.begins = false
		s.add(data, take)
	}
}

func (s *sections) add(data []byte, take func(section []byte)) {
	for s.part = append(s.part, data...); len(s.part) >= 3 && s.part[0] != 0xff; {
		size := 3 + int(binary.BigEndian.Uint16(s.part[1:])&0xfff)
		if len(s.part) < size {
			return
		}
		section := s.part[:size]
		s.part = s.part[size:]
		// A section that comes twice with the same wrong check word is not damaged: its muxer is careless.
		if size >= sectionHead+crcBytes && (Checksum(section) == 0 || bytes.Equal(section, s.rejected)) {
			take(section)
		} else {
			s.rejected = section
		}
	}
	if len(s.part) > 0 && s.part[0] == 0xff { // filling
		s.part = nil
	}
}

// Checksum is MPEG-2's CRC-32, which is IEEE's with every bit order reversed and no final inversion.
// It is zero for a section that ends in its correct check word.
func Checksum(data []byte) uint32 {
	reversed := make([]byte, len(data))
	for i, b := range data {
		reversed[i] = bits.Reverse8(b)
	}
	return bits.Reverse32(^crc32.ChecksumIEEE(reversed))
}
