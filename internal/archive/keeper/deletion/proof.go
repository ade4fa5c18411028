package deletion

import (
	"errors"

	"umbra/internal/archive/half"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/seal"
	"umbra/internal/archive/shelf"
	"umbra/internal/archive/spread"
)

// Prove answers another keeper's challenge by reading every piece of this
// keeper's copy from disk. pace is called after each piece, and may end the work.
func (g *Guard) Prove(c rpc.FullChallenge, pace func(bytes int) error) (rpc.FullProof, error) {
	store, id := g.cfg.Store, c.Shelf
	proof := rpc.FullProof{Whole: c.Half == nil || g.cfg.Holds(id), Listed: g.cfg.Listed(id)}
	if c.Half != nil && *c.Half >= half.Kinds {
		return rpc.FullProof{}, rpc.ErrRefused
	}
	if !proof.Whole {
		id = g.cfg.Halves.Resolve(half.Ref{Whole: id, Kind: *c.Half}.Alias())
	}
	if err := g.staying(id); err != nil {
		return rpc.FullProof{}, err
	}
	m, err := store.Manifest(id)
	if err != nil {
		return rpc.FullProof{}, err
	}
	add := func(data []byte) { proof.Pieces = append(proof.Pieces, shelf.Proof(c.Nonce, g.cfg.Self, data)) }
	use := func(_ int, data []byte) { add(data) }
	if proof.Whole && c.Half != nil {
		use = half.CutInOrder(m, *c.Half, add)
	}
	var buf []byte
	for piece := range m.Pieces() {
		if buf, err = store.Piece(id, piece, buf); err == nil {
			err = pace(len(buf))
		}
		if err != nil {
			return rpc.FullProof{}, err
		}
		use(piece, buf)
	}
	if err := g.Promise(id); err != nil {
		return rpc.FullProof{}, err
	}
	return proof, nil
}

// check compares a proof with every sound piece of this keeper's own copy,
// which is all that deleting it could lose. A piece that cannot be read may be
// sound, so no proof is accepted then.
func (a *Attempt) check(nonce [16]byte, from seal.Key, proof rpc.FullProof) error {
	store := a.guard.cfg.Store
	m, err := store.Manifest(a.id)
	if err != nil {
		return err
	}
	if from == a.guard.cfg.Self || len(proof.Pieces) != m.Pieces() {
		return spread.ErrProof
	}
	buf := make([]byte, shelf.PieceBytes)
	for piece, got := range proof.Pieces {
		switch data, err := store.Piece(a.id, piece, buf); {
		case errors.Is(err, shelf.ErrDamaged):
		case err != nil:
			return err
		case got != shelf.Proof(nonce, from, data):
			return spread.ErrProof
		}
	}
	return nil
}
