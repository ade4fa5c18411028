package upload

import "time"

// A brake acts a round trip late, so a few of an upload's packets can be in the modem's queue when a feed's keyframe
// comes. If the keyframe needs nearly all of that queue, its end is dropped. But keyframes come a whole number of seconds apart.
// So an upload that has seen one stays off the line around the next. journal/station-yield.md has the measurements.
const (
	// leastLeap is by how much the queue must grow from one packet to the next to show a keyframe between them.
	leastLeap = 12 * time.Millisecond
	// onBeatWithin is how far a keyframe may seem to be from a whole number of seconds after the last.
	onBeatWithin = 50 * time.Millisecond
	// beatLife is how long keyframes are expected after the last that was seen. It covers the longest interval that the origin advises, twice.
	beatLife = 4*time.Second + onBeatWithin
	// longestAvoided bounds the time on the line that is kept clear for a keyframe, and so what this can cost an upload.
	longestAvoided = 150 * time.Millisecond
)

// keyframeBeat learns from an upload's round trips when a feed on the same line sends its keyframes. It does no I/O.
type keyframeBeat struct {
	lastQueue time.Duration
	leaps     []leap // of the last beatLife, oldest first
	keyframe  leap   // the last that was on the beat
}

// leap is a burst of somebody else's, which took length on the line and had passed it at left.
type leap struct {
	left   time.Time
	length time.Duration
}

func (l leap) onBeatAfter(earlier leap) bool {
	apart := l.left.Sub(earlier.left)
	return apart > time.Second/2 && apart < beatLife && (apart-apart.Round(time.Second)).Abs() < onBeatWithin
}

// observe takes how long a packet that was sent then had to wait.
func (b *keyframeBeat) observe(sent time.Time, queue time.Duration) {
	rise := queue - b.lastQueue
	b.lastQueue = queue
	if rise < leastLeap {
		return
	}
	seen := leap{sent.Add(queue), queue}
	for len(b.leaps) > 0 && seen.left.Sub(b.leaps[0].left) > beatLife {
		b.leaps = b.leaps[1:]
	}
	if seen.onBeatAfter(b.keyframe) {
		// The upload has kept away from the first half of it.
		b.keyframe = leap{seen.left, max(seen.length, min(b.keyframe.length, 2*seen.length))}
	}
	if len(b.leaps) == 0 {
		b.keyframe = seen // on a line that was steady, the first is believed
	}
	for _, earlier := range b.leaps {
		if seen.onBeatAfter(earlier) && (!b.expected(sent) || min(seen.length, earlier.length) > b.keyframe.length) {
			b.keyframe = leap{seen.left, max(seen.length, earlier.length)}
		}
	}
	b.leaps = append(b.leaps, seen)
}

func (b *keyframeBeat) expected(now time.Time) bool { return now.Sub(b.keyframe.left) < beatLife }

// pause returns how long from now the upload must send nothing. It stops early enough for its own packets to leave,
// and starts again when the keyframe has half left, so that it can see that one too.
func (b *keyframeBeat) pause(now time.Time) time.Duration {
	if !b.expected(now) {
		return 0
	}
	length := min(b.keyframe.length, longestAvoided)
	untilLeft := time.Second - (now.Sub(b.keyframe.left)+time.Second)%time.Second
	if untilLeft > 2*length+onBeatWithin {
		return 0
	}
	return max(0, untilLeft-length/2)
}
