package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"umbra/internal/net/wire"
)

// firstOnLine remembers the first joiner from each line, by its port, in a fixed space.
// A line whose cell is wanted by another is forgotten.
type firstOnLine struct {
	cells  *[joinCells]lineCell
	secret [32]byte
}

type lineCell struct{ tag, port uint16 }

// taken notes a joiner, and reports whether another came from its line before it. A viewer that restarts keeps its port.
func (f *firstOnLine) taken(from netip.AddrPort, line wire.Line) bool {
	if f.cells == nil {
		f.cells = new([joinCells]lineCell)
	}
	index, tag := cellOf(f.secret, from.Addr(), line)
	cell := &f.cells[index]
	if cell.tag != tag || cell.port == 0 {
		*cell = lineCell{tag, from.Port()}
	}
	return cell.port != from.Port()
}

// cellOf hashes a host and a line to an index, and to a tag that tells apart those with the same index.
func cellOf(secret [32]byte, host netip.Addr, line wire.Line) (index uint32, tag uint16) {
	addr := wire.HostOf(host).Addr().As16()
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(append(secret[:], addr[:]...), uint16(line)))
	return binary.BigEndian.Uint32(sum[:]) % joinCells, binary.BigEndian.Uint16(sum[4:])
}
