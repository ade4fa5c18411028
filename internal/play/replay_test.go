package play

import (
	"context"
	"fmt"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// replayOf has count keyframe chunks, step apart.
func replayOf(t *testing.T, count uint64, step time.Duration) Replay {
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) { return second(t, seq, true), nil }}
	for seq := range count {
		replay.Entries = append(replay.Entries, Entry{Seq: seq, Time: epoch.Add(time.Duration(seq) * step), Keyframe: true, Break: seq == 0})
	}
	return replay
}

func (rp Replay) fetch(name string) string {
	w := httptest.NewRecorder()
	rp.ServeHTTP(w, httptest.NewRequest("GET", "/"+name, nil))
	return w.Body.String()
}

func TestAReplaysPlaylistDoesNotGrowWithItsQuery(t *testing.T) {
	replay := replayOf(t, 100, time.Second)
	plain := replay.fetch("replay.m3u8")
	for _, query := range []string{"skip=" + strings.Repeat("999,", 1000), "other=" + strings.Repeat("x", 4000)} {
		if list := replay.fetch("replay.m3u8?" + query); list != plain {
			t.Errorf("the playlist has %d bytes with %.10s..., and %d without", len(list), query, len(plain))
		}
	}
}

// The playlist is made of the chunks that can be fetched, and the segments are served from all.
func TestTheSegmentsBesideAHoleAreMadeForIt(t *testing.T) {
	whole := replayOf(t, 9, time.Second)
	holed := whole
	holed.Entries = slices.DeleteFunc(slices.Clone(whole.Entries), func(e Entry) bool { return e.Seq == 3 || e.Seq == 5 })
	whole.Listed = holed.Entries
	names := regexp.MustCompile(`(?m)^\d.*\.m4s$`).FindAllString(whole.fetch("replay.m3u8"), -1)
	if len(names) != 7 {
		t.Fatalf("the playlist has %v", names)
	}
	for _, name := range names {
		got, plain := whole.fetch(name), strings.Split(name, ".")[0]+".m4s"
		if !strings.Contains(got, "moof") || got != holed.fetch(plain) {
			t.Errorf("%s is made as if nothing were missing", name)
		}
	}
}

func TestAReplayOfLongExposuresIsUnbrokenAndAsLongAsTheShow(t *testing.T) {
	replay := replayOf(t, 6, 20*time.Second)
	if list := replay.fetch("replay.m3u8"); strings.Count(list, "#EXTINF:20.0") != 6 || strings.Contains(list, "DISCONTINUITY\n") {
		t.Errorf("playlist:\n%s", list)
	}
	replay.BreaksFrom = 3 // as if the first release had archived the start
	if list := replay.fetch("replay.m3u8"); strings.Count(list, "DISCONTINUITY\n") != 2 {
		t.Errorf("playlist:\n%s", list)
	}
}

func TestAReplayKeepsTheSecondsAfterAnOriginMovedAboveARivalBetweenKeyframes(t *testing.T) {
	replay := replayOf(t, 6, time.Second)
	for i := range replay.Entries {
		replay.Entries[i].Seq, replay.Entries[i].Keyframe = chunk.Number(uint32(1+2*min(1, i/2)), uint32(100+i)), i%4 == 0
	}
	if list := replay.fetch("replay.m3u8"); strings.Count(list, ".m4s") != 6 {
		t.Errorf("playlist:\n%s", list)
	}
}

func TestAReplayKeepsASecondThatTheOtherOriginGaveBetweenKeyframes(t *testing.T) {
	replay := replayOf(t, 6, time.Second)
	for i := range replay.Entries {
		replay.Entries[i].Seq, replay.Entries[i].Keyframe = chunk.Number(1, uint32(100+i)), i%4 == 0
	}
	replay.Entries[2].Seq = chunk.Number(2, 102)
	var seen error
	if count := strings.Count(replay.fetch("replay.m3u8"), ".m4s"); count != 6 {
		seen = fmt.Errorf("it lists %d of 6 seconds", count)
	}
	knownbug.Open(t, "If the other origin fills a hole between two keyframes, the replay skips from there to the next keyframe.", seen)
}
