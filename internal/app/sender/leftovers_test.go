package sender

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
)

func TestASenderKnowsOnlyOfATimeOffAirThatItHasHeardOfWithoutABreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heard, want = "LEE.EELEE", "--+--+--+" // a second each, in which the origin is live, ended or silent
		s := &sender{now: func() unit.Instant { return unit.Instant(time.Now().UnixNano()) }}
		c := &connection{sender: s, ctx: t.Context()}
		s.origins.addresses = []*address{{conn: c}}
		for i, state := range heard {
			since := s.now().Add(-pingEvery)
			for range time.Second / pingEvery {
				if state != '.' {
					c.hear(uplink.Pong{Asked: s.now(), Acting: true, Ended: state == 'E'})
				}
				time.Sleep(pingEvery)
			}
			if got := s.offAirSince(since); got != (want[i] == '+') {
				t.Errorf("of second %d and the moment before it, it says %v", i, got)
			}
		}
		if c.hear(uplink.Pong{Asked: s.now(), Ended: true}); s.offAirSince(s.now()) {
			t.Error("it goes by an origin that stands by")
		}
	})
}

func TestASenderStaysForItsSoundWhileNoOriginAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, card, log := fakedisk.New(), func() uint64 { return 1 }, slog.New(slog.DiscardHandler)
		s := &sender{cfg: Config{Log: log}, now: func() unit.Instant { return unit.Instant(time.Now().UnixNano()) }}
		s.leftovers = leftovers.Open(fsys, "data", card, health.NewSet(log))
		var err error
		s.spool, err = spool.Open(spool.Config{
			FS: fsys, Folder: func() (int, error) { return 1, nil }, Card: card, HasMore: s.leftovers.FoundOn, NearlyFull: func() bool { return false }, Now: s.now,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer s.spool.Close()
		s.leftovers.KeepSound(leftovers.Sound{Name: "a.aac"}, []byte("sound"))
		recorded, began := make(chan error, 1), time.Now()
		recorded <- nil
		signalled, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if s.awaitEnd(signalled, recorded); time.Since(began).Round(time.Second) != 10*time.Minute+stopPatience {
			t.Errorf("it is told to stop after 10 minutes, and gives up after %v", time.Since(began))
		}
	})
}
