package archive_test

import (
	"bytes"
	"context"
	"testing"

	"umbra/internal/archive/rpc"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
)

// A gateway gives up sooner than a dead origin can count as unreachable.
func TestABridgesSecondComesFromTheBackupWithNoWaitForTheDeadOrigin(t *testing.T) {
	s := newSwarm(t, 0)
	lent := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 2, Time: 1e18}, [][]byte{noise(1000)})
	backup := s.newHost("backup")
	backup.cfg.Key, backup.cfg.Fresh, backup.cfg.Standby, backup.bridged = s.origin.cfg.Key, false, true, lent
	backup.start()
	s.awaitAdmin(backup)
	s.origin.stop()
	backup.origin.SetActing(true)
	s.link.Origins = append(s.link.Origins, invite.AddressOf(backup.addr.AddrPort()))
	gateway := s.addKeeper(func(h *host) { h.cfg.KeepBytes = 0 })

	ctx, cancel := context.WithTimeout(t.Context(), rpc.HandshakeTimeout*9/10)
	defer cancel()
	got, err := gateway.peer.BridgedAfter(ctx, lent.Seq-1)
	if must(t, err); !bytes.Equal(got.Bytes(), lent.Bytes()) {
		t.Error("it got other bytes")
	}
}
