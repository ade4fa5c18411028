package archive_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
)

func (s *swarm) gossipThatItWasJustHeard(keeper *host) {
	key := identity.KeyOf(keeper.cfg.Key)
	heardJustNow := binary.BigEndian.AppendUint32(slices.Concat(key[:8], make([]byte, 4)), 1)
	_, err := rpc.Gossip.Call(s.t.Context(), s.reader().Endpoint, rpc.Contact{Addr: s.origin.addr.AddrPort()}, rpc.GossipRequest{Digest: heardJustNow})
	must(s.t, err)
}

// A request may wait for seconds in a handshake or a queue. Its receiver then takes a keeper that has gone meanwhile for one that was just heard.
func TestRevokeIsNotSureAfterAMoveOnGossipThatCameLate(t *testing.T) {
	s := newSwarm(t, 4)
	s.addFrame(1000)
	s.keepers[0].stop()
	s.moveOrigin()
	time.Sleep(3 * tick)
	s.gossipThatItWasJustHeard(s.keepers[0])
	wantUnsure(t, s.revokeOnThreeKeepers(), "has moved")
}

// The first keeper has gone before the others came, so it would name none of them to a snapshot.
func TestRevokeIsNotSureOnLateGossipOfAKeeperThatKnowsNoneOfThoseTold(t *testing.T) {
	t.Parallel()
	for _, restart := range []string{"no restart", "restart before the gossip", "restart after it"} {
		t.Run(restart, func(t *testing.T) {
			s := newSwarm(t, 1)
			restartIf := func(when string) {
				if restart == when {
					s.origin.stop()
					s.origin.start()
					s.awaitAdmin(s.origin)
				}
			}
			s.authority()
			gone := s.keepers[0]
			gone.stop()
			s.addThreeKeepers()
			restartIf("restart before the gossip")
			s.await("it is gone", func() bool { return s.origin.origin.Status().Keepers == 3 })
			time.Sleep(3 * tick)
			s.gossipThatItWasJustHeard(gone)
			restartIf("restart after it")
			wantUnsure(t, s.revokeOnThreeKeepers(), "snapshot")
		})
	}
}

func TestRevokeIsSureAfterARestartWithOneKeeperOffThatKnewTheOthers(t *testing.T) {
	s := newSwarm(t, 1)
	s.authority()
	s.addThreeKeepers()
	time.Sleep(2*time.Second + 3*tick) // the roster's file is dated in whole seconds
	s.origin.stop()
	s.keepers[0].stop()
	s.origin.start()
	must(t, s.revokeOnThreeKeepers())
}
