package sender

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
)

const (
	// pingEvery is how often the sender asks how far the origin has got.
	pingEvery = 100 * time.Millisecond
	// silentAfter, and two round trips, is how long an origin may not answer before the sender dials again.
	silentAfter = 500 * time.Millisecond
	// keptReadings is half a minute of readings of the origin's clock. Two clocks drift by a few milliseconds in that time.
	keptReadings = 300
	// farewellTime is how long an exit waits for the origin to hear the last figures.
	farewellTime = time.Second
)

// connection is one that an origin has let in.
type connection struct {
	*sender
	*strand                           // the first
	ctx               context.Context // ends with that
	port              *socket.Socket
	addr              netip.AddrPort
	toLive, toArchive *uplink.Spreader
	tasks             sync.WaitGroup
	leaving           atomic.Bool

	mu          sync.Mutex
	pong        uplink.Pong // the newest
	heardAt     time.Time
	steadySince time.Time    // the end of the last silence
	ended       unit.Instant // see endedAt
	readings    []reading
	best        reading // the one of them with the shortest round trip
	unconfirmed []sentStep
	strands     []*strand
}

// reading compares the origin's clock with the tape's. It is wrong by at most half of its round trip.
type reading struct{ ahead, roundTrip time.Duration }

// sentStep is a step of the live stream, and when the encoder gave it.
type sentStep struct {
	at   uplink.Position
	came time.Time
}

func (s *sender) newConnection(first *strand, port *socket.Socket, addr netip.AddrPort) *connection {
	ctx := first.quic.Context()
	c := &connection{sender: s, strand: first, ctx: ctx, port: port, addr: addr, toLive: uplink.NewSpreader(ctx), toArchive: uplink.NewSpreader(ctx)}
	c.hear(first.welcome.Pong)
	return c
}

// start begins to send. It opens as many strands as the line has needed before.
func (c *connection) start(strands int) {
	c.use(c.strand)
	for _, task := range []func() error{c.ping, c.readPongs, c.sendLive, c.settle, func() error { return c.widen(strands) }} {
		c.spawn(task)
	}
}

// spawn starts a task whose end is the connection's.
func (c *connection) spawn(task func() error) {
	c.tasks.Go(func() {
		err := task()
		c.cfg.Log.Debug("a connection has ended", "origin", c.addr, "strands", len(c.strandsInUse()), "reason", err)
		c.hangUp()
	})
}

func (c *connection) close() {
	c.hangUp()
	c.tasks.Wait()
	c.port.Close()
}

// leave closes the connection once the console has the sender's last figures.
func (c *connection) leave() {
	c.leaving.Store(true)
	for began := c.now(); c.answers() && c.state().Asked < began && c.now().Sub(began) < farewellTime; {
		wait.For(c.ctx, pingEvery/4)
	}
	c.close()
}

func (c *connection) ping() (err error) {
	for named := 0; err == nil; wait.For(c.ctx, pingEvery) {
		at := c.now() // before the figures, so that a word on a card is older than the sender's leaving it
		held := c.spool.Status()
		if named >= len(held.Parts) {
			named = 0
		}
		parts := held.Parts[named:min(named+uplink.MaxParts, len(held.Parts))]
		named += len(parts)
		err = uplink.Write(c.control, uplink.Ping{At: at, Backlog: backlogOf(held), Undecided: held.MayOweMore() || c.leftovers.Waiting(held.Card), Leaving: c.leaving.Load(), Card: held.Card, Parts: parts})
	}
	return err
}

func (c *connection) readPongs() error {
	for {
		pong, err := uplink.Read[uplink.Pong](c.control, uplink.SmallMessage)
		if err != nil {
			return err
		}
		c.hear(pong)
		c.origins.setStreamRate(pong.Rate)
	}
}

func (c *connection) hear(pong uplink.Pong) {
	roundTrip := c.now().Sub(pong.Asked)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silent() {
		c.steadySince, c.ended = time.Now(), unit.Never
	}
	if c.ended = min(c.ended, c.now()); !pong.Ended {
		c.ended = unit.Never
	}
	c.pong, c.heardAt = pong, time.Now()
	c.readings = bounded.Push(c.readings, reading{pong.At.Sub(pong.Asked) - roundTrip/2, roundTrip}, keptReadings)
	c.best = slices.MinFunc(c.readings, func(a, b reading) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(s sentStep) bool { return s.at.Before(pong.Next) })
}

// silent reports whether the next Pong is overdue. The caller holds mu.
func (c *connection) silent() bool { return time.Since(c.heardAt) > silentAfter+2*c.best.roundTrip }

// answers reports whether the connection works, both ways. A nil one does not.
func (c *connection) answers() bool {
	if c == nil || c.ctx.Err() != nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.silent()
}

// hasRecovered reports whether a connection that was silent is as good as a new one. Further strands may still be seconds from their next try.
func (c *connection) hasRecovered() bool { return c.answers() && len(c.strandsInUse()) == 1 }

func (c *connection) steadyFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.steadySince)
}

// state returns what the origin last said.
func (c *connection) state() uplink.Pong {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pong
}

// endedAt returns since when the origin has been saying without a break that the show is ended, on the tape's clock. It is unit.Never on air.
func (c *connection) endedAt() unit.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended
}

// ahead returns how far the origin's clock is ahead of the tape's.
func (c *connection) ahead() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.best.ahead
}

// compareClocks tells the spool the broadcast's time.
func (c *connection) compareClocks() {
	c.mu.Lock()
	best, lead, clocks := c.best, c.pong.Lead, c.pong.Clocks
	c.mu.Unlock()
	c.spool.Compare(spool.Comparison{
		Ahead: best.ahead + lead, Margin: best.roundTrip / 2, Clocks: clocks, Process: c.welcome.Process, Started: c.welcome.Pong.Asked.Add(-c.welcome.Running),
	})
}

// lag returns how long the live stream has been waiting for the line, beyond what its confirmation takes anyway.
func (c *connection) lag() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.unconfirmed) == 0 {
		return 0
	}
	return max(0, time.Since(c.unconfirmed[0].came)-c.best.roundTrip-pingEvery)
}

// others returns the other origins' connections that work.
func (c *connection) others() []*connection {
	return slices.DeleteFunc(c.origins.answering(), func(other *connection) bool { return other.welcome.Process == c.welcome.Process })
}
