package tree

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

func TestAnOriginThatTheDriverWritesToIsNoStranger(t *testing.T) {
	now, backup := unit.Instant(time.Hour), netip.MustParseAddrPort("203.0.113.2:7400")
	v := &Viewer{relay: new(relay)}
	v.node.Conns.NAT, v.node.Conns.Origins = nat.New(identity.ID{}, wire.Cone), []netip.AddrPort{backup}
	before := v.node.Conns.NAT.Uninvited(now, backup.Addr())
	v.OriginsToWriteTo(now)
	if after := v.node.Conns.NAT.Uninvited(now, backup.Addr()); !before || after {
		t.Errorf("its call proves an open port: %v before, and %v after", before, after)
	}
}
