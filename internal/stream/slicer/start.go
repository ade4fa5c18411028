package slicer

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// Start is what the source says of a chunk that begins.
type Start struct {
	Keyframe bool
	// Break says that the chunk does not continue the last, which may have been ended short for it.
	Break bool
	// Made is when the chunk would have begun to arrive, had nothing held it up.
	Made unit.Instant
	// Delay says whether that can be trusted, if it is long ago.
	Delay Delay
	// Doubt is how much older the chunk may be: by Held and Unread, and by what its encoder has fallen behind if its clock is not just slow.
	Doubt time.Duration
	// Held is how long before Made the chunk had reached the origin, which held it back because it was ahead of real time.
	Held time.Duration
	// Unread is the most that it had waited before that on the encoder's side, because the origin had no room for it.
	Unread time.Duration
	// Burst is how much the source sends at a time, if it waits for a camera's exposures. That much lateness is no backlog.
	Burst time.Duration
	// Behind is how much newer video is waiting at the origin already, if the chunk is from a queue.
	Behind time.Duration
	// After is the time on the source's own clock since its last chunk began.
	After time.Duration
	// Lead is how long before Made the sound begins. That of a long exposure comes with the next picture.
	Lead time.Duration
	// Unsure says that the chunk may be far older than Made. It is never kept waiting, which would hide that.
	Unsure bool
	// Later is how long ago the chunk came to the other origin, if that gets the source sooner.
	Later time.Duration
	// MaybeLater is how much later the last connection was, while that has yet to be measured for this one.
	MaybeLater time.Duration
	// OwnRhythm says that the other origin may still cut the same stream at other pictures.
	OwnRhythm bool
	// Unseen says that no viewer is there to get it.
	Unseen bool
	// Undated is as in chain.Record. Only a LateRun signs it.
	Undated bool
	// Sent is zero unless the chunk is a sender's second, or the start of one. Telescope is then that sender's.
	Sent      sent.ID
	Telescope string
}

const (
	// chunkTime is how much of the source a chunk usually holds.
	chunkTime = time.Second
	// Chunks that begin chunkTime apart, give or take paceJitter, come at the source's own pace.
	paceJitter = 100 * time.Millisecond
	// A source that sends nothing for restAfter between two chunks had none waiting, or its line failed.
	restAfter = 400 * time.Millisecond
	// maxUntimed is the most that a source without timestamps is taken to be late.
	maxUntimed = time.Minute
)

// Cadence dates the chunks of a source that has no timestamps, by counting each as a second. After a pause it cannot know
// whether a backlog follows, so it takes the source to be late until chunks come at their own pace again.
type Cadence struct {
	made, arrivedAt, endedAt unit.Instant // of the last chunk
	interval                 time.Duration
	paced                    bool // that interval was the source's own
	delayed                  bool // the origin has held the source up since
	// A source that has just connected is taken to be on time. The pause before that only excuses a burst.
	connected, trusted bool
	unsure             bool         // that pause was so long that the burst may be too old to show
	frozeAt, wokeAt    unit.Instant // of the origin, since the last chunk
}

// Connected says that the next chunk is the first of a new connection.
func (c *Cadence) Connected() { c.connected = true }

// Froze says that the origin has been frozen until now.
func (c *Cadence) Froze(from, now unit.Instant) {
	if c.wokeAt == 0 || from.Sub(c.wokeAt) > settleFor {
		c.frozeAt = from
	}
	c.wokeAt, c.delayed = now, true
}

// Delayed says that the origin has made the source wait.
func (c *Cadence) Delayed() { c.delayed = true }

// End notes the end of a chunk.
func (c *Cadence) End(now unit.Instant) { c.endedAt = now }

// Begin dates a chunk.
func (c *Cadence) Begin(now unit.Instant, keyframe bool) Start {
	if (c.connected || c.arrivedAt == 0) && now.Sub(c.wokeAt) < settleFor {
		// The connection may have waited for all of the freeze.
		*c = Cadence{made: max(c.made, c.frozeAt.Add(-chunkTime)), arrivedAt: c.frozeAt, delayed: true}
	} else if c.arrivedAt == 0 {
		c.made, c.arrivedAt = now.Add(-chunkTime), now.Add(-chunkTime)
	}
	interval, made := now.Sub(c.arrivedAt), c.made.Add(chunkTime)
	slow := !c.delayed && interval > chunkTime-paceJitter
	paced := slow && (interval < chunkTime+paceJitter || now.Sub(c.endedAt) >= restAfter)
	switch {
	case c.connected:
		c.trusted = true
	case paced && c.paced || slow && c.trusted:
		step := chunkTime
		if !c.trusted {
			step = max(step, c.interval)
		}
		made, c.trusted = max(made, c.arrivedAt.Add(step)), false
	}
	made = min(now, max(made, now.Add(-maxUntimed)))
	st := Start{Keyframe: keyframe, Made: made, After: made.Sub(c.made)}
	if c.trusted {
		st.Made, st.Unsure = now, c.unsure && !slow || now.Sub(made) > oldestBacklog
	}
	*c = Cadence{made: made, arrivedAt: now, endedAt: unit.Never, interval: interval, paced: paced, trusted: c.trusted && made < now, unsure: st.Unsure}
	return st
}

// Shift moves all times, after the clock has been set.
func (c *Cadence) Shift(by time.Duration) {
	if c.wokeAt != 0 {
		c.frozeAt, c.wokeAt = c.frozeAt.Add(by), c.wokeAt.Add(by)
	}
	if c.arrivedAt != 0 {
		c.made, c.arrivedAt, c.endedAt = c.made.Add(by), c.arrivedAt.Add(by), unit.Never
	}
}
