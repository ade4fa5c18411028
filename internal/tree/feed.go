package tree

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tuning"
)

// backlogFor is how long after a freeze, or after a chunk of its backlog, the next chunk is taken to be one too.
const backlogFor = 400 * time.Millisecond

// feed is the source at a Broadcaster. Once there are two origins, it also goes into a buffer, from which a takeover goes on.
type feed struct {
	buffer slicer.Buffer
	// onAir says that the open chunk goes to the slicer, if the node acts.
	onAir bool
	// brokenOff says that the source stopped within its last chunk. That chunk is not released before heldUntil, unless that is zero.
	brokenOff bool
	heldUntil unit.Instant
	// The source has been writing from steadySince to wroteAt, with no pause of SourceLostAfter.
	steadySince, wroteAt unit.Instant
	frozeAt              unit.Instant  // when this node was last frozen
	signed               slicer.Signed // the last chunk that this node signed
	dropped              int           // by earlier runs of this node
}

// silence returns how long ago the source last wrote, up to a minute.
func (f *feed) silence(now unit.Instant) time.Duration {
	return now.Sub(max(f.wroteAt, now.Add(-time.Minute)))
}

// steadyFor returns how long the source has been there, or zero if it is not.
func (f *feed) steadyFor(now unit.Instant) time.Duration {
	if f.silence(now) >= tuning.SourceLostAfter {
		return 0
	}
	return now.Sub(f.steadySince)
}

// backlog reports whether what the source sends may have waited while this node was frozen.
func (b *Broadcaster) backlog(now unit.Instant) bool { return now.Sub(b.evidence.wokeAt) < backlogFor }

func (b *Broadcaster) wrote(now unit.Instant) {
	f := &b.feed
	if f.silence(now) >= tuning.SourceLostAfter && !(b.backlog(now) && f.wroteAt != 0) {
		f.steadySince = now
		f.buffer.Interrupted()
	}
	f.wroteAt = now
}

// slicer returns what signs the source's open chunk, or nil.
func (b *Broadcaster) slicer() *slicer.Slicer {
	if b.origin == nil || !b.feed.onAir {
		return nil
	}
	return b.origin.Slicer
}

// BeginChunk starts a chunk of the source. It, Write, SignChunk, EndChunk and AbortChunk are those of slicer.Slicer, in either role.
func (b *Broadcaster) BeginChunk(local unit.Instant, keyframe bool) {
	now := b.wake(local)
	b.releaseHeld(now)
	b.wrote(now)
	b.feed.onAir, b.feed.brokenOff = true, false
	if b.paired() {
		var frozeAt unit.Instant
		if b.backlog(now) {
			frozeAt, b.evidence.wokeAt = b.feed.frozeAt, now // it is over when chunks come at their own pace again
		}
		take := b.feed.buffer.Begin(now, keyframe, frozeAt)
		b.feed.onAir = b.origin == nil || b.origin.Slicer.Wants(take)
	}
	if s := b.slicer(); s != nil {
		s.BeginChunk(now, keyframe)
	}
}

// Write adds a copy of p to the open chunk.
func (b *Broadcaster) Write(local unit.Instant, p []byte) {
	now := b.wake(local)
	if len(p) == 0 || !b.feed.brokenOff {
		b.wrote(now)
	}
	b.feed.buffer.Write(p)
	if s := b.slicer(); s != nil {
		s.Write(now, p)
	}
}

// SignChunk returns the open chunk as EndChunk will release it, or nil if this node will not release it.
func (b *Broadcaster) SignChunk() *chunk.Chunk {
	if s := b.slicer(); s != nil {
		return s.SignChunk()
	}
	return nil
}

// EndChunk ends the open chunk.
func (b *Broadcaster) EndChunk(local unit.Instant) {
	now, p := b.wake(local), &b.partner
	b.feed.buffer.End()
	if b.feed.brokenOff && p.present(now) && p.last.Silence < tuning.StalledAfter {
		b.feed.heldUntil = b.feed.wroteAt.Add(tuning.HoldShortChunk)
	} else if s := b.slicer(); s != nil {
		s.EndChunk(now)
	}
}

// BreakOff says that the source has stopped within the open chunk, which is about to be ended short. If the other
// origin's source goes on, that origin will take over and sign the chunk whole, so viewers should not get this part.
func (b *Broadcaster) BreakOff() { b.feed.brokenOff = true }

// releaseHeld ends a short chunk that the other origin has not replaced.
func (b *Broadcaster) releaseHeld(now unit.Instant) {
	if s := b.slicer(); s != nil && b.feed.heldUntil != 0 {
		s.EndChunk(now)
	}
	b.feed.heldUntil = 0
}

// AbortChunk gives up the open chunk.
func (b *Broadcaster) AbortChunk() {
	b.feed.buffer.Abort()
	if s := b.slicer(); s != nil {
		s.AbortChunk()
	}
}

// Ahead is that of slicer.Slicer. It is zero while the node stands by.
func (b *Broadcaster) Ahead(local unit.Instant, size int) time.Duration {
	if s := b.slicer(); s != nil {
		return s.Ahead(b.wake(local), size)
	}
	return 0
}

// SkipBacklog is that of slicer.Slicer.
func (b *Broadcaster) SkipBacklog(local unit.Instant, age time.Duration) {
	if s := b.slicer(); s != nil {
		s.SkipBacklog(b.wake(local), age)
	}
}
