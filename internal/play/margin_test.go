package play

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/playout"
)

func TestMPVStartsAtAKeyframeFourSecondsFromTheEnd(t *testing.T) {
	const keyframeEvery = 3
	var chunks [][]byte
	for seq := range uint64(10) {
		chunks = append(chunks, second(t, seq, seq%keyframeEvery == 0))
	}
	for opensAfter := range 7 {
		synctest.Test(t, func(t *testing.T) {
			h, answer := New(), httptest.NewRecorder()
			h.State(playout.Live)
			opening := httptest.NewRequest("GET", "/live.m3u8", nil)
			opening.Header.Set("User-Agent", "libmpv")
			opening.Close = true
			played := 0
			for ; answer.Body.Len() == 0; played++ {
				time.Sleep(time.Second)
				h.Chunk(chunkOf(uint64(played), chunks[played]))
				if played == opensAfter {
					go h.servePlaylist(answer, opening)
				}
				synctest.Wait()
			}
			_, first, listed, _, _ := parsePlaylist(answer.Body.String())
			start := first + len(listed) - 3 - int(firstNumber(0))
			if start < 0 || start%keyframeEvery != 0 || played-start != 4 {
				t.Errorf("opened after second %d, it starts at second %d of %d", opensAfter, start, played)
			}
		})
	}
}
