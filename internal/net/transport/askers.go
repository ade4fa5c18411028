package transport

import "net/netip"

// maxAskers is how many remote addresses each generation of askers holds.
const maxAskers = 4096

// askers remembers at which local address recent questions and dials arrived. An
// answer must leave from there, even a late one, or the asker's firewall drops it.
type askers struct{ newer, older map[netip.AddrPort]netip.Addr }

func (a *askers) note(remote netip.AddrPort, local netip.Addr) {
	if a.newer == nil || len(a.newer) == maxAskers {
		a.newer, a.older = map[netip.AddrPort]netip.Addr{}, a.newer
	}
	a.newer[remote] = local
}

func (a *askers) local(remote netip.AddrPort) netip.Addr {
	if local, ok := a.newer[remote]; ok {
		return local
	}
	return a.older[remote]
}
