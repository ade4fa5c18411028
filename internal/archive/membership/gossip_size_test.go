package membership

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
)

func TestGossipDoesNotRepeatARecordThatThePartnerHas(t *testing.T) {
	large, own := startKeeper(t, 1)
	shelves := make([]store.ShortID, 30_000)
	for i := range shelves {
		shelves[i] = store.ShortID(i)
	}
	large.Publish(SignRecord(keyOf(1), identity.KeyOf(originKey), 2, placement.Keeper{Addr: own.Addr, Open: true}, shelves))
	var sent atomic.Int64
	_, partner := startKeeper(t, 2, func(n *Node) {
		rpc.Gossip.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, request rpc.GossipRequest) (rpc.GossipReply, error) {
			sent.Store(int64(len(request.Record)))
			return (&server{Node: n}).answerGossip(ctx, from, request)
		})
	})
	for range 3 {
		must(t, large.Gossip.Exchange(t.Context(), partner))
	}
	var seen error
	if sent.Load() > 2000 {
		seen = fmt.Errorf("the third exchange has %d bytes of a record that has not changed", sent.Load())
	}
	knownbug.Open(t, "An idle keeper with tens of thousands of shelves can fill a slow line with gossip.", seen)
}
