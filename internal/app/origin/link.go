package origin

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"umbra/internal/base/health"
	"umbra/internal/net/invite"
	"umbra/internal/net/ownaddr"
	"umbra/internal/net/wire"
)

// makeLink names the addresses that the operator gave, or else the socket's, and the entry peers.
func (o *origin) makeLink() error {
	bound := o.Socket.Addr()
	o.Link.Key = o.Key.Public()
	if err := o.chooseServers(); err != nil {
		return err
	} else if o.hidden() {
		o.linkDoors()
	}
	if len(o.cfg.Advertise) > invite.MaxOrigins {
		return fmt.Errorf("--advertise takes at most %d addresses", invite.MaxOrigins)
	}
	for _, text := range o.cfg.Advertise {
		address, err := advertised(text, bound.Port())
		if err != nil {
			return fmt.Errorf("--advertise: %w", err)
		}
		o.Link.Origins = append(o.Link.Origins, address)
	}
	if len(o.Link.Origins) == 0 {
		ips := []netip.Addr{bound.Addr()}
		if bound.Addr().IsUnspecified() {
			var err error
			if ips, err = ownaddr.Best(); err != nil {
				return fmt.Errorf("cannot list this machine's addresses, so give --advertise: %w", err)
			}
			o.Health.RaiseIf(!slices.ContainsFunc(ips, isPublic4), localLink)
		}
		for _, ip := range ips {
			o.Link.Origins = append(o.Link.Origins, invite.AddressOf(netip.AddrPortFrom(ip, bound.Port())))
		}
		if o.cfg.Backup != nil {
			o.leaveOutPrivate()
		}
	}
	if len(o.cfg.Entries)+len(o.behind) > invite.MaxEntries {
		return fmt.Errorf("--entry takes at most %d addresses, less one for each --server", invite.MaxEntries)
	}
	for _, text := range o.cfg.Entries {
		address, err := advertised(text, invite.UsualPort)
		if err != nil {
			return fmt.Errorf("--entry: %w", err)
		}
		o.Link.Entries = append(o.Link.Entries, address)
	}
	if last := o.LastPort(role.UDP); last != 0 && last != bound.Port() && len(o.cfg.Advertise) == 0 && !o.hidden() {
		o.Health.Raise(health.Warning{
			Code: "link-changed", Severity: health.Critical,
			Text:   fmt.Sprintf("The origin last listened on port %d and now on %d, so earlier links no longer lead here.", last, bound.Port()),
			Advice: fmt.Sprintf("Share the new link, or free port %d and restart with --listen :%[1]d.", last),
		})
	}
	if o.cfg.Backup != nil {
		return o.joinLinks()
	}
	return nil
}

// advertised reads a host, with the socket's port unless it has its own. An
// IPv6 address needs brackets to have one.
func advertised(text string, port uint16) (invite.Address, error) {
	text = strings.TrimSpace(text)
	if _, _, err := net.SplitHostPort(text); err != nil {
		text = fmt.Sprintf("%s:%d", text, port)
	}
	return invite.ParseAddress(text)
}

func isPublic4(ip netip.Addr) bool { return ip.Is4() && wire.ScopeOf(ip) == wire.Public }

var localLink = health.Warning{
	Code: "local-link", Severity: health.Degraded,
	Text:   "This machine has no public IPv4 address, so the link may work only on the local network.",
	Advice: "Forward the UDP port to this machine, and restart with --advertise and the public address or a DNS name.",
}

// mapped tells the operator of a public address that the router has opened and the
// link lacks. It does not change the link, which may have been shared already.
func (o *origin) mapped(outside netip.AddrPort) {
	if outside.IsValid() && len(o.cfg.Advertise) == 0 && !slices.Contains(o.Link.Origins, invite.AddressOf(outside)) {
		w := localLink
		w.Advice = fmt.Sprintf("The router now forwards %v to this machine. Restart with --advertise %[1]v.", outside)
		o.Health.Clear(w.Code) // so that the new advice is logged
		o.Health.Raise(w)
	}
}
