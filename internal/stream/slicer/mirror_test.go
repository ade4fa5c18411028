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
	"umbra/internal/stream/offair"
)

func TestAMirrorPacesTheFullPicturesNumbersAndFollowsItsEpochAndEnd(t *testing.T) {
	const rate, run = 300 * unit.Kbps, 9
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var signed []*chunk.Slice
	m := NewMirror(MirrorConfig{Signer: chunk.Signer{Key: key}, Rate: rate, SliceSize: 4000, OnSlice: func(s *chunk.Slice) { signed = append(signed, s) }})
	now, second := unit.Instant(time.Hour), make([]byte, rate.Bytes(time.Second))
	pass := func(d time.Duration) {
		for until := now.Add(d); now < until; {
			now = m.Advance(now)
		}
	}
	add := func(epoch uint32, places ...uint32) {
		for _, place := range places {
			m.Add(chunk.Header{Run: run, Seq: chunk.Number(epoch, place)}, second)
		}
	}
	m.Follow(now, chunk.SliceHeader{Pos: chunk.FirstPos(1) + 70, Run: run, Seq: 5})
	add(1, 5, 7, 6)
	pass(2 * time.Second)
	add(1, 8) // the new epoch cuts it off
	pass(tickAfter)
	m.Follow(now, chunk.SliceHeader{Pos: chunk.FirstPos(3), Run: run, Seq: chunk.Number(3, 10), Marks: chunk.Ended})
	add(1, 9)
	add(3, 10, 11, 12, 13, 14, 15, 16, 17) // the last is behind too many bytes
	pass(10 * time.Second)

	var whole []uint32
	bytesAt := map[unit.Instant]int{}
	for i, s := range signed {
		bytesAt[s.Time] += len(s.Payload())
		if bytesAt[s.Time] > m.pace().Bytes(MirrorTick) || (s.Marks&chunk.Ended != 0) != (s.Pos.Epoch() == 3) || s.Pos != chunk.FirstPos(s.Pos.Epoch()) && s.Pos != signed[i-1].Pos+1 {
			t.Fatalf("slice %d is %+v, with %d bytes at that time", i, s.SliceHeader, bytesAt[s.Time])
		}
		if s.Marks&chunk.Last != 0 {
			c, err := chunk.NewVerifier(key.Public().(ed25519.PublicKey)).Chunk(signed[i-int(s.Index) : i+1])
			if err != nil || !bytes.Equal(c.Bytes(), second) {
				t.Fatalf("chunk %d does not come back: %v", s.Seq, err)
			}
			whole = append(whole, chunk.PlaceOf(c.Seq))
		}
	}
	if !slices.Equal(whole, []uint32{5, 7, 10, 11, 12, 13, 14, 15, 16}) {
		t.Errorf("it signed %v", whole)
	}
}

// mirrorRig is a Mirror whose chunk n was made at second n.
type mirrorRig struct {
	*Mirror
	now    unit.Instant
	events []string
	notes  string
}

func newMirrorRig() *mirrorRig {
	r := &mirrorRig{now: unit.Instant(10 * time.Second)}
	r.Mirror = NewMirror(MirrorConfig{
		Signer: chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, Rate: 300 * unit.Kbps, SliceSize: 4000,
		Notes: func() []byte { return []byte(r.notes) }, OnSlice: r.note,
	})
	r.Follow(r.now, chunk.SliceHeader{Pos: chunk.FirstPos(1), Run: 9, Seq: 5})
	return r
}

func (r *mirrorRig) note(s *chunk.Slice) {
	switch {
	case s.Marks&chunk.Ended != 0:
		r.events = append(r.events, "ended")
	case s.Marks&chunk.Last != 0:
		r.events = append(r.events, fmt.Sprint(s.Seq))
	case s.Marks&chunk.Notes != 0 && len(s.Payload()) > 0:
		r.events = append(r.events, string(s.Payload()))
	}
	r.events = slices.Compact(r.events)
}

func (r *mirrorRig) add(seq uint64) {
	r.Add(chunk.Header{Run: 9, Seq: seq, Time: unit.Instant(seq) * unit.Instant(time.Second)}, make([]byte, 20_000))
}

// pass lets time go by, while the full picture is between chunks before the given one.
func (r *mirrorRig) pass(d time.Duration, next uint64, marks chunk.Marks) {
	for until := r.now.Add(d); r.now < until; r.now = r.now.Add(10 * time.Millisecond) {
		r.Follow(r.now, chunk.SliceHeader{Pos: chunk.FirstPos(1), Run: 9, Seq: next, Marks: marks})
		r.Advance(r.now)
	}
}

func (r *mirrorRig) expect(t *testing.T, events ...string) {
	t.Helper()
	if !slices.Equal(r.events, events) {
		t.Errorf("it signed %v, want %v", r.events, events)
	}
}

func TestAMirrorFinishesNoChunkOnceThatIsKnownToBeFromOffAir(t *testing.T) {
	r := newMirrorRig()
	r.add(5)
	r.add(6)
	r.pass(500*time.Millisecond, 8, 0) // chunk 6 has been begun
	r.Refuse(offair.Missed{Stretch: offair.Stretch{From: unit.Instant(6 * time.Second), To: unit.Instant(8 * time.Second), Clock: 9}, Last: 7})
	r.add(7) // it was still in the encoder
	r.add(8) // it begins with the last sound of 7
	r.add(9)
	r.pass(3*time.Second, 10, 0)
	r.expect(t, "5", "9")
}

func TestAMirrorEndsAfterItsLastChunkOrSoonWithoutIt(t *testing.T) {
	for _, want := range [][]string{{"5", "6", "ended"}, {"5", "ended"}} {
		r := newMirrorRig()
		r.add(5)
		r.pass(400*time.Millisecond, 7, chunk.Ended)
		if slices.Contains(want, "6") {
			r.add(6)
		}
		r.pass(lastChunkWithin, 7, chunk.Ended)
		r.expect(t, want...)
	}
}

func TestAMirrorCarriesTheNotesBetweenChunks(t *testing.T) {
	r := newMirrorRig()
	r.add(5)
	r.add(6)
	r.pass(100*time.Millisecond, 7, 0)
	r.notes = "totality"
	r.pass(time.Second, 7, 0)
	r.expect(t, "5", "totality", "6")
}

// An origin that takes over after an end may still sign the last second before it.
func TestALateChunkDoesNotTakeAMirrorsEndBack(t *testing.T) {
	r := newMirrorRig()
	r.pass(400*time.Millisecond, 6, chunk.Ended)
	r.add(5)
	r.pass(3*time.Second, 6, chunk.Ended)
	r.expect(t, "ended")
}
