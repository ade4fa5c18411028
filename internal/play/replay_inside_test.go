package play

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/lab/recut"
)

// The cuts count tenths of a second. Keyframes lie at 0, inside the third chunk, and at 20.
func TestAReplayHasThePicturesOfAnExportAfterAGap(t *testing.T) {
	cuts := []recut.Cut{{To: 3}, {From: 3, To: 7}, {From: 7, To: 14}, {From: 14, To: 17}, {From: 17, To: 20}, {From: 20, To: 30}}
	for lost := range cuts {
		for _, listed := range []bool{false, true} { // a chunk that is listed, and cannot be fetched
			chunks, file := map[uint64][]byte{}, mediatest.TempFile(t)
			replay, export := Replay{Listed: []Entry{}}, media.NewExport(file)
			for i, cut := range cuts {
				e := Entry{Seq: uint64(1 + i), Time: epoch.Add(time.Duration(cut.From) * time.Second / 10), Keyframe: cut.From%10 == 0}
				if i != lost || listed {
					replay.Entries = append(replay.Entries, e)
				}
				if i != lost {
					replay.Listed, chunks[e.Seq] = append(replay.Listed, e), cut.Chunk(t)
					if err := export.Add(e.Seq, chunks[e.Seq]); err != nil {
						t.Fatal(err)
					}
				}
			}
			replay.Load = func(_ context.Context, seq uint64) ([]byte, error) {
				if chunks[seq] == nil {
					return nil, errors.New("no keeper has it")
				}
				return chunks[seq], nil
			}
			if _, err := export.Finish(); err != nil {
				t.Fatal(err)
			}
			var exported, replayed []media.Frame
			for i := range cuts {
				c, _ := media.Parse(chunks[uint64(1+i)])
				exported = append(exported, c.Video...)
			}
			want := len(exported)
			for _, o := range export.Omissions() {
				want -= o.Frames
			}
			for _, name := range regexp.MustCompile(`\d+[.a-z]*\.(m4s|mp4)`).FindAllString(replay.fetch("replay.m3u8"), -1) {
				data := replay.fetch(name)
				if strings.HasSuffix(name, ".mp4") && strings.Contains(data, "moov") {
					continue
				}
				got, err := media.Parse(append(media.Head(nil, false), data[max(4, strings.Index(data, "moof"))-4:]...))
				if err != nil {
					t.Fatalf("without chunk %d, %s gives %.80q", 1+lost, name, data)
				}
				replayed = append(replayed, got.Video...)
			}
			inOrder := slices.IsSortedFunc(replayed, func(a, b media.Frame) int { return int(a.DTS - b.DTS) })
			if len(replayed) != want || !inOrder || !replayed[0].IDR {
				t.Errorf("without chunk %d, which is listed: %v, the replay has %d pictures and the export %d", 1+lost, listed, len(replayed), want)
			}
		}
	}
}

// The origin was restarted during a break, and the new run's first chunk has a keyframe inside.
func TestAReplayGoesOnAtAKeyframeInsideTheFirstChunkOfARun(t *testing.T) {
	replay, chunks := Replay{}, map[uint64][]byte{}
	for i, cut := range []recut.Cut{{Epoch: 1, To: 3}, {Epoch: 3, From: 7, To: 14}, {Epoch: 3, From: 14, To: 20}, {Epoch: 3, From: 20, To: 30}} {
		chunks[cut.Seq(i)] = cut.Chunk(t)
		replay.Entries = append(replay.Entries, Entry{Seq: cut.Seq(i), Time: epoch.Add(time.Duration(cut.From) * time.Second / 10), Keyframe: cut.From%10 == 0})
	}
	replay.Load = func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }
	names := regexp.MustCompile(`\d+[.a-z]*\.m4s`).FindAllString(replay.fetch("replay.m3u8"), -1)
	for _, name := range names {
		if data := replay.fetch(name); !strings.Contains(data, "moof") {
			t.Errorf("%s gives %.80q", name, data)
		}
	}
	if len(names) != len(chunks) {
		t.Errorf("the playlist has %q", names)
	}
}
