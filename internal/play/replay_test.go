package play

import (
	"context"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/lab/recut"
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

func replayOfCuts(t *testing.T, cuts []recut.Cut) (replay Replay) {
	chunks := map[uint64][]byte{}
	for i, cut := range cuts {
		chunks[cut.Seq(i)] = cut.Chunk(t)
		replay.Entries = append(replay.Entries, Entry{Seq: cut.Seq(i), Time: epoch.Add(time.Duration(cut.From) * time.Second / 10), Keyframe: cut.From%10 == 0})
	}
	replay.Load = func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }
	return replay
}

func TestAReplayKeepsASecondThatTheOtherOriginGaveBetweenKeyframes(t *testing.T) {
	source, _ := media.Parse(recut.Cut{To: 30}.Chunk(t))
	samePicture := func(a, b media.Frame) bool { return slices.Equal(a.Data, b.Data) }
	for name, cuts := range recut.Takeovers {
		replay := replayOfCuts(t, cuts)
		var pictures []media.Frame
		for stretch := range strings.SplitSeq(replay.fetch("replay.m3u8"), "DISCONTINUITY\n") {
			var video, sound []media.Frame
			for _, file := range regexp.MustCompile(`(?m)^\d.*\.m4s$`).FindAllString(stretch, -1) {
				data := replay.fetch(file)
				got, err := media.Parse(append(media.Head(nil, false), data[strings.Index(data, "moof")-4:]...))
				if err != nil {
					t.Fatal(err)
				}
				video, sound = append(video, got.Video...), append(sound, got.Audio...)
			}
			for _, track := range [][]media.Frame{video, sound} {
				for i, f := range track[1:] {
					if off := (f.DTS - track[i].DTS - track[i].Length).Duration(); off.Abs() > 2*time.Millisecond {
						t.Errorf("if %s, the timestamps jump by %v", name, off)
					}
				}
			}
			pictures = append(pictures, video...)
		}
		if !slices.EqualFunc(pictures, source.Video, samePicture) {
			t.Errorf("if %s, the replay has %d pictures, which are not the source's %d", name, len(pictures), len(source.Video))
		}
	}
}

func TestAReplayWaitsForAKeyframeIfPicturesAreMissingAtATakeover(t *testing.T) {
	replay := replayOfCuts(t, []recut.Cut{{Epoch: 1, To: 3}, {Epoch: 2, From: 5, To: 10}, {Epoch: 2, From: 10, To: 20}})
	if list := replay.fetch("replay.m3u8"); strings.Count(list, ".m4s") != 2 {
		t.Errorf("playlist:\n%s", list)
	}
}

func TestAReplayJoinsASendersSecondThatOneRunHasSignedAgain(t *testing.T) {
	var lineage media.Lineage
	chunks := map[uint64][]byte{102: second(t, 9, true)}
	chunks[100] = second(t, 0, true, func(c *media.Content) { lineage = lineage.After(c.Video...) })
	chunks[104] = second(t, 4, false, func(c *media.Content) { c.Follows = lineage })
	replay := Replay{
		Entries: []Entry{{Seq: 100, Time: epoch, Keyframe: true}, {Seq: 104, Time: epoch.Add(time.Second), Rejoins: true}, {Seq: 102, Time: epoch.Add(time.Second), Keyframe: true, Break: true}},
		Load:    func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil },
	}
	names := regexp.MustCompile(`(?m)^\d.*\.m4s$`).FindAllString(replay.fetch("replay.m3u8"), -1)
	if !slices.Equal(names, []string{"100.m4s", "104.m4s", "102.m4s"}) {
		t.Errorf("the playlist has %v", names)
	}
	for _, name := range names {
		if got := replay.fetch(name); !strings.Contains(got, "moof") {
			t.Errorf("%s gives %s", name, got)
		}
	}
	w, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/replay.m3u8", nil)
	request.Header.Set("User-Agent", "Lavf/61.7.100")
	if replay.ServeHTTP(w, request); !strings.Contains(w.Body.String(), stretchQuery+"=102-") {
		t.Errorf("ffmpeg would drop the last chunk, whose timestamps it has passed:\n%s", w.Body)
	}
}
