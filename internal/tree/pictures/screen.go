package pictures

import (
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// Unused is the small picture's state once the full one has taken its place.
const Unused playout.State = "unused"

// maxSpare bounds the small chunks that are kept in case the full ones do not come. An older one could not be played in time.
const maxSpare = 8

// screen passes on all of the full picture at once, and of the small one the seconds that a player could not show in full.
//
// A player can change to the full picture only at a keyframe that the small one has not reached. The small picture runs
// about a second behind, so its last seconds may be passed on after the full chunk that follows them.
type screen struct {
	full, small playout.Sink
	whole       playout.Sink // takes all of the small picture; usually nil
	// began returns when the chunk began that a picture has just played, on the local clock, and how much later that may have been.
	began func(chunk.Picture) (unit.Instant, time.Duration)

	liveFor func(time.Duration) // may be nil
	now     unit.Instant        // of the last Advance

	shown      uint64 // the newest number, in either picture
	admitted   bool   // the full picture has played
	fullState  playout.State
	smallState playout.State // as its node says
	told       playout.State // as the small sink last heard
	meant      playout.State // which is this, unless the small picture has been withdrawn
	withdrawn  bool          // the broadcast has none

	// A player can show the full chunks from upAt to lastFull. upAt is zero while the small picture has the newest second.
	upAt       place
	lastFull   place
	newestFull place // whether or not it can be shown
	// The small sink has been told all that it needs up to lastSmall.
	lastSmall   place
	smallPlayed bool
	standsIn    bool // the small picture has been played since the full one last took over

	// The newest small chunk that has come in the full picture's stream, and its lag.
	bridged    place
	bridgedLag time.Duration

	needed bool     // the full picture is not to be waited for
	spare  []played // small chunks that wait for the full ones of the same seconds, while it is
}

func newScreen(full playout.Sink, cfg ViewerConfig) screen {
	s := screen{full: full, small: cfg.Small, whole: cfg.WholeSmall, liveFor: cfg.LiveFor, shown: cfg.Played, told: Unused, meant: Unused}
	s.lastSmall.Seq = cfg.Played
	return s
}

// place is where a chunk lies in the source.
type place struct {
	chunk.Moment
	chunk       *chunk.Chunk // nil if an earlier process played it
	run         uint64
	began       unit.Instant  // on the local clock
	uncertainty time.Duration // by which that may be too early
}

// played is a chunk that a node has played.
type played struct {
	*chunk.Chunk
	at place
}

func (s *screen) played(c *chunk.Chunk, picture chunk.Picture) played {
	began, uncertainty := s.began(picture)
	return played{c, place{c.Moment(), c, c.Run, began, uncertainty}}
}

// precedes reports whether c is a later second. After a takeover, a higher number may repeat one.
// The pictures cannot be compared, so one that is in doubt counts as repeated.
func (p place) precedes(c place) bool {
	const halfChunk = time.Second / 2
	if c.run != p.run {
		return c.Seq > p.Seq && (p.began == 0 || c.began.Sub(p.began) > halfChunk+p.uncertainty)
	}
	return c.Seq > p.Seq && !c.Repeats(p.Moment) && !c.InDoubt(p.Moment)
}

// lastChance returns when the chunk has only a second left in which it can be played in time.
func (p place) lastChance() unit.Instant { return p.began.Add(playout.MaxLag - time.Second) }

// fullShows reports whether the full picture has the newest second.
func (s *screen) fullShows() bool { return s.upAt.Seq != 0 }

// hasPlayed reports whether this process has shown a second in either picture.
func (s *screen) hasPlayed() bool { return s.admitted || s.smallPlayed }

// smallShows reports whether the small picture has the newest second.
func (s *screen) smallShows() bool { return s.smallPlayed && !s.fullShows() }

// awaitsKeyframe reports whether the full picture has gone on after a gap with chunks that cannot be decoded.
func (s *screen) awaitsKeyframe() bool { return s.fullShows() && s.shown > s.lastFull.Seq }

// need says whether the small picture is to bring the seconds that the full one has not brought yet.
func (s *screen) need(needed bool) {
	s.needed = needed
	if needed {
		s.offerSpare()
	}
}

// offerSpare decides afresh on the small chunks that have waited.
func (s *screen) offerSpare() {
	waited := s.spare
	s.spare = nil
	for _, c := range waited {
		s.offerSmall(c)
	}
}

// fullWillBring reports whether the full picture is back, and is expected to bring the second of a small chunk in time.
// That chunk then waits. If it always went first, every full keyframe would come too late to take the screen.
func (s *screen) fullWillBring(c played) bool {
	return !s.needed && s.fullState == playout.Live && s.newestFull.precedes(c.at)
}

// passOverdue shows the small chunks that cannot wait any longer for the full picture to take over, and returns when the next is due.
func (s *screen) passOverdue(now unit.Instant) unit.Instant {
	for len(s.spare) > 0 && !s.fullShows() {
		// After a gap, the viewer would be behind before the chunk is late.
		if due := min(s.spare[0].at.lastChance(), s.lastSmall.began.Add(playout.MaxLag)); now < due {
			return due
		}
		s.passOldestSpare()
	}
	return unit.Never
}

func (s *screen) passOldestSpare() {
	if c := s.spare[0]; s.lastSmall.precedes(c.at) {
		s.passSmall(c)
	}
	s.spare = s.spare[1:]
}

// advance does what is due while the small picture stands in, and returns when to call it next.
func (s *screen) advance(now unit.Instant) unit.Instant {
	next := s.passOverdue(now)
	if s.standsIn && s.fullShows() {
		next = s.upAt.lastChance() // the last second before upAt is too old then
	}
	if now >= next {
		s.retireSmall()
		return unit.Never
	}
	if !s.standsIn || !s.nodeIsMute() {
		return next
	}
	// The node that was playing has gone, or the picture came over a bridge. The present node does not know how old that is.
	behindAt := s.lastSmall.began.Add(playout.MaxLag)
	if now >= behindAt {
		s.tellSmall(playout.Behind)
		return next
	}
	s.tellSmall(playout.Live)
	return min(next, behindAt)
}

// retireSmall ends the small picture's turn, and reports the seconds before upAt that it has not brought.
func (s *screen) retireSmall() {
	if s.standsIn {
		s.reportSmallGap(s.upAt)
	}
	s.standsIn, s.lastSmall = false, s.lastFull
	s.tellSmall(Unused)
}

func (s *screen) reportSmallGap(next place) {
	if last := s.lastSmall; last.Seq != 0 && next.Seq > last.Seq+1 && !chain.Seamless(last.chunk, next.chunk) {
		s.small.Gap(last.Seq+1, next.Seq-1)
	}
}

// offer says whether the broadcast has a small picture. It is also called when the full one's state has changed.
func (s *screen) offer(offered bool) {
	if s.withdrawn || !offered {
		s.withdrawn = !offered
		s.tellSmall(s.meant)
	}
}

func (s *screen) tellSmall(state playout.State) {
	s.meant = state
	// The last second on the screen may be a small one, after which only the full picture can tell that nothing is missed.
	if s.withdrawn && state == playout.Behind && (s.fullState == playout.Ended || s.fullState == playout.SourceIdle) {
		state = s.fullState
	}
	if s.fullShows() && state != playout.Live { // the small picture's trouble is no longer the viewer's
		state, s.meant = Unused, Unused
	}
	if state != s.told {
		s.told = state
		s.small.State(state)
	}
}

func (s *screen) noteFull(c played) {
	s.admitted, s.shown = true, max(s.shown, c.Seq)
	switch {
	case s.fullShows() && chunk.Follows(s.lastFull.Seq, c.Seq):
		s.lastFull = c.at
	case s.takesOver(c):
		first := !s.fullShows() && !s.smallPlayed
		if s.fullShows() {
			s.retireSmall()
		}
		s.upAt, s.lastFull = c.at, c.at
		if first || chunk.Follows(s.lastSmall.Seq, c.Seq) {
			s.retireSmall()
		}
		s.tellSmall(s.meant)
	}
}

// takesOver reports whether a player can change to the full picture at a chunk. One on a new clock is believed, since that may not have told the time yet.
func (s *screen) takesOver(c played) bool {
	return c.Flags&chunk.Keyframe != 0 && (s.lastSmall.precedes(c.at) || c.Run != s.lastSmall.run && c.Seq > s.lastSmall.Seq)
}

func (s *screen) offerSmall(c played) {
	if full := s.newestFull; full.Seq != 0 && c.Run == full.run { // the small node may not have that run's time yet
		c.at.began, c.at.uncertainty = full.began.Add(c.Time.Sub(full.Time)), full.uncertainty
	}
	switch {
	case !s.lastSmall.precedes(c.at):
	case !s.fullShows() && s.smallPlayed && (len(s.spare) > 0 || s.fullWillBring(c)):
		s.spare = append(s.spare, c)
	case !s.fullShows():
		s.passSmall(c)
	case c.at.precedes(s.upAt):
		s.passSmall(c)
		if chunk.Follows(c.Seq, s.upAt.Seq) {
			s.retireSmall()
		}
	case !s.lastFull.precedes(c.at):
		s.retireSmall()
		s.spare = nil
	case s.needed:
		s.retireSmall()
		s.upAt = place{}
		s.passSmall(c)
	default:
		s.spare = bounded.Push(s.spare, c, maxSpare)
	}
}

// passBridged takes a second that the full picture will never bring.
func (s *screen) passBridged(b playout.Bridged) {
	needed := s.needed
	s.bridged, s.bridgedLag = place{Moment: b.Moment(), chunk: b.Chunk, run: b.Run, began: b.Began}, b.Lag
	s.need(true)
	s.offerSmall(played{b.Chunk, s.bridged})
	s.needed = needed
}

// onBridge reports whether the full picture's own stream brings the small picture, or has yet to bring the last second of it.
func (s *screen) onBridge(now unit.Instant) bool {
	return s.bridged.Seq != 0 && s.lastSmall.Seq <= s.bridged.Seq && now.Sub(s.bridged.began) < playout.MaxLag
}

func (s *screen) passSmall(c played) {
	live := s.smallState == playout.Live
	if !live && !waiting(s.smallState) && c.Seq != s.bridged.Seq { // a waiting node's word follows this chunk
		s.tellSmall(s.smallState)
	}
	s.reportSmallGap(c.at)
	s.lastSmall, s.shown, s.smallPlayed, s.standsIn = c.at, max(s.shown, c.Seq), true, true
	s.play(s.small, c)
	if live { // which is true of the screen only now
		s.tellSmall(playout.Live)
	}
}

func (s *screen) play(to playout.Sink, c played) {
	if s.liveFor != nil {
		s.liveFor(c.at.began.Add(playout.MaxLag).Sub(s.now))
	}
	to.Play(c.Chunk)
}

// nodeIsMute reports whether the small node's state says nothing of the small picture on the screen.
func (s *screen) nodeIsMute() bool {
	return waiting(s.smallState) || s.smallState == playout.Behind && s.bridged.Seq != 0 && s.lastSmall.Seq == s.bridged.Seq
}

func waiting(state playout.State) bool { return state == playout.Joining || state == playout.Queued }

// fullEnv is the full node's tree.Env.
type fullEnv struct {
	conn.Network
	fullSink
}

type fullSink struct{ *screen }

func (s fullSink) State(state playout.State) {
	s.fullState = state
	s.full.State(state)
}

func (s fullSink) Gap(from, to uint64) { s.full.Gap(from, to) }

func (s fullSink) Play(c *chunk.Chunk) {
	full := s.played(c, chunk.Full)
	s.newestFull = full.at
	// The seconds that the full picture has skipped will never come.
	if s.fullShows() && !chunk.Follows(s.lastFull.Seq, c.Seq) {
		s.need(true)
	}
	smallShowed := !s.fullShows()
	for smallShowed && len(s.spare) > 0 && s.spare[0].at.precedes(full.at) {
		s.passOldestSpare()
	}
	s.play(s.full, full)
	s.noteFull(full)
	if smallShowed {
		s.offerSpare()
	}
}

type smallSink struct{ *screen }

func (s smallSink) State(state playout.State) {
	if s.whole != nil {
		s.whole.State(state)
	}
	s.smallState = state
	if s.standsIn && !s.nodeIsMute() || !s.standsIn && !s.fullShows() {
		s.tellSmall(state)
	}
}

// Gap tells the screen nothing, because the node does not know which numbers the full picture has shown.
func (s smallSink) Gap(from, to uint64) {
	if s.whole != nil {
		s.whole.Gap(from, to)
	}
}

func (s smallSink) Play(c *chunk.Chunk) {
	if s.whole != nil {
		s.whole.Play(c)
	}
	s.offerSmall(s.played(c, chunk.Small))
}
