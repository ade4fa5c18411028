package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/ingest"
)

// recordAhead gives seconds all at once, of which the first is due in one second.
func recordAhead(s *Spool, seconds int) {
	for i := range seconds {
		early := time.Duration(1+i) * time.Second
		s.HoldUntil(time.Now().Add(early))
		s.BeginChunk(ingest.Start{Made: time.Now().Add(early), Held: early})
		for _, p := range partsOf(s.own.last) {
			s.Write(p)
		}
		s.EndChunk()
		synctest.Wait()
	}
}

func TestEarlySecondsAreOnTheDiskBeforeTheyMayBeSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys.Mount())
		recordAhead(s, 2*recentSeconds)
		time.Sleep(2500 * time.Millisecond)
		expect(t, s, "[1:3 2:3] lost 0")
		if live := s.Live().Seconds; len(live) != 2 || !live[1].Whole || !s.Full() {
			t.Errorf("%d seconds may be sent, and full is %v", len(live), s.Full())
		}
		if left := open(t, fsys.Mount()).Owed(0, 100); len(left) != 2*recentSeconds {
			t.Errorf("a crash leaves %d seconds", len(left))
		}
	})
}

func TestEarlySecondsThatAreLetGoAreNotFromTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, fakedisk.New().Mount())
		recordAhead(s, 3)
		s.HoldUntil(time.Now())
		begin(s, 1)
		expect(t, s, "[1:3 2:3 3:3] lost 0")
		if last := s.Owed(2, 1)[0]; last.Made != s.cfg.Now() || last.Lead != 0 || s.Full() {
			t.Errorf("the last is %+v, and full is %v", last, s.Full())
		}
	})
}

func TestEarlySecondsStayBeforeTheNextTapeThoughALaterStartDeliversThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		recordAhead(s, 10)
		s.Close()
		time.Sleep(3 * time.Second)
		next := open(t, fsys)
		next.Close()
		time.Sleep(time.Hour)
		if last := open(t, fsys).Owed(9, 1)[0]; last.Made != next.started || last.Lead != 3*time.Second {
			t.Errorf("the last is dated %v after the next tape began, with a lead of %v", last.Made.Sub(next.started), last.Lead)
		}
	})
}
