package failover

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/offair"
)

// endAndRestart returns an origin whose earlier process ended the show so long ago, on a clock that met no other.
func endAndRestart(at *loneBackup, ahead, ago time.Duration, hadActed bool) *loneBackup {
	b := newLoneBackup()
	cfg := b.cfg
	cfg.Seed[2]++
	cfg.OnClock = func(c SignedClock) { cfg.SignedClocks = cfg.SignedClocks.With(c) }
	b.now = at.now.Add(ahead - ago)
	b.Broadcaster = NewBroadcaster(b.now, cfg, b)
	if hadActed {
		b.takeOver(b.now, OriginSilent)
	}
	b.SetEnded(b.now, true)
	cfg.Decisions, cfg.Restarted = b.Decisions(), true
	cfg.Seed[2]++
	b.now = b.now.Add(ago)
	b.Broadcaster = NewBroadcaster(b.now, cfg, b)
	return b
}

func TestAnOriginNamesWhatItMadeOffAirThoughTheEndsClockDiedUnmet(t *testing.T) {
	for name, c := range map[string]struct{ hadActed, keepersFirst, changesClock bool }{
		"the end comes with its clock":     {hadActed: true},
		"keepers bring the end first":      {hadActed: true, keepersFirst: true},
		"the end's clock never signed":     {},
		"the chunks are on a former clock": {hadActed: true, changesClock: true},
	} {
		b := newLoneBackup()
		var told []offair.Missed
		b.cfg.OnOffAir = func(off offair.Missed) { told = append(told, off) }
		b.takeOver(b.now, OriginSilent)
		b.feed("abcd")
		ender := endAndRestart(b, time.Hour, 3*time.Second, c.hadActed)
		want := offair.Missed{Stretch: ender.Decisions().OffAir()[0].On(b.clock.run, -time.Hour), Assumed: true, Last: b.Feed.signed.Seq}
		if c.keepersFirst {
			b.Learn(b.now, ender.Decisions().All()...)
		}
		if c.changesClock {
			b.correctClock(b.now, 0)
			b.feed("efgh")
			ender.now = b.now.Add(time.Hour)
		}
		ender.followPartner(ender.now, &wire.Beacon{Run: b.clock.run, Time: b.now}, 0, false)
		b.Learn(b.now, ender.Decisions().All()...)
		if named := b.Decisions().Missed(); !slices.Contains(named, want) || !slices.Contains(told, want) {
			t.Errorf("if %s, it names %v and tells the archive of %v, want %v", name, named, told, want)
		}
	}
}

func TestTheTimeOffAirIsKnownOnlyIfItsTwoClocksHaveMet(t *testing.T) {
	const offFor = 3 * time.Second
	running := newLoneBackup()
	running.SetEnded(running.now, true)
	running.now = running.now.Add(offFor)
	restarted := endAndRestart(running, 0, offFor, true) // its computer's clock may have been set meanwhile
	other := newLoneBackup()
	other.Learn(other.now, endAndRestart(other, -time.Hour, offFor, true).Decisions().All()...)
	for name, b := range map[string]*loneBackup{"the same process": running, "a later one": restarted, "the other origin": other} {
		b.SetEnded(b.now, false)
		if off := b.Decisions().OffAir()[0]; off.LengthUnknown() == (b == running) {
			t.Errorf("if %s reopens the show, it records %+v", name, off)
		}
	}
}

// The keepers have an end that the disk lacks. The origin hears of it only after it has been on air again.
func TestWhatFollowsAStartThatReopensIsNotNamedAsOffAir(t *testing.T) {
	for name, c := range map[string]struct {
		reopenedAfter time.Duration
		named         bool
	}{"by the start": {}, "later, at the other origin": {2 * time.Second, true}, "on a clock that is behind": {-time.Second, true}} {
		b := newLoneBackup()
		ender := endAndRestart(b, 0, 5*time.Second, true)
		cfg, start := b.cfg, b.now
		cfg.SignedClocks, cfg.Restarted, cfg.Reopen, cfg.Reopening.At = ender.cfg.SignedClocks, true, true, start
		b.Broadcaster = NewBroadcaster(start, cfg, b)
		b.takeOver(b.now, OriginSilent)
		b.feed("abcd")
		reopened := start.Add(c.reopenedAfter)
		b.Learn(b.now, b.Decisions().WithEnd(b.now, false).KeepingEndOf(ender.Decisions(), reopened).All()...)
		named := slices.ContainsFunc(b.Decisions().Missed(), func(m offair.Missed) bool { return m.Clock == b.clock.run })
		if len(b.Decisions().OffAir()) != 1 || named != c.named {
			t.Errorf("if the show was reopened %s, it names %v of %v", name, b.Decisions().Missed(), b.Decisions().OffAir())
		}
	}
}

// The end's clock has been lost with the origin's disk, and keepers bring that end only after it has been on air again.
func TestARestoredOriginNamesWhatItMadeBeforeItHeardOfTheEnd(t *testing.T) {
	for name, reopened := range map[string]bool{"the end stands": false, "it was taken back before the start": true} {
		b := newLoneBackup()
		decided := endAndRestart(b, 0, 5*time.Second, true).Decisions()
		if off := decided.OffAir()[0]; reopened {
			decided = decided.WithEndOn(off.Clock, off.From.Add(time.Second), false)
		}
		b.takeOver(b.now, OriginSilent)
		b.feed("abcd")
		b.Learn(b.now, decided.All()...)
		if named := slices.ContainsFunc(b.Decisions().Missed(), func(m offair.Missed) bool { return m.Clock == b.clock.run && m.Assumed }); named == reopened {
			t.Errorf("if %s, it names %v", name, b.Decisions().Missed())
		}
	}
}

func TestARestartSoonAfterAStartThatReopensNamesNothingSinceAsOffAir(t *testing.T) {
	for name, c := range map[string]struct {
		reopenedAfter  time.Duration
		settled, named bool
	}{"by the first start": {}, "by a flag that is settled": {settled: true}, "later, at the other origin": {reopenedAfter: 2 * time.Second, named: true}} {
		b := newLoneBackup()
		ender := endAndRestart(b, 0, 5*time.Second, true)
		cfg, start := b.cfg, b.now
		cfg.OnClock = func(c SignedClock) { cfg.SignedClocks = cfg.SignedClocks.With(c) }
		cfg.SignedClocks, cfg.Restarted, cfg.Reopen, cfg.Reopening.At = ender.cfg.SignedClocks, true, true, start
		b.Broadcaster = NewBroadcaster(start, cfg, b)
		b.takeOver(b.now, OriginSilent)
		b.feed("abcd")
		signedBy := []uint64{b.clock.run}
		if cfg.Decisions, cfg.Reopen, cfg.Reserved = b.Decisions(), false, b.reserved; c.settled {
			cfg.Reopening.At = 0
		}
		cfg.Seed[3]++
		b.Broadcaster = NewBroadcaster(b.now, cfg, b)
		b.takeOver(b.now, OriginSilent)
		b.feed("efgh")
		signedBy = append(signedBy, b.clock.run)
		b.Learn(b.now, b.Decisions().WithEnd(b.now, false).KeepingEndOf(ender.Decisions(), start.Add(c.reopenedAfter)).All()...)
		named := slices.ContainsFunc(b.Decisions().Missed(), func(m offair.Missed) bool { return slices.Contains(signedBy, m.Clock) })
		if len(b.Decisions().OffAir()) != 1 || named != c.named {
			t.Errorf("if the show was reopened %s, it names %v of %v", name, b.Decisions().Missed(), b.Decisions().OffAir())
		}
	}
}

// The folder is a copy from the process that ended the show.
func TestACopyNamesNoRunFromBeforeTheOneThatMadeTheEnd(t *testing.T) {
	b := newLoneBackup()
	cfg := b.cfg
	cfg.OnClock = func(c SignedClock) { cfg.SignedClocks = cfg.SignedClocks.With(c) }
	cfg.Backup = false
	run := func() (clock uint64) {
		cfg.Seed[3]++
		b.Broadcaster = NewBroadcaster(b.now, cfg, b)
		b.feed("abcd")
		cfg.Reserved, cfg.Restarted = b.reserved, true
		return b.clock.run
	}
	before := run()
	run()
	b.SetEnded(b.now, true)
	decided := b.Decisions()
	after := run()
	run()
	b.Learn(b.now, decided.All()...)
	names := func(clock uint64) bool {
		return slices.ContainsFunc(b.Decisions().Missed(), func(m offair.Missed) bool { return m.Clock == clock })
	}
	if names(before) || !names(after) {
		t.Errorf("the runs before and after the end are %d and %d, and it names %v", before, after, b.Decisions().Missed())
	}
}
