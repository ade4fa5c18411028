package rpc

import "context"

// AnyMethod is a Method, whatever its request and reply.
type AnyMethod interface{ number() byte }

func (m Method[Request, Reply]) number() byte { return m.id }

// NeedDisk makes calls of some methods depend on a disk. While the context that answering returns has ended, they fail
// with store.ErrDisk. Those in hand when it ends are broken off. It must be called after Handle.
func (mux *Mux) NeedDisk(answering func() context.Context, methods ...AnyMethod) {
	for _, m := range methods {
		r := mux.routes[m.number()]
		r.disk = answering
		mux.routes[m.number()] = r
	}
}
