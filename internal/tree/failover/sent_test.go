package failover

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
)

const formerClock = 7

// restartedWith returns an origin that acts with a clock of its own, and whose disk has a break of 20 s on formerClock from the given date on.
func restartedWith(from func(now unit.Instant) unit.Instant, saved ...SignedClock) *loneBackup {
	b := newLoneBackup()
	cfg, end := b.cfg, from(b.now)
	cfg.Decisions = decision.Set{}.WithEndOn(formerClock, end, true).WithEndOn(formerClock, end.Add(20*time.Second), false)
	cfg.SignedClocks, cfg.Restarted = saved, true
	b.Broadcaster = NewBroadcaster(b.now, cfg, b)
	b.takeOver(b.now, OriginSilent)
	return b
}

func expectBreak(t *testing.T, when string, off offair.Stretches, from unit.Instant) {
	t.Helper()
	touches := func(after time.Duration) bool { return off.Touch(from.Add(after*time.Second), time.Second) }
	if touches(-2) || !touches(1) || !touches(18) || touches(21) {
		t.Errorf("%s: the times off air are %v, and a break began at %v", when, off, from)
	}
}

func TestABreakIsFoundOnTheClockThatDatedTheSecond(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		former := sent.FormerClock{Run: formerClock, Step: step}
		from := func(now unit.Instant) unit.Instant { return now.Add(-time.Minute - step) }
		b := restartedWith(from)
		expectBreak(t, "it restarted after the break", b.TimesOffAir(nil, former), from(b.now))
		b.late.leads[formerClock] = -step
		expectBreak(t, "the clock was set while it ran", b.TimesOffAir(nil, former), from(b.now))
		b = restartedWith(from, SignedClock{Run: formerClock, Lead: -step})
		expectBreak(t, "it had followed the other origin's clock before its restart", b.TimesOffAir(nil, former), from(b.now))
		expectBreak(t, "the sender's computer has restarted too", b.TimesOffAir(nil, sent.FormerClock{Run: formerClock}), from(b.now))

		b = newLoneBackup()
		b.takeOver(b.now, OriginSilent)
		end := b.now
		b.SetEnded(end, true)
		b.SetEnded(end.Add(20*time.Second), false)
		expectBreak(t, "it restarted before the break", b.TimesOffAir(nil, former), end.Add(-step))
	}
}

func TestABreakFromBeforeARestartIsPastWhateverItsDates(t *testing.T) {
	b := restartedWith(func(now unit.Instant) unit.Instant { return now.Add(2 * time.Second) })
	expectBreak(t, "with the clock set back", b.offAir(), b.now.Add(-20*time.Second))
	if b.feed("abcdef"); b.signed != "abcdef" {
		t.Errorf("while those dates come again, it signs %q", b.signed)
	}
}

func TestALateSecondTellsReadersHowItsFormerClockCompares(t *testing.T) {
	b := restartedWith(func(now unit.Instant) unit.Instant { return now.Add(-time.Hour) })
	sign := func(number uint32, former sent.FormerClock) (unit.Instant, chain.Record) {
		c := b.SignLate(b.now, slicer.Start{Made: b.now.Add(10 * time.Second), Sent: sent.ID{Tape: 1, Number: number}}, former, time.Second, []byte("late"))
		return c.Time, chain.RecordOf(c.Link)
	}
	date, record := sign(1, sent.FormerClock{Run: formerClock, Step: -15 * time.Second})
	if date != b.now.Add(-5*time.Second) || len(record.Met) != 1 || record.Met[0] != (chain.Meeting{Run: formerClock, Ahead: 15 * time.Second}) || record.Undated {
		t.Errorf("it is dated %v from now, with %+v", date.Sub(b.now), record)
	}
	if _, record := sign(2, sent.FormerClock{Run: formerClock, Differs: true}); len(record.Met) != 0 || !record.Undated {
		t.Errorf("with a step that nobody has measured, it has %+v", record)
	}
}
