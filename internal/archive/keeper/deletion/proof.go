package deletion

import (
	"errors"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/net/identity"
)

// Prove answers another keeper's challenge by reading every piece of this
// keeper's copy from disk. pace is called after each piece, and may end the work.
func (g *Guard) Prove(c rpc.FullChallenge, pace func(bytes int) error) (rpc.FullProof, error) {
	shelves, id := g.cfg.Store, c.Shelf
	proof := rpc.FullProof{Whole: c.Half == nil || g.cfg.Holds(id), Listed: g.cfg.Listed(id)}
	if c.Half != nil && *c.Half >= store.HalfKinds {
		return rpc.FullProof{}, rpc.ErrRefused
	}
	if !proof.Whole {
		id = g.cfg.Halves.Resolve(store.HalfRef{Whole: id, Kind: *c.Half}.Alias())
	}
	if err := g.staying(id); err != nil {
		return rpc.FullProof{}, err
	}
	m, err := shelves.Manifest(id)
	if err != nil {
		return rpc.FullProof{}, err
	}
	add := func(data []byte) { proof.Pieces = append(proof.Pieces, store.Proof(c.Nonce, g.cfg.Self, data)) }
	use := func(_ int, data []byte) { add(data) }
	if proof.Whole && c.Half != nil {
		use = store.CutHalfInOrder(m, *c.Half, add)
	}
	var buf []byte
	for piece := range m.Pieces() {
		if buf, err = shelves.Piece(id, piece, buf); err == nil {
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
func (a *Attempt) check(nonce [16]byte, from identity.Key, proof rpc.FullProof) error {
	shelves := a.guard.cfg.Store
	m, err := shelves.Manifest(a.id)
	if err != nil {
		return err
	}
	if from == a.guard.cfg.Self || len(proof.Pieces) != m.Pieces() {
		return upload.ErrProof
	}
	buf := make([]byte, store.PieceBytes)
	for piece, got := range proof.Pieces {
		switch data, err := shelves.Piece(a.id, piece, buf); {
		case errors.Is(err, store.ErrDamaged):
		case err != nil:
			return err
		case got != store.Proof(nonce, from, data):
			return upload.ErrProof
		}
	}
	return nil
}
