package play

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

// arrival is a chunk that was made, and reached the viewer, at these times.
type arrival struct {
	made, came time.Duration
	data       []byte
}

func onTime(made int, data []byte) arrival {
	return arrival{time.Duration(made) * time.Second, time.Duration(made+1) * time.Second, data}
}

// watch stands in for mpv and VLC, which play all that they are given in real time. It returns how far from live
// the last chunk is shown, and how many are left out. It checks that the page gets them all.
func watch(t *testing.T, chunks []arrival) (lag time.Duration, leftOut int) {
	return watchFrom(t, chunks, func(h *Hub) *segmentCache { return &h.tsCache })
}

func watchFrom(t *testing.T, chunks []arrival, cache func(*Hub) *segmentCache) (lag time.Duration, leftOut int) {
	synctest.Test(t, func(t *testing.T) {
		h, began := New(), time.Now()
		h.State(playout.Live)
		var shownUntil time.Duration
		var last *segment
		for i, c := range chunks {
			time.Sleep(time.Until(began.Add(c.came)))
			h.Chunk(chunkOf(uint64(1+i), c.data))
			if forPage := h.pageCache.view().segments; forPage[len(forPage)-1].number != uint64(1+i) {
				t.Fatalf("the page lacks chunk %d", 1+i)
			}
			seg := cache(h).view().after(last)
			if seg == nil {
				lag, leftOut = time.Hour, leftOut+1
				continue
			}
			if lag == time.Hour && !seg.Break {
				t.Errorf("chunk %d is not marked as a discontinuity", 1+i)
			}
			shown := max(shownUntil, c.came)
			last, lag, shownUntil = seg, shown-c.made, shown+seg.Length().Duration()
		}
	})
	return lag, leftOut
}

func TestAPlayerIsBackAtLiveAfterAStall(t *testing.T) {
	for stall, want := range map[time.Duration]int{0: 0, 3: 0, 5: 0, 6: 1, 10: 5, 15: 10} {
		var chunks []arrival
		for n := range 40 {
			c := onTime(n, second(t, uint64(n), true))
			if n >= 5 {
				c.came = max(c.came, (6+stall)*time.Second)
			}
			chunks = append(chunks, c)
		}
		if lag, leftOut := watch(t, chunks); lag > playout.MaxLag-2*time.Second || leftOut != want {
			t.Errorf("after a stall of %d s it is %v from live, and %d chunks were left out", stall, lag, leftOut)
		}
		const vlcBuffer = 4 * time.Second
		lag, leftOut := watchFrom(t, chunks, func(h *Hub) *segmentCache { return &h.cache })
		if lag+vlcBuffer > playout.MaxLag || leftOut != max(0, int(stall)-2) {
			t.Errorf("after a stall of %d s, VLC on HLS is %v from live, and %d chunks were left out", stall, lag+vlcBuffer, leftOut)
		}
	}
}

func TestAPlayerIsBackAtLiveAfterACutAwayFromALongExposure(t *testing.T) {
	for _, exposure := range []media.Ticks{9 * media.Second, 20 * media.Second, 25 * media.Second} {
		chunks := []arrival{onTime(0, second(t, 0, true, lasting(0, exposure)))}
		for n := 2; n < 26; n++ {
			chunks = append(chunks, onTime(n, second(t, uint64(n), true, func(c *media.Content) { c.Break = n == 2 })))
			// No picture after the cut is shown late, and the player has one when the exposure ends.
			lag, _ := watch(t, chunks)
			if lag > playout.MaxLag && (lag != time.Hour || media.Ticks(n+1)*media.Second >= exposure) {
				t.Fatalf("after an exposure of %v, second %d is shown %v late", exposure.Duration(), n, lag)
			}
		}
	}
}

func TestAPlayerGetsAllOfAnExposureThatIsRepeatedAndComesAtOnce(t *testing.T) {
	var chunks []arrival
	for n := range 40 {
		c := onTime(n, second(t, uint64(n), true))
		c.came = time.Duration(n/20+1)*20*time.Second + time.Duration(n%20)*time.Second/10
		chunks = append(chunks, c)
	}
	if _, leftOut := watch(t, chunks); leftOut != 0 {
		t.Errorf("%d chunks were left out", leftOut)
	}
}

func TestAPlayerGetsEveryLongExposureThoughTheFirstTwoCameTogether(t *testing.T) {
	var chunks []arrival
	for n := range 5 {
		chunks = append(chunks, onTime(20*max(n, 1), second(t, 0, true, lasting(media.Ticks(n)*20*media.Second, 20*media.Second))))
	}
	if _, leftOut := watch(t, chunks); leftOut != 0 {
		t.Errorf("%d were left out", leftOut)
	}
}

// A player can go on only from a keyframe, and ffmpeg makes one every 10 s unless it is told otherwise.
func TestNoMoreIsLeftOutThanAPlayerHasInHandThoughKeyframesAreRare(t *testing.T) {
	const stall = 4
	for from := 10; from < 20; from++ {
		var chunks []arrival
		for n := range 40 {
			c := onTime(n, second(t, uint64(n), n%10 == 0))
			if n >= from {
				c.came = max(c.came, time.Duration(from+1+stall)*time.Second)
			}
			chunks = append(chunks, c)
		}
		lag, leftOut := watchFrom(t, chunks, func(h *Hub) *segmentCache { return &h.cache })
		if leftOut > stall || lag > time.Second+mostInHLSPlayer {
			t.Errorf("after a stall at second %d, %d chunks are left out and the player is %v from live", from, leftOut, lag)
		}
	}
}
