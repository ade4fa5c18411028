package play

import (
	"bytes"
	"errors"
	"fmt"
	"net/http/httptest"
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
	played := playedDuring(t, func(h *Hub) {
		h.Chunk(chunkOf(1, []byte("the last chunk")))
		time.Sleep(playout.MaxLag + 2*time.Second)
	})
	_, after, found := bytes.Cut(played, []byte("the last chunk"))
	if !found {
		t.Fatalf("it sent %q", played)
	}
	var seen error
	if !bytes.Contains(after, []byte(playout.Behind)) {
		seen = errors.New("10 s after the last chunk it still says live")
	}
	knownbug.Open(t, "A viewer on an overloaded computer can say on `/played` that it is behind a second or two later than promised.", seen)
}
