package archive_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/lab/knownbug"
)

// withThreeKeepers runs a test on a fake clock, with an origin and three keepers that lend so much each.
func withThreeKeepers(t *testing.T, pledge int64, test func(*testing.T, *roomModel)) {
	synctest.Test(t, func(t *testing.T) {
		m := newRoomModel(t, 0)
		for range 3 {
			m.join(pledge)
		}
		time.Sleep(time.Minute)
		test(t, m)
	})
}

// The station file is made with a copy of the key alone. The running origin has no part in that.
func TestACopyOfTheOriginsKeyCannotPublish(t *testing.T) {
	withThreeKeepers(t, roomyPledge, func(t *testing.T, m *roomModel) {
		var seen error
		if err := m.add("thief", noise(1000)); err == nil {
			seen = errors.New("the thief's file is archived under the operator's link")
		} else if !upload.IsFinal(err) {
			t.Fatal(err)
		}
		knownbug.Open(t, "Whoever has a copy of `origin.key` can publish under your link, and that key cannot be revoked.", seen)
	})
}

func TestOneStationCannotFillTheArchive(t *testing.T) {
	withThreeKeepers(t, 4<<20, func(t *testing.T, m *roomModel) {
		flood := m.add("thief", noise(3<<20))
		err := m.add("east", noise(1<<20))
		if err != nil && (flood != nil || !errors.Is(err, upload.ErrTooFew) && !errors.Is(err, context.DeadlineExceeded)) {
			t.Fatal(flood, err)
		}
		knownbug.Open(t, "One station can fill all the keepers for good, so that no other can add a file.", err)
	})
}

// The first three keepers are one person's. The operator's own is off while the file is added.
func TestOnePersonWithThreeAddressesCannotLoseAFile(t *testing.T) {
	withThreeKeepers(t, roomyPledge, func(t *testing.T, m *roomModel) {
		content := noise(1000)
		archived := m.add("east", content) == nil
		for _, h := range m.staying {
			h.stop()
		}
		m.staying = nil
		m.join(roomyPledge)
		time.Sleep(time.Minute)
		var seen error
		if archived && !slices.ContainsFunc(m.staying, func(h *modelKeeper) bool { return h.has(store.Describe(content).ID()) }) {
			seen = errors.New("the file was called archived, and went with one person")
		}
		knownbug.Open(t, "One person with three addresses can have an item called archived, and then discard it.", seen)
	})
}
