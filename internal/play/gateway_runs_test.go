package play

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

var noon = time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)

// signedBy numbers an encoder's chunk as an origin does.
func signedBy(origin *media.Numbering, epoch, place uint32, at time.Time, data []byte) *chunk.Chunk {
	c := chunkOf(0, origin.Label(data, epoch, place, at))
	c.Seq = chunk.Number(epoch, place)
	return c
}

// followedBy gives a gateway a chunk each second, and returns the segments that a player fetches which reloads as rarely as it may.
func followedBy(t *testing.T, h *Hub, g *Gateway, chunks []*chunk.Chunk) map[int]listedSegment {
	fetched := map[int]listedSegment{}
	for i := range len(chunks) + int(holdBack/time.Second) {
		if i < len(chunks) {
			h.Chunk(chunks[i])
		}
		if time.Sleep(time.Second - time.Millisecond); i%int(liveTarget/time.Second) == 0 {
			for number, s := range listedBy(g) {
				if fetched[number] = s; askGateway(g, "GET", "/"+s.uri).Code != http.StatusOK {
					t.Errorf("%s cannot be fetched", s.uri)
				}
			}
		}
	}
	return fetched
}

func TestAGatewayGoesOnThroughATakeover(t *testing.T) {
	const seconds, gop = 6, 3
	for takeover := 1; takeover < seconds; takeover++ {
		var first, backup media.Numbering
		var chunks []*chunk.Chunk
		var lineage media.Lineage
		for i := range seconds {
			data := second(t, uint64(i), i%gop == 0, func(c *media.Content) {
				c.Break = i == 0
				if c.Stretch = 1; i%gop != 0 {
					c.Follows = lineage
				}
				if lineage = lineage.After(c.Video...); i >= takeover { // the backup has a timeline and a count of its own
					c.Stretch, c.Video, c.Audio = 7, media.Shifted(c.Video, 99*media.Second), media.Shifted(c.Audio, 99*media.Second)
				}
			})
			place, at := uint32(100+i), noon.Add(time.Duration(i)*time.Second)
			if i < takeover {
				chunks = append(chunks, signedBy(&first, 1, place, at, data))
				backup.Follow(chunks[i].Bytes(), place)
			} else {
				chunks = append(chunks, signedBy(&backup, 2, place, at, data))
			}
		}
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			listed := followedBy(t, h, g, chunks)
			files := g.current.Load().files
			if len(listed) != seconds {
				t.Fatalf("after a takeover at %d s, the gateway lists %d of %d seconds", takeover, len(listed), seconds)
			}
			for i, f := range files[1:] {
				before := files[i]
				jumps := (f.segment.Video[0].DTS - before.segment.Video[0].DTS - before.segment.Length()).Duration().Abs() > time.Millisecond
				answer := askGateway(g, "GET", "/"+listed[int(f.number)].uri)
				if marked := f.breaks != before.breaks; answer.Code != http.StatusOK || jumps != marked || marked && !f.keyframe ||
					marked != bytes.HasPrefix(answer.Body.Bytes(), f.initData) {
					t.Errorf("after a takeover at %d s, second %d gives %d; its time jumps: %v; it is marked: %v", takeover, i+1, answer.Code, jumps, marked)
				}
			}
		})
	}
}

// An origin that moves above its rival begins a new run in the middle of its own pictures.
func TestAGatewayGoesOnWhenItsOriginOutranksARival(t *testing.T) {
	const seconds, outranks = 6, 3
	var origin media.Numbering
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for i := range uint32(seconds) {
			data := second(t, uint64(i), true, func(c *media.Content) { c.Stretch = 1 })
			h.Chunk(signedBy(&origin, 1+2*(i/outranks), 100+i, noon.Add(time.Duration(i)*time.Second), data))
		}
		if synctest.Wait(); len(listedBy(g)) != seconds {
			t.Errorf("it lists %d of %d seconds", len(listedBy(g)), seconds)
		}
	})
}

func TestAGatewayDoesNotJoinTwoOriginsPicturesThatDiffer(t *testing.T) {
	var first, backup media.Numbering
	key := signedBy(&first, 1, 100, noon, second(t, 0, true, func(c *media.Content) { c.Stretch = 1 }))
	backup.Follow(key.Bytes(), 100)
	other := signedBy(&backup, 2, 101, noon, second(t, 1, false, func(c *media.Content) { c.Stretch, c.Follows = 1, 12345 }))
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		h.Chunk(key)
		h.Chunk(other)
		if synctest.Wait(); len(g.current.Load().files) != 1 {
			t.Error("it serves pictures that continue another telescope's")
		}
	})
}

// counted retimes and numbers an encoder's chunk as an origin does, and signs its counts.
func counted(origin *media.Counter, epoch, place uint32, at time.Time, data []byte) *chunk.Chunk {
	seq := chunk.Number(epoch, place)
	c := chunkOf(0, origin.Label(origin.Retime(data, true, seq, at), seq, at))
	c.Seq, c.Counts = seq, origin.Counts()
	return c
}

// newestFile gives a gateway the chunks, and fails if it passes over more than so many, or if any of the three counts falls.
func newestFile(t *testing.T, mayPassOver int, chunks ...*chunk.Chunk) (last *gatewayFile) {
	t.Helper()
	var maker fileMaker
	for i, c := range chunks {
		f, _, err := maker.next(c)
		switch {
		case f == nil && err == nil && mayPassOver > 0:
			mayPassOver--
			continue
		case f == nil:
			t.Fatalf("it passes over the chunk at %d (%v)", i, err)
		case last != nil && (f.number <= last.number || f.breaks < last.breaks || f.segment.Video[0].DTS < last.segment.Video[0].DTS):
			t.Fatalf("at %d, segment %d with %d breaks at %v follows %d with %d at %v", i,
				f.number, f.breaks, f.segment.Video[0].DTS.Duration(), last.number, last.breaks, last.segment.Video[0].DTS.Duration())
		}
		last = f
	}
	if last.seq != chunks[len(chunks)-1].Seq {
		t.Fatal("it has stopped")
	}
	return last
}

func expectSameCounts(t *testing.T, one, other *gatewayFile) {
	t.Helper()
	if one.number != other.number || one.breaks != other.breaks {
		t.Errorf("one gateway's segment %d with %d breaks is the other's %d with %d", one.number, one.breaks, other.number, other.breaks)
	}
}

// restarts returns the chunks of three runs, whose clocks are each an hour further back. restart makes each run's Counter from the last one's.
func restarts(t *testing.T, restart func(last *media.Counter) media.Counter) (runs [][]*chunk.Chunk) {
	var origin media.Counter
	for run := range uint32(3) {
		origin = restart(&origin)
		var chunks []*chunk.Chunk
		for i := range uint32(awaitedChunks + 1) {
			data := second(t, uint64(i), true, func(c *media.Content) { c.Stretch, c.Break = 1, i == 0 })
			chunks = append(chunks, counted(&origin, 1+run, 1000*(1+run)+i, noon.Add(time.Duration(i)*time.Second-time.Duration(run)*time.Hour), data))
		}
		runs = append(runs, chunks)
	}
	return runs
}

// No viewer's word reaches the restarted origin, until the gateway's own does.
func TestAGatewayRefusesNumbersThatFallAndHasTheOriginLeap(t *testing.T) {
	var origin media.Counter
	withGateway(t, func(h *Hub, g *Gateway, status func() int) {
		var newest *chunk.Chunk
		place := uint32(0)
		send := func(epoch uint32, clock time.Time, count int) {
			for i := range count {
				place++
				data := second(t, uint64(place), true, func(c *media.Content) { c.Stretch, c.Break = 1, i == 0 && count > 1 })
				newest = counted(&origin, epoch, 1000*epoch+place, clock.Add(time.Duration(place)*time.Second), data)
				h.Chunk(newest)
			}
		}
		if send(1, noon, playlistLength); status() != http.StatusOK || g.AboveStream() != nil {
			t.Fatal("it does not serve the first run")
		}
		listed := newest.Counts
		origin = media.Counter{}
		if send(3, noon.Add(-time.Hour), awaitedChunks+1); status() != http.StatusServiceUnavailable || g.AboveStream().Counts() != listed {
			t.Fatalf("it lists %v, and has %+v for the origin", listedBy(g), g.AboveStream().Counts())
		}
		origin.RiseAbove(g.AboveStream().Counts())
		if send(3, noon.Add(-time.Hour), 1); status() != http.StatusOK || g.AboveStream() != nil {
			t.Fatal("it does not go on after the leap")
		}
		files := g.current.Load().files
		expectSameCounts(t, files[len(files)-1], newestFile(t, 0, newest))
	})
}

// POST /source passes on chunks that another broadcast has numbered. No word can make their origin leap.
func TestAGatewayAwaitsNoLeapOfNumbersThatTheOriginDidNotGive(t *testing.T) {
	var maker fileMaker
	for epoch, sequence := range []uint32{900, 500} {
		c := chunkOf(0, second(t, 0, true, func(c *media.Content) { c.Stretch, c.Sequence = 1, sequence }))
		c.Seq = chunk.Number(uint32(1+2*epoch), 1)
		if f, _, err := maker.next(c); f == nil || f.number != uint64(sequence) {
			t.Fatalf("it does not list segment %d (%v)", sequence, err)
		}
	}
}

func TestGatewaysAgreeAfterARestartWithTheClockSetBack(t *testing.T) {
	runs := restarts(t, func(last *media.Counter) media.Counter {
		return media.Counter{Numbering: media.Numbering{Newest: last.Numbering.Newest}, Timeline: media.Timeline{Reached: last.Timeline.Reached}}
	})
	expectSameCounts(t, newestFile(t, 0, slices.Concat(runs...)...), newestFile(t, 0, runs[2]...))
}

func TestGatewaysAgreeAfterARestoreWithTheClockSetBack(t *testing.T) {
	runs := restarts(t, func(last *media.Counter) (restored media.Counter) {
		restored.RiseAbove(last.Counts())
		return restored
	})
	expectSameCounts(t, newestFile(t, 0, slices.Concat(runs...)...), newestFile(t, 0, runs[2]...))
}

// A split parts two origins that get one encoder's chunks. The backup wins.
type split struct {
	// breaks are in the first origin's feed. Each cuts a second in two, so its counts run ahead of the backup's.
	breaks uint32
	// queue is what its encoder had queued when it connected again.
	queue    media.Ticks
	restarts bool // the first origin does
	unheard  bool // the backup never hears of its counts
}

// sides returns the chunks of a gateway that stays with the first origin until the two meet, and those of one on the backup's side.
func (s split) sides(t *testing.T) (moved, stayed []*chunk.Chunk) {
	const parted, met, seconds = 3, 15, 30
	var first, backup media.Counter
	epoch, broken, ahead := uint32(1), uint32(0), media.Ticks(0)
	for i := range uint32(seconds) {
		at := noon.Add(time.Duration(i) * time.Second)
		sign := func(origin *media.Counter, epoch, broken uint32, ahead media.Ticks, isBreak bool) *chunk.Chunk {
			return counted(origin, epoch, 100+i+broken, at, second(t, uint64(i), true, func(c *media.Content) {
				c.Stretch, c.Break, c.Video, c.Audio = 1+broken, isBreak, media.Shifted(c.Video, ahead), media.Shifted(c.Audio, ahead)
			}))
		}
		if i == parted+1 && s.restarts {
			first, epoch = media.Counter{}, 3
		}
		if i > parted {
			ahead = s.queue
		}
		if i == met && !s.unheard {
			backup.RiseAbove(first.Counts())
		}
		if i < met {
			moved = append(moved, sign(&first, epoch, broken, ahead, false))
		}
		if i < parted {
			backup.Follow(moved[i].Bytes(), moved[i].Seq, at)
			stayed = append(stayed, moved[i])
		} else {
			stayed = append(stayed, sign(&backup, 4, 0, 0, false))
		}
		if i > parted && broken < s.breaks {
			broken++
			moved = append(moved, sign(&first, epoch, broken, ahead, true))
		}
	}
	return append(moved, stayed[met:]...), stayed
}

func (s split) expectAgreement(t *testing.T, mayPassOver int) {
	t.Helper()
	moved, stayed := s.sides(t)
	expectSameCounts(t, newestFile(t, mayPassOver, moved...), newestFile(t, 0, stayed...))
	if one, other := lastPlaylist(t, moved), lastPlaylist(t, stayed); len(one) == 0 || !maps.Equal(one, other) {
		t.Errorf("one gateway ends with %v, and the other with %v", one, other)
	}
}

// lastPlaylist gives a gateway the chunks, and fails if it ever lists two segments under one number.
func lastPlaylist(t *testing.T, chunks []*chunk.Chunk) (list map[int]listedSegment) {
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		named := map[int]string{}
		for _, c := range chunks {
			h.Chunk(c)
			synctest.Wait()
			list = listedBy(g)
			for number, s := range list {
				if before, again := named[number]; again && before != s.uri {
					t.Errorf("number %d is %s, and it was %s", number, s.uri, before)
				}
				named[number] = s.uri
			}
		}
	})
	return list
}

func TestAGatewayGivesNoNumberToTwoSegmentsWhenASplitHeals(t *testing.T) {
	split{breaks: 1, unheard: true}.expectAgreement(t, 1)
	moved, _ := split{breaks: 3, unheard: true}.sides(t)
	lastPlaylist(t, moved)
}

func TestAGatewaysCountOfBreaksDoesNotFallWhenASplitHeals(t *testing.T) {
	split{breaks: 1}.expectAgreement(t, 1) // which looks like a feed that is a second earlier
	split{breaks: 3}.expectAgreement(t, 0)
}

func TestGatewaysAgreeAfterASplitInWhichAnOriginRestarted(t *testing.T) {
	split{restarts: true}.expectAgreement(t, 0)
}

func TestAGatewaysTimestampsRiseWhenASplitHeals(t *testing.T) {
	split{queue: 9 * media.Second}.expectAgreement(t, 0)
}

func TestATakeoverThatHearsOfTheLastCountsBeforeItsFirstChunkLeapsOnlyOnce(t *testing.T) {
	var first, backup media.Counter
	last := counted(&first, 1, 100, noon, second(t, 0, true, func(c *media.Content) { c.Stretch = 1 }))
	backup.Follow(last.Bytes(), last.Seq, noon)
	backup.RiseAbove(last.Counts)
	next := counted(&backup, 2, 101, noon, second(t, 1, true, func(c *media.Content) { c.Stretch = 1 }))
	third := counted(&backup, 2, 102, noon, second(t, 2, true, func(c *media.Content) { c.Stretch = 1 }))
	if third.Counts.Sequence != next.Counts.Sequence+1 || third.Counts.Stretch != last.Counts.Stretch+1 {
		t.Errorf("the counts went from %+v to %+v and %+v", last.Counts, next.Counts, third.Counts)
	}
}

func TestAPlainSplitHealsWithNoLeap(t *testing.T) {
	_, stayed := split{}.sides(t)
	takeover := slices.IndexFunc(stayed, func(c *chunk.Chunk) bool { return !chunk.SameOrigin(c.Seq, stayed[0].Seq) })
	if first, last := stayed[takeover].Counts, stayed[len(stayed)-1].Counts; last.Sequence-first.Sequence != last.Place-first.Place {
		t.Errorf("the counts went from %+v to %+v", first, last)
	}
}

func TestAGatewayGoesOnServingWhileTheSourceIsLate(t *testing.T) {
	data := second(t, 1, true)
	withGateway(t, func(h *Hub, g *Gateway, status func() int) {
		var players sync.WaitGroup
		defer players.Wait()
		for n := uint64(1); n < 40; n++ {
			switch g.NoteCurrent(); {
			case n == 10:
				h.State(playout.Behind)
			case n == 30:
				h.State(playout.Live)
			}
			if n < 20 || n > 26 { // between these, a backlog is passed over
				h.Chunk(chunkOf(n, data))
			}
			synctest.Wait()
			players.Go(func() {
				if code := askGateway(g, "GET", "/live.m3u8").Code; n >= 10 && code != http.StatusOK {
					t.Errorf("after %d s it answers %d", n, code)
				}
			})
			time.Sleep(time.Second)
		}
		time.Sleep(8 * time.Second)
		if h.State(playout.Behind); status() != http.StatusServiceUnavailable {
			t.Error("it answers though it is cut off")
		}
	})
}

// VLC waits out a leap of the timeline that is not marked.
func TestAGatewayMarksTheFirstSegmentAfterAGap(t *testing.T) {
	var origin media.Numbering
	data := second(t, 1, true, func(c *media.Content) { c.Stretch = 1 })
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		for _, place := range []uint32{1, 2, 3, 4, 5, 6, 31} {
			h.Chunk(signedBy(&origin, 1, place, noon, data))
		}
		synctest.Wait()
		files, list := g.current.Load().files, askGateway(g, "GET", "/live.m3u8").Body.String()
		last := files[len(files)-1]
		listed := listedBy(g)[int(last.number)]
		if !strings.Contains(list, "#EXT-X-DISCONTINUITY\n") || listed.discontinuity != int(files[0].breaks)+1 ||
			!bytes.HasPrefix(askGateway(g, "GET", "/"+listed.uri).Body.Bytes(), last.initData) {
			t.Errorf("the playlist is\n%s", list)
		}
	})
}
