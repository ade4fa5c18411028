package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// Version 2 routers answer a search for version 1 too.
	searchTarget  = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	searchTimeout = 2 * time.Second
	searchSends   = 3

	// Fault codes of AddPortMapping.
	faultPortTaken     = 718
	faultOnlyPermanent = 725
	maxMappingAttempts = 5
)

// connection is what the three kinds of WAN service have in common.
type connection interface {
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string,
		inside uint16, client string, enabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
}

// uPnP maps through a UPnP internet gateway device.
type uPnP struct {
	gateway netip.Addr
	inside  uint16
	outside uint16 // the port to ask for, and once granted, to remove
	granted bool

	// Set by find.
	wan   connection
	local string // our address on the router's network
}

func newUPnP(gateway netip.Addr, port uint16) *uPnP {
	return &uPnP{gateway: gateway, inside: port, outside: port}
}

func (*uPnP) String() string { return "UPnP" }

func (r *uPnP) forward(ctx context.Context, lease time.Duration) (netip.AddrPort, time.Duration, error) {
	if r.wan == nil {
		if err := r.find(ctx); err != nil {
			return netip.AddrPort{}, 0, err
		}
	}
	addr, err := outsideAddr(ctx, r.wan)
	if err == nil {
		err = r.add(ctx, uint32(lease.Seconds()))
	}
	return netip.AddrPortFrom(addr, r.outside), lease, err
}

func (r *uPnP) add(ctx context.Context, leaseSeconds uint32) (err error) {
	for range maxMappingAttempts {
		err = r.wan.AddPortMappingCtx(ctx, "", r.outside, "UDP", r.inside, r.local, true, "umbra", leaseSeconds)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		if !refused {
			r.granted = r.granted || err == nil
			return err
		}
		switch fault.Detail.UPnPError.Errorcode {
		case faultPortTaken:
			// It belongs to another machine in the house: never remove it.
			r.granted = false
			r.outside = uint16(49152 + rand.N(16384))
		case faultOnlyPermanent:
			leaseSeconds = 0
		default:
			return err
		}
	}
	return err
}

func (r *uPnP) remove(ctx context.Context) error {
	if !r.granted {
		return nil
	}
	return r.wan.DeletePortMappingCtx(ctx, "", r.outside, "UDP")
}

// find searches the router's network for its WAN service. Any device there may
// answer with any address, so only addresses of the gateway are followed.
func (r *uPnP) find(ctx context.Context) error {
	// Connecting a UDP socket sends nothing; it only picks the source address.
	route, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.gateway, 1900)))
	if err != nil {
		return err
	}
	r.local = route.LocalAddr().(*net.UDPAddr).IP.String()
	route.Close()

	searcher, err := httpu.NewHTTPUClientAddr(r.local)
	if err != nil {
		return err
	}
	defer searcher.Close()
	searchCtx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	answers, err := ssdp.RawSearch(searchCtx, searcher, searchTarget, searchSends)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		location, err := answer.Location()
		if err != nil || !r.isGateway(location) {
			continue
		}
		root, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			continue
		}
		// A DSL router lists several connections, of which one is up.
		for _, wan := range r.connections(root) {
			if addr, err := outsideAddr(ctx, wan); err == nil && !addr.IsUnspecified() {
				r.wan = wan
				return nil
			}
		}
	}
	return errors.New("the gateway offers no UPnP connection")
}

func (r *uPnP) connections(root *goupnp.RootDevice) []connection {
	var found []connection
	root.Device.VisitServices(func(s *goupnp.Service) {
		if !r.isGateway(&s.ControlURL.URL) {
			return
		}
		client := goupnp.ServiceClient{SOAPClient: s.NewSOAPClient(), RootDevice: root, Service: s}
		switch s.ServiceType {
		case igd.URN_WANIPConnection_2:
			found = append(found, &igd.WANIPConnection2{ServiceClient: client})
		case igd.URN_WANIPConnection_1:
			found = append(found, &igd.WANIPConnection1{ServiceClient: client})
		case igd.URN_WANPPPConnection_1:
			found = append(found, &igd.WANPPPConnection1{ServiceClient: client})
		}
	})
	return found
}

func (r *uPnP) isGateway(u *url.URL) bool { return u.Hostname() == r.gateway.String() }

func outsideAddr(ctx context.Context, wan connection) (netip.Addr, error) {
	text, err := wan.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(text)
}
