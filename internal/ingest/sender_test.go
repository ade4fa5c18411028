package ingest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

// sentPictures is the length of a test sender's seconds. The origin's own schedule would cut elsewhere.
const sentPictures = 36

// secondOf returns a second's pictures. Keyframes are 24 pictures apart, so most lie within a second.
func secondOf(number uint32) (video []media.Frame) {
	for i := range sentPictures {
		n := int(number-1)*sentPictures + i
		video = append(video, media.Frame{DTS: media.Ticks(n) * frame, IDR: n%24 == 0, Data: []byte{byte(number), byte(i), 's'}})
	}
	return video
}

// sendSecond calls before ahead of each fragment, and stops if that says so.
func (r *rig) sendSecond(tape *Tape, id sent.ID, before func(fragment int) (goOn bool)) {
	pass, err := r.AdmitSender("afar", func(key string) bool { return key == testKey })
	if err != nil {
		r.t.Fatal(err)
	}
	video := secondOf(id.Number)
	var init []byte
	if video[0].IDR {
		init, _ = clipSettings().Init()
	}
	tape.Begin(pass, Start{Keyframe: video[0].IDR, Made: time.Now(), Sent: id})
	tape.Write(media.Head(init, false))
	for i := 0; i < len(video); i += 3 {
		if !before(i / 3) {
			return
		}
		if err := tape.Write(media.Fragment(1, video[i:i+3], nil)); err != nil {
			r.t.Error(err)
		}
		time.Sleep(3 * frame.Duration())
	}
	tape.End()
}

func steadily(int) bool { return true }

// sentLengths returns how many pictures each of the senders' chunks has. It checks that each is the start of the second that it names.
func (r *rig) sentLengths() (lengths []int) {
	all := r.made()
	for i, c := range r.contents() {
		id := all[i].start.Sent
		if id.IsZero() == bytes.HasSuffix(c.Video[0].Data, []byte("s")) {
			r.t.Fatalf("chunk %d has the name %v", i, id)
		}
		if id.IsZero() {
			continue
		}
		same := func(a, b media.Frame) bool { return bytes.Equal(a.Data, b.Data) }
		if !slices.EqualFunc(c.Video, secondOf(id.Number)[:len(c.Video)], same) {
			r.t.Errorf("chunk %d is not the start of second %d", i, id.Number)
		}
		lengths = append(lengths, len(c.Video))
	}
	return lengths
}

func TestASendersSecondStaysOpenThroughADrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, tape := newRig(t), new(Tape)
		for number := range uint32(3) {
			r.sendSecond(tape, sent.ID{Tape: 1, Number: number + 1}, func(fragment int) bool {
				if number == 1 && fragment == 5 {
					time.Sleep(4 * time.Second)
				}
				return true
			})
		}
		tape.Leave()
		r.wantShape("BpK")
		if got := r.sentLengths(); !slices.Equal(got, []int{sentPictures, sentPictures, sentPictures}) {
			t.Errorf("the chunks have %v pictures", got)
		}
	})
}

func TestEveryChunkOfASenderIsTheStartOfOneOfItsSeconds(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			r, tape, random := newRig(t), new(Tape), rand.New(rand.NewPCG(seed, 0))
			other := r.telescope("b", 30)
			for number := range uint32(100) {
				r.sendSecond(tape, sent.ID{Tape: 1, Number: number + 1}, func(int) bool {
					switch random.IntN(100) {
					case 0:
						time.Sleep(2 * time.Second)
					case 1:
						tape.Leave()
					case 2:
						return false
					case 3:
						r.Cut("b")
					case 4, 5, 6, 7, 8, 9:
						r.Cut("")
					}
					return true
				})
			}
			tape.Leave()
			r.finishTelescopes(other)
			if got, order := r.sentLengths(), r.running(); len(order) < 4 || slices.Max(got) != sentPictures || slices.Min(got) == sentPictures {
				t.Errorf("with seed %d, %s were on air, and the sender's chunks have %v pictures", seed, order, got)
			}
		})
	}
}

func TestTwoSendersWithOneKeyDoNotTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		run := func(id uint64, seconds uint32) {
			var tape Tape
			for number := range seconds {
				r.sendSecond(&tape, sent.ID{Tape: id, Number: number + 1}, steadily)
			}
			tape.Leave()
		}
		time.AfterFunc(3050*time.Millisecond, func() { run(2, 6) })
		run(1, 15)
		var tapes []uint64
		for _, c := range r.made() {
			tapes = append(tapes, c.start.Sent.Tape)
		}
		if got := slices.Compact(tapes); !slices.Equal(got, []uint64{1, 2, 1}) {
			t.Errorf("the tapes were on air in the order %v", got)
		}
	})
}
