package transport

import (
	"net/netip"

	"umbra/internal/net/datagram"
)

// maxAskers is how many remote addresses each generation of askers holds.
const maxAskers = 4096

// askers remembers by which path recent questions and dials arrived. An answer must go back by it, even
// a late one: from another local address the asker's firewall drops it, and on another carrier somebody else may get it.
type askers struct {
	newer, older map[netip.AddrPort]datagram.Path
}

func (a *askers) note(path datagram.Path) {
	if a.newer == nil || len(a.newer) == maxAskers {
		a.newer, a.older = map[netip.AddrPort]datagram.Path{}, a.newer
	}
	a.newer[path.Remote] = path
}

func (a *askers) pathTo(remote netip.AddrPort) datagram.Path {
	path, ok := a.newer[remote]
	if !ok {
		path = a.older[remote]
	}
	path.Remote = remote
	return path
}
