package play

import (
	"bytes"
	"fmt"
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
	"umbra/lab/knownbug"
)

var noon = time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)

// signedBy numbers an encoder's chunk as an origin does.
func signedBy(origin *media.Numbering, epoch, place uint32, at time.Time, data []byte) *chunk.Chunk {
	c := chunkOf(0, origin.Label(data, epoch, place, at))
	c.Seq = chunk.Number(epoch, place)
	return c
}

func TestAGatewayGoesOnThroughATakeover(t *testing.T) {
	const seconds, gop = 6, 3
	for takeover := 1; takeover < seconds; takeover++ {
		var first, backup media.Numbering
		var chunks []*chunk.Chunk
		var lineage media.Lineage
		for i := range seconds {
			data := second(t, uint64(i), i%gop == 0, func(c *media.Content) {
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
			for _, c := range chunks {
				h.Chunk(c)
			}
			synctest.Wait()
			listed, files := listedBy(g), g.current.Load().files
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

// sequencesAcrossRestarts gives a gateway runs whose clocks are each an hour further back, from the given one on. It returns each one's first number.
// With remembers, each run knows the counts of the last.
func sequencesAcrossRestarts(t *testing.T, from int, remembers bool) (sequences []int) {
	data := second(t, 0, true, func(c *media.Content) { c.Stretch, c.Break = 1, true })
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		var stored media.Counts
		for run := range 3 {
			origin := media.Numbering{Newest: stored}
			c := signedBy(&origin, uint32(1+run), uint32(1000*(1+run)), noon.Add(-time.Duration(run)*time.Hour), data)
			if remembers {
				stored = origin.Newest
			}
			if run < from {
				continue
			}
			h.Chunk(c)
			synctest.Wait()
			sequences = slices.AppendSeq(sequences, maps.Keys(listedBy(g)))
		}
	})
	return sequences
}

func TestAGatewaysSequenceRisesAcrossARestartWithTheClockSetBack(t *testing.T) {
	if got := sequencesAcrossRestarts(t, 0, false); len(got) != 3 || !slices.IsSorted(got) {
		t.Errorf("the runs begin at %v", got)
	}
}

func TestGatewaysAgreeAfterARestartWithTheClockSetBack(t *testing.T) {
	if old, started := sequencesAcrossRestarts(t, 0, true), sequencesAcrossRestarts(t, 2, true); old[2] != started[0] || old[0] >= old[1] || old[1] >= old[2] {
		t.Errorf("the runs begin at %v on one gateway, and the last at %v on the other", old, started)
	}
}

func TestGatewaysAgreeAfterARestoreWithTheClockSetBack(t *testing.T) {
	var seen error
	if old, started := sequencesAcrossRestarts(t, 0, false)[2], sequencesAcrossRestarts(t, 2, false)[0]; old != started {
		seen = fmt.Errorf("one gateway's segment %d is the other's %d", old, started)
	}
	knownbug.Open(t, "After an origin is restored from its key or an old copy with its clock set back, players may stop if they are moved to a gateway that has started since.", seen)
}

// listsAcrossAHealedSplit returns the playlists of a gateway from the last second of a split on. It has stayed with the first origin, and then moves
// to the backup. Each of the breaks in the first origin's feed cuts a second in two, so its counts run ahead of the backup's.
func listsAcrossAHealedSplit(t *testing.T, breaks uint32) (lists []map[int]listedSegment) {
	const parted, met, seconds = 3, 15, 30
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		var first, backup media.Numbering
		var broken uint32
		for i := range uint32(seconds) {
			at := noon.Add(time.Duration(i) * time.Second)
			sign := func(origin *media.Numbering, epoch, broken uint32, isBreak bool) *chunk.Chunk {
				data := second(t, uint64(i), true, func(c *media.Content) { c.Stretch, c.Break = 1+broken, isBreak })
				return signedBy(origin, epoch, 100+i+broken, at, data)
			}
			c := sign(&first, 1, broken, false)
			if i < parted {
				backup.Follow(c.Bytes(), chunk.PlaceOf(c.Seq))
			} else if other := sign(&backup, 2, 0, false); i >= met {
				c = other
			}
			if h.Chunk(c); i > parted && broken < breaks {
				broken++
				h.Chunk(sign(&first, 1, broken, true))
			}
			if synctest.Wait(); i >= met-1 {
				lists = append(lists, listedBy(g))
			}
		}
	})
	return lists
}

func TestAGatewayGivesNoNumberToTwoSegmentsWhenASplitHeals(t *testing.T) {
	others := listsAcrossAHealedSplit(t, 0) // as on the backup's side, which has seen no break
	for _, breaks := range []uint32{1, 3} {
		lists, named := listsAcrossAHealedSplit(t, breaks), map[int]string{}
		for i, list := range lists {
			for number, s := range list {
				if before, again := named[number]; again && before != s.uri {
					t.Fatalf("with %d breaks, %d s after the split number %d is %s, and it was %s", breaks, i, number, s.uri, before)
				}
				named[number] = s.uri
			}
		}
		if got, want := lists[len(lists)-1], others[len(others)-1]; len(got) == 0 || !maps.Equal(got, want) {
			t.Errorf("with %d breaks, it ends with %v, and another gateway with %v", breaks, got, want)
		}
		if numbers := slices.Sorted(maps.Keys(named)); numbers[len(numbers)-1]-numbers[0] != len(numbers)-1 {
			t.Errorf("with %d breaks, it leaves out some of the numbers: %v", breaks, numbers)
		}
	}
}

func TestAGatewaysCountOfBreaksDoesNotFallWhenASplitHeals(t *testing.T) {
	var seen error
	highest := 0
	for _, list := range listsAcrossAHealedSplit(t, 3) {
		newest := list[slices.Max(slices.Collect(maps.Keys(list)))].discontinuity
		if newest < highest {
			seen = fmt.Errorf("it fell from %d to %d", highest, newest)
		}
		highest = max(highest, newest)
	}
	knownbug.Open(t, "When two origins meet after a split in which one's encoder line broke, a gateway's discontinuity sequence can fall, which HLS forbids.", seen)
}

func TestGatewaysAgreeAfterASplitInWhichAnOriginRestarted(t *testing.T) {
	data := second(t, 0, true, func(c *media.Content) { c.Stretch = 1 })
	var first, restarted, backup media.Numbering
	signedBy(&first, 1, 100, noon, data)
	parted := noon.Add(time.Minute)
	last := signedBy(&first, 1, 160, parted, data)
	backup.Follow(last.Bytes(), 160)
	meanwhile := signedBy(&restarted, 2, 1, parted.Add(time.Second), data)
	healed := signedBy(&backup, 3, 162, parted.Add(2*time.Second), data)
	numberAfter := func(chunks ...*chunk.Chunk) (number int) {
		withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
			for _, c := range chunks {
				h.Chunk(c)
				synctest.Wait()
			}
			files := g.current.Load().files
			if newest := files[len(files)-1]; newest.seq == healed.Seq {
				number = int(newest.number)
			} else {
				t.Fatalf("the gateway's newest file is of chunk %d", newest.seq)
			}
		})
		return number
	}
	var seen error
	if one, other := numberAfter(last, meanwhile, healed), numberAfter(last, healed); one != other {
		seen = fmt.Errorf("one gateway's segment %d is the other's %d", one, other)
	}
	knownbug.Open(t, "If an origin restarts during a split and the other's run wins, gateways on the two sides number the segments differently, so a player that is moved between them stops.", seen)
}

func TestAGatewaysTimestampsRiseWhenASplitHeals(t *testing.T) {
	type origin struct {
		media.Numbering
		timeline media.Timeline
	}
	var first, backup origin
	sign := func(o *origin, epoch, i uint32, ahead media.Ticks) *chunk.Chunk {
		data := second(t, uint64(i), true, func(c *media.Content) {
			c.Stretch, c.Video, c.Audio = 1, media.Shifted(c.Video, ahead), media.Shifted(c.Audio, ahead)
		})
		at := noon.Add(time.Duration(i) * time.Second)
		return signedBy(&o.Numbering, epoch, 100+i, at, o.timeline.Retime(data, true, 100+i, at))
	}
	shared := sign(&first, 1, 0, 0)
	backup.Follow(shared.Bytes(), 100)
	backup.timeline.Follow(shared.Bytes(), 100, noon)
	sign(&backup, 2, 1, 0)
	var seen error
	withGateway(t, func(h *Hub, g *Gateway, _ func() int) {
		h.Chunk(shared)
		h.Chunk(sign(&first, 1, 1, 9*media.Second)) // its encoder has connected again, with a queue
		h.Chunk(sign(&backup, 2, 2, 0))
		synctest.Wait()
		files := g.current.Load().files
		if len(files) != 3 {
			t.Fatalf("the gateway has %d files", len(files))
		}
		if back := files[1].segment.Video[0].DTS - files[2].segment.Video[0].DTS; back > 0 {
			seen = fmt.Errorf("a segment begins %v before the last", back.Duration())
		}
	})
	knownbug.Open(t, "When two origins meet after a split, ffmpeg on a gateway can lose a second if its side's origin had the higher timestamps and gives up the show.", seen)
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
