package slicer

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	began     = unit.Instant(1e18)
	rate      = 400 * unit.Kbps
	usual     = 50_000 // bytes a second at that rate
	sliceSize = 8000
)

var signer = chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// rig is an origin's driver, with a disk.
type rig struct {
	*Slicer
	setAside  [][]byte
	asideLost []bool
	now       unit.Instant
	cadence   Cadence
	disk      usedNumber
	diskFull  bool
	unsafe    int // slices signed beyond what the disk had
	slices    []*chunk.Slice
	chunks    []*chunk.Chunk
	unshown   []*chunk.Chunk
}

func start(now unit.Instant, run uint64, disk usedNumber) *rig {
	r := &rig{now: now, disk: disk}
	r.Slicer = New(now, Config{
		Signer: signer, Run: run, Rate: rate, SliceSize: sliceSize, Began: began, Restarted: run > 1, Reserved: disk.seq, ReservedAt: disk.at,
		Reserve: func(seq uint64) {
			if !r.diskFull {
				r.disk = usedNumber{seq, r.now}
			}
		},
		OnSlice: func(s *chunk.Slice) {
			if r.slices = append(r.slices, s); s.Seq > r.disk.seq {
				r.unsafe++
			}
		},
		OnSetAside: func(data []byte, lost bool) {
			r.setAside = append(r.setAside, data)
			r.asideLost = append(r.asideLost, lost)
		},
		OnUnshown: func(c *chunk.Chunk) { r.unshown = append(r.unshown, c) },
		OnChunk:   func(c *chunk.Chunk) { r.chunks = append(r.chunks, c) },
	})
	return r
}

// BeginChunk, Advance and EndChunk date the chunks as the origin does those of a source without timestamps.
func (r *rig) BeginChunk(now unit.Instant, keyframe bool) {
	r.noticeFreeze(now)
	r.Begin(now, r.cadence.Begin(now, keyframe))
}

func (r *rig) Advance(now unit.Instant) unit.Instant {
	r.noticeFreeze(now)
	return r.Slicer.Advance(now)
}

func (r *rig) EndChunk(now unit.Instant) {
	r.cadence.End(now)
	r.Slicer.EndChunk(now)
}

func (r *rig) noticeFreeze(now unit.Instant) {
	if now.Sub(r.seenAt) > delayedAfter {
		r.cadence.Froze(r.seenAt, now)
	}
}

func (r *rig) wait(d time.Duration) {
	end := r.now.Add(d)
	for next := r.Advance(r.now); next <= end; next = r.Advance(r.now) {
		r.now = max(r.now, next)
	}
	r.now = end
}

// feed writes one chunk in ten even parts over a time, and returns its bytes.
func (r *rig) feed(size int, over time.Duration) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(len(r.slices))}).Read(b)
	r.BeginChunk(r.now, true)
	for i := range 10 {
		r.wait(over / 10)
		r.Write(r.now, b[size*i/10:size*(i+1)/10])
	}
	r.EndChunk(r.now)
	return b
}

func (r *rig) feedSeconds(n int) *rig {
	for range n {
		r.feed(1000, time.Second)
	}
	return r
}

func (r *rig) last() *chunk.Slice { return r.slices[len(r.slices)-1] }

func (r *rig) seqs() (seqs []uint64) {
	for _, c := range r.chunks {
		seqs = append(seqs, c.Seq)
	}
	return seqs
}

func TestSlicesAreWholeAndInOrder(t *testing.T) {
	verifier := chunk.NewVerifier(signer.Key.Public().(ed25519.PublicKey))
	const full = sliceSize - chunk.Overhead
	rapid.Check(t, func(t *rapid.T) {
		r := start(began, 1, usedNumber{})
		for seq := uint64(1); seq <= 3; seq++ {
			size := rapid.OneOf(rapid.IntRange(0, usual), rapid.SampledFrom([]int{full - 1, full, full + 1, 2 * full})).Draw(t, "size")
			want := r.feed(size, rapid.SampledFrom([]time.Duration{0, time.Second}).Draw(t, "over"))
			last := r.last()
			got, err := verifier.Chunk(r.slices[len(r.slices)-1-int(last.Index):])
			if err != nil || got.Seq != seq || last.Time != r.now || !bytes.Equal(got.Bytes(), want) || !bytes.Equal(r.chunks[seq-1].Bytes(), want) {
				t.Fatalf("chunk %d: %v", seq, err)
			}
			r.wait(time.Second)
		}
		for i, s := range r.slices {
			if s.Pos != chunk.FirstPos(1)+chunk.Pos(i) || len(s.Raw) > sliceSize+chunk.TrailerSize+len(r.chunks[0].Link) || i > 0 && s.Time.Sub(r.slices[i-1].Time) > tickAfter+holdFor {
				t.Fatalf("slice %d is %+v, of %d bytes", i, s.SliceHeader, len(s.Raw))
			}
		}
	})
}

func TestTheTreeIsNeverFlooded(t *testing.T) {
	for _, times := range []int{2, 3, 40} {
		r := start(began, 1, usedNumber{})
		for range 20 {
			r.feed(times*usual, time.Second)
		}
		sent := 0
		for _, s := range r.slices {
			sent += len(s.Payload())
		}
		if most := rate.Times(BudgetFactor).Bytes(20*time.Second + BudgetBurst); sent > most || r.Dropped+len(r.chunks) != 20 || times == 2 && len(r.chunks) < 9 {
			t.Errorf("at %d times the rate: %d bytes of %d allowed, %d chunks sent and %d dropped", times, sent, most, len(r.chunks), r.Dropped)
		}
		r.chunks = nil
		if got := r.feedSeconds(5).seqs(); len(got) < 3 || got[len(got)-1] != 25 {
			t.Errorf("at %d times the rate, and then back within it: %v", times, got)
		}
	}
}

func TestUsualSwingsAreWithinTheBudget(t *testing.T) {
	r := start(began, 1, usedNumber{})
	for i := range 30 {
		r.feed(usual*[]int{150, 150, 150, 150, 150, 50, 50, 50, 50, 50}[i%10]/100, time.Second)
	}
	if r.Dropped > 0 {
		t.Errorf("%d dropped", r.Dropped)
	}
}

func TestIdleAndEndedAreSigned(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	var marks []chunk.Marks
	for _, step := range []func(){
		func() { r.wait(IdleAfter - tickAfter) },
		func() { r.wait(3 * tickAfter) },
		func() { r.feedSeconds(1) },
		func() { r.End(r.now); r.feedSeconds(1) },
	} {
		step()
		marks = append(marks, r.last().Marks)
	}
	if !slices.Equal(marks, []chunk.Marks{0, chunk.Idle, chunk.Last, chunk.Ended}) || len(r.chunks) != 2 {
		t.Errorf("got %v and %d chunks", marks, len(r.chunks))
	}
}

func TestARestartedOriginWhoseSourceIsSendingNeverSignsIdle(t *testing.T) {
	for _, s := range start(began.Add(time.Minute), 2, usedNumber{1, began}).feedSeconds(4).slices {
		if s.Marks&chunk.Idle != 0 {
			t.Fatalf("%+v", s.SliceHeader)
		}
	}
}

func TestABacklogNeverPassesForLive(t *testing.T) {
	for frozen, want := range map[int][]uint64{2: {1, 2, 3, 4, 5}, 5: {1, 8}} {
		r := start(began, 1, usedNumber{}).feedSeconds(1)
		r.now = r.now.Add(time.Duration(frozen) * time.Second)
		for range frozen {
			r.feed(1000, 0)
		}
		r.feedSeconds(2)
		for _, c := range r.chunks {
			if made := began.Add(time.Duration(c.Seq-1) * time.Second); c.Time != made {
				t.Errorf("frozen for %d s: chunk %d is dated %v after it was made", frozen, c.Seq, c.Time.Sub(made))
			}
		}
		if !slices.Equal(r.seqs(), want) {
			t.Errorf("frozen for %d s: got %v", frozen, r.seqs())
		}
	}
}

func TestAChunkThatNeverEndsIsGivenUp(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.feed(1000, maxOpen+time.Second)
	if got := r.feedSeconds(1).seqs(); !slices.Equal(got, []uint64{2}) {
		t.Errorf("got %v", got)
	}
}

// A lossy line may need a second and a half to carry the stream again.
func TestAChunkOutlastsADropOfFourSecondsAtItsEnd(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.feed(1000, 6500*time.Millisecond)
	if got := r.seqs(); !slices.Equal(got, []uint64{1}) {
		t.Errorf("viewers got %v", got)
	}
}
