package scenario

import (
	"cmp"
	"slices"
)

// Line holds the keys of a crowd that describe its hosts' connections. The first
// three replace those of the scenario's Network, and stay nil if they are not given.
type Line struct {
	RTTMs      *Range   `toml:"rtt_ms,omitempty"`
	Loss       *float64 `toml:"loss,omitempty"`
	QueueMs    *float64 `toml:"queue_ms,omitempty"`
	JitterMs   float64  `toml:"jitter_ms,omitempty"`
	Stalls     *Stalls  `toml:"stalls,inline,omitempty"`
	MTU        *int     `toml:"mtu"`
	UDP        *bool    `toml:"udp"` // false: only TCP gets out
	Family     string   `toml:"family"`
	PerLine    *int     `toml:"per_line"`
	PerAddress *int     `toml:"per_address"`
	NoHairpin  bool     `toml:"no_hairpin,omitempty"` // hosts at one public address cannot reach each other by it
	LAN        string   `toml:"lan,omitempty"`
	Shaper
}

// Shaper holds the keys that say how an uplink is held to its rate. Without them, it has a queue that drops what does not fit.
type Shaper struct {
	CoDel     bool    `toml:"codel,omitempty"`
	PolicerKB float64 `toml:"policer_kb,omitempty"`
}

func (s Shaper) validate(p *problems, prefix string) {
	if s.PolicerKB != 0 {
		p.within(prefix+"policer_kb", s.PolicerKB, DefaultMTU/1000.0, 1e6)
		p.require(!s.CoDel, prefix+"codel needs a queue, and a line with a policer has none")
	}
}

// Stalls says how long a line works between two stalls, and how long each lasts.
type Stalls struct {
	Every Range `toml:"every_s"`
	ForMs Range `toml:"for_ms"`
}

// The address families that a crowd can have.
const (
	IPv4 = "ipv4"
	IPv6 = "ipv6"
	Dual = "dual"
)

// What the local network of a shared line can be like. Left out, it is open.
const (
	OpenLAN     = "open"
	NoMulticast = "no-multicast"
	KeptApart   = "apart"
)

// DefaultMTU is Ethernet's, and the largest that a scenario can have.
const DefaultMTU = 1500

func (l *Line) complete() {
	orDefault(&l.MTU, new(DefaultMTU))
	orDefault(&l.UDP, new(true))
	orDefault(&l.Family, IPv4)
	orDefault(&l.PerLine, new(1))
	orDefault(&l.PerAddress, new(*l.PerLine))
}

func (l *Line) validate(p *problems, n Network) {
	if l.RTTMs != nil || l.Loss != nil || l.QueueMs != nil {
		l.Over(n).validate(p, "")
	}
	l.Shaper.validate(p, "")
	p.within("jitter_ms", l.JitterMs, 0, 10_000)
	if l.Stalls != nil {
		p.span("stalls.every_s", l.Stalls.Every, 0.1, maxSeconds)
		p.span("stalls.for_ms", l.Stalls.ForMs, 1, 60_000)
	}
	p.within("mtu", float64(*l.MTU), 68, DefaultMTU)
	oneOf(p, "family", l.Family, IPv4, IPv6, Dual)
	oneOf(p, "lan", cmp.Or(l.LAN, OpenLAN), OpenLAN, NoMulticast, KeptApart)
	p.within("per_line", float64(*l.PerLine), 1, 250)
	p.within("per_address", float64(*l.PerAddress), 1, 1000)
	p.require(*l.PerAddress%max(*l.PerLine, 1) == 0, "per_address must be a multiple of per_line, because the hosts of a line share its address")
}

func (n Network) validate(p *problems, prefix string) {
	p.span(prefix+"rtt_ms", n.RTTMs, 0, 10_000)
	p.within(prefix+"loss", n.Loss, 0, 1)
	p.within(prefix+"queue_ms", n.QueueMs, 1, 60_000)
}

// Over returns n with the values that the line replaces.
func (l *Line) Over(n Network) Network {
	return Network{RTTMs: *cmp.Or(l.RTTMs, &n.RTTMs), Loss: *cmp.Or(l.Loss, &n.Loss), QueueMs: *cmp.Or(l.QueueMs, &n.QueueMs)}
}

// RTTMs covers every round trip that a host can draw.
func (s *Scenario) RTTMs() Range {
	all := s.Network.RTTMs
	for _, c := range s.Crowds {
		own := c.Over(s.Network).RTTMs
		all = Range{min(all[0], own[0]), max(all[1], own[1])}
	}
	return all
}

// HasIPv6 reports whether any crowd has IPv6. The origin then has both families.
func (s *Scenario) HasIPv6() bool {
	return slices.ContainsFunc(s.Crowds, func(c Crowd) bool { return c.Family != IPv4 })
}
