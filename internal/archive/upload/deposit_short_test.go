package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADepositThatNeedsAKeeperWhichFailedLatelyTriesItSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf, uploader, _ := narrowUpload(t, 0, 1)
		uploader.backoff = 20 * time.Second
		uploader.BackOff(shelf.Prefer[0])
		began, depositor := time.Now(), &Depositor{Uploader: uploader, Index: noGossip{}, Pause: time.Second, Timeout: time.Minute}
		if err := depositor.Place(t.Context(), shelf); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("with three sound keepers it took %v: %v", time.Since(began), err)
		}
	})
}
