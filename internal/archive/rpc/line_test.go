package rpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

func TestSlowPeersThatFillTheLineKeepNoFastOneWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line Line
		carry := func(ctx context.Context, peer int, takes time.Duration) error {
			piece := Transfer{Peer: Contact{Key: [32]byte{byte(peer)}}, Bytes: store.PieceBytes, Rank: line.NextRank()}
			return line.Carry(ctx, piece, func() error { task.Sleep(ctx, takes); return nil })
		}
		const slowPeers = 9
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for reader := range 3 * slowPeers {
			readers.Go(func() {
				for carry(ctx, reader%slowPeers, 20*time.Second) == nil {
				}
			})
		}
		time.Sleep(time.Minute)
		for range 20 {
			time.Sleep(7 * time.Second)
			began := time.Now()
			for range 4 {
				carry(ctx, slowPeers, 10*time.Millisecond)
			}
			if took := time.Since(began); took > time.Second {
				t.Fatalf("four pieces from a fast peer took %v", took)
			}
		}
	})
}
