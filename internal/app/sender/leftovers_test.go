package sender

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/sender/uplink"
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
