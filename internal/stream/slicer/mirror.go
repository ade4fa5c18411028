package slicer

import (
	"bytes"
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

const (
	// mirrorPace, times the rate, is how fast a Mirror signs a chunk's bytes. Relays judge their parents by the
	// age of each slice, and a chunk that was signed all at once would reach them late.
	mirrorPace = 1.5
	// maxMirrorBacklog bounds the bytes that wait to be signed, as time at that pace. A chunk behind more could not be played in time.
	maxMirrorBacklog = 4 * time.Second
	// MirrorTick is the longest that a Mirror goes without signing. Each slice costs 0.4% of the small picture's usual rate.
	MirrorTick = 250 * time.Millisecond
	// mirrorNotesEvery is how often notes that have not changed go out again.
	mirrorNotesEvery = 4 * time.Second
	// lastChunkWithin is how long the end waits for the small picture's last chunk, which is made after the full one.
	lastChunkWithin = 1500 * time.Millisecond
)

// MirrorConfig configures a Mirror. The fields are as in Config.
type MirrorConfig struct {
	Signer    chunk.Signer
	Rate      unit.Rate
	SliceSize int
	Notes     func() []byte
	OnSlice   func(*chunk.Slice)
	OnChunk   func(*chunk.Chunk) // may be nil
}

// Mirror signs the small picture. It decides nothing: its run, its numbers, and whether the
// source is idle or the broadcast has ended, are all the full picture's.
type Mirror struct {
	cfg        MirrorConfig
	next       chunk.SliceHeader // its Pos is zero before the first Follow
	newest     uint64            // the last chunk added
	waiting    []*chunk.Chunk
	signed     int // bytes of the first of those
	signedAt   unit.Instant
	pacedUntil unit.Instant // no more of a chunk is signed before then
	refused    offair.Missed
	notes      sentNotes
	endedAt    unit.Instant // when the full picture ended, or zero
}

// NewMirror returns a Mirror that signs nothing before Follow.
func NewMirror(cfg MirrorConfig) *Mirror { return &Mirror{cfg: cfg} }

// Follow takes the header of the full picture's newest slice.
func (m *Mirror) Follow(now unit.Instant, full chunk.SliceHeader) {
	if epoch := full.Pos.Epoch(); epoch != m.next.Pos.Epoch() {
		m.next = chunk.SliceHeader{Pos: chunk.FirstPos(epoch), Run: full.Run, Seq: full.Seq, Rate: m.cfg.Rate}
		m.waiting, m.signed = nil, 0
	}
	doubt := m.next.Marks.Doubt()
	if full.Index > 0 || full.Marks&chunk.Last != 0 { // a slice between chunks tells of no doubt
		doubt = full.Marks.Doubt()
	}
	m.endedAt = cmp.Or(m.endedAt, now)
	if full.Marks&chunk.Ended == 0 {
		m.endedAt = 0
	}
	unfinished := len(m.waiting) > 0 || m.newest != 0 && chunk.EpochOf(m.newest) == m.next.Pos.Epoch() && m.newest+1 < full.Seq
	endWaits := !m.Ended() && unfinished && now.Sub(m.endedAt) < lastChunkWithin
	m.next.Marks = full.Marks&(chunk.Idle|chunk.Ended) | chunk.MarkDoubt(doubt)
	if endWaits {
		m.next.Marks &^= chunk.Ended
	}
}

// Refuse names full chunks that were made off air. No more of them is signed.
func (m *Mirror) Refuse(missed offair.Missed) { m.refused = missed.InSmallPicture() }

// dropRefused gives up the first waiting chunks while they are refused. One that has been begun never gets its last slice.
func (m *Mirror) dropRefused() {
	for len(m.waiting) > 0 && m.refused.Has(m.waiting[0].Run, m.waiting[0].Moment()) {
		m.finishChunk()
	}
}

func (m *Mirror) finishChunk() {
	m.next.Seq, m.next.Index, m.signed, m.waiting = m.waiting[0].Seq+1, 0, 0, m.waiting[1:]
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
	if m.cfg.OnChunk != nil {
		m.cfg.OnChunk(m.waiting[len(m.waiting)-1])
	}
}

// SetRate declares another rate, from the next slice on.
func (m *Mirror) SetRate(rate unit.Rate) { m.cfg.Rate, m.next.Rate = rate, rate }

func (m *Mirror) pace() unit.Rate { return m.cfg.Rate.Times(mirrorPace) }

// Ended reports whether the broadcast has ended.
func (m *Mirror) Ended() bool { return m.next.Marks&chunk.Ended != 0 }

// Advance signs what is due, or a tick, and returns when to call it next.
func (m *Mirror) Advance(now unit.Instant) unit.Instant {
	if m.next.Pos == 0 {
		return unit.Never
	}
	m.dropRefused()
	switch {
	case m.signed == 0 && m.notesDue(now):
		m.signNotes(now)
	case len(m.waiting) > 0 && now >= m.pacedUntil:
		m.signPart(now)
	case len(m.waiting) == 0 && now >= m.signedAt.Add(MirrorTick):
		m.release(now, m.next, nil, nil)
	}
	if len(m.waiting) > 0 {
		return max(now, m.pacedUntil)
	}
	return m.signedAt.Add(MirrorTick)
}

func (m *Mirror) notesDue(now unit.Instant) bool {
	return m.cfg.Notes != nil && (!bytes.Equal(m.cfg.Notes(), m.notes.text) || now.Sub(m.notes.at) >= mirrorNotesEvery)
}

func (m *Mirror) signNotes(now unit.Instant) {
	h := m.next
	h.Marks |= chunk.Notes
	m.notes = sentNotes{m.cfg.Notes(), now}
	m.release(now, h, m.notes.text, nil)
}

// signPart signs the next slice of the first waiting chunk.
func (m *Mirror) signPart(now unit.Instant) {
	c := m.waiting[0]
	m.next.Seq = c.Seq
	h, rest := m.next, c.Parts[0][m.signed:]
	payload := rest[:min(len(rest), m.pace().Bytes(MirrorTick), m.cfg.SliceSize-chunk.Overhead)]
	m.next.Index, m.signed, m.pacedUntil = h.Index+1, m.signed+len(payload), now.Add(m.pace().Time(len(payload)))
	if len(payload) < len(rest) {
		m.release(now, h, payload, nil)
		return
	}
	m.finishChunk()
	m.release(now, h, payload, c)
}

func (m *Mirror) release(now unit.Instant, h chunk.SliceHeader, payload []byte, ends *chunk.Chunk) {
	h.Time, m.signedAt = now, now
	m.next.Pos++
	m.cfg.OnSlice(m.cfg.Signer.Slice(h, payload, ends))
}
