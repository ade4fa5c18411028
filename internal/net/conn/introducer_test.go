package conn

import (
	"testing"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// introductions counts what an introducer passes on.
type introductions struct {
	nowhere
	knocks, signals int
}

func (n *introductions) Send(p *wire.Packet) {
	switch p.Msg.(type) {
	case *wire.Knock:
		n.knocks++
	case *wire.Signal:
		n.signals++
	}
}

func TestAnIntroducerThatIsAskedTooOftenStillCompletesIntroductions(t *testing.T) {
	const seconds, leastPerSecond, mostPerSecond = 10, 25, 32
	table, sent, hidden := untested(), new(introductions), identity.ID{Name: 2}
	table.Network = sent
	table.Receive(start, &wire.Packet{Addr: host(0), Peer: hidden, Remote: 1, Msg: &wire.Dial{}})
	for c := range table.All() {
		table.Receive(start, &wire.Packet{Addr: host(0), Local: c.Name(), Remote: 1, Msg: &wire.Pulse{}})
	}
	for i := range seconds * 1000 {
		now, dialler, knocks := start.Add(time.Duration(i)*time.Millisecond), host(1+i%200), sent.knocks
		table.Receive(now, &wire.Packet{Addr: dialler, Msg: &wire.Introduce{Target: hidden, Session: new(wire.Session)}})
		if sent.knocks > knocks {
			table.Receive(now, &wire.Packet{Addr: host(0), Msg: &wire.Signal{To: dialler}})
		}
	}
	if sent.signals != sent.knocks || sent.signals < seconds*leastPerSecond || sent.signals > seconds*mostPerSecond {
		t.Errorf("in %d s it began %d introductions between browsers, and completed %d", seconds, sent.knocks, sent.signals)
	}
}
