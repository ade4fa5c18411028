package failover

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

func TestARestartedOriginTellsItsArchiveOfEachTimeOffAirAgain(t *testing.T) {
	b := newLoneBackup()
	set := decision.Set{}.WithEnd(10, true).WithEnd(20, false).WithEnd(30, true)
	var told offair.Stretches
	cfg := b.cfg
	cfg.Decisions = set.Merge(set.Next(35, decision.EndHeard, ""))
	cfg.OnOffAir = func(off offair.Missed) { told = append(told, off.Stretch) }
	NewBroadcaster(b.now, cfg, b)
	if !slices.Equal(told, offair.Stretches{{From: 30, To: 35}, {From: 10, To: 20}}) {
		t.Errorf("it tells of %v", told)
	}
}

func TestATimeOffAirReachesTheArchiveOnTheClockThatDatedItsChunks(t *testing.T) {
	for _, hasFollowed := range []bool{false, true} {
		b := newLoneBackup()
		cfg := b.cfg
		cfg.Backup, cfg.Reserve = false, func(uint64) {}
		var told []offair.Missed
		cfg.OnOffAir = func(off offair.Missed) { told = append(told, off) }
		b.Broadcaster = NewBroadcaster(b.now, cfg, b)
		b.feed("abcd")

		want := offair.Missed{Stretch: offair.Stretch{From: b.now - 3e9, To: b.now - 1e9, Clock: b.clock.run}, Last: 4}
		theirs := want.On(7, time.Hour)
		m := &wire.Beacon{Run: 7, Time: b.now.Add(time.Hour)}
		if hasFollowed { // the other origin heard this one first, and has taken its clock
			m = &wire.Beacon{Run: b.clock.run, Time: b.now, MetRun: 7, MetAhead: time.Hour}
		}
		m.Decisions, _ = decision.Set{}.WithEndOn(7, theirs.From, true).WithEndOn(7, theirs.To, false).Page(0, wire.MaxDecisions)
		b.followPartner(b.now, m, 0, false)
		if named := b.cfg.Decisions.Missed(); !slices.Contains(told, want) || !slices.Equal(named, []offair.Missed{want}) {
			t.Errorf("it tells the archive of %v, and names %v, want %v", told, named, want)
		}
	}
}

// hearOf gives the node a beacon with a stretch, from an origin on that stretch's clock, which is so far ahead.
func (b *loneBackup) hearOf(off offair.Stretch, ahead time.Duration) {
	m := &wire.Beacon{Run: off.Clock, Time: b.now.Add(ahead)}
	m.Decisions, _ = decision.Set{}.WithEndOn(off.Clock, off.From, true).WithEndOn(off.Clock, off.To, false).Page(0, wire.MaxDecisions)
	b.followPartner(b.now, m, 0, false)
}

func TestAnOriginNamesWhatItMadeOffAirBeforeItsRestarts(t *testing.T) {
	b := newLoneBackup()
	cfg := b.cfg
	cfg.Backup, cfg.Reserve = false, func(seq uint64) { cfg.Reserved = seq }
	cfg.OnClock = func(c SignedClock) { cfg.SignedClocks = cfg.SignedClocks.With(c) }
	b.Broadcaster = NewBroadcaster(b.now, cfg, b)
	b.feed("abcd")
	want := offair.Missed{Stretch: offair.Stretch{From: b.now - 3e9, To: b.now - 1e9, Clock: b.clock.run}, Last: cfg.Reserved, Assumed: true}
	for range 2 {
		cfg.Restarted = true
		cfg.Seed[1]++
		b.Broadcaster = NewBroadcaster(b.now, cfg, b)
		b.feed("efg")
	}
	b.hearOf(want.On(7, time.Hour), time.Hour)
	if named := b.cfg.Decisions.Missed(); !slices.Contains(named, want) {
		t.Errorf("it names %v, want %v", named, want)
	}
}

func TestAnOriginRecordsOnceThatTheOtherCouldNotBeToldOfAnEnd(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	b.SetEnded(b.now, true)
	b.Advance(b.now)
	recorded := b.cfg.Decisions
	b.Advance(b.now + 1e8)
	named := recorded.Missed()
	if len(named) != 1 || !named[0].IsUntold() || !chunk.SameOrigin(named[0].Last, chunk.Number(1, 1)) || b.cfg.Decisions.Digest() != recorded.Digest() {
		t.Errorf("it has decided %v", b.cfg.Decisions.All())
	}
}

func TestAReopeningIsUntoldUntilTheOtherOriginHasIt(t *testing.T) {
	b := newLoneBackup()
	b.SetEnded(b.now, true)
	b.partner.last.Decided = b.Decisions().Digest()
	b.SetEnded(b.now, false)
	for _, want := range []bool{true, false} {
		b.mergeDecisions(b.now, &wire.Beacon{Duty: wire.StandingBy, Time: b.now})
		if b.EndUntold() != want {
			t.Errorf("untold is %v", !want)
		}
		b.partner.last.Decided = b.Decisions().Digest()
	}
}

func TestAShortChunkJustBeforeAnEndAtTheOtherOriginWasOnAir(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	b.Feed.BeginChunk(b.now, true)
	b.Feed.Write(b.now, []byte("a"))
	b.Feed.EndChunk(b.now + 1e8)
	b.now += 2e9
	b.hearOf(offair.Stretch{From: b.now - 15e8, To: b.now, Clock: b.clock.run}, 0)
	if named := b.cfg.Decisions.Missed(); named != nil {
		t.Errorf("it names %v", named)
	}
}

func TestAnOriginThatRestartsAloneStillTellsItsArchiveWhatItMissed(t *testing.T) {
	b := newLoneBackup()
	set := decision.Set{}.WithEndOn(7, 10, true).WithEndOn(7, 20, false)
	want := offair.Missed{Stretch: set.OffAir()[0], Last: 5}
	var told []offair.Missed
	cfg := b.cfg
	cfg.Backup, cfg.Decisions = false, set.WithMissed(25, want.Stretch, want.Stretch, want.Last)
	cfg.OnOffAir = func(off offair.Missed) { told = append(told, off) }
	NewBroadcaster(b.now, cfg, b)
	if !slices.Contains(told, want) {
		t.Errorf("it tells of %v", told)
	}
}

func TestAnOriginsOwnOldEndOverrulesNoReopening(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	b.feed("a")
	b.SetEnded(b.now, true)
	b.feed("bcd")
	b.standBy(b.now)
	b.takeOver(b.now, OriginSilent)
	b.Learn(b.now, decision.Set{}.WithEnd(b.now.Add(-time.Second), false).All()...)
	if b.ended() {
		t.Errorf("the broadcast stays ended: %v", b.cfg.Decisions.All())
	}
}

func TestWhatTheOtherOriginSignedBeforeItHeardOfAReopeningEndsNothing(t *testing.T) {
	b := newLoneBackup()
	b.SetEnded(b.now, true)
	b.SetEnded(b.now, false)
	b.takeOver(b.now, OriginSilent)
	b.feed("abc")
	b.partner.last.Decided = b.cfg.Decisions.Digest()
	b.mergeDecisions(b.now, &wire.Beacon{Duty: wire.StandingBy, Time: b.now})
	b.learnOfEnd(b.now, chunk.SliceHeader{Pos: chunk.FirstPos(1), Time: b.now - 1e9, Marks: chunk.Ended})
	if b.ended() {
		t.Errorf("the broadcast has ended again: %v", b.cfg.Decisions.All())
	}
}

func TestAnEndAtABackupThatHasNoClockYetCanBeComparedWithOthers(t *testing.T) {
	b := newLoneBackup()
	b.SetEnded(b.now, true)
	b.takeOver(b.now, OriginSilent)
	b.feed("ab")
	b.SetEnded(b.now, false)
	if off, m := b.cfg.Decisions.OffAir()[0], b.describe(b.now); off.Clock == 0 || m.MetRun != off.Clock {
		t.Errorf("the time off air is on clock %x, and beacons tell of %x", off.Clock, m.MetRun)
	}
}

// The other origin has lost its disk, and its viewers have shown it what it signed before it could hear of the reopening.
func TestAnEndThatTheOtherOriginWasOnlyShownUndoesNoReopeningThatItMissed(t *testing.T) {
	b := newLoneBackup()
	b.SetEnded(b.now, true)
	b.SetEnded(b.now, false)
	b.takeOver(b.now, OriginSilent)
	b.feed("abc")
	b.Learn(b.now, decision.Decision{Key: decision.EndShown, Value: decision.EndValue(true), Basis: decision.Decided, At: b.now - 1e9})
	if b.ended() {
		t.Errorf("the broadcast has ended again: %v", b.cfg.Decisions.All())
	}
}
