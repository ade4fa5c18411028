package slicer

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// mirrorPace, times the rate, is how fast a Mirror signs a chunk's bytes. Relays judge their parents by the
	// age of each slice, and a chunk that was signed all at once would reach them late.
	mirrorPace = 1.5
	// maxMirrorBacklog bounds the bytes that wait to be signed, as time at that pace. A chunk behind more could not be played in time.
	maxMirrorBacklog = 4 * time.Second
)

// MirrorConfig configures a Mirror. The fields are as in Config.
type MirrorConfig struct {
	Signer    chunk.Signer
	Rate      unit.Rate
	SliceSize int
	OnSlice   func(*chunk.Slice)
}

// Mirror signs the small picture. It decides nothing: its run, its numbers, and whether the
// source is idle or the broadcast has ended, are all the full picture's.
type Mirror struct {
	cfg      MirrorConfig
	next     chunk.SliceHeader // its Pos is zero before the first Follow
	newest   uint64            // the last chunk added
	waiting  []*chunk.Chunk
	signed   int // bytes of the first of those
	signedAt unit.Instant
}

// NewMirror returns a Mirror that signs nothing before Follow.
func NewMirror(cfg MirrorConfig) *Mirror { return &Mirror{cfg: cfg} }

// Follow takes the header of the full picture's newest slice.
func (m *Mirror) Follow(full chunk.SliceHeader) {
	if epoch := full.Pos.Epoch(); epoch != m.next.Pos.Epoch() {
		m.next = chunk.SliceHeader{Pos: chunk.FirstPos(epoch), Run: full.Run, Seq: full.Seq, Rate: m.cfg.Rate}
		m.waiting, m.signed = nil, 0
	}
	doubt := m.next.Marks.Doubt()
	if full.Index > 0 || full.Marks&chunk.Last != 0 { // a slice between chunks tells of no doubt
		doubt = full.Marks.Doubt()
	}
	m.next.Marks = full.Marks&(chunk.Idle|chunk.Ended) | chunk.MarkDoubt(doubt)
}

// Add takes the small chunk for a full one that viewers have been given, and keeps data.
// It leaves out one of an earlier epoch, or out of order, or behind too many bytes. Viewers see that as a gap.
func (m *Mirror) Add(h chunk.Header, data []byte) {
	backlog := -m.signed
	for _, c := range m.waiting {
		backlog += int(c.Size)
	}
	if h.Run != m.next.Run || chunk.EpochOf(h.Seq) != m.next.Pos.Epoch() || h.Seq <= m.newest || backlog > m.pace().Bytes(maxMirrorBacklog) {
		return
	}
	m.newest, m.waiting = h.Seq, append(m.waiting, m.cfg.Signer.Chunk(h, [][]byte{data}))
}

func (m *Mirror) pace() unit.Rate { return m.cfg.Rate.Times(mirrorPace) }

// Shown does nothing, because the full picture's Slicer alone moves the numbers on.
func (*Mirror) Shown(unit.Instant, chunk.SliceHeader) {}

// Ended reports whether the broadcast has ended.
func (m *Mirror) Ended() bool { return m.next.Marks&chunk.Ended != 0 }

// Advance signs what is due, or a tick, and returns when to call it next.
func (m *Mirror) Advance(now unit.Instant) unit.Instant {
	if m.next.Pos == 0 {
		return unit.Never
	}
	if now >= m.signedAt.Add(tickAfter) {
		allowed := m.pace().Bytes(tickAfter)
		allowed -= m.sign(now, allowed)
		for allowed > 0 && len(m.waiting) > 0 {
			allowed -= m.sign(now, allowed)
		}
		m.signedAt = now
	}
	return m.signedAt.Add(tickAfter)
}

// sign releases one slice of at most so many bytes, and returns how many it had.
func (m *Mirror) sign(now unit.Instant, most int) int {
	h := m.next
	h.Time = now
	var payload []byte
	var ends *chunk.Chunk
	if len(m.waiting) > 0 {
		c := m.waiting[0]
		rest := c.Parts[0][m.signed:]
		payload = rest[:min(len(rest), most, m.cfg.SliceSize-chunk.Overhead)]
		h.Seq, m.next.Seq, m.next.Index, m.signed = c.Seq, c.Seq, h.Index+1, m.signed+len(payload)
		if len(payload) == len(rest) {
			ends, m.waiting = c, m.waiting[1:]
			m.next.Seq, m.next.Index, m.signed = c.Seq+1, 0, 0
		}
	}
	m.next.Pos++
	m.cfg.OnSlice(m.cfg.Signer.Slice(h, payload, ends))
	return len(payload)
}
