package client

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

// A bridge is a peer that passes requests on to holders whose kind of address, IPv4 or IPv6, this peer lacks.
// It stands among a shelf's holders as one that was guessed.

// addBridges adds bridges once no holder is left but those of the other family that have been silent, for this shelf or another.
// Those are still tried themselves.
func (s *Source) addBridges() {
	holders := s.knownHolders()
	if s.fetcher.Background || slices.ContainsFunc(holders, func(h *holder) bool {
		mayGive := !h.givenUp() && !errors.Is(h.failure, store.ErrNotHeld) && len(h.lacks) == 0 // each try revives one that answers
		return mayGive && (s.fetcher.outages.of(h.contact).began.IsZero() || len(s.fetcher.Endpoint.Bridges(h.contact)) == 0)
	}) {
		return
	}
	for _, h := range holders {
		for _, bridge := range slices.Backward(s.fetcher.Endpoint.Bridges(h.contact)) {
			i := slices.IndexFunc(s.holders, func(other *holder) bool { return other.contact == bridge && other.behind != nil })
			if i < 0 {
				i, s.holders = 0, slices.Insert(s.holders, 0, newHolder(bridge))
			}
			if b := s.holders[i]; len(b.behind) < rpc.MaxForwardedTo && !slices.Contains(b.behind, h.contact.Key) {
				b.guessed, b.behind = true, append(b.behind, h.contact.Key)
			}
		}
	}
}

func (h *holder) askForManifest(ctx context.Context, e *rpc.Endpoint, shelf store.ID) ([]byte, error) {
	if h.behind == nil {
		return rpc.Manifest.Call(ctx, e, h.contact, shelf)
	}
	return rpc.ForwardManifest.Call(ctx, e, h.contact, rpc.Forwarded{To: h.behind, Piece: rpc.PieceRef{Shelf: shelf}})
}

func (h *holder) askForPiece(ctx context.Context, e *rpc.Endpoint, ref rpc.PieceRef, use func(rpc.PieceStream) error) error {
	if h.behind == nil {
		return rpc.Get.Use(ctx, e, h.contact, ref, use)
	}
	return rpc.ForwardGet.Use(ctx, e, h.contact, rpc.Forwarded{To: h.behind, Piece: ref}, use)
}

// wayToHolder is how questions reach a holder: directly, or through the origin once that has worked.
type wayToHolder struct{ holder, origin rpc.Contact }

// askEitherWay is askHolder that turns to the origin if the holder is silent and of the other family.
// These answers cannot be verified, so no other bridge will do.
func askEitherWay[Request, Reply any](ctx context.Context, e *rpc.Endpoint, direct rpc.Method[Request, Reply], forwarded rpc.Method[rpc.Question[Request], Reply], way *wayToHolder, request Request) (Reply, error) {
	if !way.origin.Addr.IsValid() {
		reply, err := askHolder(ctx, e, direct, way.holder, request)
		bridges := e.Bridges(way.holder)
		i := slices.IndexFunc(bridges, func(c rpc.Contact) bool { return c.Key == e.Broadcast })
		if i < 0 || !errors.Is(err, rpc.ErrUnreachable) {
			return reply, err
		}
		way.origin = bridges[i]
	}
	return askHolder(ctx, e, forwarded, way.origin, rpc.Question[Request]{To: way.holder.Key, Request: request})
}
