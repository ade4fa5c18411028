package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// pullTimeout gives up on a holder that sends a piece at under 70 kbps.
	pullTimeout = 30 * time.Second
	// An unfinished upload is kept for resumeTime in case its sender comes back, or only for crowdedTime
	// if its room is needed.
	resumeTime  = time.Hour
	crowdedTime = time.Minute
	// askedScrubRate bounds the reading that strangers can cause, in bytes a second.
	askedScrubRate = 256 << 20
	// A keeper takes over a shelf that has no entry only while such shelves fill less than 1/unlistedShare of its pledge.
	unlistedShare = 8
)

// server answers the calls of other peers.
type server struct {
	*Keeper
	rereadLimit       *unit.Limiter // on the bytes that are read again because others asked
	admittingUnlisted sync.Mutex    // so that offers which come at once cannot each pass the limit on unlisted shelves
}

// serve adds the keeper's methods to its Mux.
func serve(keeper *Keeper) {
	k := &server{Keeper: keeper, rereadLimit: unit.NewLimiter(askedScrubRate, store.MaxBytes)}
	none := func(err error) (rpc.None, error) { return rpc.None{}, k.noteDisk(err) }

	rpc.Manifest.Handle(k.Mux, func(_ context.Context, from rpc.Contact, id store.ID) ([]byte, error) {
		if k.store.Has(id) {
			k.demand.count(k.Now(), id, from.Key) // a fetcher's first call
		}
		return k.store.Manifest(k.halves.Resolve(id))
	})
	rpc.TellAtSite.Handle(k.Mux, k.noteAtSite)
	rpc.Get.Handle(k.Mux, k.servePiece)
	rpc.Get.Refer(k.Mux, k.referElsewhere)
	rpc.GetForKeeper.Handle(k.Mux, k.servePiece)
	rpc.Held.Handle(k.Mux, func(_ context.Context, _ rpc.Contact, ids []store.ID) (rpc.HeldReply, error) {
		reply := rpc.HeldReply{Machine: k.Machine, Shelves: make([]bool, len(ids))}
		for i, id := range ids {
			reply.Shelves[i] = k.confirms(id)
		}
		return reply, nil
	})
	rpc.Scrub.Handle(k.Mux, func(ctx context.Context, _ rpc.Contact, id store.ID) (rpc.None, error) {
		return none(k.reread(ctx, id))
	})
	rpc.Put.Handle(k.Mux, func(_ context.Context, _ rpc.Contact, f rpc.PieceStream) (rpc.None, error) {
		return none(k.store.Receive(f.Shelf, f.Index, f.Bytes, f.Length))
	})
	rpc.Pull.Handle(k.Mux, func(ctx context.Context, from rpc.Contact, order rpc.PullRequest) (rpc.None, error) {
		return none(k.pull(ctx, from, order))
	})
	rpc.Commit.Handle(k.Mux, func(_ context.Context, _ rpc.Contact, id store.ID) (rpc.None, error) {
		defer k.pledge.Stored(k.store, id)
		return none(k.store.Commit(id))
	})
	rpc.Replicate.Handle(k.Mux, func(ctx context.Context, from rpc.Contact, request rpc.ReplicateRequest) (uint32, error) {
		count, err := k.AnswerReplicate(ctx, from, request)
		if err == nil && k.emptied() {
			err = store.ErrFull // it may have passed its catalogue on already, so nobody may count on it
		}
		return count, k.noteDisk(err)
	})
	rpc.Invite.Handle(k.Mux, k.answerInvite)
	rpc.Prove.Handle(k.Mux, k.prove)
	rpc.ProveAll.Handle(k.Mux, k.proveAll)
	rpc.PollHolder.Handle(k.Mux, k.answerPoll)
	rpc.RefreshRecord.Handle(k.Mux, k.refreshRecord)
	rpc.ReportShutOut.Handle(k.Mux, k.takeShutOut)
	rpc.AskProven.Handle(k.Mux, k.answerProven)
	rpc.Begin.Handle(k.Mux, k.begin)
	rpc.MakeHalf.Handle(k.Mux, func(ctx context.Context, from rpc.Contact, ref store.HalfRef) (rpc.None, error) {
		return none(k.keepHalf(ctx, from, ref))
	})
	rpc.Restore.Handle(k.Mux, func(ctx context.Context, from rpc.Contact, id store.ID) (rpc.None, error) {
		return none(k.answerRestore(ctx, from, id))
	})
	rpc.Acknowledge.Handle(k.Mux, k.acknowledge)
	rpc.Vouch.Handle(k.Mux, k.vouch)
	rpc.KeepChunk.Handle(k.Mux, k.keepChunk)
	rpc.Summon.Handle(k.Mux, k.answerSummon)
	rpc.HoldChunk.Handle(k.Mux, k.holdChunk)
	rpc.PassChunk.Handle(k.Mux, k.takeChunk)
	rpc.ListRecent.Handle(k.Mux, k.listRecent)
	rpc.GetRecent.Handle(k.Mux, k.getRecent)
}

func (k *server) servePiece(_ context.Context, _ rpc.Contact, ref rpc.PieceRef) (rpc.PieceStream, error) {
	piece, err := k.store.Serve(ref.Shelf, ref.Index)
	if err != nil {
		return rpc.PieceStream{}, err
	}
	k.served.Add(piece.Size())
	return rpc.PieceStream{PieceRef: ref, Length: int(piece.Size()), Bytes: k.pledge.Serving(piece)}, nil
}

// reread checks a whole shelf because another peer asked.
func (k *server) reread(ctx context.Context, id store.ID) error {
	return errors.Join(k.store.Scrub(id, func(bytes int) bool { return task.Pace(ctx, k.rereadLimit, bytes) == nil }), ctx.Err())
}

func (k *server) read(ref rpc.PieceRef) (rpc.Piece, error) {
	return rpc.ReadPiece(ref, func(buf []byte) ([]byte, error) { return k.store.Piece(ref.Shelf, ref.Index, buf) })
}

// prove answers an audit of one piece, for a copy that is durable and is not
// being given up. No deletion rests on this answer: that needs proveAll.
func (k *server) prove(_ context.Context, _ rpc.Contact, challenge rpc.Challenge) (proof [32]byte, err error) {
	if k.guard.Leaving(challenge.Piece.Shelf) {
		return proof, rpc.ErrBusy
	}
	p, err := k.read(challenge.Piece)
	defer p.Release()
	if errors.Is(err, store.ErrBusy) {
		return proof, rpc.ErrBusy // out of descriptors, which says nothing of the copy
	}
	// A held shelf that lacks the piece is the empty one, whose proof is of nothing.
	if err != nil && !errors.Is(err, store.ErrNotHeld) || !k.store.Has(challenge.Piece.Shelf) {
		k.publish(true) // the auditor will check that the record no longer claims the shelf
		if slices.Contains(k.store.Unreadable(), challenge.Piece.Shelf) {
			return proof, store.ErrDisk // the copy may well be intact
		}
		return proof, store.ErrNotHeld
	}
	return store.Proof(challenge.Nonce, k.Self, p.Data), nil
}

// authorised returns an error unless the caller is the origin or a station with a valid grant.
func (k *server) authorised(from rpc.Contact, grant catalogue.Grant) (err error) {
	if from.Key != k.Endpoint.Broadcast {
		_, err = k.Catalogue.Admit(grant, from.Key)
	}
	return err
}

// takesFromKeeper returns an error if another keeper may not put a copy of this shelf here. Anybody can be
// a keeper, so the number of copies is limited, and so is the room for shelves that have no entry.
func (k *server) takesFromKeeper(m store.Manifest) error {
	id := m.ID()
	_, entry := k.Catalogue.Find(id)
	if entry == nil {
		if store.ResemblesHalf(m.Size()) {
			// After a restart it would be served as a half, though nobody has checked its bytes.
			return fmt.Errorf("%w: a shelf of a half's size needs an entry", rpc.ErrRefused)
		}
		used, _ := k.store.Usage()
		begun := k.store.Arriving(id) || k.store.Size(id) > 0
		if !begun && used-k.listedBytes.Load() >= k.pledge.Quota.Load()/unlistedShare {
			return store.ErrFull
		}
		return nil
	}
	_, holders := k.View([]store.ShortID{id.Short()})
	if policy := k.Policy(entry.Telescope == catalogue.Stream); policy.Judge(holders[0]).Present > policy.Copies+placement.Quorum && !k.demand.isInvited(k.Now(), id) {
		return fmt.Errorf("%w: the shelf has copies enough", rpc.ErrRefused)
	}
	return nil
}

func (k *server) begin(ctx context.Context, from rpc.Contact, offer rpc.BeginRequest) ([]bool, error) {
	m, err := store.ParseManifest(offer.Manifest)
	if err != nil {
		return nil, err
	}
	id := m.ID()
	why := k.authorised(from, offer.Grant)
	if why != nil {
		if k.Roster.Record(from.Key) == nil {
			return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, why)
		}
		if !k.listed(id) && k.store.Size(id) == 0 {
			if !k.store.Arriving(id) && !k.warranted(id, offer.Warrant) && !k.heldByQuorum(ctx, id) {
				return nil, fmt.Errorf("%w: nothing shows that the origin or a station sent this shelf", rpc.ErrRefused)
			}
			task.Lock(ctx, &k.admittingUnlisted)
			defer k.admittingUnlisted.Unlock()
		}
		if err := k.takesFromKeeper(m); err != nil {
			return nil, err
		}
		k.Hint(from.Key, id) // so that this keeper's poll of the holders includes the one that is repairing
	}
	// A copy that is already here is verified again before it is acknowledged again.
	if k.store.Has(id) && k.reread(ctx, id) == nil && !k.guard.Leaving(id) {
		return k.store.Begin(m)
	}
	if err := k.accepting(); err != nil || k.guard.Leaving(id) {
		return nil, store.ErrFull
	}
	have, err := k.store.Begin(m)
	if errors.Is(err, store.ErrFull) || errors.Is(err, store.ErrBusy) {
		k.store.Sweep(crowdedTime)
		have, err = k.store.Begin(m)
	}
	if errors.Is(err, store.ErrFull) && (why == nil || k.belowQuorumWithout(ctx, from.Key, id)) {
		have, err = k.beginInPlaceOfExtras(ctx, from, m)
	}
	k.guard.NoteUpload(id)
	k.noteUploader(id, from)
	if err == nil && !k.listed(id) && k.warranted(id, offer.Warrant) {
		k.warrants.add(id, offer.Warrant)
	}
	if err == nil && k.store.Size(id) != 0 {
		k.reuseSoundPieces(id, have)
	}
	return have, k.noteDisk(err)
}

// reuseSoundPieces starts a replacement with what is sound in the damaged copy, so that only the rest is sent.
func (k *server) reuseSoundPieces(id store.ID, have []bool) {
	for piece := range have {
		if !have[piece] {
			data, err := k.store.Piece(id, piece, nil)
			have[piece] = err == nil && k.store.Put(id, piece, data) == nil
		}
	}
}

func (k *server) pull(ctx context.Context, from rpc.Contact, order rpc.PullRequest) error {
	ref := order.Piece
	if !k.store.Lacks(ref.Shelf, ref.Index) {
		return k.store.Put(ref.Shelf, ref.Index, nil) // succeeds if the piece is here
	}
	// Only a station may name an address that no keeper's record gives.
	if rec := k.Roster.Record(order.From.Key); (rec == nil || rec.Addr != order.From.Addr) && k.authorised(from, order.Grant) != nil {
		return rpc.ErrSource
	}
	ctx, cancel := task.WithTimeout(ctx, pullTimeout)
	defer cancel()
	var stored error
	err := rpc.GetForKeeper.Use(ctx, k.Endpoint, order.From, ref, func(f rpc.PieceStream) error {
		stored = k.store.Receive(ref.Shelf, ref.Index, f.Bytes, f.Length)
		return stored
	})
	if err == nil || errors.Is(stored, store.ErrDisk) || errors.Is(stored, store.ErrNotHeld) {
		return stored
	}
	return rpc.ErrSource
}

func (k *server) acknowledge(_ context.Context, _ rpc.Contact, ids []store.ID) (acks []rpc.Ack, err error) {
	if len(ids) > rpc.MaxShelves || k.Catalogue.HasClosing() {
		return nil, rpc.ErrRefused
	}
	for _, id := range ids {
		if k.noteDisk(k.guard.Acknowledge(id)) == nil {
			acks = append(acks, k.Endpoint.Ack(id, k.Machine))
		}
	}
	return acks, nil
}
