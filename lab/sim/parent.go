package sim

import (
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/lab/check"
)

// streamSecond counts where a viewer's stream comes from, as the lab's switch does.
type streamSecond struct {
	until           time.Duration
	parentHost      check.HostID
	all, fromParent int32 // bytes
	fromOthers      map[check.HostID]int32
	helped          int8 // the seconds on end in which other senders made up the parent's share
}

// moveSeconds is how long senders beside the parent may make up its share: for a trial, and for what then still waits in two modems' queues.
const moveSeconds = 5

// watchStream begins the first second under a new parent.
func (p *process) watchStream(second *streamSecond, parent identity.ID) {
	if s := p.host.sim; !parent.IsZero() {
		*second = streamSecond{until: p.host.now + time.Second, parentHost: s.hostOf[s.processOf(parent)]}
	}
}

func (p *process) countStream(packet *wire.Packet, size int) {
	s, node, parent, second := p.host.sim, p.node, p.parent, &p.stream
	if packet.Picture == chunk.Small {
		node, parent, second = p.inSmall().node, p.smallParent, &p.inSmall().stream
	}
	if node == nil || parent.IsZero() {
		return
	}
	if now := p.host.now; now >= second.until {
		if now <= s.end {
			named := second.fromParent
			if check.SentEnough(int64(second.all), int64(named)) {
				second.helped = 0
			} else if second.helped < moveSeconds {
				second.helped++
				named += p.fromNamedOthers(node, second)
			}
			s.checker.SawPicture(packet.Picture, p.id, second.until, int64(second.all), int64(named))
		}
		second.until += (now - second.until).Truncate(time.Second) + time.Second
		second.all, second.fromParent, second.fromOthers = 0, 0, nil
	}
	second.all += int32(size)
	sender, known := p.host.hostAt(packet.Addr)
	if !packet.Peer.IsZero() {
		sender, known, packet.Peer = s.hostOf[s.processOf(packet.Peer)], true, identity.ID{}
	}
	switch {
	case !known:
	case sender == second.parentHost:
		second.fromParent += int32(size)
	case second.fromOthers == nil:
		second.fromOthers = map[check.HostID]int32{sender: int32(size)}
	default:
		second.fromOthers[sender] += int32(size)
	}
}

// fromNamedOthers returns this second's bytes from those that the viewer names as senders beside its parent.
func (p *process) fromNamedOthers(node tree.Node, second *streamSecond) (bytes int32) {
	s, others := p.host.sim, second.fromOthers
	if others == nil {
		return 0
	}
	for _, id := range node.Status(p.now()).AlsoFrom {
		host := s.hostOf[s.processOf(id)]
		bytes += others[host]
		delete(others, host)
	}
	return bytes
}
