package line

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// spacingSample is how many datagrams give a verdict. The small picture usually has that many in two seconds.
	spacingSample = 48
	// The line is wide if closeInSample of them came closely after another. Even jitter of 100 ms leaves a third of them so.
	closeInSample = 8
)

// Width is what is known of whether a viewer's downlink carries the full picture.
type Width uint8

// Widths.
const (
	UnknownWidth Width = iota
	TooNarrow
	// MayBeWide is no proof, because a radio or a policer lets short bursts through faster than a stream.
	MayBeWide
)

// spacing finds out from the small picture whether the line could carry the full one, and sends nothing for that.
// A parent sends the datagrams of a slice back to back, and no two can leave a narrow line closer together than its rate allows.
type spacing struct {
	fullRate    unit.Rate // zero in the full picture's own tree
	lastAt      unit.Instant
	seen, close int
	// When the present sample began, and when the last one did.
	since, sampledFrom unit.Instant
	width              Width // of the path, by the last sample
	told               Width // of the viewer's own line
}

// arrived takes a packet of the stream.
func (s *spacing) arrived(now unit.Instant, p *wire.Packet) {
	if s.fullRate == 0 || p.Size() < wire.MaxDatagram {
		return
	}
	s.seen, s.close = s.seen+p.Datagrams(), s.close+p.Datagrams()-1
	if now.Sub(s.lastAt) < s.fullRate.Time(p.Size()) {
		s.close++
	}
	s.lastAt, s.since = now, cmp.Or(s.since, now)
	switch {
	case s.close >= closeInSample:
		s.width = MayBeWide
	case s.seen < spacingSample:
		return
	default:
		s.width = TooNarrow
	}
	s.seen, s.close, s.sampledFrom, s.since = 0, 0, s.since, 0
}

// AcquitIfWide forgets that the downlink seemed full, if the small picture comes over l in bursts as fast as the full one.
// The queue is then at the parent, and a viewer that blamed its own line would stay there however late it got.
// Bursts prove nothing over TCP, which makes them on any line, or on a line that carries the full picture too or has just failed to.
func (l *Line) AcquitIfWide(full *Line, carriesFull bool) {
	telling := !l.node.Conns.NAT.Traits().OverTCP && !full.Shortfall.TooSlow && !carriesFull
	if telling && l.Shortfall.spacing.width == MayBeWide {
		l.Downlink.fullAt = 0
	}
}

// Width returns what this stream has shown of whether the line carries one of the given rate.
// The parent has been the only sender since from, which is Never if there is none. quick says that its own uplink is fast.
func (l *Line) Width(rate unit.Rate, from unit.Instant, quick bool) Width {
	s := &l.Shortfall.spacing
	s.fullRate = rate
	switch {
	case s.width != TooNarrow:
		s.told = s.width
	case s.sampledFrom < from: // the sample may be another parent's
	case quick && !l.node.Conns.NAT.Traits().OverTCP:
		s.told = TooNarrow
	case s.told != TooNarrow: // the parent's own uplink may have spaced the datagrams out
		s.told = UnknownWidth
	}
	return s.told
}
