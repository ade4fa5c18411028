package ingest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANewStreamKeyShutsOutThoseWhoShowedTheOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ship, waiting, piped := r.telescope("ship", 30), r.camera("waiting"), r.camera("piped")
		ship.in.mu.Lock()
		ship.key, waiting.key = ship.in.key(), r.key()
		ship.in.mu.Unlock()
		piped.film(t, 30, 30)
		r.SetKey("anotherstreamkey")
		if ship.ctx.Err() == nil || waiting.shoot(true, frame) == nil {
			t.Error("an encoder with an old key can still send")
		}
		if err := piped.shoot(true, frame); err != nil {
			t.Errorf("one that needed no key gets: %v", err)
		}
		if r.isKey(waiting.key) || ship.in.isKey(ship.key) || !r.isKey("anotherstreamkey") || !ship.in.isKey(telescopeKey("anotherstreamkey", "SHIP")) {
			t.Error("an old key is taken, or a new one is not")
		}
		r.finish(piped.session, nil)
		time.Sleep(time.Second)
	})
}
