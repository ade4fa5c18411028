package ingest

// An RTMP publisher that makes random choices wherever the protocol or old encoders leave one.

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"umbra/internal/ingest/rtmp"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

type rtmpMessage struct {
	kind byte
	time uint32
	body []byte
}

type rtmpPacker struct {
	*rand.Rand
	out       []byte
	chunkSize int
	repeats   bool // an extended timestamp is repeated on every chunk
	last      map[int]sentHeader

	lengthSize           int // zero: start codes
	enhanced, unitByUnit bool
}

type sentHeader struct {
	rtmpMessage
	field uint32
}

func packRTMP(rnd *rand.Rand, p programme) []byte {
	m := &rtmpPacker{Rand: rnd, out: append([]byte{3}, make([]byte, 2*1536)...), chunkSize: 128, last: map[int]sentHeader{},
		repeats: pick(rnd, true, false), lengthSize: pick(rnd, 4, 4, 2, 0), enhanced: pick(rnd, true, false), unitByUnit: rnd.IntN(4) == 0}
	command := func(values ...any) []byte { b, _ := amf0.Data(values).Marshal(); return b }
	date := "\x0b" + string(make([]byte, 10))
	m.send(3, rtmpMessage{20, 0, append(command("connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}), date...)})
	m.send(3, rtmpMessage{20, 0, command("FCPublish", 2.0, nil, testKey)})
	publish := command("publish", 3.0, nil, testKey+pick(rnd, "", "\r\n", "?x=1", "%0A"))
	m.send(8, pick(rnd, rtmpMessage{20, 0, publish}, rtmpMessage{17, 0, append([]byte{0}, publish...)}))

	start := pick(rnd, uint32(0), 0xffffff-1000, 1<<25, 1<<31-1000, 1<<32-1000)
	millis := func(t media.Ticks) uint32 { return uint32((t + 45) / 90) }
	messages := []rtmpMessage{{rtmp.Video, 0, []byte{0x17, 0, 0, 0, 0}}, {rtmp.Audio, 0, []byte{0xaf, 0}},
		{rtmp.Video, 0, m.videoConfig(unitsOf(p.video[0]))}, {rtmp.Audio, 0, []byte{0xaf, 0, 0x11, 0x88}}}
	for _, f := range p.video {
		units := slices.DeleteFunc(unitsOf(f), func(unit []byte) bool { return elementary.IsParameterSet(unit) && m.IntN(2) == 0 })
		size := len(units)
		if m.unitByUnit {
			size = 1
		}
		for part := range slices.Chunk(units, size) {
			messages = append(messages, rtmpMessage{rtmp.Video, millis(f.DTS), m.videoTag(part, millis(f.Delay))})
		}
	}
	for _, f := range p.sound {
		messages = append(messages, rtmpMessage{rtmp.Audio, millis(f.DTS), append(pick(rnd, []byte{0xaf, 1}, []byte("\x91mp4a")), f.Data...)})
	}
	slices.SortStableFunc(messages, func(a, b rtmpMessage) int { return cmp.Compare(a.time, b.time) })
	for i := range messages {
		messages[i].time += start
	}
	streams := []int{4, 6, 63, 64, 319, 320, 65599}
	for len(messages) > 0 {
		next, n := messages[0], 1
		switch m.IntN(20) {
		case 0:
			size := pick(rnd, 1, 100, 4096, 1<<27, 1<<31-1)
			m.send(2, rtmpMessage{1, 0, binary.BigEndian.AppendUint32(nil, uint32(size))})
			m.chunkSize = size
		case 1:
			m.send(5, pick(rnd, rtmpMessage{18, next.time, []byte(date)}, rtmpMessage{15, next.time, []byte{0, 0x11, 0x0a}},
				rtmpMessage{rtmp.Video, next.time, nil}, rtmpMessage{rtmp.Audio, next.time, nil}, rtmpMessage{99, 0, []byte{1}},
				rtmpMessage{rtmp.Video, next.time, []byte{0x57, 0}}, rtmpMessage{4, 0, []byte{0, 6, 0, 0, 0, 1}}))
		case 2:
			if id := pick(rnd, streams...); len(next.body) > m.chunkSize { // a message is begun and given up
				m.out = append(m.out, m.chunks(id, next)[0]...)
				m.send(2, rtmpMessage{2, 0, binary.BigEndian.AppendUint32(nil, uint32(id))})
			}
		case 3:
			n = min(len(messages), 1+m.IntN(4))
			next = aggregate(messages[:n], m.Uint32())
		}
		m.send(pick(rnd, streams...), next)
		messages = messages[n:]
	}
	return m.out
}

func uint24(n uint32) []byte { return []byte{byte(n >> 16), byte(n >> 8), byte(n)} }

func aggregate(messages []rtmpMessage, shift uint32) rtmpMessage {
	all := rtmpMessage{kind: 22, time: messages[0].time}
	for _, m := range messages {
		t, size := m.time+shift, uint32(len(m.body))
		all.body = slices.Concat(all.body, []byte{m.kind}, uint24(size), uint24(t), []byte{byte(t >> 24), 0, 0, 0}, m.body, []byte{0}, uint24(size+11))
	}
	return all
}

func (m *rtmpPacker) videoConfig(units [][]byte) []byte {
	tag, sps, pps := []byte{0x17, 0, 0, 0, 0}, units[0], units[1]
	if m.enhanced {
		tag = []byte("\x90avc1")
	}
	if m.lengthSize == 0 {
		return slices.Concat(tag, []byte{0, 0, 0, 1}, sps, []byte{0, 0, 0, 1}, pps)
	}
	return slices.Concat(tag, []byte{1}, sps[1:4], []byte{0xfb + byte(m.lengthSize), 0xe1, 0, byte(len(sps))}, sps, []byte{1, 0, byte(len(pps))}, pps)
}

func (m *rtmpPacker) videoTag(units [][]byte, delay uint32) []byte {
	tag := append([]byte{0x27, 1}, uint24(delay)...)
	if m.enhanced {
		tag = append(pick(m.Rand, []byte("\xa1avc1"), []byte("\xa6\x01avc1\x00"), []byte("\xa7\x02\x00\x00\x00\x01avc1")), uint24(delay)...)
	}
	for _, unit := range units {
		prefix := []byte{0, 0, 0, 1}
		if m.lengthSize > 0 {
			prefix = binary.BigEndian.AppendUint32(nil, uint32(len(unit)))[4-m.lengthSize:]
		}
		if tag = slices.Concat(tag, prefix, unit); elementary.IsSlice(unit) && m.lengthSize == 4 && m.IntN(10) == 0 {
			tag = append(tag, 0, 0, 0, 0) // an empty unit
		}
	}
	return tag
}

// send writes a message, and now and then one of another chunk stream between its chunks.
func (m *rtmpPacker) send(id int, message rtmpMessage) {
	for _, chunk := range m.chunks(id, message) {
		if m.out = append(m.out, chunk...); id > 8 && m.IntN(50) == 0 {
			m.send(7, rtmpMessage{3, 0, []byte{0, 0, 0, 1}})
		}
	}
}

func (m *rtmpPacker) chunks(id int, message rtmpMessage) (chunks [][]byte) {
	last, known := m.last[id]
	form, field := 0, message.time
	if delta := message.time - last.time; known && delta < 1<<31 {
		shortest := 1
		if message.kind == last.kind && len(message.body) == len(last.body) {
			if shortest = 2; delta == last.field {
				shortest = 3
			}
		}
		if form = pick(m.Rand, shortest, m.IntN(shortest+1)); form > 0 {
			field = delta
		}
	}
	m.last[id] = sentHeader{message, field}
	header := slices.Concat(uint24(min(field, 0xffffff)), uint24(uint32(len(message.body))), []byte{message.kind, 1, 0, 0, 0})
	for body := message.body; len(body) > 0 || chunks == nil; form = 3 {
		chunk := []byte{byte(form<<6 | id)}
		if id >= 320 {
			chunk = []byte{byte(form<<6 | 1), byte(id - 64), byte((id - 64) >> 8)}
		} else if id >= 64 {
			chunk = []byte{byte(form << 6), byte(id - 64)}
		}
		if chunk = append(chunk, header[:[]int{11, 7, 3, 0}[form]]...); field >= 0xffffff && (form < 3 || m.repeats) {
			chunk = binary.BigEndian.AppendUint32(chunk, field)
		}
		n := min(len(body), m.chunkSize)
		chunks, body = append(chunks, append(chunk, body[:n]...)), body[n:]
	}
	return chunks
}
