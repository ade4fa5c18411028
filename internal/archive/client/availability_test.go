package client

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/unit"
)

// answers counts what a check from behind a line says of all the shelves.
func (h *holders) answers(upload unit.Rate, index Index) (counts map[Answer]int, took time.Duration) {
	f := &Fetcher{Endpoint: h.endpoint(h.network.Add(20*unit.Mbps, upload), true), Index: index}
	var shelves []catalogue.Shelf
	for _, it := range h.items {
		shelves = append(shelves, it.Entry.Shelves...)
	}
	began := time.Now()
	checked := f.CheckAvailability(h.t.Context(), shelves)
	counts = map[Answer]int{}
	for _, it := range h.items {
		counts[checked.Of(it)]++
	}
	return counts, time.Since(began)
}

func TestASlowUploadNeverMakesASecondOfALongShowUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 5 * 3600
		h := newHolders(t, 8, 0)
		for range seconds {
			h.add(1, 16)
		}
		if counts, took := h.answers(unit.Mbps, noGossip{h}); counts[No] > 0 || took > surveyTimeout+time.Second {
			t.Errorf("on a slow line, %d are called unavailable after %v", counts[No], took)
		}
		if counts, _ := h.answers(0, noGossip{h}); counts[Yes] != seconds {
			t.Errorf("on a fast line, only %d are confirmed", counts[Yes])
		}
	})
}

func TestOnlyTheSecondsOfALongShowWhoseHoldersAreAllDownAreUnavailable(t *testing.T) {
	for _, upload := range []unit.Rate{0, unit.Mbps} {
		synctest.Test(t, func(t *testing.T) {
			const seconds, keepers = 3600, 8
			h := newHolders(t, keepers, 0)
			for range seconds {
				h.add(1, 16)
			}
			for _, down := range h.all[:placement.FileCopies] {
				down.Cut.Store(true)
			}
			if counts, _ := h.answers(upload, noGossip{h}); counts[No] != seconds/keepers {
				t.Errorf("with an upload of %v, %d are called unavailable, and %d are", upload, counts[No], seconds/keepers)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAShelfIsAvailableAtASuccessorThatHasYetToClaimIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, placement.FileCopies+1, 0)
		h.add(1, 1000)
		for _, retired := range h.all[:placement.FileCopies] {
			retired.Cut.Store(true)
		}
		if counts, _ := h.answers(0, noClaims{noGossip{h}}); counts[Yes] != 1 {
			t.Errorf("the answers are %v", counts)
		}
		time.Sleep(time.Minute)
	})
}
