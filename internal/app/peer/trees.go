package peer

import (
	"umbra/internal/base/unit"
	"umbra/internal/tree"
)

// SmallStatus returns the figures of the node in the small picture's tree. They are zero while the process is not in that tree.
func (p *Peer) SmallStatus() (s tree.Status) {
	p.Do(func(node tree.Node, now unit.Instant) {
		if small := node.(interface{ SmallNode() tree.Node }).SmallNode(); small != nil {
			s = small.Status(now)
		}
	})
	return s
}

// ListensOnTCP reports whether the process has the TCP port with its UDP port's number.
func (p *Peer) ListensOnTCP() bool { return p.carriers.Traits().ListensOnTCP }
