package client

import (
	"net/netip"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
)

// noteOtherAddrs remembers where the keepers in a reply are open in their other address family.
func (r *Remote) noteOtherAddrs(keepers []placement.Keeper) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range keepers {
		if k := &keepers[i]; k.OpenInBoth() {
			if r.otherAddrs == nil || len(r.otherAddrs) > 2*rpc.MaxKeepers {
				r.otherAddrs = map[rpc.Contact]netip.AddrPort{} // later replies name again those that are in use
			}
			r.otherAddrs[rpc.To(k)] = k.OtherAddr
		}
	}
}

// OtherAddr is for rpc.Config.
func (r *Remote) OtherAddr(keeper rpc.Contact) netip.AddrPort {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.otherAddrs[keeper]
}
