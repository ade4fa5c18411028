package failover

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

// show gives the backup a viewer's proof of a slice that was signed so long ago.
func (b *loneBackup) show(epoch uint32, age time.Duration, marks chunk.Marks) {
	b.learnOfEnd(b.now, chunk.SliceHeader{Pos: chunk.FirstPos(epoch), Time: b.now.Add(-age), Marks: marks})
}

func TestWhatARunSignedInIgnoranceNeitherEndsNorReopens(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(b *loneBackup)
		ended   bool
	}{
		"an end that was missed": {func(b *loneBackup) { b.show(1, 8*time.Second, chunk.Ended) }, true},
		"an end, and then the show going on": {func(b *loneBackup) {
			b.show(1, 8*time.Second, chunk.Ended)
			b.show(1, 7*time.Second, 0)
			b.show(1, 8*time.Second, chunk.Ended)
		}, false},
		"an end from a run that began above this one": {func(b *loneBackup) { b.show(1<<31, time.Second, chunk.Ended) }, false},
		"a show that has not heard of the end made here": {func(b *loneBackup) {
			b.SetEnded(b.now, true)
			b.standBy(b.now)
			b.feed("x")
			b.show(1, 0, 0)
			b.takeOver(b.now, OriginSilent)
		}, true},
		"its own show after the other's end, at its next start": {func(b *loneBackup) {
			end := decision.Set{}.NextEnd(b.now.Add(-3*time.Second), true)
			page, _ := decision.Set{}.Merge(end).Page(0, wire.MaxDecisions)
			b.mergeDecisions(b.now, &wire.Beacon{Decisions: page})
			b.ending = ending{until: unit.Never}
			b.show(1, time.Second, 0)
		}, true},
	} {
		b := newLoneBackup()
		b.feed("abcde")
		b.takeOver(b.now, OriginSilent)
		b.feed("fghij")
		if c.happens(b); b.origin.Slicer.Ended() != c.ended {
			t.Errorf("after %s, it has %v", name, b.cfg.Decisions.All())
		}
	}
}

func TestAnEndHasItsOwnClocksDatesThoughItOutranksALaterClock(t *testing.T) {
	for name, meetsLaterClock := range map[string]func(b *loneBackup){
		"a slice":    func(b *loneBackup) { b.show(1, -time.Hour, 0) },
		"a decision": func(b *loneBackup) { b.Decide(b.Decisions().NextEnd(b.now.Add(time.Hour), false)) },
	} {
		b := newLoneBackup()
		b.takeOver(b.now, OriginSilent)
		meetsLaterClock(b)
		from := b.now
		b.SetEnded(from, true)
		if got := b.Decisions().OffAir(); len(got) != 1 || got[0].From != from || b.Decisions().Get(decision.End).At <= from.Add(time.Hour) {
			t.Errorf("after %s, an end at %d gives %v", name, from, b.Decisions().All())
		}
		b.feed("ab")
		b.SetEnded(b.now, false)
		if got := b.Decisions().OffAir(); len(got) != 1 || got[0].From != from || got[0].To != b.now || got[0].Clock != b.clock.run {
			t.Errorf("after %s, off air is %v, want %d to %d", name, got, from, b.now)
		}
	}
}

func TestAReopeningIsDatedOnTheClockOfItsEnd(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		b := newLoneBackup()
		b.takeOver(b.now, OriginSilent)
		b.SetEnded(b.now, true)
		want := b.Decisions().OffAir()[0]
		b.correctClock(b.now, step)
		want.To = b.now.Add(2 * time.Second)
		b.SetEnded(want.To, false)
		if got := b.Decisions().OffAir(); len(got) != 1 || got[0] != want {
			t.Errorf("after a step of %v, off air is %v, want %v", step, got, want)
		}
	}
}
