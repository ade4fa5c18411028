package client

import (
	"context"
	"testing"
	"testing/synctest"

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
	for heard, origin := range map[bool]func(*membership.Node){true: nil, false: failsSearches} {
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
