package admission

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const joinCells = 1 << 19

// joinCounts counts the joiners from each host lately, in a fixed space. A host whose cell is wanted
// by another is forgotten, unless it has had over tuning.ManyJoins.
type joinCounts struct {
	cells    *[joinCells]hostCount
	secret   [32]byte // so that nobody can pick addresses that collide
	halvedAt unit.Instant
}

type hostCount struct {
	tag   uint16 // more of the host's hash
	joins uint8  // exact up to the first over tuning.ManyJoins
	// joiners has the number of each of the last few, because a first question is repeated until it is answered.
	joiners [tuning.ManyJoins]uint8
	repeats uint8 // of those questions, since the last join
}

// count notes a question from a joiner, which may be its first, and returns what is known of its host.
func (c *joinCounts) count(now unit.Instant, from netip.AddrPort, process uint8, first bool) hostCount {
	if c.cells == nil {
		c.cells, c.halvedAt = new([joinCells]hostCount), now
	}
	if now.Sub(c.halvedAt) > tuning.JoinCountHalfLife {
		for i := range c.cells {
			c.cells[i].joins /= 2
		}
		c.halvedAt = now
	}
	index, tag := cellOf(c.secret, from.Addr(), 0)
	cell, host := &c.cells[index], hostCount{tag: tag}
	if cell.tag == host.tag && cell.joins > 0 {
		host = *cell
	}
	mark := max(process, 1)
	switch {
	case !first:
	case slices.Contains(host.joiners[:], mark) && host.repeats < tuning.FreeRepeats:
		host.repeats++
	default:
		host.joiners[host.joins%tuning.ManyJoins] = mark
		host.joins, host.repeats = host.joins+1, 0
	}
	switch {
	case host.joins > tuning.ManyJoins:
		*cell = hostCount{tag: host.tag, joins: 2 * (tuning.ManyJoins + 1)} // its count stays high for as long as it keeps asking
	case first && cell.joins <= tuning.ManyJoins:
		*cell = host
	}
	return host
}
