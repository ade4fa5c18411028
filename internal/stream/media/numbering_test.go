package media

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

func TestGatewayCountsRiseAcrossRunsAndFit31Bits(t *testing.T) {
	frames := Fragment(1, []Frame{{Length: Second, Data: []byte{0, 0, 0, 1, 1}}}, nil)
	var origins [2]Numbering
	var last Content
	at := time.Date(2027, 8, 2, 10, 0, 0, 0, time.UTC)
	// A takeover, a hand-back, and a restore that leaps to a high epoch and a low place. Each origin's encoder has had its own number of breaks.
	for _, run := range []struct{ origin, epoch, place, breaks uint32 }{{0, 1, 1, 90}, {1, 900, 6, 1}, {0, 901, 1 << 20, 90}, {0, 1 << 31, 7, 1}} {
		for i := range uint32(5) {
			source := append(WithCounts(Head(nil, i == 3), run.breaks+i/3, 0), frames...)
			labelled := origins[run.origin].Label(source, run.epoch, run.place+i, at)
			c, err := Parse(labelled)
			if err != nil || len(labelled) != len(source) {
				t.Fatal(err, len(labelled), len(source))
			}
			rises := c.Sequence > last.Sequence && c.Stretch > last.Stretch
			if i > 0 {
				rises = c.Sequence == last.Sequence+1 && (c.Stretch == last.Stretch+1) == c.Break
			}
			if !rises || c.Sequence >= 1<<31 || c.Stretch >= 1<<31 {
				t.Errorf("epoch %d, chunk %d: counts %d and %d follow %d and %d", run.epoch, i, c.Sequence, c.Stretch, last.Sequence, last.Stretch)
			}
			for _, other := range [][]byte{labelled, []byte("opaque"), source[:len(mark)+9], append(Head(nil, false), frames...)} {
				if !bytes.Equal(new(Numbering).Label(other, 3, 1, at), other) {
					t.Errorf("%q was changed", other)
				}
			}
			origins[1-run.origin].taken = c.Sequence // as a viewer tells it
			last, at = c, at.Add(time.Second)
		}
	}
}

// Two origins act, stand by, hear of each other, sign seconds again and restart from any disk, all at random.
func TestNoTwoChunksGetOneSequence(t *testing.T) {
	source := append(WithCounts(Head(nil, false), 1, 0), Fragment(1, []Frame{{Length: Second, Data: []byte{0, 0, 0, 1, 1}}}, nil)...)
	type origin struct {
		Counter
		epoch uint32   // zero while it stands by
		disks []Counts // all that it has ever stored
	}
	for seed := range uint64(300) {
		r, at := rand.New(rand.NewPCG(seed, 0)), time.Date(2027, 8, 2, 10, 0, 0, 0, time.UTC)
		origins, given, epochs := [2]origin{{epoch: 1, disks: []Counts{{}}}, {disks: []Counts{{}}}}, map[uint32]uint64{}, uint32(1)
		for place := uint32(1); place < 300; place++ {
			at = at.Add(time.Second)
			for i := range origins {
				o, other := &origins[i], &origins[1-i]
				sign := func(place uint32) {
					seq := chunk.Number(o.epoch, place)
					labelled := o.Label(source, seq, at)
					sequence := o.Counts().Sequence
					if before, taken := given[sequence]; taken {
						t.Fatalf("seed %d: chunks %x and %x are both segment %d", seed, before, seq, sequence)
					}
					if given[sequence] = seq; sequence-o.disks[len(o.disks)-1].Sequence >= CountsKeptEvery {
						o.disks = append(o.disks, o.Numbering.Newest)
					}
					if other.epoch == 0 && r.IntN(4) > 0 {
						other.Follow(labelled, seq, at)
					}
				}
				newEpoch := func() { epochs += 2; o.epoch = epochs + uint32(i) }
				switch event := r.IntN(40); {
				case event == 0:
					o.epoch = 0
				case event == 1:
					o.Counter, o.epoch = Counter{Numbering: Numbering{Newest: o.disks[r.IntN(len(o.disks))]}}, 0
				case event == 2:
					o.RiseAbove(other.Counts())
				case event < 6 && o.epoch == 0:
					newEpoch()
				case event == 6 && o.epoch != 0 && o.Counts().Place == place-1:
					newEpoch()
					sign(place - 1)
				}
				if o.epoch != 0 {
					sign(place)
				}
			}
		}
	}
}
