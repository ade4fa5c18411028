package playout

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// bare is the n'th slice of an epoch whose chunks have four slices each.
func bare(epoch uint32, run uint64, n int) *chunk.Slice {
	return &chunk.Slice{SliceHeader: chunk.SliceHeader{
		Pos: chunk.FirstPos(epoch) + chunk.Pos(n), Run: run, Index: uint16(n % 4), Time: unit.Instant(time.Duration(n) * time.Second / 4),
	}}
}

// naiveStore is a Store as its comments describe it.
type naiveStore struct {
	held map[chunk.Pos]*chunk.Slice
	base chunk.Pos
	run  uint64
}

func (m *naiveStore) head() chunk.Pos {
	pos := m.base
	for m.held[pos] != nil {
		pos++
	}
	return pos
}

func (m *naiveStore) add(s *chunk.Slice, skip bool) bool {
	later := s.Pos.Epoch() > m.base.Epoch()
	if s.Pos < m.head() || m.held[s.Pos] != nil || !later && s.Run != m.run {
		return false
	}
	if later || s.ChunkStart() > m.head() && (skip || s.Pos >= m.head()+maxHeld) {
		m.base, m.run = s.ChunkStart(), s.Run
	}
	m.held[s.Pos] = s
	return true
}

func (m *naiveStore) from(pos chunk.Pos) (first *chunk.Slice) {
	for at, s := range m.held {
		if at >= max(pos, m.base) && (first == nil || at < first.Pos) {
			first = s
		}
	}
	return first
}

func TestStoreAgreesWithANaiveOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var store Store
		model := naiveStore{held: map[chunk.Pos]*chunk.Slice{}}
		add := func(s *chunk.Slice, skip bool) {
			if got, want := store.Add(s, skip), model.add(s, skip); got != want {
				t.Fatalf("adding %v gave %v", s.Pos, got)
			}
		}
		near := func(t *rapid.T, by int) int {
			return max(0, int(uint32(model.head()))+by+rapid.IntRange(-3, 8).Draw(t, "from the head"))
		}
		add(bare(1, 1, 2), false)
		t.Repeat(map[string]func(*rapid.T){
			"in order": func(t *rapid.T) {
				for range rapid.IntRange(1, 30).Draw(t, "count") {
					add(bare(model.base.Epoch(), model.run, int(uint32(model.head()))), false)
				}
			},
			"near":      func(t *rapid.T) { add(bare(model.base.Epoch(), model.run, near(t, 0)), rapid.Bool().Draw(t, "skip")) },
			"far ahead": func(t *rapid.T) { add(bare(model.base.Epoch(), model.run, near(t, maxHeld)), false) },
			"another run": func(t *rapid.T) {
				add(bare(model.base.Epoch()-1+rapid.Uint32Range(0, 2).Draw(t, "epoch"), model.run+1, near(t, 0)), true)
			},
			"trim": func(*rapid.T) {
				store.Trim()
				if head := model.head(); head-model.base > 33 { // the tip, and 8 s before it
					model.base = head - 33
				}
			},
			"": func(t *rapid.T) {
				probe := chunk.FirstPos(model.base.Epoch()) + chunk.Pos(near(t, 0))
				want := model.from(probe)
				if store.Base() != model.base || store.Head() != model.head() || store.From(probe) != want || (store.At(probe) != nil) != (want != nil && want.Pos == probe) {
					t.Fatalf("store %v to %v, model %v to %v, at %v", store.Base(), store.Head(), model.base, model.head(), probe)
				}
				if store.Head() > store.Base() && store.Tip().Pos != store.Head()-1 || store.End()-store.Head() > maxHeld+4 {
					t.Fatalf("the tip is %v and the end %v, with the head at %v", store.Tip().Pos, store.End(), store.Head())
				}
			},
		})
	})
}

func TestLiveStart(t *testing.T) {
	var store Store
	for n := range 10 {
		store.Add(bare(1, 1, n), false)
	}
	for young, want := range map[time.Duration]chunk.Pos{0: 8, 250 * time.Millisecond: 8, 300 * time.Millisecond: 4} {
		if got := store.LiveStart(young); got != chunk.FirstPos(1)+want {
			t.Errorf("LiveStart(%v) is %v", young, got)
		}
	}
}

func TestAViewerResumesAtAChunkThatCameAllAtOnce(t *testing.T) {
	var store Store
	const began = unit.Instant(time.Hour)
	for n := range 30 { // the chunk that the viewer lacks, in one slice, and then ticks
		h := chunk.SliceHeader{Pos: chunk.FirstPos(2) + chunk.Pos(n), Time: began.Add(time.Duration(n) * time.Second / 10)}
		if n == 0 {
			store.Add(signer.Slice(h, nil, signer.Chunk(chunk.Header{Time: began}, nil)), false)
		} else {
			store.Add(signer.Slice(h, nil, nil), false)
		}
	}
	if got := store.Resume(chunk.FirstPos(1)+7, began); got != chunk.FirstPos(2) {
		t.Errorf("it resumes at %v", got)
	}
	if got := store.Resume(chunk.FirstPos(1)+7, began.Add(time.Second)); got == chunk.FirstPos(2) {
		t.Error("a viewer that has that chunk gets it again")
	}
}
