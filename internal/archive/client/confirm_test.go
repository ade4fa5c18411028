package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
)

func TestAnOriginThatOnlyGreetsStandsBehindNoList(t *testing.T) {
	failsSearches := func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(context.Context, rpc.Contact, rpc.SearchRequest) (rpc.SearchReply, error) {
			return rpc.SearchReply{}, rpc.ErrRefused
		})
	}
	says := func(reply rpc.ConfirmReply) func(*membership.Node) {
		return func(n *membership.Node) {
			rpc.Confirm.Handle(n.Mux, func(context.Context, rpc.Contact, time.Duration) (rpc.ConfirmReply, error) { return reply, nil })
		}
	}
	for i, origin := range []func(*membership.Node){says(rpc.ConfirmReply{}), says(rpc.ConfirmReply{Uninformed: true}), failsSearches} {
		heard := i == 0
		synctest.Test(t, func(t *testing.T) {
			l := newLibrarians(t)
			l.signed = l.signed[:3]
			l.addKeeper(2, nil)
			l.open(l.origin, l.key, 3, origin)
			reader := l.reader()
			if !reader.OriginMayConfirm(t.Context()) {
				t.Fatal("the origin was not found")
			}
			items, _ := List(t.Context(), reader, catalogue.Filter{})
			if reader.HeardOrigins() != heard || heard && len(items) != 3 {
				t.Errorf("with %d of 3 files, the reader says that it has heard the origin: %v", len(items), reader.HeardOrigins())
			}
		})
	}
}
