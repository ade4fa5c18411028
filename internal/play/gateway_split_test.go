package play

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

func TestGatewaysOnTheTwoSidesOfASplitGiveNoNumberToTwoSegments(t *testing.T) {
	for _, s := range []split{{}, {breaks: 1}, {breaks: 3, unheard: true}, {restarts: true}, {queue: 9 * media.Second}} {
		moved, stayed := s.sides(t)
		named := map[uint64]string{}
		for _, chunks := range [][]*chunk.Chunk{moved, stayed} {
			var maker fileMaker
			for _, c := range chunks {
				f, _, _ := maker.next(c)
				if f == nil {
					continue
				}
				if other, ok := named[f.number]; ok && other != f.name {
					t.Errorf("in the split %+v, number %d is %s at one gateway, and %s at the other", s, f.number, other, f.name)
				}
				named[f.number] = f.name
			}
		}
	}
}

// takenOver returns a show whose last chunk is the backup's first, and no keyframe.
func takenOver(t *testing.T) (chunks []*chunk.Chunk) {
	var first, backup media.Numbering
	var lineage media.Lineage
	for i := range uint32(playlistLength + 1) {
		data := second(t, uint64(i), i < playlistLength, func(c *media.Content) {
			if c.Stretch = 1; i == playlistLength {
				c.Follows = lineage
			}
			lineage = lineage.After(c.Video...)
		})
		if i == playlistLength {
			return append(chunks, signedBy(&backup, 2, 100+i, noon, data))
		}
		chunks = append(chunks, signedBy(&first, 1, 100+i, noon, data))
		backup.Follow(chunks[i].Bytes(), 100+i)
	}
	return chunks
}

func TestAGatewayBeginsAnewOnlyWhenALatePlayerHasTheOldPlaylistsEnd(t *testing.T) {
	chunks := takenOver(t)
	for _, late := range []time.Duration{liveTarget - time.Millisecond, holdBack - time.Second, time.Minute} {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			for _, c := range chunks[:playlistLength] {
				h.Chunk(c)
			}
			synctest.Wait()
			old := slices.Clone(g.current.Load().files)
			askGateway(g, "GET", "/live/"+old[0].name)
			h.Chunk(chunks[playlistLength])
			time.Sleep(late)
			if stays := len(listedBy(g)) == playlistLength; stays != (late < holdBack) {
				t.Errorf("after %v it lists %v", late, listedBy(g))
			}
			askGateway(g, "GET", "/live/"+old[len(old)-1].name)
			if time.Sleep(2 * lookForPlayersEvery); len(listedBy(g)) != 1 {
				t.Errorf("when the player has all, it lists %v", listedBy(g))
			}
		})
	}
}

// VLC would start its decoder anew, and wait for a keyframe.
func TestAGatewayMarksNoGapWhereOnlyTheNumbersLeap(t *testing.T) {
	chunks := takenOver(t)
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for _, c := range chunks {
			h.Chunk(c)
		}
		if list := playlistFor(t, g, "VLC/3.0.21").Body.String(); strings.Count(list, "#EXTINF") != 1 || strings.Contains(list, "#EXT-X-DISCONTINUITY\n") {
			t.Errorf("VLC gets\n%s", list)
		}
	})
}

// It is some segments behind another, which may look just like it.
func TestAnFFmpegThatReadsAtPlayingSpeedGetsTheOldPlaylistsEnd(t *testing.T) {
	chunks := takenOver(t)
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for _, c := range chunks[:playlistLength] {
			h.Chunk(c)
		}
		synctest.Wait()
		old := g.current.Load().files
		for _, f := range slices.Concat(old, old[:playlistLength-2]) {
			ffmpeg8.ask(g, "/live/"+f.name, false)
		}
		h.Chunk(chunks[playlistLength])
		time.Sleep(pacedLag - time.Second)
		for _, throughCache := range []bool{false, true} {
			if answer := ffmpeg8.ask(g, "/live.m3u8", throughCache); !strings.Contains(answer.Body.String(), old[len(old)-1].name) || answer.Header().Get("Cache-Control") != noCaching {
				t.Errorf("it gets %v and\n%s", answer.Header(), answer.Body)
			}
		}
		if len(listedBy(g)) != 1 {
			t.Error("other players still get the old playlist")
		}
		if time.Sleep(2 * time.Second); !strings.Contains(ffmpeg8.ask(g, "/live.m3u8", false).Body.String(), old[0].name) {
			t.Error("the old playlist has gone, though the gateway can see that the player lacks its end")
		}
		for _, f := range old[playlistLength-2:] {
			ffmpeg8.ask(g, "/live/"+f.name, false)
		}
		if !strings.Contains(ffmpeg8.ask(g, "/live.m3u8", false).Body.String(), old[0].name) {
			t.Error("the old playlist has gone, though the player has only just asked for its end")
		}
		time.Sleep(liveTarget)
		if list := ffmpeg8.ask(g, "/live.m3u8", false).Body.String(); strings.Count(list, "#EXTINF") != 1 {
			t.Errorf("when it has all, it gets\n%s", list)
		}
	})
}

// An encoder that is over its rate makes a gap every few seconds.
func TestFFmpegBehindACacheIsShownEveryPlaylistBetweenCloseGaps(t *testing.T) {
	data := second(t, 1, true)
	for _, period := range []uint64{2, 3, 4, 5, 6} {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			sent, fetched := 0, map[string]bool{}
			for seq := uint64(1); seq < 60; seq++ {
				if seq < 50 && (seq < 10 || seq%period != 0) {
					h.Chunk(chunkOf(seq, data))
					sent++
				}
				time.Sleep(time.Second)
				for _, line := range strings.Fields(asFFmpeg(g, "/live.m3u8", true).Body.String()) {
					if strings.HasSuffix(line, ".m4s") && !fetched[line] {
						fetched[line] = asFFmpeg(g, "/"+line, true).Code == http.StatusOK
					}
				}
			}
			if len(fetched) != sent {
				t.Errorf("with a gap every %d s, it was shown %d of %d segments", period, len(fetched), sent)
			}
		})
	}
}
