package nat

import (
	"hash/maphash"
	"maps"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// maxContacts is twice the children that a relay can have.
const maxContacts = 2 * tuning.MaxSlots

// contacts are the hosts that a NAT may let in because this peer has sent to them, so that their datagrams prove nothing.
// A host that has only had answers to its own questions is not among them: it got in before anything was sent to it.
type contacts struct {
	hosts    map[hostKey]contact
	prunedAt unit.Instant
	forgotAt unit.Instant // the time of the last contact that did not fit
}

// A hostKey is a hash of an address, in a third of the memory. Two hosts with one key would only cost a test.
type hostKey uint64

var hostSeed = maphash.MakeSeed()

func keyOf(host netip.Addr) hostKey { return hostKey(maphash.Comparable(hostSeed, host)) }

type contact struct {
	at unit.Instant
	// invited says that this peer sent first. If not, the host had a connection here, perhaps through what a NAT kept from an earlier process.
	invited bool
}

// recent returns what is known of a host, and whether a NAT may still remember it.
func (cs *contacts) recent(now unit.Instant, host netip.Addr) (contact, bool) {
	if cs.forgotAt != 0 && now.Sub(cs.forgotAt) <= tuning.NATMemory {
		return contact{invited: true}, true
	}
	if c, ok := cs.hosts[keyOf(host)]; ok && now.Sub(c.at) <= tuning.NATMemory {
		return c, true
	}
	return contact{}, false
}

func (cs *contacts) add(now unit.Instant, host netip.Addr, invited bool) {
	if cs.hosts == nil {
		cs.hosts = map[hostKey]contact{}
	}
	if now.Sub(cs.prunedAt) > tuning.NATMemory {
		maps.DeleteFunc(cs.hosts, func(_ hostKey, c contact) bool { return now.Sub(c.at) > tuning.NATMemory })
		cs.prunedAt = now
	}
	if old, known := cs.hosts[keyOf(host)]; known || len(cs.hosts) < maxContacts {
		cs.hosts[keyOf(host)] = contact{now, invited || old.invited}
	} else {
		cs.forgotAt = now
	}
}

// renew notes a datagram that keeps a NAT open to a host, if it was.
func (cs *contacts) renew(now unit.Instant, host netip.Addr) {
	if c, ok := cs.hosts[keyOf(host)]; ok && now.Sub(c.at) <= tuning.NATMemory {
		cs.hosts[keyOf(host)] = contact{now, c.invited}
	}
}
