package upload

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// ErrProof says that a keeper cannot show a piece of a shelf that it says it holds.
var ErrProof = errors.New("the keeper does not have what it acknowledged")

// SourceError says that the uploader's own copy could not be read, or no longer matches its hash.
type SourceError struct{ error }

func (e SourceError) Unwrap() error { return e.error }

// PieceSource gives a piece from the caller's own copy of a shelf, in buf if it likes.
type PieceSource func(piece int, buf []byte) ([]byte, error)

// BytesSource reads from a shelf in memory.
func BytesSource(data []byte) PieceSource {
	return func(piece int, _ []byte) ([]byte, error) {
		return data[piece*store.PieceBytes : min((piece+1)*store.PieceBytes, len(data))], nil
	}
}

func (read PieceSource) piece(id store.ID, piece int) (rpc.Piece, error) {
	p, err := rpc.ReadPiece(rpc.PieceRef{Shelf: id, Index: piece}, func(buf []byte) ([]byte, error) { return read(piece, buf) })
	if err != nil {
		return p, SourceError{err}
	}
	return p, nil
}

// Audit has a keeper prove that it holds a random piece of a shelf. It fails with ErrProof only for a lie: the
// keeper gave no proof, still said that it held the shelf, and gave none again. One whose drive was pulled, or
// that restarted on an old disk, admits that the shelf is gone. Then the error is store.ErrNotHeld.
func Audit(ctx context.Context, endpoint *rpc.Endpoint, keeper rpc.Contact, m store.Manifest, read PieceSource) error {
	if err := challenge(ctx, endpoint, keeper, m, read); err != ErrProof {
		return err
	}
	held, err := rpc.Held.Call(ctx, endpoint, keeper, []store.ID{m.ID()})
	if err != nil {
		return err
	}
	if !slices.Contains(held.Shelves, true) {
		return store.ErrNotHeld
	}
	return challenge(ctx, endpoint, keeper, m, read)
}

// challenge fails with ErrProof if the keeper answers, but not with the proof.
func challenge(ctx context.Context, endpoint *rpc.Endpoint, keeper rpc.Contact, m store.Manifest, read PieceSource) error {
	challenge := rpc.Challenge{Piece: rpc.PieceRef{Shelf: m.ID()}}
	rand.Read(challenge.Nonce[:]) // no decision depends on the value, so the simulator stays deterministic
	want := store.Proof(challenge.Nonce, keeper.Key, nil)
	if m.Pieces() > 0 {
		p, err := read.piece(m.ID(), task.Rand(ctx).IntN(m.Pieces()))
		if err != nil {
			return err
		}
		if err := m.Check(p.Index, p.Data); err != nil {
			return SourceError{err}
		}
		challenge.Piece, want = p.PieceRef, store.Proof(challenge.Nonce, keeper.Key, p.Data)
		p.Release()
	}
	proof, err := rpc.Prove.Call(ctx, endpoint, keeper, challenge)
	if err == nil && proof != want || errors.Is(err, store.ErrNotHeld) {
		return ErrProof
	}
	return err
}
