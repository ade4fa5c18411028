package fleet

import (
	"runtime"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// frozenAfter is a time between two readings that shows that the process was paused, and fed nobody meanwhile.
const frozenAfter = 3 * time.Second

// meter works out a server's figures from its nodes' in the two pictures.
type meter struct {
	readAt      time.Time
	processor   time.Duration
	full, small pictureMeter
	given       Given
}

type pictureMeter struct {
	sentBytes int
	fedS      float64
}

// read returns the node's load, and the bytes that it has sent since the last reading.
func (m *pictureMeter) read(s tree.Status, span time.Duration) (Load, int) {
	if s.Counters.SentBytes < m.sentBytes { // the node is a new one
		m.sentBytes = 0
	}
	sent, children := s.Counters.SentBytes-m.sentBytes, len(s.Children)
	m.sentBytes = s.Counters.SentBytes
	if s.State == playout.Live && span < frozenAfter {
		m.fedS += float64(children) * span.Seconds()
	}
	return Load{Children: uint32(children), Room: uint32(max(0, s.SafeSlots-children))}, sent
}

func (m *meter) read(now time.Time, processor time.Duration, full, small tree.Status) Figures {
	span := max(now.Sub(m.readAt), time.Millisecond)
	f := Figures{
		Fed:        full.State == playout.Live || full.State == playout.SourceIdle || full.State == playout.Ended,
		UploadMbps: float32(full.Upload.InMbps()), OpenUDP: full.Reach == wire.Open,
		BusyCores: float32(processor-m.processor) / float32(span), Cores: uint16(runtime.GOMAXPROCS(0)),
	}
	var fullBytes, smallBytes int
	f.Full, fullBytes = m.full.read(full, span)
	f.Small, smallBytes = m.small.read(small, span)
	f.SentMbps = float32(unit.RateOf(fullBytes+smallBytes, span).InMbps())
	f.Given = Given{
		FullS: uint64(m.full.fedS), SmallS: uint64(m.small.fedS),
		Bytes: m.given.Bytes + uint64(fullBytes+smallBytes), Most: max(m.given.Most, f.Full.Children+f.Small.Children),
	}
	m.readAt, m.processor, m.given = now, processor, f.Given
	return f
}
