package membership

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// originForwardedPerSec bounds the bytes that the origin passes on, for all callers together: half of what one viewer takes.
const originForwardedPerSec = 128 << 10

// serveForwarding passes requests on to keepers whose address is of another family than the caller's.
func (n *server) serveForwarding() {
	var limit *unit.Limiter
	if n.IsOrigin() {
		limit = unit.NewLimiter(originForwardedPerSec, 2*store.PieceBytes)
	}
	// The bytes are paid for before they are fetched, so that callers who hang up cannot fill the origin's downlink.
	paid := func(ctx context.Context, most int, fetch func() (bytes int, err error)) error {
		if err := task.Pace(ctx, limit, most); err != nil {
			return err
		}
		bytes, err := fetch()
		if err == nil && limit != nil {
			limit.Refund(max(most-bytes, 0))
		}
		return err
	}
	passOn(n, rpc.ForwardHeld, rpc.Held, func(ctx context.Context, ids []store.ID) error {
		return task.Pace(ctx, limit, questionBytes+len(ids)*len(store.ID{}))
	})
	passOn(n, rpc.ForwardScrub, rpc.Scrub, func(ctx context.Context, _ store.ID) error { return task.Pace(ctx, limit, questionBytes) })
	rpc.ForwardManifest.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, request rpc.Forwarded) (manifest []byte, err error) {
		err = n.forward(ctx, from, request, func(keeper rpc.Contact) error {
			return paid(ctx, store.MaxManifestBytes, func() (_ int, err error) {
				manifest, err = rpc.Manifest.Call(ctx, n.Endpoint, keeper, request.Piece.Shelf)
				return len(manifest), err
			})
		})
		return manifest, err
	})
	rpc.ForwardGet.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, request rpc.Forwarded) (rpc.PieceStream, error) {
		var piece rpc.Piece
		whole := rpc.PieceRef{Shelf: request.Piece.Shelf, Index: request.Piece.Index}
		err := n.forward(ctx, from, request, func(keeper rpc.Contact) error {
			return paid(ctx, store.PieceBytes, func() (int, error) {
				err := rpc.Get.Use(ctx, n.Endpoint, keeper, whole, func(f rpc.PieceStream) (err error) {
					piece, err = f.Whole()
					return err
				})
				return len(piece.Data), err
			})
		})
		piece.PieceRef = request.Piece
		return piece.Stream(), err
	})
}

// forward tries a call at each keeper that a request names, if it is present and of another family than the caller.
func (n *server) forward(ctx context.Context, from rpc.Contact, request rpc.Forwarded, call func(keeper rpc.Contact) error) error {
	var connected, others []rpc.Contact
	present, _ := n.View(nil)
	for _, k := range present {
		switch to := rpc.To(k); {
		case rpc.SameFamily(k.Addr, from.Addr), !slices.Contains(request.To, k.Key):
		case n.Endpoint.Connected(to):
			connected = append(connected, to)
		default:
			others = append(others, to)
		}
	}
	failure := store.ErrNotHeld
	for _, keeper := range append(connected, others...) {
		switch err := call(keeper); {
		case err == nil, ctx.Err() != nil:
			return err
		case errors.Is(err, rpc.ErrBusy):
			failure = rpc.ErrBusy
		case errors.Is(err, store.ErrDamaged) && failure != rpc.ErrBusy:
			failure = store.ErrDamaged // so that the caller still asks for the other pieces
		}
	}
	return failure
}

// questionBytes is about what a question costs to pass on, if it needs a new connection.
const questionBytes = 4 << 10

// passOn answers a question by putting it to the keeper that it names, once pay has let it.
func passOn[Request, Reply any](n *server, question rpc.Method[rpc.Question[Request], Reply], direct rpc.Method[Request, Reply], pay func(context.Context, Request) error) {
	question.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, q rpc.Question[Request]) (reply Reply, err error) {
		err = n.forward(ctx, from, rpc.Forwarded{To: []identity.Key{q.To}}, func(keeper rpc.Contact) (err error) {
			if err = pay(ctx, q.Request); err == nil {
				reply, err = direct.Call(ctx, n.Endpoint, keeper, q.Request)
			}
			return err
		})
		return reply, err
	})
}
