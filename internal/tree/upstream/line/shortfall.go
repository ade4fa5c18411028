package line

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

const (
	// ChokedFor is how long one sender is given. A parent whose own uplink is full usually cuts its rate sooner.
	ChokedFor = 2 * time.Second
	// farTooSlow is the share of the stream's rate below which one interval can show a line to be too slow.
	farTooSlow = 0.85
	// longQueue is more than a keyframe makes on a line that carries the stream.
	longQueue = 200 * time.Millisecond
	// steadyGap is the longest time between datagrams on a full line. A stall, or a sender that waits for acknowledgements, leaves longer ones.
	steadyGap = 60 * time.Millisecond
)

// Shortfall notices when the viewer's own line cannot carry the stream. Several peers have had plenty to send,
// and the stream has still come too slowly. It is sure sooner if two of them at once get no more through than one.
type Shortfall struct {
	enoughAt  unit.Instant // when the stream last came fast enough
	backlogAt unit.Instant // when a sender last had plenty to send
	resumedAt unit.Instant // when the stream last came again after a silence
	ArrivedAt unit.Instant
	senders   []identity.ID
	ceiling   unit.Rate    // the most that has got through lately
	fellAt    unit.Instant // when far less than that first got through, if it has. The sender may be to blame for it.
	reached   int          // intervals in which several senders together got just that rate through

	// The stream is choked while it comes too slowly through a queue or with heavy loss. Either end's line may be the cause.
	Choked      time.Duration // since enoughAt
	chokedBy    identity.ID   // the sender when that reached ChokedFor
	ChokedAgain time.Duration // from other senders, after that
	Carried     time.Duration // for how long the stream has come fast enough since the viewer last gave up
	TooSlow     bool          // the viewer has given up, and its line has not carried the stream since

	dropped, queued bool // an interval since enoughAt has had heavy loss and no queue; or has had a queue

	// Swamped says that in the last interval the stream came far too slowly, without a pause, through a long queue or with heavy loss.
	Swamped bool
	spacing spacing

	intervalAt unit.Instant
	paused     bool          // for longer than steadyGap
	newest     time.Duration // the queue that the last datagram met
	queue      time.Duration // the least that a datagram met in this interval
	got, lost  uint32        // datagrams
	bytes      int
	last       identity.ID // the sender of the last datagram
	changes    int         // how often the sender has changed in this interval
}

// Met takes the queue that arriving datagrams have met, and how many were lost before them.
func (s *Shortfall) Met(queue time.Duration, got, lost int) {
	s.queue, s.got, s.lost = min(s.queue, queue), s.got+uint32(got), s.lost+uint32(lost)
	s.newest = queue
}

// Arrived takes a packet of the stream. head is the first slice that the viewer lacks.
func (s *Shortfall) Arrived(now unit.Instant, from identity.ID, p *wire.Packet, head chunk.Pos, stream unit.Rate) {
	if s.intervalAt == 0 {
		s.intervalAt, s.enoughAt = now, now
	}
	s.spacing.arrived(now, p)
	s.paused = s.paused || s.ArrivedAt != 0 && now.Sub(s.ArrivedAt) > steadyGap*time.Duration(p.Datagrams())
	if now.Sub(s.ArrivedAt) > tuning.LevelFor {
		s.resumedAt = now
	}
	s.ArrivedAt = now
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
		s.Swamped = !s.paused && s.enoughAt != now && unit.RateOf(s.bytes, span) < stream.Times(farTooSlow) && (s.newest > longQueue || lane.Lossy(s.got, s.lost))
		s.tally(now, min(span, 2*tuning.DownlinkInterval)) // a longer one held a silence
		s.intervalAt, s.bytes, s.changes, s.paused = now, 0, 0, false
		s.queue, s.got, s.lost = time.Hour, 0, 0
	}
}

// alsoCarried counts bytes of the small picture that come beside the stream. Without them the line would carry that much more of it.
func (s *Shortfall) alsoCarried(now unit.Instant, bytes int) {
	if now.Sub(s.ArrivedAt) < tuning.DownlinkInterval {
		s.bytes += bytes
	}
}

// tally adds an interval that has been judged to the time for which the line has carried the stream, or has been full without doing so.
func (s *Shortfall) tally(now unit.Instant, span time.Duration) {
	switch {
	case s.enoughAt == now:
		s.Choked, s.ChokedAgain, s.Carried = 0, 0, s.Carried+span
		s.dropped, s.queued = false, false
	case s.Full():
		if s.newest > lane.StrainQueue {
			s.queued = true
		} else {
			s.dropped = true
		}
		if s.Choked < ChokedFor {
			s.chokedBy = s.last
		} else if s.last != s.chokedBy {
			s.ChokedAgain += span
		}
		s.Choked += span
	}
	if s.Carried > 2*tuning.LevelFor {
		s.TooSlow = false
	}
}

// Policed reports whether the stream is choked by loss alone, as by a limit on its rate.
func (s *Shortfall) Policed() bool { return s.dropped && !s.queued }

// Strained reports whether there is any sign that the line is full. The viewer then reports no relay for failing it.
func (s *Shortfall) Strained() bool { return s.TooSlow || s.Choked > 0 || s.Full() }

// Full reports whether all that has come in this interval has queued, or much has been lost.
func (s *Shortfall) Full() bool {
	return s.got > 0 && s.queue > lane.StrainQueue || lane.Lossy(s.got, s.lost)
}

// Suspect reports whether the stream has been choked for more than one interval, which may be chance. A joiner does not start to play then.
func (s *Shortfall) Suspect() bool { return s.Choked > 2*tuning.DownlinkInterval }

// GaveUp notes that the viewer has left the tree. Its line is to blame until it has carried the stream again.
func (s *Shortfall) GaveUp() { *s = Shortfall{TooSlow: true} }

// Forgive forgets what the small picture suffered while the full one filled the line.
func (s *Shortfall) Forgive() { *s = Shortfall{spacing: s.spacing} }

func (s *Shortfall) judge(now unit.Instant, rate, stream unit.Rate) {
	if s.fellAt == 0 && !s.Proven() && rate < s.ceiling/tuning.FarSlower {
		s.fellAt = now
	}
	switch {
	// A viewer that has just skipped ahead has no backlog for a moment, whatever its line.
	case rate >= stream.Times(tuning.WireCost) || now.Sub(s.backlogAt) >= tuning.LevelFor:
		s.enoughAt, s.senders, s.ceiling, s.reached, s.fellAt = now, s.senders[:0], 0, 0, 0
	case s.Proven():
	case rate > s.ceiling.Times(tuning.SameRate):
		s.ceiling, s.reached = rate, 0
	case s.changes <= 1:
	case rate.Times(tuning.SameRate) >= s.ceiling:
		s.reached++
	default:
		s.ceiling = (s.ceiling + rate) / 2 // the line may have slowed down since
	}
}

// Proven reports whether the line is to blame.
func (s *Shortfall) Proven() bool {
	return s.TooSlow || len(s.senders) == tuning.SlowLineSenders &&
		(s.reached >= tuning.SlowLineIntervals || s.intervalAt.Sub(max(s.enoughAt, s.fellAt)) >= tuning.SlowLineAfter)
}

// Short reports whether the stream has come too slowly for a while, whoever is to blame.
func (s *Shortfall) Short(now unit.Instant) bool { return now.Sub(s.enoughAt) > tuning.DownlinkFullFor }

// Outpaced reports whether it is still coming too slowly, from a sender that has plenty to send.
// A time in which nothing came, as while the origin restarted, says nothing about the line.
func (s *Shortfall) Outpaced(now unit.Instant) bool {
	return s.Short(now) && now.Sub(s.resumedAt) > tuning.DownlinkFullFor && now.Sub(s.backlogAt) < tuning.LevelFor
}
