package census

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// The queue's clock goes in ticks, and looks queueTicks ahead: further than any joiner is told to wait.
const (
	queueTick  = 250 * time.Millisecond
	queueTicks = uint32(2 * tuning.MostQueueRetry / queueTick)
)

// Queue counts the joiners that are expected to ask again, by linear counting. A joiner's address picks one
// of a fixed number of cells, which stays marked until the joiner is overdue. The share of marked cells gives the number.
type Queue struct {
	until  [tuning.CountCells]uint32 // the tick at which each cell's mark ends
	ending [queueTicks]int32         // how many marks end at each coming tick
	tick   uint32
	start  unit.Instant
}

// Note takes a question and its answer, which is nil if the origin was too busy to give one.
func (q *Queue) Note(now unit.Instant, from netip.AddrPort, m *wire.Ask, w *wire.Welcome) {
	if m.Purpose != wire.ToJoin || m.Keeper {
		return
	}
	switch {
	case w != nil && w.Verdict == wire.Queued && LongPause(w.Retry):
		q.mark(now, from, w.Retry+tuning.QueueOverdue)
	case m.Uncounted > 0:
		q.mark(now, from, min(m.Uncounted, tuning.MostQueueRetry)+tuning.QueueOverdue)
	case w != nil:
		q.mark(now, from, 0)
	}
}

// LongPause reports whether a joiner that is told to wait this long asks too seldom to count itself.
func LongPause(retry time.Duration) bool { return retry > tuning.OrphanRetry }

func (q *Queue) mark(now unit.Instant, from netip.AddrPort, lasts time.Duration) {
	q.advance(now)
	address, _ := from.AppendBinary(make([]byte, 0, 32)) // it never fails
	hash := sha256.Sum256(address)
	until := &q.until[binary.BigEndian.Uint32(hash[:])%tuning.CountCells]
	if *until > q.tick {
		q.ending[*until%queueTicks]--
	}
	if *until = q.tick + uint32(lasts/queueTick); *until > q.tick {
		q.ending[*until%queueTicks]++
	}
}

func (q *Queue) advance(now unit.Instant) {
	if q.start == 0 {
		q.start = now
	}
	for tick := uint32(now.Sub(q.start) / queueTick); q.tick < tick; {
		q.tick++
		q.ending[q.tick%queueTicks] = 0
	}
}

func (q *Queue) length(now unit.Instant) uint32 {
	q.advance(now)
	marked := 0.0
	for _, count := range q.ending {
		marked += float64(count)
	}
	return rounded(-tuning.CountCells * math.Log1p(-marked/tuning.CountCells))
}
