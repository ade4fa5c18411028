package failover

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tuning"
)

// backlogFor is how long after a freeze the source's bytes may be ones that waited.
const backlogFor = 400 * time.Millisecond

// A new connection whose first chunk begins over missedAfter behind the last one may have missed a chunk.
const missedAfter = 1500 * time.Millisecond

// watchedFor is how long after its last word a child still counts as watching.
const watchedFor = 1500 * time.Millisecond

// Feed is the source at a Broadcaster. Once there are two origins, it also goes into a buffer, from which a takeover goes on.
type Feed struct {
	node *Broadcaster

	buffer  slicer.Buffer
	cadence slicer.Cadence
	// onAir says that the open chunk goes to the slicer, if the node acts.
	onAir bool
	// brokenOff says that the source stopped within its last chunk. That chunk is not released before heldUntil, unless that is zero.
	brokenOff bool
	heldUntil unit.Instant
	// heldPrint is that chunk's fingerprint, and waiting has the chunks of a new connection, which wait behind it.
	heldPrint uint64
	waiting   []*slicer.Take
	beganAt   unit.Instant // when the last chunk without timestamps began
	wholeAt   unit.Instant // and the last of those that came whole
	connected bool         // the next chunk is the first of a new connection
	// The source has been writing from steadySince to wroteAt, with no pause of SourceLostAfter.
	steadySince, wroteAt unit.Instant
	forgotAt             unit.Instant  // when the buffer was last emptied, because the broadcast was ended
	ownRhythmAt          unit.Instant  // when the last chunk with slicer.Start.OwnRhythm began
	signed               slicer.Signed // the last chunk that this node signed; while it stands by, with the print and date of the last that it got
	released             slicer.Signed // that chunk with its own print and date, once signed has lost them
	audience             uint32        // how many people watched when the other origin was last there
	dropped              int           // by earlier runs of this node
}

// shift follows a step of the clock.
func (f *Feed) shift(step time.Duration) {
	f.buffer.Shift(step)
	f.cadence.Shift(step)
	if f.wroteAt != 0 {
		f.steadySince, f.wroteAt, f.ownRhythmAt = f.steadySince.Add(step), f.wroteAt.Add(step), f.ownRhythmAt.Add(step)
		f.forgotAt, f.beganAt, f.wholeAt = f.forgotAt.Add(step), f.beganAt.Add(step), f.wholeAt.Add(step)
	}
}

// silence returns how long ago the source last wrote, up to a minute.
func (f *Feed) silence(now unit.Instant) time.Duration {
	return now.Sub(max(f.wroteAt, now.Add(-time.Minute)))
}

// steadyFor returns how long the source has been there, or zero if it is not.
func (f *Feed) steadyFor(now unit.Instant) time.Duration {
	if f.silence(now) >= tuning.SourceLostAfter {
		return 0
	}
	return now.Sub(f.steadySince)
}

// backlog reports whether what the source sends may have waited while this node was frozen.
func (f *Feed) backlog(now unit.Instant) bool { return now.Sub(f.node.evidence.wokeAt) < backlogFor }

func (f *Feed) wrote(now unit.Instant) {
	if f.silence(now) >= tuning.SourceLostAfter && !(f.backlog(now) && f.wroteAt != 0) {
		f.steadySince = now
		f.buffer.Interrupted()
	}
	f.wroteAt = now
	if p := &f.node.partner; p.present(now) && p.last.Run == f.node.clock.run && p.last.Silence < tuning.SourceLostAfter {
		f.buffer.OtherHas(now, p.last.Print, p.last.Began)
	}
}

// slicer returns what signs the source's open chunk, or nil.
func (f *Feed) slicer() *slicer.Slicer {
	if f.node.origin == nil || !f.onAir {
		return nil
	}
	return f.node.origin.Slicer
}

// Later is that of slicer.Buffer.
func (f *Feed) Later() time.Duration { return f.buffer.Later() }

// Connected says that the source's next chunk is the first of a new connection.
func (f *Feed) Connected() {
	f.connected = true
	f.cadence.Connected()
}

// BeginChunk starts a chunk of a source that has no timestamps. Write, SignChunk, EndChunk and AbortChunk are those of slicer.Slicer, in either role.
func (f *Feed) BeginChunk(local unit.Instant, keyframe bool) {
	now := f.node.wake(local)
	if f.connected && !f.brokenOff && f.wholeAt != 0 && now.Sub(f.wholeAt) > missedAfter && f.node.partner.present(now) && f.node.partner.last.Steady {
		f.noteHole()
	}
	f.begin(now, f.cadence.Begin(now, keyframe))
	f.beganAt = now
}

// noteHole is for a source that has no timestamps to show what it has sent while it was not connected. The other origin's has gone on meanwhile.
func (f *Feed) noteHole() {
	f.buffer.Interrupted()
	if s := f.slicer(); s != nil {
		s.Skip()
	}
}

// BeginTimed starts a chunk that its source has dated, on the machine's clock.
func (f *Feed) BeginTimed(local unit.Instant, st slicer.Start) {
	now := f.node.wake(local)
	st.Made, f.cadence = now.Add(st.Made.Sub(local)), slicer.Cadence{}
	f.begin(now, st)
}

func (f *Feed) begin(now unit.Instant, st slicer.Start) {
	if st.OwnRhythm {
		f.ownRhythmAt = now
	}
	// A new connection goes on after a hole. The other origin's has none, so it is still given its time to take over.
	waits := (f.connected || f.waiting != nil) && f.heldUntil != 0 && f.node.origin != nil && f.otherHasMore(now)
	st.Break, f.connected = f.connected, false
	f.node.pauses.noteChunk(st, st.Made.Add(-f.node.clock.offset))
	if waits {
		f.onAir, f.waiting = false, append(f.waiting, f.buffer.Begin(now, st))
		f.heldUntil = min(f.heldUntil, f.wroteAt.Add(tuning.HoldShortChunk))
		f.forgetIfEnded()
		return
	}
	f.releaseHeld(now)
	f.wrote(now)
	f.onAir, f.brokenOff = true, false
	if now.Sub(f.node.partner.heardAt) < tuning.StalledAfter {
		f.audience = f.node.relay.Node().Bulletins.Newest.Watching
	}
	var take *slicer.Take
	if f.node.partner.paired() {
		take = f.buffer.Begin(now, st)
		st, f.onAir = take.Start, f.node.origin == nil || f.node.origin.Slicer.Wants(take)
		f.forgetIfEnded()
	}
	if s := f.slicer(); s != nil {
		st.Unseen = !f.watched(now) || f.partedFromAudience(now)
		s.Begin(now, st)
		s.Took(take)
	}
	f.node.archiveMissed(now)
}

// watched reports whether anybody gets what this node signs, in either picture. Just after a takeover, viewers are still on their way.
func (f *Feed) watched(now unit.Instant) bool {
	heard := f.node.relay.Down().HeardAt()
	return f.node.takeovers > 0 && now.Sub(f.node.evidence.since) < watchedFor || heard != 0 && now.Sub(heard) < watchedFor
}

// partedFromAudience reports whether all the people are on the other origin's side of a split, or have left.
// Keepers at this origin's site must not make the replay follow it. A gateway may have any number of players.
func (f *Feed) partedFromAudience(now unit.Instant) bool {
	people := f.node.origin.Watchers(now)
	return !f.node.partner.present(now) && people != nil && people.Watching+people.Behind == 0 && f.audience > 0 && !f.node.origin.HasGateway(now)
}

// forgetIfEnded keeps what is sent while the broadcast is ended from any later takeover. A run that waits gets only chunks that are signed already.
func (f *Feed) forgetIfEnded() {
	if o := f.node.origin; f.node.ended() && (o == nil || !o.Slicer.Waits()) {
		f.buffer.Clear()
		f.forgotAt = f.node.clock.last
	}
}

// Write adds a copy of p to the open chunk.
func (f *Feed) Write(local unit.Instant, p []byte) {
	now := f.node.wake(local)
	f.forgetIfEnded()
	if len(p) == 0 || !f.brokenOff {
		f.wrote(now)
	}
	f.buffer.Write(p)
	if s := f.slicer(); s != nil {
		s.Write(now, p)
	}
}

// SignChunk returns the open chunk as EndChunk will release it, or nil if this node will not release it.
func (f *Feed) SignChunk() *chunk.Chunk {
	if s := f.slicer(); s != nil {
		return s.SignChunk()
	}
	return nil
}

// EndChunk ends the open chunk.
func (f *Feed) EndChunk(local unit.Instant) {
	now := f.node.wake(local)
	f.cadence.End(now)
	f.wholeAt = f.beganAt
	if f.buffer.End(); f.node.origin == nil {
		f.released = f.lastSigned()
		f.signed.Print, f.signed.Time = f.buffer.Latest()
	}
	if f.brokenOff && f.waiting == nil {
		f.heldPrint, _ = f.buffer.Latest()
	}
	if f.brokenOff && f.otherHasMore(now) {
		f.heldUntil = f.wroteAt.Add(f.holdFor(now))
	} else if s := f.slicer(); s != nil {
		s.EndChunk(now)
	}
}

// lastSigned returns the last chunk that this node signed.
func (f *Feed) lastSigned() slicer.Signed {
	if f.released.Seq == f.signed.Seq {
		return f.released
	}
	return f.signed
}

// otherHasMore reports whether the other origin's source has gone on where this one's broke off.
func (f *Feed) otherHasMore(now unit.Instant) bool {
	p := &f.node.partner
	return p.present(now) && p.last.Silence < tuning.StalledAfter && !slicer.SamePictures(p.last.Print, f.heldPrint)
}

// holdFor returns how long a short chunk waits for the other origin. One that fell silent together with the source may be
// behind the same line as the encoder, and have the chunk whole when that comes back.
func (f *Feed) holdFor(now unit.Instant) time.Duration {
	if heard := f.node.partner.heardAt; f.waiting == nil && now.Sub(heard) > 2*tuning.StalledAfter && heard.Sub(f.wroteAt) < tuning.StalledAfter {
		return tuning.HoldAcrossOutage
	}
	return tuning.HoldShortChunk
}

// BreakOff says that the source has stopped within the open chunk, which is about to be ended short. If the other
// origin's source goes on, that origin will take over and sign the chunk whole, so viewers should not get this part.
func (f *Feed) BreakOff() { f.brokenOff = true }

// releaseHeld ends a short chunk that the other origin has not replaced, and signs those that waited behind it.
func (f *Feed) releaseHeld(now unit.Instant) {
	if f.heldUntil == 0 && f.waiting == nil {
		return
	}
	if f.waiting != nil {
		f.onAir, f.brokenOff = true, false
		f.wrote(now)
	}
	if s := f.slicer(); s != nil {
		s.EndChunk(now)
		s.CatchUp(now, slices.DeleteFunc(f.buffer.Takes(), func(t *slicer.Take) bool { return !slices.Contains(f.waiting, t) }))
	}
	f.heldUntil, f.waiting = 0, nil
}

// AbortChunk gives up the open chunk.
func (f *Feed) AbortChunk() {
	f.buffer.Abort()
	if s := f.slicer(); s != nil {
		s.AbortChunk()
		f.brokenOff, f.heldPrint, f.heldUntil = true, 0, f.wroteAt.Add(tuning.HoldShortChunk)
	}
}

// Wait is that of slicer.Slicer. It is zero while the node stands by.
func (f *Feed) Wait(local unit.Instant, size int) (wait time.Duration) {
	if s := f.slicer(); s != nil {
		wait = s.Wait(f.node.wake(local), size)
	}
	if wait > 0 {
		f.cadence.Delayed()
	}
	return wait
}
