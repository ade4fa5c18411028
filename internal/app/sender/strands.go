package sender

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
)

const (
	// maxStrands carry 2 Mbps over a line that loses 5% of its packets at a round trip of 250 ms.
	maxStrands = 16
	// wantedSpeed is how many times the stream's rate the strands should be able to carry, so that they catch up in time after a drop.
	wantedSpeed = 4
	// queuedAfter is how much longer than its least a round trip is on a line that is really full. More strands gain nothing there.
	queuedAfter = 60 * time.Millisecond
	// widenEvery is how often the sender looks whether it needs more strands.
	widenEvery = 250 * time.Millisecond
)

// strand is one QUIC connection that an origin has let in. Only a connection's first strand carries its pings, and the origin's answers.
type strand struct {
	quic                   *quic.Conn
	control, live, archive *quic.Stream
	welcome                uplink.Welcome
}

// openStrand does the handshake, in which the origin proves its key, and the Hello, in which the sender does. joins is as in that.
func (s *sender) openStrand(ctx context.Context, port *socket.Socket, to netip.AddrPort, joins uint64) (*strand, error) {
	conn, err := uplink.Dial(ctx, port.QUIC(), to, s.cfg.Link.Key)
	if err != nil {
		return nil, uplink.Explain(err)
	}
	st := &strand{quic: conn}
	keep := context.AfterFunc(ctx, st.hangUp)
	asked := s.now()
	err = st.greet(uplink.Hello{Version: uplink.Version, Tape: s.spool.Tape(), Joins: joins}, s.cfg.Key)
	keep()
	if err != nil {
		st.hangUp()
		return nil, uplink.Explain(err)
	}
	st.welcome.Pong.Asked = asked
	return st, nil
}

func (st *strand) hangUp() { st.quic.CloseWithError(uplink.Done, "") }

func (st *strand) greet(hello uplink.Hello, key string) (err error) {
	// Their order is also their priority.
	for urgency, stream := range []**quic.Stream{&st.control, &st.live, &st.archive} {
		*stream, err = st.quic.OpenStream()
		if err != nil {
			return err
		}
		(*stream).SetPriority(int8(urgency), false)
	}
	hello.Proof, err = uplink.Proof(st.quic, key)
	if err != nil {
		return err
	}
	if err := uplink.Write(st.control, hello); err != nil {
		return err
	}
	st.welcome, err = uplink.Read[uplink.Welcome](st.control, uplink.SmallMessage)
	return err
}

// use has a strand carry its share of both streams, for as long as the connection lasts.
func (c *connection) use(st *strand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.strands = append(c.strands, st)
	context.AfterFunc(c.ctx, st.hangUp)
	c.spawn(func() error { return c.toLive.Carry(st.live) })
	c.spawn(func() error { return c.toArchive.Carry(st.archive) })
}

func (c *connection) strandsInUse() []*strand {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.strands)
}

// widen opens strands until there are as many as wanted, and doubles them whenever lost packets hold them back.
func (c *connection) widen(wanted int) error {
	for ; c.ctx.Err() == nil; wait.For(c.ctx, widenEvery) {
		inUse := c.strandsInUse()
		if c.heldBackByLoss(inUse) {
			wanted = max(wanted, min(maxStrands, 2*len(inUse)))
		}
		opened := make(chan *strand, maxStrands)
		for range wanted - len(inUse) {
			go func() {
				st, _ := c.openStrand(c.ctx, c.port, c.addr, c.welcome.Connection) // one that fails is tried again
				opened <- st
			}()
		}
		for range wanted - len(inUse) {
			if st := <-opened; st != nil {
				c.use(st)
			}
		}
	}
	return c.ctx.Err()
}

func (c *connection) heldBackByLoss(strands []*strand) bool {
	var all []quic.ConnectionStats
	var bitsPerSecond float64
	for _, st := range strands {
		stats := st.quic.ConnectionStats()
		all, bitsPerSecond = append(all, stats), bitsPerSecond+8*float64(stats.CongestionWindow)/stats.SmoothedRTT.Seconds()
	}
	return c.answers() && rpc.CongestionOf(all...).LosesWithQueueUnder(queuedAfter) && bitsPerSecond < wantedSpeed*float64(c.state().Rate)
}
