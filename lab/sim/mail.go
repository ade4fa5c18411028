package sim

import (
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/sim/quicmodel"
)

// A letter is an event's place in line. A train that loss or jitter has broken up is one event, with a letter for each run.
type letter struct {
	at    time.Duration // at the hub while in an outbox, then at the host
	event *event
	from  check.HostID
	to    check.HostID
	count uint32 // of the sender's letters
	run
	landed bool // it has passed the receiver's NAT and downlink
}

// A run is some neighbouring datagrams of a packet.
type run struct{ first, datagrams uint8 }

// packet returns the letter's part of its event's packet.
func (l *letter) packet() wire.Packet {
	if p := &l.event.packet; l.event.isPacket() && int(l.datagrams) < p.Datagrams() {
		return p.Cut(int(l.first), int(l.datagrams))
	}
	return l.event.packet
}

// size returns what count of the letter's datagrams take on a link, from its i'th on.
func (l *letter) size(i, count int) int {
	if !l.event.isPacket() {
		return l.event.size
	}
	fullSize := l.event.packet.FullSize()
	return min(count*fullSize, l.event.size-(int(l.first)+i)*fullSize)
}

func (a *letter) before(b *letter) bool {
	if a.at != b.at {
		return a.at < b.at
	}
	if a.from != b.from {
		return a.from < b.from
	}
	return a.count < b.count || a.count == b.count && a.first < b.first
}

// An event is a packet on its way, or else an act.
type event struct {
	act      func()
	letters  uint8         // that have yet to be played
	onLAN    bool          // it came from a host on the same line
	bare     bool          // it is only its frame
	onLine   uint8         // whose it is: a place in the household of the line's first host
	role     netmodel.Role // the sender's
	port     uint16        // that the receiver's router passed it to
	from, to netmodel.Endpoint
	reach    netmodel.Reach
	spacing  time.Duration // between the datagrams of a train
	size     int
	quic     *quicmodel.Datagram // if it is the archive's; packet then has only its sender
	packet   wire.Packet         // as the receiver gets it
	frame    []byte              // if it is in a tunnel
}

func (e *event) isPacket() bool { return e.quic == nil && !e.bare }
