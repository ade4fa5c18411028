package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

// noClaims knows the last holder as a keeper that is present, and nobody who claims any shelf.
type noClaims struct{ noGossip }

func (n noClaims) Locate(_ context.Context, ids []store.ShortID, sample int) (present []*placement.Keeper, _ [][]*placement.Keeper, _ error) {
	if last := n.all[len(n.all)-1].contact; sample > 0 {
		present = append(present, &placement.Keeper{Key: last.Key, Addr: last.Addr})
	}
	return present, make([][]*placement.Keeper, len(ids)), nil
}

func TestAFileIsFoundAtASuccessorThatHasYetToClaimIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, placement.FileCopies+1, 0)
		h.add(1, 1000)
		for _, retired := range h.all[:placement.FileCopies] {
			retired.Cut.Store(true)
		}
		f, _ := h.fetcher(0)
		f.Index = noClaims{noGossip{h}}
		if fetched, failures := h.get(f, time.Minute); fetched != 1 {
			t.Errorf("the file is not fetched: %v", failures)
		}
		time.Sleep(time.Minute)
	})
}
