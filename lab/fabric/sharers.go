package fabric

import (
	"slices"

	"umbra/lab/netmodel"
)

// sharers is the hosts at one public address. Most addresses have one. The zero value has none.
type sharers struct {
	sharing netmodel.Sharing
	ports   []*port // by member; nil for one that is not plugged in
}

func newSharers(s netmodel.Sharing) sharers { return sharers{s, make([]*port, max(s.PerAddress, 1))} }

func (s sharers) member(number int) *port {
	if number < 0 || number >= len(s.ports) {
		return nil
	}
	return s.ports[number]
}

// at returns the host that a public endpoint leads to, or nil.
func (s sharers) at(e netmodel.Endpoint) *port {
	if !s.sharing.SharesAddress() {
		return s.member(0)
	}
	return s.member(s.sharing.MemberAt(e))
}

// onLine returns the hosts on a member's line, with nil for those that are not plugged in.
func (s sharers) onLine(of netmodel.Sharing) []*port {
	return s.ports[of.FirstOnLine():][:max(of.PerLine, 1)]
}

// firstOnLine returns the first host that is plugged in on a member's line, or nil.
func (s sharers) firstOnLine(of netmodel.Sharing) *port {
	for _, p := range s.onLine(of) {
		if p != nil {
			return p
		}
	}
	return nil
}

func (s sharers) empty() bool {
	return !slices.ContainsFunc(s.ports, func(p *port) bool { return p != nil })
}
