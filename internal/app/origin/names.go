package origin

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/tree/failover"
)

// An origin looks the link's names up every lookUpEvery, since either origin may have moved. It does so every seekEvery while the other does not answer.
const lookUpEvery, seekEvery = time.Minute, 5 * time.Second

// linkAddrs returns the link's origins, as they last resolved.
func (o *origin) linkAddrs() []netip.AddrPort { return *o.resolved.Load() }

// followNames keeps linkAddrs up to date, if the link may name two origins.
func (o *origin) followNames(ctx context.Context) error {
	for last := time.Now(); (len(o.Link.Origins) > 1 || o.cfg.Backup != nil) && wait.For(ctx, seekEvery); {
		if pair := o.Peer.Status().Origin.Pair; pair != nil && pair.Other != nil && pair.Other.Present && slices.Contains(o.linkAddrs(), pair.Other.Addr) && time.Since(last) < lookUpEvery {
			continue
		}
		last = time.Now()
		found, _ := invite.Resolve(ctx, o.Link.Origins)
		if found = o.shelter.Aliases(found); len(found) > 0 && !slices.Equal(found, o.linkAddrs()) {
			o.resolved.Store(&found)
			o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { node.SetOrigins(found) })
		}
	}
	return nil
}
