package play

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

// playedDuring returns what /played sends while a live hub goes through some events.
func playedDuring(t *testing.T, events func(*Hub)) []byte {
	answer := httptest.NewRecorder()
	synctest.Test(t, func(t *testing.T) {
		h := New()
		h.State(playout.Live)
		go h.servePlayed(answer, httptest.NewRequestWithContext(t.Context(), "GET", "/played", nil))
		synctest.Wait()
		events(h)
		synctest.Wait()
		h.Close()
	})
	return answer.Body.Bytes()
}

func TestPlayedLosesNoPictureAtATakeoverOutOfStep(t *testing.T) {
	chunks := cutApart(t)
	played := playedDuring(t, func(h *Hub) {
		for _, c := range chunks {
			h.Chunk(c)
		}
	})
	missingOf := func(c *chunk.Chunk) (missing int) {
		content, err := media.Parse(c.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		for _, picture := range content.Video {
			if !bytes.Contains(played, picture.Data) {
				missing++
			}
		}
		return missing
	}
	if missingOf(chunks[0])+missingOf(chunks[2]) > 0 {
		t.Error("it lacks pictures of the chunks before or after the overlap")
	}
	var seen error
	if missing := missingOf(chunks[1]); missing > 0 {
		seen = fmt.Errorf("it lacks %d new pictures of the backup's first chunk", missing)
	}
	knownbug.Open(t, "At a takeover before the two origins are in step, `/played` and gateways can lose the pictures up to the next keyframe.", seen)
}

// The tree's node is busy with one long turn, while the rest of the program runs.
func TestPlayedSaysBehindThoughTheTreeIsBusy(t *testing.T) {
	const left = 5 * time.Second
	for wait, want := range map[time.Duration]string{left: "live first next", left + time.Second/2: "live first behind live next"} {
		played := playedDuring(t, func(h *Hub) {
			for i, content := range []string{"first", "next"} {
				time.Sleep(time.Duration(i) * wait)
				h.LiveUntil(time.Now().Add(left))
				h.Chunk(chunkOf(uint64(1+i), []byte(content)))
			}
		})
		if got := regexp.MustCompile(`live|behind|first|next`).FindAllString(string(played), -1); strings.Join(got, " ") != want {
			t.Errorf("with %v between the chunks, it sent %q", wait, played)
		}
	}
}

// The first origin cuts to a telescope whose pictures come seconds late, and fails. The backup goes on from that chunk's date, with the earlier telescope.
func TestPlayedRepeatsNoSecondAtATakeoverAfterACutToALateTelescope(t *testing.T) {
	late, again := second(t, 5, true, func(c *media.Content) { c.Break = true }), second(t, 2, true)
	var chunks []*chunk.Chunk
	for i, data := range [][]byte{second(t, 1, true), again, second(t, 3, true), late} {
		chunks = append(chunks, chunkOf(chunk.Number(1, uint32(11+i)), data))
	}
	taken := chunkOf(chunk.Number(2, 15), again)
	chunks[3].Time, taken.Time = chunks[0].Time, chunks[1].Time
	played := playedDuring(t, func(h *Hub) {
		for _, c := range chunks {
			h.Chunk(c)
		}
		h.Gap(chunks[3].Seq+1, taken.Seq-1)
		h.Chunk(taken)
	})
	var seen error
	if times := bytes.Count(played, again); times > 1 {
		seen = fmt.Errorf("/played has one second %d times", times)
	}
	knownbug.Open(t, "If the backup takes over just after a cut to a telescope that is seconds late, viewers can see those seconds of the earlier telescope again.", seen)
}
