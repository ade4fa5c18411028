package viewer

import (
	"context"
	"net/netip"
	"time"

	"umbra/internal/net/invite"
)

// entriesWait is how long the start waits for the entry peers' names, once the origin's is known. Without them a joiner asks the origin.
const entriesWait = 200 * time.Millisecond

// lookUpEntries begins to resolve the link's entry peers.
func lookUpEntries(ctx context.Context, link invite.Link) <-chan []netip.AddrPort {
	found := make(chan []netip.AddrPort, 1)
	go func() {
		addrs, _ := invite.Resolve(ctx, link.Entries)
		found <- addrs
	}()
	return found
}

// awaitEntries returns the entry peers if they come soon, and otherwise has them given to the node when they do.
func (v *viewer) awaitEntries(found <-chan []netip.AddrPort) []netip.AddrPort {
	select {
	case addrs := <-found:
		return addrs
	case <-time.After(entriesWait):
	}
	v.Go(func(ctx context.Context) error {
		select {
		case addrs := <-found:
			v.Peer.AddEntries(addrs)
		case <-ctx.Done():
		}
		return nil
	})
	return nil
}
