package slicer

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

// follow gives a buffer 40 s of a source, later than the other origin, which signs second i at place 100+i. It returns the buffer, and its last chunk.
func follow(later int, own, other func(second int) uint64) (*Buffer, *Take) {
	b := &Buffer{Fingerprint: func(second []byte) uint64 { return own(int(second[0])) }}
	var last *Take
	for i := range 40 + later {
		now := began.Add(time.Duration(i+1) * time.Second)
		made := now.Add(-time.Second)
		b.Compare(Signed{chunk.Moment{Seq: chunk.Number(7, uint32(100+i)), Time: made}, other(i)})
		if b.OtherHas(now, other(i), made); i >= later {
			last = b.Begin(now, Start{Keyframe: true, Made: made, After: time.Second})
			b.Write([]byte{byte(i - later)})
			b.End()
		}
	}
	return b, last
}

func TestALaterFeedOfAStillPictureIsPlacedByItsSound(t *testing.T) {
	for _, period := range []int{1, 2, 4, 16} {
		for later := range maxSigned {
			print := func(second int) uint64 { return uint64(second)<<32 | uint64(second%period) }
			if b, last := follow(later, print, print); !b.Ready() || last.Place != 139 || last.Later != time.Duration(later)*time.Second {
				t.Errorf("%d s later, with pictures that repeat after %d s: ready is %v, and second 39 has the place %d and is %v later", later, period, b.Ready(), last.Place, last.Later)
			}
		}
	}
}

func TestMovingPicturesArePlacedWhateverTheirSound(t *testing.T) {
	b, last := follow(3, func(second int) uint64 { return 1<<32 | uint64(second) }, func(second int) uint64 { return 2<<32 | uint64(second) })
	if !b.Ready() || last.Place != 139 || last.Later != 3*time.Second {
		t.Errorf("ready is %v, and second 39 has the place %d and is %v later", b.Ready(), last.Place, last.Later)
	}
}
