package keeper

import (
	"context"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
)

// The live stream costs a volunteer about 1 GB an hour. A keeper that nobody watches on takes it only while
// the origin asks it for chunks, or has summoned it, and only as far as its owner's limits allow.

// NeedTicks is how long one call of the origin keeps a keeper on the stream.
const NeedTicks = 15

// StreamLimit says for what the owner's limits let a keeper take the live stream.
type StreamLimit int32

const (
	StreamAllowed StreamLimit = iota
	// StreamForQuorum allows it only while fewer than three other hosts get it. The keeper would
	// be sent every chunk anyway then, and would have to pass much of it on.
	StreamForQuorum
	StreamForbidden
)

// Limits are what the owner's settings mean for the keeper at present.
type Limits struct {
	Stream StreamLimit
	// Resting says that the process has left the tree.
	Resting bool
	// NoNewCopies is set when the month's traffic is nearly used up, and Off when all of it is.
	NoNewCopies, Off bool
}

// SetLimits never blocks.
func (p *Pledge) SetLimits(l Limits) { p.limits.Store(&l) }

// Limits are none until SetLimits.
func (p *Pledge) Limits() (l Limits) {
	if set := p.limits.Load(); set != nil {
		return *set
	}
	return l
}

// streamNeed has the node times until which the origin's calls hold.
type streamNeed struct {
	asked, urgent atomic.Int64
	unannounced   atomic.Bool // it was summoned, and has yet to say that the stream arrives
}

func (k *Keeper) noteAsked() { k.need.asked.Store(int64(k.Now() + NeedTicks*k.Tick)) }

// NeedsStream reports whether the archive wants the live stream here, and the limits allow that.
func (k *Keeper) NeedsStream() bool {
	now := k.Now()
	asked := now < time.Duration(k.need.asked.Load())
	switch k.pledge.Limits().Stream {
	case StreamAllowed:
		return asked
	case StreamForQuorum:
		return now < time.Duration(k.need.urgent.Load()) || asked && k.othersViewing() < placement.Quorum
	}
	return false
}

func (k *Keeper) othersViewing() int {
	present, _ := k.View(nil)
	viewing := placement.Only(present, func(other *placement.Keeper) bool { return other.Key != k.Self && placement.TakesChunks(other) })
	return placement.CountHosts(viewing, placement.Quorum)
}

func (k *server) answerSummon(_ context.Context, _ rpc.Contact, summons rpc.Summons) (willing bool, _ error) {
	if limit := k.pledge.Limits().Stream; limit == StreamForbidden || limit == StreamForQuorum && !summons.Urgent {
		return false, nil
	}
	if k.noteAsked(); summons.Urgent {
		k.need.urgent.Store(k.need.asked.Load())
	}
	k.need.unannounced.Store(true)
	return true, nil
}

// viewing reports whether chunks come from the tree.
func (k *Keeper) viewing() bool {
	return !k.pledge.Limits().Resting && k.pledge.chunks.receiving(k.Env.Now(), k.Now())
}
