package keeper

import (
	"context"
	"errors"
	"slices"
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
	from  rpc.Contact
	bytes int64
	made  chan bool // gets whether they are
}

// belowQuorumWithout reports whether too few hosts will keep a listed shelf, leaving out a keeper that may be handing it over.
// Others may be handing it over too, and those refuse an audit.
func (k *Keeper) belowQuorumWithout(ctx context.Context, sender identity.Key, id store.ID) bool {
	if !k.listed(id) {
		return false
	}
	ctx, cancel := task.WithTimeout(ctx, pollTimeout)
	defer cancel()
	others := placement.Only(k.otherHolders(id), func(other *placement.Keeper) bool { return other.Key != sender })
	staying := checkUntilEnough(ctx, others, placement.Quorum, func(other *placement.Keeper) error {
		if _, err := rpc.Prove.Call(ctx, k.Endpoint, rpc.To(other), rpc.Challenge{Piece: rpc.PieceRef{Shelf: id}}); errors.Is(err, rpc.ErrBusy) {
			return err
		}
		return nil
	})
	return len(placement.Apart(staying)) < placement.Quorum
}

// noteUploader remembers who has sent a shelf that no entry lists yet.
func (k *Keeper) noteUploader(id store.ID, from rpc.Contact) {
	if !k.listed(id) {
		k.uploaders.Store(id, from)
	}
}

func (k *Keeper) forgetUploaders() {
	for id := range k.uploaders.Range {
		if id := id.(store.ID); k.listed(id) || k.store.Size(id) == 0 && !k.store.Arriving(id) {
			k.uploaders.Delete(id)
		}
	}
}

// abandoned returns the uploads that no entry lists, though they came long enough ago, and last those that were acknowledged. It leaves out
// those of the program that wants the room, so that a file which is too large does not push out its own beginning.
func (k *repairer) abandoned(input placement.RepairInput, asker rpc.Contact) (found []placement.HeldShelf) {
	now, pace := k.Now(), k.pace()
	var acknowledged []placement.HeldShelf
	k.withQueue(func(queue *placement.RepairQueue) {
		for _, held := range input.Sound {
			switch from, _ := k.uploaders.Load(held.ID); {
			case held.Listed || from == asker || !queue.MayEvict(now, pace, held.ID):
			case held.Unacknowledged:
				found = append(found, held)
			case !held.Waiting:
				acknowledged = append(acknowledged, held)
			}
		}
	})
	return append(found, acknowledged...)
}

// beginInPlaceOfExtras is store.Begin for a keeper that must make room first.
func (k *Keeper) beginInPlaceOfExtras(ctx context.Context, from rpc.Contact, m store.Manifest) ([]bool, error) {
	ctx, cancel := task.WithTimeout(ctx, roomWait)
	defer cancel()
	for {
		request := roomRequest{from, store.FileBytes(m.Size()), make(chan bool, 1)}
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
		task.Send(ctx, request.made, k.dropExtras(ctx, request.from, request.bytes))
	}
}

// dropExtras gives up extra copies, and then abandoned uploads, until so many bytes are free. It stops as soon as the rest would not be enough.
func (k *repairer) dropExtras(ctx context.Context, asker rpc.Contact, bytes int64) bool {
	missing := func() int64 {
		used, free := k.store.Usage()
		return max(bytes-free, bytes+used-k.shelfLimit())
	}
	input := k.repairInput()
	extras, left := slices.Concat(input.Extras(), k.abandoned(input, asker)), int64(0)
	for _, held := range extras {
		left += held.Bytes
	}
	for _, held := range extras {
		if missing() <= 0 || missing() > left || ctx.Err() != nil {
			break
		}
		if held.Listed || held.Unacknowledged {
			k.makeRoom(ctx, held.ID)
		} else if !k.forget(ctx, held.ID) {
			break // no list is current, so the rest must stay too
		}
		left -= held.Bytes
	}
	return missing() <= 0
}
