package carrier

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/net/wire"
)

const (
	// A probe asks this many programs, so that two are likely to answer.
	probedPrograms = 3
	// The NAT is probed at the start. While it seems ordinary, it is probed again after a peer behind a NAT could not
	// be reached, but at most every soonestProbe. A symmetric one is believed for believeFor: the browser may change networks.
	soonestProbe = 5 * time.Second
	believeFor   = 10 * time.Minute
)

// prober finds out whether the NAT is symmetric, by asking several programs for the address of one port.
type prober struct {
	programs  []netip.AddrPort // on different hosts, newest last
	probedAt  time.Time
	doubted   bool
	symmetric bool
}

// Mention implements conn.Connector. Only IPv4 is probed, as IPv6 seldom has a NAT.
func (c *Carrier) Mention(program netip.AddrPort) {
	if program.Addr().Is4() {
		c.programs = slices.DeleteFunc(c.programs, func(p netip.AddrPort) bool { return wire.HostOf(p.Addr()) == wire.HostOf(program.Addr()) })
		c.programs = bounded.Push(c.programs, program, probedPrograms)
	} else {
		c.inIPv6 = program
	}
}

func (c *Carrier) probeIfDue(now time.Time) {
	since := now.Sub(c.probedAt)
	if due := c.probedAt.IsZero() || c.doubted && !c.symmetric && since > soonestProbe || c.symmetric && since > believeFor; due && len(c.programs) > 1 && !c.overTCP {
		c.probedAt, c.doubted = now, false
		c.browser.Probe(c.programs)
	}
}

// OnProbed says at how many ports the programs saw the browser.
func (c *Carrier) OnProbed(ports int) { c.symmetric = ports > 1 }
