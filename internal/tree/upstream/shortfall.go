package upstream

import (
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// shortfall notices when the viewer's own line cannot carry the stream. Several peers have had plenty to send,
// and even two of them at once have always got the same rate through, which is less than the stream's.
type shortfall struct {
	backlogAt unit.Instant // when a sender last had plenty to send
	senders   []identity.ID
	ceiling   unit.Rate // the highest rate since the stream last came fast enough
	reached   int       // intervals in which several senders together got just that rate through

	intervalAt unit.Instant
	bytes      int
	last       identity.ID // the sender of the last datagram
	changes    int         // how often the sender has changed in this interval
}

func (s *shortfall) arrived(now unit.Instant, from identity.ID, p *wire.Packet, head chunk.Pos, stream unit.Rate) {
	if p.Data.Head >= head+tuning.BacklogSlices {
		if s.backlogAt = now; !slices.Contains(s.senders, from) {
			s.senders = bounded.Push(s.senders, from, tuning.SlowLineSenders)
		}
	}
	if s.bytes += p.Size(); from != s.last {
		s.last, s.changes = from, s.changes+1
	}
	if span := now.Sub(s.intervalAt); span >= tuning.DownlinkInterval {
		s.judge(now, unit.RateOf(s.bytes, span), stream)
		s.intervalAt, s.bytes, s.changes = now, 0, 0
	}
}

func (s *shortfall) judge(now unit.Instant, rate, stream unit.Rate) {
	switch {
	// A viewer that has just skipped ahead is level for a moment, whatever its line.
	case rate >= stream.Times(tuning.WireCost) || now.Sub(s.backlogAt) >= tuning.LevelFor:
		s.senders, s.ceiling, s.reached = s.senders[:0], 0, 0
	case rate > s.ceiling.Times(tuning.SameRate):
		s.ceiling, s.reached = rate, 0
	case rate.Times(tuning.SameRate) >= s.ceiling && s.changes > 1:
		s.reached++
	}
}

// proven reports whether the line is to blame.
func (s *shortfall) proven() bool {
	return len(s.senders) == tuning.SlowLineSenders && s.reached >= tuning.SlowLineIntervals
}
