package wire

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"umbra/internal/stream/chunk"
)

// travel sends one fragment of a slice of two, and returns it as the receiver completes it.
func travel(h *History, sent uint32, pos, head chunk.Pos, fragment int) (got Packet, ok bool) {
	p := train(2000)
	p.Sent, p.Data.Pos, p.Data.Head = sent, pos, head
	binary.BigEndian.PutUint64(p.Data.Bytes[1:], uint64(pos))
	one := p.Cut(fragment, 1)
	ok = got.Decode(one.Append(nil)) == nil && h.Complete(&got)
	return got, ok
}

func TestWhatAHeaderLeavesOutIsRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h History
		var sent, number uint32
		pos := chunk.FirstPos(rapid.Uint32Range(1, 1<<31).Draw(t, "epoch")) + chunk.Pos(rapid.Uint32Range(1<<16, 1<<31).Draw(t, "count"))
		for i := range 400 { // long enough for the time to wrap
			sent += SentStep * rapid.Uint32Range(40_000, 55_000).Draw(t, "steps")
			pos += chunk.Pos(rapid.IntRange(-100, 80).Draw(t, "slices"))
			head := pos + chunk.Pos(rapid.IntRange(-127, 127).Draw(t, "ahead"))
			for _, late := range []uint32{0, 1000 * SentStep} {
				if got, ok := travel(&h, sent-late, pos, head, i%2); !ok || got.Sent != sent-late || got.Data.Pos != pos || got.Data.Head != head {
					t.Fatalf("sent %v and %v at %d, and got %v and %v at %d", pos, head, sent-late, got.Data.Pos, got.Data.Head, got.Sent)
				}
			}
			next := uint32(max(0, int(number)+rapid.IntRange(-2048, 60_000).Draw(t, "datagrams")))
			if got := FullNumber(number, uint16(next)); got != next {
				t.Fatalf("after %d, %d is taken for %d", number, next, got)
			}
			number = max(number, next)
		}
	})
}

func TestAFragmentOfAnUnknownRunCountsAsLost(t *testing.T) {
	var h History
	for _, pos := range []chunk.Pos{chunk.FirstPos(256) + 9, chunk.FirstPos(257) + 9} {
		_, early := travel(&h, 0, pos, pos, 1)
		travel(&h, 0, pos, pos, 0)
		if got, ok := travel(&h, 0, pos, pos-200, 1); early || !ok || got.Data.Pos != pos || got.Data.Head != 0 {
			t.Errorf("%v: taken before its run was known: %v; afterwards %v with the head %v", pos, early, got.Data.Pos, got.Data.Head)
		}
	}
}
