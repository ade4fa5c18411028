package slicer

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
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
	m.Follow(chunk.SliceHeader{Pos: chunk.FirstPos(1) + 70, Run: run, Seq: 5})
	add(1, 5, 7, 6)
	pass(2 * time.Second)
	add(1, 8) // the new epoch cuts it off
	pass(tickAfter)
	m.Follow(chunk.SliceHeader{Pos: chunk.FirstPos(3), Run: run, Seq: chunk.Number(3, 10), Marks: chunk.Ended})
	add(1, 9)
	add(3, 10, 11, 12, 13, 14, 15, 16, 17) // the last is behind too many bytes
	pass(10 * time.Second)

	var whole []uint32
	bytesAt := map[unit.Instant]int{}
	for i, s := range signed {
		bytesAt[s.Time] += len(s.Payload())
		if bytesAt[s.Time] > m.pace().Bytes(tickAfter) || (s.Marks&chunk.Ended != 0) != (s.Pos.Epoch() == 3) || s.Pos != chunk.FirstPos(s.Pos.Epoch()) && s.Pos != signed[i-1].Pos+1 {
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
