package ingest

// An MPEG-TS muxer that makes random choices wherever the format leaves one.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"umbra/internal/ingest/tsdemux"
	"umbra/internal/stream/media"
)

type tsHabits struct {
	stride     int
	cuts       int // 0: one frame in each PES packet; 1: frames are split; 2: cuts fall anywhere
	delimiters bool
	sparse     bool // timestamps are left out
	extras     bool // duplicates, other programmes and tracks, and changing tables
	start      media.Ticks
}

type tsPacker struct {
	*rand.Rand
	tsHabits
	out      []byte
	counters map[uint16]byte
	version  byte
}

type pesPacket struct {
	pid   uint16
	due   media.Ticks
	frame *media.Frame // whose times it states, if any
	data  []byte
}

const testVideoPID, testSoundPID, testDataPID = 0x100, 0x101, 0x102

func packTS(rnd *rand.Rand, p programme) []byte {
	return packTSWith(rnd, p, tsHabits{stride: pick(rnd, 188, 188, 192, 204), cuts: rnd.IntN(3), delimiters: pick(rnd, true, false),
		sparse: pick(rnd, true, false), extras: pick(rnd, true, false), start: pick(rnd, 0, 1<<33-media.Second)})
}

func pick[T any](rnd *rand.Rand, choices ...T) T { return choices[rnd.IntN(len(choices))] }

func packTSWith(rnd *rand.Rand, p programme, habits tsHabits) []byte {
	m := &tsPacker{Rand: rnd, tsHabits: habits, counters: map[uint16]byte{}}
	packets := slices.Concat(m.cut(testVideoPID, p.video, m.annexB), m.cut(testSoundPID, p.sound, m.adts))
	slices.SortStableFunc(packets, func(a, b pesPacket) int { return cmp.Compare(a.due, b.due) })
	for i, pes := range packets {
		if i%20 == 0 {
			m.tables()
		}
		m.pes(pes)
		if m.extras && m.IntN(10) == 0 {
			m.pes(pesPacket{pid: testDataPID, data: []byte("\x00\x00\x01\x65data")})
		}
	}
	return m.out
}

func (m *tsPacker) annexB(f media.Frame) (data []byte) {
	units := unitsOf(f)
	if m.delimiters {
		units = slices.Insert(units, 0, []byte{9, 0xf0})
	}
	for i, unit := range units {
		if i == 0 || m.IntN(2) == 0 {
			data = append(data, 0)
		}
		data = slices.Concat(data, []byte{0, 0, 1}, unit, make([]byte, pick(m.Rand, 0, 0, 0, 3)))
	}
	return data
}

func (m *tsPacker) adts(f media.Frame) []byte {
	crc := m.IntN(2)
	size := 7 + 2*crc + len(f.Data)
	header := []byte{0xff, 0xf1 - byte(crc), 0x4c, 0x40 | byte(size>>11), byte(size >> 3), byte(size<<5) | 0x1f, 0xfc}
	return slices.Concat(header, make([]byte, 2*crc), f.Data)
}

// cut makes PES packets of a track. Each states the times of the first frame that begins in it.
func (m *tsPacker) cut(pid uint16, frames []media.Frame, encode func(media.Frame) []byte) (packets []pesPacket) {
	for i := range frames {
		data := encode(frames[i])
		for first := true; len(data) > 0; first = false {
			n := len(data)
			if m.cuts > 0 && m.IntN(2) == 0 {
				n = 1 + m.IntN(min(n, pick(m.Rand, 8, n)))
			}
			if !first || m.cuts < 2 || i < 3 || m.IntN(2) == 0 || frames[i].DTS-packets[len(packets)-1].due > media.Second/10 {
				packets = append(packets, pesPacket{pid: pid, due: frames[i].DTS})
			}
			last := &packets[len(packets)-1]
			if first && last.frame == nil {
				last.frame = &frames[i]
			}
			last.data, data = append(last.data, data[:n]...), data[n:]
		}
	}
	for i := range packets {
		if f := packets[i].frame; m.sparse && f != nil && f.DTS > media.Second/10 && m.IntN(2) == 0 {
			packets[i].frame = nil
		}
	}
	return packets
}

func (m *tsPacker) pes(p pesPacket) {
	var flags byte
	var fields []byte
	stamp := func(prefix byte, t media.Ticks) {
		t += m.start
		fields = append(fields, prefix<<4|byte(t>>29)&14|1, byte(t>>22), byte(t>>14)|1, byte(t>>7), byte(t<<1)|1)
	}
	if f := p.frame; f != nil && f.Delay != 0 {
		flags = 0xc0
		stamp(3, f.DTS+f.Delay)
		stamp(1, f.DTS)
	} else if f != nil {
		flags = 0x80
		stamp(2, f.DTS)
	}
	if m.IntN(4) == 0 { // the stream's rate, and the last packet's check word
		flags, fields = flags|0x12, append(fields, 0x80, 1, 1, 0, 0)
	}
	fields = append(fields, bytes.Repeat([]byte{0xff}, pick(m.Rand, 0, 0, 1, 32))...)
	id, length := byte(0xc0), 3+len(fields)+len(p.data)
	if p.pid == testVideoPID {
		id, length = 0xe0, pick(m.Rand, 0, length)
	}
	m.put(p.pid, slices.Concat([]byte{0, 0, 1, id, byte(length >> 8), byte(length), 0x80, flags, byte(len(fields))}, fields, p.data))
}

func (m *tsPacker) tables() {
	pat, tablePID := []byte{0, 1, 0xf0, 0}, uint16(0x1000)
	pmt := []byte{0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x0f, 0xe1, 1, 0xf0, 0}
	if m.extras {
		m.version++
		tablePID += uint16(m.IntN(2))
		pat = []byte{0, 0, 0xe0, 0x10, 0, 7, 0xf0, 0x77, 0, 1, 0xf0, byte(tablePID)}
		pmt = slices.Concat(pmt, []byte{0x06, 0xe1, 2, 0xf0, 208, 5, 4, 'K', 'L', 'V', 'A', 0xf1, 200}, make([]byte, 200))
	}
	m.section(0, 0, 1, pat)
	if m.extras {
		m.section(0x1077, 2, 7, []byte{0xe2, 0, 0xf0, 0, 0x02, 0xe2, 0, 0xf0, 0}) // a programme of MPEG-2 video
	}
	m.section(tablePID, 2, 1, pmt)
}

func (m *tsPacker) section(pid uint16, table, number byte, entries []byte) {
	size := len(entries) + 9
	section := append([]byte{table, 0xb0 | byte(size>>8), byte(size), 0, number, 0xc1 | m.version&31<<1, 0, 0}, entries...)
	m.put(pid, append([]byte{0}, binary.BigEndian.AppendUint32(section, tsdemux.Checksum(section))...))
}

func (m *tsPacker) put(pid uint16, data []byte) {
	for starts := byte(0x40); len(data) > 0; starts = 0 {
		n := min(len(data), pick(m.Rand, 184, 184, 184, 184, 183, 1+m.IntN(184)))
		packet := []byte{syncByte, starts | byte(pid>>8), byte(pid), 0x10 | m.counters[pid]&15}
		if spare := 184 - n; spare > 0 {
			packet[3] |= 0x20
			packet = append(packet, slices.Concat([]byte{byte(spare - 1), 0}, bytes.Repeat([]byte{0xff}, spare))[:spare]...)
		}
		packet, data = slices.Concat(packet, data[:n], make([]byte, m.stride-packetSize)), data[n:]
		m.counters[pid]++
		if m.out = append(m.out, packet...); m.extras && pid >= testVideoPID && pid <= testDataPID && m.IntN(20) == 0 {
			m.out = append(m.out, packet...)
		}
	}
}
