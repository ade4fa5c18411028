package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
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
	faultInvalidArguments = 402 // some routers answer so to any lease that is not permanent
	faultPortTaken        = 718
	faultSamePortOnly     = 724
	faultOnlyPermanent    = 725
	faultWildcardPortOnly = 727
	faultNoPortAvailable  = 728
	faultPortReserved     = 729 // by another mechanism, such as a rule set by hand
	maxMappingAttempts    = 6
)

// toRouter goes straight to the router. A proxy that the environment names cannot reach it, and must not
// learn of the home's network. A redirect could lead away from the gateway, so none is followed.
var toRouter = http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// The library takes its client for device descriptions only from this variable.
func init() { goupnp.HTTPClientDefault = &toRouter }

// connection is what the three kinds of WAN service have in common.
type connection interface {
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string,
		inside uint16, client string, enabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
	GetSpecificPortMappingEntryCtx(ctx context.Context, remote string, outside uint16, protocol string) (
		inside uint16, client string, enabled bool, description string, leaseSeconds uint32, err error)
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
}

// uPnP maps through a UPnP internet gateway device.
type uPnP struct {
	gateway netip.Addr
	inside  uint16
	outside uint16 // the port to ask for, and once granted, to remove
	granted bool
	addedAt time.Time

	// Set by find.
	wan   connection
	local string // our address on the router's network
	stale bool   // the last request failed: a router that restarts may move its service to another port
}

func newUPnP(gateway netip.Addr, port uint16) *uPnP {
	return &uPnP{gateway: gateway, inside: port, outside: port}
}

func (*uPnP) String() string { return "UPnP" }

func (r *uPnP) forward(ctx context.Context, lease time.Duration) (netip.AddrPort, time.Duration, error) {
	if r.wan == nil || r.stale {
		if err := r.find(ctx); err != nil {
			return netip.AddrPort{}, 0, err
		}
	}
	addr, err := outsideAddr(ctx, r.wan)
	// Routers may write each request to flash memory, so the mapping is only read until it is due or missing.
	if err == nil && (time.Since(r.addedAt) >= lease/2 || r.owner(ctx) != r.client()) {
		err = r.add(ctx, uint32(lease.Seconds()))
	}
	r.stale = err != nil
	return netip.AddrPortFrom(addr, r.outside), lease - time.Since(r.addedAt), err
}

// client names this peer's socket as the router's table does.
func (r *uPnP) client() string { return fmt.Sprint(r.local, ":", r.inside) }

// owner returns the socket to which the router forwards the outside port, or "" if it names none.
func (r *uPnP) owner(ctx context.Context) string {
	port, host, _, _, _, err := r.wan.GetSpecificPortMappingEntryCtx(ctx, "", r.outside, "UDP")
	if err != nil {
		return ""
	}
	return fmt.Sprint(host, ":", port)
}

// add asks for the mapping, and after a refusal asks again with what the fault code calls for.
func (r *uPnP) add(ctx context.Context, leaseSeconds uint32) (err error) {
	for range maxMappingAttempts {
		err = r.wan.AddPortMappingCtx(ctx, "", r.outside, "UDP", r.inside, r.local, true, "umbra", leaseSeconds)
		if err == nil {
			r.granted, r.addedAt = true, time.Now()
			return nil
		}
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		if !refused {
			return err
		}
		switch fault.Detail.UPnPError.Errorcode {
		case faultPortTaken, faultPortReserved, faultNoPortAvailable:
			// Some routers refuse to renew a mapping, and need it deleted first.
			if r.owner(ctx) != r.client() || r.wan.DeletePortMappingCtx(ctx, "", r.outside, "UDP") != nil {
				r.granted, r.outside = false, uint16(49152+rand.N(16384))
			}
		case faultSamePortOnly, faultWildcardPortOnly:
			// The wildcard is never asked for: it would forward every UDP port to this computer.
			if r.outside == r.inside {
				return err
			}
			r.granted, r.outside = false, r.inside
		case faultOnlyPermanent, faultInvalidArguments:
			if leaseSeconds == 0 {
				return err
			}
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
	// After a restart, the router may have given the port to another machine.
	if owner := r.owner(ctx); owner != "" && owner != r.client() {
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
			if _, err := outsideAddr(ctx, wan); err == nil {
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
		client.SOAPClient.HTTPClient = toRouter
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
	addr, err := netip.ParseAddr(text)
	if addr.IsUnspecified() {
		return addr, errors.New("the router's connection is down")
	}
	return addr, err
}
