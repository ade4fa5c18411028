package ingest

import (
	"slices"
	"time"

	"umbra/internal/stream/media"
)

const (
	// A fragment's header costs some 250 bytes, so frames wait to share one, within these limits.
	// A frame waits for at most holdPercent of the time left in its chunk. A link that is 70% full
	// can make that up before the chunk ends, so the wait adds no lag.
	maxHold      = media.Second / 10
	holdPercent  = 40
	maxHeldBytes = 32 << 10

	// A full chunk stays open until the next picture, if that is due within maxLinger. It may be the encoder's last,
	// and the sound that follows its pictures then has no other chunk to go in.
	maxLinger = media.Second / 4

	// An AAC frame of digital silence takes about 6 bytes, and one of the faintest noise well over this.
	silentFrameBytes = 16
)

// chunkFacts describes a finished chunk.
type chunkFacts struct {
	length   media.Ticks
	interval media.Ticks // between pictures
	gop      media.Ticks // between the last two IDR frames, or since the last if that is longer
	size     int
	sound    bool
	audible  bool // some of its sound is more than digital silence
}

// cutter writes frames to the Sink as the schedule's chunks, a fragment at a time. It has no clock.
// It keeps a sender's cuts in place of the schedule's.
type cutter struct {
	schedule
	sink   Sink
	closed func(chunkFacts)
	// atOnce says that no picture waits to share a fragment.
	atOnce bool

	open      bool
	lingers   bool       // the open chunk has all its pictures
	facts     chunkFacts // of the open chunk
	made      time.Time  // its first picture
	fragments uint32
	stretch   uint32
	lastSound media.Ticks
	lineage   media.Lineage

	video, audio []media.Frame // not yet written
	heldBytes    int           // of video
}

// picture takes the next picture, whose DTS is above lastDTS, and the sound that came before it. A
// break is always a keyframe. It returns how many AAC frames it left out because they overlap others.
func (c *cutter) picture(p shot) (overlap int) {
	f, init, isBreak := p.frame, p.init, p.isBreak
	if isBreak || c.lingers {
		c.close()
	}
	if isBreak {
		c.audio, c.lastSound = nil, 0
		c.stretch++
	}
	overlap = c.addSound(p.sound)
	ownCuts := p.second.id.IsZero()
	if p.second.first || p.second.end || ownCuts && c.endsBefore(f) {
		c.close()
	}
	if !ownCuts && !c.open && !p.second.first {
		return overlap // no chunk begins within a sender's second
	}
	first, after := !c.open, (f.DTS - c.start).Duration()
	c.add(f, first, isBreak)
	if first {
		var follows media.Lineage
		if !isBreak {
			follows = c.lineage
		}
		if !f.IDR {
			init = nil
		}
		c.open, c.facts = true, chunkFacts{}
		early := !isBreak && p.made.Sub(c.made) < after/2
		c.sink.BeginChunk(Start{Keyframe: f.IDR, Break: isBreak, Made: p.made, Held: p.held, Unread: p.unread, Delay: p.delay, Doubt: p.doubt, Burst: p.burst, Behind: p.behind, After: after, Early: early, Lead: c.lead(f),
			OwnRhythm: ownCuts && !c.anchored && !wholeSeconds(c.gop), Sent: p.second.id, Telescope: p.second.telescope})
		c.made = p.made
		c.write(media.WithFollows(media.WithCounts(media.Head(init, isBreak), c.stretch, 0), follows))
	}
	c.lineage = c.lineage.After(f)
	f.Length = c.frameRate.interval()
	c.video = append(c.video, f)
	c.heldBytes += len(f.Data)

	switch held := c.end() - c.video[0].DTS; {
	case !ownCuts && !p.second.flush:
	case ownCuts && c.full() && c.lastSound > 0 && (p.last || c.frameRate.interval() <= maxLinger):
		c.flush()
		c.lingers = true
	case ownCuts && c.full():
		c.close()
	case first || c.atOnce || c.heldBytes >= maxHeldBytes || held > min(maxHold, c.left()*holdPercent/100):
		c.flush()
	}
	return overlap
}

// addSound returns how many of the frames it left out because they overlap others.
func (c *cutter) addSound(frames []media.Frame) (overlap int) {
	for _, f := range frames {
		if f.DTS > c.lastSound {
			c.lastSound, c.audio = f.DTS, append(c.audio, f)
		} else {
			overlap++
		}
	}
	return overlap
}

// lead returns how long before a chunk's first picture its sound begins.
func (c *cutter) lead(first media.Frame) time.Duration {
	if len(c.audio) == 0 {
		return 0
	}
	return max(0, first.DTS-c.audio[0].DTS).Duration()
}

func (c *cutter) flush() {
	if len(c.video)+len(c.audio) == 0 {
		return
	}
	c.fragments++
	c.facts.sound = c.facts.sound || len(c.audio) > 0
	c.facts.audible = c.facts.audible || slices.ContainsFunc(c.audio, func(f media.Frame) bool { return len(f.Data) > silentFrameBytes })
	c.write(media.Fragment(c.fragments, c.video, c.audio))
	c.video, c.audio, c.heldBytes = nil, nil, 0
}

func (c *cutter) write(p []byte) {
	c.facts.size += len(p)
	c.sink.Write(p)
}

// breakOff ends the open chunk, if there is one, though the next picture has not come.
func (c *cutter) breakOff() {
	if c.open && !c.lingers {
		c.debt, c.anchored = 0, false
		c.sink.BreakOff()
	}
	c.close()
}

// close ends the open chunk, if there is one.
func (c *cutter) close() {
	if !c.open {
		return
	}
	c.flush()
	c.open, c.lingers = false, false
	c.sink.EndChunk()
	c.facts.length, c.facts.interval = c.end()-c.start, c.frameRate.interval()
	c.facts.gop = max(c.gop, c.end()-c.lastIDR)
	c.closed(c.facts)
}
