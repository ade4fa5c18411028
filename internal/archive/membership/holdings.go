package membership

import (
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

// Holdings say how much a node had on its disk when it last saved its roster. A file that has vanished
// or been cut short leaves no other trace. They are zero in the rosters of earlier releases.
type Holdings struct {
	Shelves int             `cbor:",omitempty"`
	Heads   catalogue.Heads `cbor:",omitempty"`
}

// SavedHoldings reads them from the roster in fsys. They are zero if that cannot be read.
func SavedHoldings(fsys disk.FS) Holdings {
	var roster rosterOnDisk
	data, err := disk.ReadFile(fsys, rosterFile, maxFileBytes)
	if err != nil || codec.DecodeFile(data, fileMagic, &roster) != nil {
		return Holdings{}
	}
	return roster.Holdings
}

func (n *Node) shelves() int {
	if n.CountShelves == nil {
		return 0
	}
	return n.CountShelves()
}

// holdingsMislead reports whether the node has given up shelves since it last saved, or has more than doubled them.
func (n *Node) holdingsMislead() bool {
	count := n.shelves()
	return count < n.savedShelves || count > 2*n.savedShelves
}
