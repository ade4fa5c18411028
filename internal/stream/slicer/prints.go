package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// A chunk's fingerprint has its pictures in the lower half, and its sound in the upper. Two origins have the same pictures in a chunk, but
// may have put some of its sound into the next one. So the sound counts only where pictures repeat, as those of a title card do every few seconds.

// SamePictures compares two fingerprints.
func SamePictures(a, b uint64) bool { return uint32(a) == uint32(b) }

// history has the fingerprints of one origin's last chunks, as far back as a Buffer goes.
type history []dated

func (h *history) add(print uint64, made unit.Instant) {
	if d := (dated{print: print, made: made}); !slices.Contains(*h, d) {
		*h = append(slices.Delete(*h, 0, max(0, len(*h)+1-maxTakes)), d)
	}
}

// repeats reports whether two of the chunks have a fingerprint's pictures.
func (h history) repeats(print uint64) bool {
	same := func(d dated) bool { return SamePictures(d.print, print) }
	first := slices.IndexFunc(h, same)
	return first >= 0 && slices.ContainsFunc(h[first+1:], same)
}

// same reports whether two origins' fingerprints may be taken for the same second of the source.
func (k *skew) same(a, b uint64) bool {
	return a == b || SamePictures(a, b) && !k.ownPast.repeats(a) && !k.otherPast.repeats(a)
}

// has reports whether one of a history's chunks may be taken for the same second.
func (k *skew) has(h history, print uint64) bool {
	return slices.ContainsFunc(h, func(d dated) bool { return k.same(d.print, print) })
}

// period returns the least time after which the history has had a fingerprint again, with the same pictures and sound. It is zero if it has not.
func (h history) period(print uint64) (least time.Duration) {
	var last unit.Instant
	for _, d := range h {
		if d.print != print {
			continue
		}
		if apart := d.made.Sub(last); last != 0 && (least == 0 || apart < least) {
			least = apart
		}
		last = d.made
	}
	return least
}

// longestLoop is the period up to which one round of a clip can be taken for another at an origin whose feed is later.
const longestLoop = 2 * (maxSkew + chunkTime)

// inShortLoop reports whether this origin's source has had a second so often that its content does not say which round it is of.
func (k *skew) inShortLoop(print uint64) bool {
	period := k.ownPast.period(print)
	return period != 0 && period <= longestLoop
}

// loops reports whether the newest second has come before.
func (h history) loops() bool { return len(h) > 0 && h.period(h[len(h)-1].print) != 0 }
