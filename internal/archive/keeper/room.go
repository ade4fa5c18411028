package keeper

import (
	"context"
	"errors"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// A shelf's first three copies matter more than another's fourth. So a full keeper
// that is offered such a copy gives up as many extra ones as it takes.

const (
	// roomWait is how long an offer waits for room. The work goes on after that, and the sender is told to come back.
	roomWait = 4 * time.Second
	// maxRoomRequests wait their turn: one for each offer that is answered at once.
	maxRoomRequests = 8
)

// roomRequest asks for so many bytes to be free.
type roomRequest struct {
	bytes int64
	made  chan bool // gets whether they are
}

// belowQuorumWithout reports whether a listed shelf is on too few hosts, leaving out a keeper that may be handing it over.
func (k *Keeper) belowQuorumWithout(sender identity.Key, id store.ID) bool {
	others := placement.Only(k.otherHolders(id), func(other *placement.Keeper) bool { return other.Key != sender })
	return k.listed(id) && len(placement.Distinct(others)) < placement.Quorum
}

// beginInPlaceOfExtras is store.Begin for a keeper that must make room first.
func (k *Keeper) beginInPlaceOfExtras(ctx context.Context, m store.Manifest) ([]bool, error) {
	ctx, cancel := task.WithTimeout(ctx, roomWait)
	defer cancel()
	for {
		request := roomRequest{store.FileBytes(m.Size()), make(chan bool, 1)}
		if !task.Send(ctx, k.roomWanted, request) {
			return nil, rpc.ErrBusy
		}
		if made, answered := task.Recv(ctx, request.made); !answered {
			return nil, rpc.ErrBusy
		} else if !made {
			return nil, store.ErrFull
		}
		// Another offer may have taken the room meanwhile.
		if have, err := k.store.Begin(m); !errors.Is(err, store.ErrFull) {
			return have, err
		}
	}
}

func (k *repairer) answerRoomRequests(ctx context.Context) {
	for {
		request, ok := task.Recv(ctx, k.roomWanted)
		if !ok {
			return
		}
		task.Send(ctx, request.made, k.dropExtras(ctx, request.bytes))
	}
}

// dropExtras gives up extra copies until so many bytes are free. It stops as soon as the rest would not be enough.
func (k *repairer) dropExtras(ctx context.Context, bytes int64) bool {
	missing := func() int64 {
		used, free := k.store.Usage()
		return max(bytes-free, bytes+used-k.shelfLimit())
	}
	extras, left := k.repairInput().Extras(), int64(0)
	for _, held := range extras {
		left += held.Bytes
	}
	for _, held := range extras {
		if missing() <= 0 || missing() > left || ctx.Err() != nil {
			break
		}
		k.makeRoom(ctx, held.ID)
		left -= held.Bytes
	}
	return missing() <= 0
}
