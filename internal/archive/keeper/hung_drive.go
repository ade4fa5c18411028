package keeper

import (
	"context"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
)

// hung reports whether the drive has stopped taking writes without saying so.
func (k *Keeper) hung() bool { return k.drive.Answering(disk.Writing).Err() != nil }

// failWhileHung has the calls that would wait for a drive which hangs fail at once, so that their callers turn to others.
// Those that only fetch are still tried: what they ask for may be readable, and nowhere else.
func (k *Keeper) failWhileHung() {
	if k.drive == nil {
		return
	}
	answering := func(use disk.Use) func() context.Context {
		return func() context.Context { return k.drive.Answering(use) }
	}
	k.Mux.NeedDisk(answering(disk.Reading), rpc.Held, rpc.Scrub, rpc.Prove, rpc.ProveAll, rpc.PollHolder)
	k.Mux.NeedDisk(answering(disk.Writing), rpc.Begin, rpc.Put, rpc.Pull, rpc.Commit, rpc.Replicate,
		rpc.Acknowledge, rpc.Vouch, rpc.KeepChunk, rpc.HoldChunk, rpc.PassChunk, rpc.MakeHalf, rpc.Restore, rpc.Invite)
}
