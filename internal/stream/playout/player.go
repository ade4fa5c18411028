package playout

import (
	"cmp"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

const (
	// MaxLag is the promise: a viewer further than this from live says so.
	MaxLag = 8 * time.Second
	// giveUpAfter is the age at which missing slices can no longer make a chunk in time.
	giveUpAfter = 6500 * time.Millisecond
	// It then goes on with the first chunk of which it has a slice that is younger than keepAge. If there is none, it asks for one that is younger than resumeAge.
	keepAge   = 5500 * time.Millisecond
	resumeAge = 4500 * time.Millisecond
	// A viewer that has played nothing yet loses nothing by skipping to live, so it does so after firstChunkLate.
	firstChunkLate = 2500 * time.Millisecond
	// A first chunk that is held back is given up heldFor after its end, when the next one is whole.
	heldFor = time.Second
	// It skips only if that gains leastSkip. Otherwise a viewer with a late parent would give up each chunk for the next.
	leastSkip = 1500 * time.Millisecond
	// maxSkipAge is the age up to which a slice is worth skipping to.
	maxSkipAge = 6300 * time.Millisecond
	// idleMarkValid is the age up to which a slice shows that the source is idle. A viewer
	// that has had nothing newer cannot know whether the source has come back.
	idleMarkValid = 1700 * time.Millisecond
)

// Player feeds a Sink from its Store.
type Player struct {
	Store Store
	Clock Clock
	// Waiting is the state to report until the stream comes.
	Waiting State
	// RepairTime is how much longer than usual a lost slice takes to arrive on this line. A joiner waits that much longer before it skips.
	RepairTime time.Duration
	// SkipMargin is how much further than usual the viewer skips when it gives seconds up, because its line makes up time slowly.
	SkipMargin time.Duration
	// TwoOrigins says that the broadcast is known to have a backup origin.
	TwoOrigins bool
	// Held says that the viewer has no place that it can count on. It does not start to play then, though it goes on if it has.
	Held bool
	// OnBridged, unless it is nil, takes the seconds of the small picture that come in this stream.
	OnBridged func(Bridged)
	// KeepBridged, unless it is nil, takes them first, also where nobody watches.
	KeepBridged func(*chunk.Chunk)
	// Played is the newest chunk played, perhaps by an earlier process.
	Played uint64
	// PlayedBefore is what Played was when this process started.
	PlayedBefore        uint64
	Chunks, Gaps, Skips int

	sink      Sink
	verifier  chunk.Verifier
	state     State
	announced announcement
	heardLast bool // that came after the other picture's
	offAir    shownOffAir
	refused   offair.Missed
	small     bool         // it plays the small picture
	other     *Player      // the same viewer's in the other picture, or nil
	resumeAt  unit.Instant // unless it is zero, the first chunk is to be the first that was signed after it
	notes     *chunk.Slice
	notesAge  time.Duration // how much of the stream has come since, up to agedTo
	agedTo    *chunk.Slice
	next      chunk.Pos // the first slice not yet looked at
	wasHeld   bool      // when playWhole last ran
	recent    chain.Played
	run       uint64        // of the newest of those
	signed    unit.Instant  // when that began, on its run's clock
	began     unit.Instant  // and on the local one, which outlasts the run
	beganBy   unit.Instant  // the latest that it can have begun, if its run has not told the time, and otherwise zero
	doubt     time.Duration // how much older it may be, which began and lag include
	lag       time.Duration
	begins    []unit.Instant // what Began was for each of the last chunks
	bridged   []unit.Instant // the same for the last small chunks that have crossed a bridge
	newRunAt  unit.Instant   // the time in the first slice that came on the present clock

	hollowUntil unit.Instant // zero unless the viewer has asked for hollow slices
	wantsHollow bool
	passedFrom  uint64 // the first of the chunks that were hollow since the last one played, or zero
}

// NewPlayer returns a Player that will play only chunks after played. It reports Joining at once.
func NewPlayer(sink Sink, v chunk.Verifier, played uint64) Player {
	sink.State(Joining)
	return Player{sink: sink, verifier: v, Played: played, PlayedBefore: played, Waiting: Joining, state: Joining}
}

// State returns what the viewer last reported.
func (p *Player) State() State { return p.state }

// StateOnScreen is State, unless the small picture plays to no purpose. The screen shows no number below the full picture's,
// which is that of a later run if another origin has come and gone.
func (p *Player) StateOnScreen() State {
	if p.small && p.state == Live && p.other.state == Behind && p.Played <= p.other.Played {
		return Behind
	}
	return p.state
}

// Admitted reports whether this process has played a chunk.
func (p *Player) Admitted() bool { return p.Chunks > 0 }

// PlayedProof returns the proof of the newest chunk that this process has played, or nil.
func (p *Player) PlayedProof() *chunk.Proof {
	if p.Newest() == nil {
		return nil
	}
	return new(p.Newest().Proof)
}

// Newest returns the newest chunk that this process has played, or nil.
func (p *Player) Newest() *chunk.Chunk { return p.recent.Newest() }

// Lag returns the newest chunk's lag when it was played, or its age if the viewer is behind.
func (p *Player) Lag(now unit.Instant) time.Duration {
	if p.state == Behind && p.Admitted() {
		return now.Sub(p.began)
	}
	return p.lag
}

// Began returns when the newest chunk began by its date, on the local clock.
func (p *Player) Began() unit.Instant { return p.began.Add(p.doubt) }

// Uncertainty returns how much later than Began the newest chunk may have begun. A slow answer tells the origin's time only roughly.
func (p *Player) Uncertainty() time.Duration {
	if p.beganBy != 0 {
		return max(0, p.beganBy.Sub(p.Began()))
	}
	return p.Clock.offset - p.Clock.least
}

// Lateness returns the age of the newest slice that has no missing slice before it.
func (p *Player) Lateness(now unit.Instant) time.Duration {
	if p.Store.tip == nil {
		return unknownAge
	}
	return p.Clock.age(now, p.Store.tip.Time)
}

// Want returns the first slice that the viewer needs, or zero if it would rather skip ahead.
func (p *Player) Want(now unit.Instant) chunk.Pos {
	if late := p.Lateness(now); late > giveUpAfter || !p.Admitted() && p.resumeAt == 0 && late > firstChunkLate+p.RepairTime {
		return 0
	}
	return p.Store.head
}

// WantFrom returns the signed time after which a chunk must begin for a viewer that has given up to play it. It is zero for any other, and for one that is to start at live.
func (p *Player) WantFrom(now unit.Instant) unit.Instant {
	if p.Want(now) != 0 {
		return 0
	}
	if !p.Admitted() || p.Store.tip == nil {
		return p.resumeAt
	}
	return p.Store.tip.Time.Add(p.Lateness(now) - resumeAge + p.SkipMargin)
}

// StandInFor ties a player of the small picture to that of the full one. Until it has played, it asks
// for the seconds from where that has stopped, as far as they can still be played in time.
func (p *Player) StandInFor(now unit.Instant, full *Player) {
	p.other, full.other, p.resumeAt, p.small = full, p, 0, true
	p.recent.Small = true
	p.Played = max(p.Played, full.PlayedBefore) // the screen shows no lower number, so playing one would not make the viewer live
	p.shareEnding(now, full)
	if origin := full.Clock.Now(now); origin != 0 && full.Admitted() && !p.Admitted() && full.run == full.Clock.Run {
		// A small chunk is signed only after its full one has ended.
		p.resumeAt = max(full.signed.Add(3*midChunk), origin.Add(-keepAge))
	}
}

// giveUp passes over the chunk that is too late, and keeps the later ones that have begun to come and can still be whole in time.
func (p *Player) giveUp(now unit.Instant) {
	if !p.Admitted() || p.Lateness(now) <= giveUpAfter {
		return
	}
	for s := p.Store.From(p.Store.head); s != nil; s = p.Store.From(s.Pos + 1) {
		if s.ChunkStart() > p.Store.head && p.Clock.age(now, s.Time) < keepAge-p.SkipMargin {
			p.playWhole(now)
			p.Store.skipTo(s.ChunkStart(), s)
			return
		}
	}
}

// NextBegan returns about when the first chunk that the viewer lacks began, on the origin's clock. The store must not be empty.
func (p *Player) NextBegan() unit.Instant {
	began, tip := p.signed.Add(2*midChunk), p.Store.tip
	// The last chunk may have been short, as before a cut.
	if first := p.Store.At(tip.ChunkStart()); first != nil && tip.Seq == p.Played+1 && tip.Index > 0 && began.Sub(first.Time) > midChunk/2 {
		began = first.Time
	}
	return max(began, tip.Time.Add(-firstChunkLate))
}

// Add takes a verified slice, and reports whether it was new.
func (p *Player) Add(now unit.Instant, s *chunk.Slice) bool {
	if !p.Store.lacks(s) || s.IsHollow && !p.wantsHollow {
		return false
	}
	if tip := p.Store.tip; tip != nil && s.Run != tip.Run && s.Run != p.announced.run {
		p.announced = announcement{} // this run is newer than the bulletin
	}
	if p.Store.tip != nil && !p.Store.inEpoch(s) || p.Store.leapsTo(s) {
		p.playWhole(now) // before the new epoch or the bridge replaces them
	}
	p.ageNotes(s)
	p.KeepNotes(s)
	p.offAir.note(s)
	if s.Run != p.Clock.stream.run {
		p.newRunAt = s.Time
	}
	restarted, lastSigned := !p.TwoOrigins && p.Store.tip != nil && s.Run != p.Clock.stream.run, now.Add(-p.Lateness(now))
	if p.Clock.noteSlice(now, s.Time, s.Run); restarted {
		p.Clock.signedAfter(lastSigned, s.Time)
	}
	p.giveUp(now)
	return p.Store.Add(s, p.skipsTo(now, s))
}

// skipsTo reports whether the viewer gives up the slices that it lacks before this one's chunk.
func (p *Player) skipsTo(now unit.Instant, s *chunk.Slice) bool {
	if p.Want(now) != 0 || p.Clock.age(now, s.Time) >= maxSkipAge-p.SkipMargin {
		return false
	}
	return p.Lateness(now) > giveUpAfter || s.Time.Sub(p.Store.tip.Time) > leastSkip+p.RepairTime
}

// SkipTo gives up the slices that the viewer lacks before the first chunk that it has a part of at or after pos.
func (p *Player) SkipTo(pos chunk.Pos) {
	if s := p.Store.From(pos); s != nil && s.Pos.Epoch() == p.Store.head.Epoch() {
		p.Store.skipTo(max(pos, s.ChunkStart()), s)
	}
}

// Advance plays what has become whole, and returns when the state could next change by itself.
func (p *Player) Advance(now unit.Instant) unit.Instant {
	p.giveUp(now)
	p.playWhole(now)
	if p.Admitted() && (p.Clock.stream.run == p.run || !p.Clock.set) {
		p.began = now.Add(-p.Clock.age(now, p.signed) - p.doubt) // the clock may have been set anew
	}
	state, holds := p.currentState(now)
	p.report(state)
	if holds < 0 {
		return unit.Never
	}
	return now.Add(holds + time.Millisecond)
}

func (p *Player) playWhole(now unit.Instant) {
	if !p.Clock.set && !p.Admitted() {
		return // without the origin's time, old video could pass for live
	}
	if p.next = max(p.next, p.Store.base); p.holdsBack(now) {
		return
	}
	for ; p.next < p.Store.head && !p.awaitsTime(p.Store.tip); p.next++ {
		if s := p.Store.At(p.next); s.Marks&chunk.Last != 0 {
			p.play(now, s)
		} else if s.CarriesSmall() {
			p.playBridged(now, s)
		}
	}
}

// holdsBack reports whether the first chunk must wait. It passes over those that get old meanwhile, so that the viewer starts near live.
func (p *Player) holdsBack(now unit.Instant) bool {
	held := p.Held && !p.Admitted()
	oldest := heldFor
	if p.resumeAt != 0 {
		oldest = giveUpAfter
	}
	for (held || p.wasHeld) && p.next < p.Store.head && p.Clock.age(now, p.Store.At(p.next).Time) > oldest {
		p.next++
	}
	p.wasHeld = held
	return held
}

// mayOverlap reports whether a slice's run may hold seconds that the viewer has had. A run on another clock can only if there are two origins, and only in the first seconds that it has brought.
func (p *Player) mayOverlap(s *chunk.Slice) bool {
	twoOrigins := p.TwoOrigins || !chunk.SameOrigin(p.Played, s.Seq)
	return p.Admitted() && (s.Run == p.run || twoOrigins && s.Time.Sub(p.newRunAt) <= MaxLag)
}

// awaitsTime reports whether a slice's chunk must wait until its run has told the time. Only that shows whether it is older than what was played.
func (p *Player) awaitsTime(s *chunk.Slice) bool {
	return s.Run != p.run && s.Run != p.Clock.Run && p.mayOverlap(s)
}

// isPast reports whether the viewer has already got further into the source than a chunk, under another run.
func (p *Player) isPast(now unit.Instant, c *chunk.Chunk) bool {
	began := now.Add(-p.Clock.age(now, c.Time))
	return p.recent.Covers(c, began.Sub(cmp.Or(p.beganBy, p.began.Add(p.doubt))))
}

func (p *Player) play(now unit.Instant, last *chunk.Slice) {
	seq := last.Seq
	// Two runs are never joined without a gap, even if their numbers happen to line up.
	if seq <= p.Played || seq == p.Played+1 && p.Admitted() && last.Run != p.run {
		return
	}
	if !p.Admitted() && !p.Clock.stream.set {
		return // its run has stopped before it told the time, so nobody can say whether it is live
	}
	if p.awaitsTime(last) {
		return // the stream has gone on without the answer
	}
	span := p.Store.span(last.ChunkStart(), last.Pos)
	if p.passesOver(now, span) {
		return
	}
	c, err := p.verifier.Chunk(span)
	if err != nil || p.mayOverlap(last) && p.isPast(now, c) || p.knowsOffAir(c) {
		return
	}
	p.doubt = last.Marks.Doubt()
	p.lag = p.Clock.age(now, c.Time) + p.doubt
	if p.lag > MaxLag {
		p.report(Behind)
	}
	if p.passedFrom != 0 {
		p.sink.Gap(p.passedFrom, seq-1)
		p.passedFrom = 0
	} else if p.Played != 0 && seq > p.Played+1 && !chain.Seamless(p.Newest(), c) {
		if p.Gaps++; c.Run != p.run || !chunk.Follows(p.Played, seq) {
			p.Skips++
		}
		p.sink.Gap(p.Played+1, seq-1)
	}
	p.Played, p.run, p.signed, p.began = seq, c.Run, c.Time, now.Add(-p.lag)
	p.beganBy = 0
	if !p.Clock.stream.told {
		p.beganBy = now.Add(-max(2*midChunk, p.Store.tip.Time.Sub(c.Time)))
	}
	p.Chunks++
	p.begins = bounded.Push(p.begins, p.Began(), keptBegins)
	p.recent.Add(c)
	p.sink.Play(c)
}

// currentState returns the true state, and how long it holds if nothing more comes (for ever, if negative).
func (p *Player) currentState(now unit.Instant) (State, time.Duration) {
	if p.ended(now) {
		return Ended, -1
	}
	if tip := p.Store.tip; tip != nil {
		if left := idleMarkValid - p.Lateness(now); tip.Marks&chunk.Idle != 0 && left >= 0 {
			return SourceIdle, left
		}
	}
	if !p.Admitted() {
		return p.Waiting, -1
	}
	if left := MaxLag - now.Sub(p.began); left >= 0 {
		return Live, left
	}
	return Behind, -1
}

func (p *Player) report(s State) {
	if s != p.state {
		p.state = s
		p.sink.State(s)
	}
}
