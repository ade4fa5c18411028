package slicer

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// crossing is an origin's Slicer and one viewer, whose line the test can cut.
type crossing struct {
	slicer   *Slicer
	player   playout.Player
	signer   chunk.Signer
	now      unit.Instant
	passed   time.Duration
	keyEvery int

	line     []*chunk.Slice // sent, and yet to arrive
	archived []*chunk.Chunk
	pictures map[uint64]chunk.Picture
	small    []*chunk.Chunk
}

func (c *crossing) State(playout.State)     {}
func (c *crossing) Gap(from, to uint64)     {}
func (c *crossing) Play(whole *chunk.Chunk) { c.pictures[whole.Seq] = chunk.Full }

func newCrossing(keyEvery int) *crossing {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	c := &crossing{signer: chunk.Signer{Key: key}, now: unit.Instant(1_800_000_000 * time.Second), keyEvery: keyEvery, pictures: map[uint64]chunk.Picture{}}
	c.slicer = New(c.now, Config{
		Signer: c.signer, Run: 1, Rate: unit.Mbps, SliceSize: 11_000, Began: c.now, Reserve: func(uint64) {},
		Notes:   func() []byte { return []byte("{}") },
		OnSlice: func(s *chunk.Slice) { c.line = append(c.line, s) },
		OnChunk: func(whole *chunk.Chunk) { c.archived = append(c.archived, whole) },
	})
	c.player = playout.NewPlayer(c, chunk.NewVerifier(key.Public().(ed25519.PublicKey)), 0)
	c.player.Clock.Keep(c.now, 1)
	c.player.OnBridged = func(b playout.Bridged) { c.pictures[b.Seq], c.small = chunk.Small, append(c.small, b.Chunk) }
	return c
}

func smallBytes(seq uint64) []byte { return bytes.Repeat([]byte{byte(seq)}, 30_000) }

// run passes time. Unless the line is cut, the viewer gets each slice at once.
func (c *crossing) run(d time.Duration, cut bool) {
	const frame = 100 * time.Millisecond
	for range d / frame {
		into := c.passed % time.Second
		if into == 0 {
			c.slicer.BeginChunk(c.now, int(c.passed/time.Second)%c.keyEvery == 0)
		}
		c.slicer.Write(c.now, bytes.Repeat([]byte{byte(c.passed / frame)}, 10_000))
		if into == time.Second-frame {
			c.slicer.EndChunk(c.now)
		}
		if into == 4*frame && len(c.archived) > 0 {
			h := c.archived[len(c.archived)-1].Header
			c.slicer.KeepSmall(chunk.Small.Signer(c.signer).Chunk(h, [][]byte{smallBytes(h.Seq)}))
		}
		c.slicer.Advance(c.now)
		for ; !cut && len(c.line) > 0; c.line = c.line[1:] {
			c.player.Add(c.now, c.line[0])
			c.player.Advance(c.now)
		}
		c.now, c.passed = c.now.Add(frame), c.passed+frame
	}
}

func TestABridgeBringsEverySecondThatTheFullPictureSkips(t *testing.T) {
	for _, keyEvery := range []int{1, 2, 5} {
		for _, reversed := range []bool{false, true} {
			t.Run(fmt.Sprintf("a keyframe every %d s, reversed %t", keyEvery, reversed), func(t *testing.T) {
				c := newCrossing(keyEvery)
				c.run(5300*time.Millisecond, false)
				c.run(1500*time.Millisecond, true)
				from := c.line[0].Seq
				c.line = nil // the origin forgets the backlog
				c.slicer.BeginBridge(c.now, from)
				c.run(2*time.Second, true)
				if reversed { // the first slices of the bridge were lost, and come as repairs
					slices.Reverse(c.line)
				}
				c.slicer.EndBridge()
				c.run(10*time.Second, false)

				var shown []chunk.Picture
				for i, whole := range c.archived {
					picture, played := c.pictures[whole.Seq]
					if !played || whole.Size != 100_000 || whole.Flags&chunk.Unseen != 0 {
						t.Fatalf("second %d: played %t, and archived with %d bytes and the flags %b", i, played, whole.Size, whole.Flags)
					}
					if picture == chunk.Full && i > 0 && shown[i-1] == chunk.Small && whole.Flags&chunk.Keyframe == 0 {
						t.Errorf("the full picture resumed at second %d, which has no keyframe", i)
					}
					shown = append(shown, picture)
				}
				if got := slices.Compact(shown); len(shown) != 18 || !slices.Equal(got, []chunk.Picture{chunk.Full, chunk.Small, chunk.Full}) || c.player.Gaps != 1 {
					t.Errorf("%d seconds were shown as %v, with %d gaps in the full picture", len(shown), got, c.player.Gaps)
				}
				for _, small := range c.small {
					if !bytes.Equal(small.Bytes(), smallBytes(small.Seq)) {
						t.Errorf("the small chunk %d has other bytes", small.Seq)
					}
				}
			})
		}
	}
}

func TestABridgeCarriesOnlyWhatIsSignedAsTheSmallPicture(t *testing.T) {
	c := newCrossing(1)
	c.run(3*time.Second, false)
	c.slicer.BeginBridge(c.now, 0)
	c.run(time.Second, false)
	c.small = nil
	c.slicer.KeepSmall(c.archived[len(c.archived)-1])
	c.run(300*time.Millisecond, false)
	if len(c.small) > 0 {
		t.Error("a full chunk passed for a small one")
	}
}

// A backup that takes over goes on from there.
func TestABridgeKnowsTheFirstSecondThatAViewerLacks(t *testing.T) {
	c := newCrossing(1)
	c.run(5300*time.Millisecond, false)
	if got := c.slicer.FirstUncrossed(c.player.Store.Head()); got != 0 {
		t.Fatalf("with no bridge it is %d", got)
	}
	c.run(1500*time.Millisecond, true)
	c.line = nil
	c.slicer.BeginBridge(c.now, c.player.Played+1)
	for step := range 80 {
		if step == 40 {
			c.slicer.EndBridge()
		}
		c.run(100*time.Millisecond, step < 20)
		want := c.archived[0].Seq
		for c.pictures[want] == chunk.Small || hasFull(c, want) {
			want++
		}
		if got := c.slicer.FirstUncrossed(c.player.Store.Head()); got != want && (got != 0 || !hasFull(c, want-1)) {
			t.Fatalf("at step %d it is %d, and the viewer lacks %d", step, got, want)
		}
	}
}

func hasFull(c *crossing, seq uint64) bool {
	picture, played := c.pictures[seq]
	return played && picture == chunk.Full
}

func TestOnlyTheChunksOfABridgeAreLentAndOnlyAFewTimes(t *testing.T) {
	c := newCrossing(1)
	c.run(3*time.Second, false)
	if c.slicer.LendBridged(c.archived[2].Seq) != nil {
		t.Error("one was lent with no bridge")
	}
	c.slicer.BeginBridge(c.now, 0)
	c.run(2*time.Second, false)
	c.slicer.EndBridge()
	c.run(2*time.Second, false)
	bridged, after := c.archived[4], c.archived[5]
	for time := range mostLent + 1 {
		if got := c.slicer.LendBridged(bridged.Seq); (got == bridged) != (time < mostLent) {
			t.Errorf("request %d got %v", time, got != nil)
		}
	}
	if c.slicer.LendBridged(after.Seq) != nil {
		t.Error("one was lent that the tree has carried")
	}
}
