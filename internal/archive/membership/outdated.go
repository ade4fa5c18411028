package membership

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
)

const (
	// maxOutdated keepers of an earlier version are remembered, each until outdatedTicks after its last sign.
	maxOutdated   = 64
	outdatedTicks = 2 * absentTicks
)

// outdatedKeepers are those that were found to run an earlier version of the protocol.
type outdatedKeepers struct {
	mu    sync.Mutex
	byKey map[identity.Key]outdatedKeeper
}

type outdatedKeeper struct {
	addr  netip.AddrPort
	until time.Duration // in node time
}

// forget is for a keeper that has spoken this version.
func (o *outdatedKeepers) forget(key identity.Key) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.byKey, key)
}

// noteOutdated stops counting a keeper that can neither take nor give copies until it is upgraded.
func (n *Node) noteOutdated(keeper rpc.Contact) {
	now, until := n.Now(), n.Now()+n.Ticks(outdatedTicks)
	n.Roster.Displace(now, keeper.Key)
	n.Outdated() // which forgets the old ones
	o := &n.outdated
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byKey == nil {
		o.byKey = map[identity.Key]outdatedKeeper{}
	}
	if _, known := o.byKey[keeper.Key]; known || len(o.byKey) < maxOutdated {
		o.byKey[keeper.Key] = outdatedKeeper{keeper.Addr, until}
	}
}

// Outdated returns the addresses of keepers that run an earlier version, in order.
func (n *Node) Outdated() (addrs []netip.AddrPort) {
	now, o := n.Now(), &n.outdated
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.byKey, func(_ identity.Key, k outdatedKeeper) bool { return k.until <= now })
	for _, k := range o.byKey {
		addrs = append(addrs, k.addr)
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return addrs
}

// MustUpgrade reports whether other peers say that this program is too old, and none has synced with it since.
func (n *Node) MustUpgrade() bool { return n.toldToUpgrade.Load() > n.Freshness.lastSync.Load() }
