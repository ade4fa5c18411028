package ingest

// An input in reserve keeps the pictures for whose time the show has none yet. So it stands in from where the show stopped,
// though its pictures may have come from a queue, and it never takes the show back to a time that another input has covered.

import (
	"slices"
	"sync"
	"time"
)

const (
	// mostRepeated is how long before the show's front a stand-in's keyframe may be. With OBS's usual settings there always is one.
	mostRepeated = longestGOP
	// maxKeptShots bounds a reserve's pictures, as aheadBytes does their size.
	maxKeptShots = mostLookedAt
)

// gop is a keyframe and the pictures that follow it.
type gop []shot

// end returns the time up to which the GOP has pictures without a hole.
func (g gop) end() time.Time {
	last, step := g[0], time.Duration(0)
	for _, s := range g[1:] {
		if s.made.Sub(last.made) > leastHole+last.usualDelay {
			break
		}
		last, step = s, s.made.Sub(last.made)
	}
	return last.made.Add(max(step, time.Millisecond))
}

// isBefore reports whether the show would step back if it went on with this keyframe from a certain front.
func (s shot) isBefore(front time.Time) bool {
	return front.Sub(s.made) > mostRepeated.Duration()+s.usualDelay
}

// reserve is an input's pictures that have not been on air. So no picture goes on air twice.
type reserve struct {
	mu       sync.Mutex
	keyframe shot  // the newest, on air or not
	gops     []gop // oldest first; the last one is still growing
	newest   time.Time
	count    int
	size     int
}

// add keeps a picture unless the input has just gone on air, and has been emptied without it.
func (r *reserve) add(s shot, inReserve func() bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !inReserve() {
		return false
	}
	if r.newest = s.made; s.opens() {
		r.keyframe, r.gops = s, append(r.gops, nil)
	}
	if last := len(r.gops) - 1; last >= 0 {
		r.gops[last] = append(r.gops[last], s)
		r.count, r.size = r.count+1, r.size+len(s.frame.Data)
	}
	return true
}

// noteOnAir takes a picture that needs no keeping.
func (r *reserve) noteOnAir(s shot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.opens() {
		r.keyframe = s
	}
}

// trim removes and returns the whole GOPs with which the show could not go on from a front.
func (r *reserve) trim(front time.Time) (passed []gop) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.gops) > 0 {
		isFull := r.count > maxKeptShots || r.size > aheadBytes
		if !isFull && (len(r.gops) == 1 || !r.gops[0][0].isBefore(front) && r.gops[1][0].made.After(front) && r.gops[0].end().After(front)) {
			break
		}
		for _, s := range r.gops[0] {
			r.count, r.size = r.count-1, r.size-len(s.frame.Data)
		}
		passed = append(passed, r.gops[0])
		r.gops = slices.Delete(r.gops, 0, 1)
	}
	return passed
}

// take removes and returns the pictures if the show can go on with them from a front. It then calls taken before another can be added.
func (r *reserve) take(front time.Time, taken func()) []shot {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.gops) == 0 || r.gops[0][0].isBefore(front) {
		return nil
	}
	taken()
	shots := slices.Concat(r.gops...)
	r.gops, r.count, r.size = nil, 0, 0
	return shots
}

// flush removes and returns all the pictures.
func (r *reserve) flush() []gop {
	r.mu.Lock()
	defer r.mu.Unlock()
	gops := r.gops
	r.gops, r.count, r.size = nil, 0, 0
	return gops
}

// last returns the newest keyframe, and the date of the newest picture.
func (r *reserve) last() (keyframe shot, made time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keyframe, r.newest
}
