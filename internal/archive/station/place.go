package station

import (
	"context"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

// maxPlacesTried is how often one try at an origin takes a new place.
const maxPlacesTried = 3

// places has the latest place that each run of the origin has given this station. A run may have signed an entry there without
// the station hearing so. Every later entry follows those places, so that such an entry never rivals its own correction.
// The zero value is ready for concurrent use.
type places struct {
	mu    sync.Mutex
	taken catalogue.Entry // only its Follows
}

// register has one origin archive an entry. call sends that origin a request, and placed, if set, takes each place.
func (p *places) register(ctx context.Context, grant catalogue.Grant, e catalogue.Entry, placed func(catalogue.Stamp), call func(context.Context, rpc.RegisterRequest) (rpc.RegisterReply, error)) (rpc.RegisterReply, error) {
	e.Follows = slices.Clone(e.Follows)
	p.mu.Lock()
	for _, place := range p.taken.Follows {
		e.Follow(place)
	}
	p.mu.Unlock()
	reply, err := call(ctx, rpc.RegisterRequest{Grant: grant, Entry: catalogue.Entry{Telescope: e.Telescope, Added: e.Added, Follows: e.Follows}})
	for try := 0; err == nil && reply.Place != (catalogue.Stamp{}); try++ {
		if try == maxPlacesTried {
			return rpc.RegisterReply{}, rpc.ErrBusy
		}
		p.mu.Lock()
		p.taken.Follow(reply.Place)
		p.mu.Unlock()
		if placed != nil {
			placed(reply.Place)
		}
		reply, err = call(ctx, rpc.RegisterRequest{Grant: grant, Entry: e, Place: reply.Place})
	}
	return reply, err
}
