package portmap

import (
	"context"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMP maps through NAT-PMP (RFC 6886). The library takes no context, so
// each call is bounded by a timeout that covers three sends and a quick exit.
// Repeating a request renews the mapping, or makes it again if the router has restarted.
type natPMP struct {
	client  *natpmp.Client
	inside  uint16
	outside uint16 // the port to ask for: the last one granted
	asked   bool   // a request was sent, so a mapping may exist even if its reply was lost
}

func newNATPMP(gateway netip.Addr, port uint16) *natPMP {
	return &natPMP{client: natpmp.NewClientWithTimeout(gateway.AsSlice(), removeTimeout), inside: port, outside: port}
}

func (*natPMP) String() string { return "NAT-PMP" }

func (r *natPMP) forward(_ context.Context, lease time.Duration) (netip.AddrPort, time.Duration, error) {
	address, err := r.client.GetExternalAddress()
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	r.asked = true
	mapping, err := r.client.AddPortMappingWithDuration("udp", int(r.inside), int(r.outside), lease)
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	r.outside = mapping.MappedExternalPort
	lasts := time.Duration(mapping.PortMappingLifetimeInSeconds) * time.Second
	return netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), r.outside), lasts, nil
}

func (r *natPMP) remove(context.Context) error {
	if !r.asked {
		return nil
	}
	_, err := r.client.AddPortMapping("udp", int(r.inside), 0, 0)
	return err
}
