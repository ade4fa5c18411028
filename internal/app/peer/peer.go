// Package peer drives a process's tree nodes, which package pictures joins into one, with a real socket and a real clock.
//
// There is no loop goroutine and no channel. Whoever has an event (the
// socket's reader, the alarm, an encoder, a request) takes the lock and runs
// one turn: the event, the node's Advance, and one batch of sends. So a
// datagram costs one wake-up and no hand-over between goroutines.
//
// Only a peer with many lanes differs; see crowded.go.
package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/clock"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/socket"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
	"umbra/internal/tree/pictures"
)

const (
	// A packet is dated by its arrival in the kernel, which keeps upload measurements
	// exact on a busy machine. maxBackdate limits that, so that after a long pause
	// the node does not take old packets for live ones.
	maxBackdate = 20 * time.Millisecond
	// maxHandOver bounds the wait for children to move. It is a little over the node's own limit.
	maxHandOver = 4 * time.Second
)

// Config is what a Peer needs.
type Config struct {
	Socket    *socket.Socket
	Key       ed25519.PrivateKey // this machine's own, also on an origin
	Broadcast ed25519.PublicKey
	// Sink is called under the peer's lock, and must not block.
	Sink playout.Sink
	// SmallSink is the same for a viewer's small picture. If it is nil, the viewer stays out of that tree.
	SmallSink playout.Sink
	// WholeSmall is pictures.ViewerConfig.WholeSmall.
	WholeSmall playout.Sink
	// LiveFor is pictures.ViewerConfig.LiveFor.
	LiveFor func(time.Duration)
	// One of Viewer and Origin is set. New fills in its Self, Seed and Carrier, and a Verifier if it has none.
	Viewer *tree.ViewerConfig
	Origin *failover.BroadcasterConfig
	// Wall turns a reading of time.Now into the wall clock's time.
	Wall func(time.Time) time.Time
	// Stream, if not nil, serves a browser's reliable data channel, on a goroutine of its own.
	Stream func(channel io.ReadWriteCloser, from netip.AddrPort)
	// Filter, if not nil, makes a viewer's Filter.
	Filter func(tree.ViewerConfig, tree.Env) Filter
}

// Filter stands between a node and its transport, so that a test build can alter the traffic.
type Filter interface {
	tree.Env
	// Receive sees each packet before the node, and may keep it from the node.
	Receive(unit.Instant, *wire.Packet) (taken bool)
	// Advance does what is due, and returns when to call it next.
	Advance(unit.Instant) unit.Instant
}

// Peer is safe for concurrent use.
type Peer struct {
	sinks      []playout.Sink
	socket     *socket.Socket
	carriers   carriers // they wrap the socket
	alarm      *alarm
	crowd      crowd
	handedOver chan struct{}             // closed when the node is done quitting
	chargedAt  atomic.Pointer[time.Time] // see PaceStream

	mu          sync.Mutex // guards all below, and the socket's outbox
	node        tree.Node
	endpoint    *transport.Endpoint
	opened      transport.Opened // reused, so that a datagram makes no garbage
	filter      Filter           // usually nil
	clock       *clock.Clock
	load        load
	turnAt      time.Time    // when the last turn began
	now         unit.Instant // the latest time given to the node
	armed       unit.Instant // when the alarm rings; zero once it has
	spare       unit.Rate    // the upload that live traffic leaves over, which is QUIC's limit
	recentSpare RecentMean   // of spare, which drops briefly whenever slices wait to be sent
	quitting    bool
	stopped     bool
	exiting     bool // HandOver has been called
	resting     bool
	mapped      netip.AddrPort
	viewer      tree.ViewerConfig // from which newViewer makes a node
	newViewer   func() tree.Node
}

// env joins the node to the endpoint and to its sink.
type env struct {
	*transport.Endpoint
	playout.Sink
}

// New makes the node. Nothing is sent before Run or Do.
func New(cfg Config) (*Peer, error) {
	self, err := identity.Of(cfg.Key.Public().(ed25519.PublicKey))
	if err != nil {
		return nil, err
	}
	p := &Peer{
		socket:     cfg.Socket,
		handedOver: make(chan struct{}),
		carriers:   newCarriers(cfg, self),
		clock:      clock.New(cfg.Wall),
	}
	p.endpoint = transport.NewEndpoint(cfg.Key, cfg.Broadcast, p.carriers)
	p.crowd.workers = transport.NewWorkers(p.endpoint, p.carriers.NewOutbox)
	if p.alarm, err = newAlarm(); err != nil {
		return nil, err
	}
	complete := func(c *tree.Config) {
		if c.Self, c.Carrier = self, p.carriers; c.Verifier == nil {
			c.Verifier = chunk.NewVerifier(cfg.Broadcast)
		}
		c.Broadcast = wire.TagOf(cfg.Broadcast)
		rand.Read(c.Seed[:])
	}
	p.now = p.clock.Peek()
	p.sinks = []playout.Sink{cfg.Sink, cfg.SmallSink, cfg.WholeSmall}
	var e tree.Env = env{p.endpoint, cfg.Sink}
	if cfg.Origin != nil {
		complete(&cfg.Origin.Config)
		p.node = pictures.NewOrigin(p.now, *cfg.Origin, e)
	} else {
		complete(&cfg.Viewer.Config)
		if cfg.Filter != nil {
			p.filter = cfg.Filter(*cfg.Viewer, e)
			e = p.filter
		}
		p.viewer = *cfg.Viewer
		p.newViewer = func() tree.Node {
			rand.Read(p.viewer.Seed[:])
			return pictures.NewViewer(p.now, pictures.ViewerConfig{ViewerConfig: p.viewer, Small: cfg.SmallSink, WholeSmall: cfg.WholeSmall, LiveFor: cfg.LiveFor}, e)
		}
		p.node = p.newViewer()
	}
	p.socket.LimitQUIC(0)
	return p, nil
}

// Run drives the node until ctx ends or the socket fails. It closes the socket.
func (p *Peer) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { p.socket.Close() })()
	var ringing sync.WaitGroup
	ringing.Go(func() { p.alarm.serve(p.ring) })
	err := p.carriers.Serve(p.receive)

	p.mu.Lock()
	p.stopped = true
	p.crowd.workers.Stop()
	p.mu.Unlock()
	p.alarm.close()
	ringing.Wait()
	p.socket.Close()
	return err
}

// HandOver asks the node to quit, and returns once its children have other parents.
func (p *Peer) HandOver() {
	p.Do(func(node tree.Node, now unit.Instant) {
		node.Quit(now)
		p.quitting, p.exiting = p.quitting || !p.exiting, true // a second call finds handedOver closed
	})
	select {
	case <-p.handedOver:
	case <-time.After(maxHandOver):
	}
}

// Do runs one turn with act as its event. act must not block.
func (p *Peer) Do(act func(node tree.Node, now unit.Instant)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer exitOnPanic()
	p.begin(nil)
	act(p.node, p.now)
	p.advance()
}

// PaceStream waits until so many bytes may leave on a browser's reliable channel, and returns false if they may not yet.
// An idle node has few turns, and would be charged for them in lumps that look like an upload that is used up. So this gives it some.
func (p *Peer) PaceStream(bytes int) bool {
	const chargeEvery = 20 * time.Millisecond
	now, last := time.Now(), p.chargedAt.Load()
	if (last == nil || now.Sub(*last) > chargeEvery) && p.chargedAt.CompareAndSwap(last, &now) {
		p.Do(func(tree.Node, unit.Instant) {})
	}
	return p.socket.ShareQUICLimit(bytes)
}

// exitOnPanic ends the process even if the caller would recover, as an HTTP handler does. A turn
// that broke off leaves the node half changed, and a crash is a fault that the promises allow for.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		report := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go panic(report)
		select {}
	}
}

// DoOrigin is Do for a peer that was made with Config.Origin.
func (p *Peer) DoOrigin(act func(node *failover.Broadcaster, now unit.Instant)) {
	p.Do(func(node tree.Node, now unit.Instant) { act(node.(*pictures.Origin).Full, now) })
}

// DoViewer is Do for a peer that was made with Config.Viewer.
func (p *Peer) DoViewer(act func(node *tree.Viewer, now unit.Instant)) {
	p.Do(func(node tree.Node, now unit.Instant) { act(node.(*pictures.Viewer).Full, now) })
}

// AddEntries gives a viewer more entry peers, after a name has resolved.
func (p *Peer) AddEntries(addrs []netip.AddrPort) {
	p.Do(func(node tree.Node, _ unit.Instant) { node.(*pictures.Viewer).AddEntries(addrs) })
}

// SetSmallRate changes the rate of an origin's small picture. With zero there is none.
func (p *Peer) SetSmallRate(rate unit.Rate) {
	p.Do(func(node tree.Node, _ unit.Instant) { node.(*pictures.Origin).SetSmallRate(rate) })
}

// AddSmall gives an origin the small chunk for a full one that it has signed. It keeps data.
func (p *Peer) AddSmall(h chunk.Header, data []byte) {
	p.Do(func(node tree.Node, _ unit.Instant) { node.(*pictures.Origin).AddSmall(h, data) })
}

// Status is a snapshot of the node and its transport.
type Status struct {
	tree.Status
	Datagrams transport.Counters
	Lanes     int
	Spare     unit.Rate
	// SendFailure is why the system refused one of the last datagrams, if it did.
	SendFailure error
	// Showing is what is on a viewer's screen. The rest is about the full picture.
	Showing pictures.Showing
	// SmallParent is zero unless the process has a parent in the small picture's tree.
	SmallParent identity.ID
}

// Status returns the present figures.
func (p *Peer) Status() (s Status) {
	p.Do(func(node tree.Node, now unit.Instant) {
		s = Status{node.Status(now), p.endpoint.Counters, p.endpoint.Sessions(), p.recentSpare.Value, p.socket.SendFailure(), showing(node, now), smallParent(node)}
		if p.resting {
			s.State, s.Lag, s.Unanswered, s.Parent, s.Standby, s.Depth, s.Slots = Resting, 0, 0, identity.ID{}, identity.ID{}, 0, 0
		}
	})
	s.Origin.Caveats.Unanswered = p.carriers.Unanswered()
	return s
}

// Spare returns the upload that live traffic leaves to the archive, as a figure to plan with.
func (p *Peer) Spare() unit.Rate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recentSpare.Value
}

func (p *Peer) ring() {
	p.Do(func(tree.Node, unit.Instant) { p.armed = 0 })
}

func (p *Peer) receive(batch []socket.Datagram) {
	if p.crowd.keep(p.endpoint, batch) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begin(batch)
	p.advance()
}

// begin starts a turn: it gives the node the datagrams that have been kept, then the batch, and brings its time up to the present.
func (p *Peer) begin(batch []socket.Datagram) {
	t := time.Now()
	now := p.read(t)
	p.node.HeldUp(p.heldUp(t, now, batch))
	p.endpoint.BeginTurn(t)
	p.readKept(t, now)
	for _, d := range batch {
		p.endpoint.Open(d, &p.opened)
		p.deliver(t, now, &p.opened)
	}
	p.now = max(p.now, now)
}

// heldUp returns for how long the node's timer, or the first of the datagrams, has waited for this turn. No time counts twice, however long a backlog is.
func (p *Peer) heldUp(t time.Time, now unit.Instant, batch []socket.Datagram) (pause time.Duration) {
	if p.armed != 0 && p.armed < now {
		pause = now.Sub(p.armed)
	}
	if len(batch) > 0 {
		pause = max(pause, batch[0].Waited(t))
	}
	pause, p.turnAt = min(pause, t.Sub(p.turnAt)), t
	return pause
}

func (p *Peer) deliver(t time.Time, now unit.Instant, o *transport.Opened) {
	waited := o.Waited(t)
	p.load.read(t, waited)
	p.now = max(p.now, now.Add(-min(waited, maxBackdate)))
	p.take(t, o, waited, waited-now.Sub(p.now))
}

func (p *Peer) take(t time.Time, o *transport.Opened, waited, postdated time.Duration) {
	p.endpoint.Take(t, o, func(packet *wire.Packet) {
		packet.Waited, packet.Postdated = waited, postdated
		if p.filter == nil || !p.filter.Receive(p.now, packet) {
			p.node.Receive(p.now, packet)
		}
	})
}

// arm sets the alarm. It also moves it to a later time, because a needless wake-up costs more than that call.
func (p *Peer) arm(at unit.Instant) {
	if at != p.armed {
		p.armed = at
		p.alarm.set(min(at.Sub(p.clock.Peek()), time.Hour))
	}
}

// read returns the node's time. If the computer has slept, it tells the node.
func (p *Peer) read(t time.Time) unit.Instant {
	now, slept := p.clock.Read(t)
	if slept {
		p.now, p.armed = now, 0
		p.node.Woke(now)
	}
	return now
}

// advance ends a turn: it runs the node, sends what that queued, and sets the alarm.
func (p *Peer) advance() {
	if p.stopped {
		return
	}
	if bytes := p.socket.TakeQUICSent() + p.carriers.TakeOverhead(); bytes > 0 {
		p.node.Charge(p.now, bytes)
	}
	began, sent := time.Now(), p.endpoint.Counters.Sent
	next := p.node.Advance(p.now)
	if p.filter != nil {
		next = min(next, p.filter.Advance(p.now))
	}
	p.crowd.workers.Flush()
	p.carriers.Flush()
	p.countWork(began, p.endpoint.Counters.Sent != sent)

	if p.crowd.on.Load() {
		next = p.now.Add(crowdedTurn)
	}
	p.arm(next)
	p.carriers.LimitHandshakes(p.node.HandshakeRate())
	spare := p.node.SpareRate()
	if p.resting && p.node.Done() {
		spare = cmp.Or(p.viewer.MaxUpload, restingUpload)
	}
	if spare != p.spare {
		p.spare = spare
		p.socket.LimitQUIC(float64(spare) / 8)
	}
	p.recentSpare.Set(p.now, p.spare)
	if p.quitting && p.node.Done() {
		p.quitting = false
		close(p.handedOver)
	}
}

// countWork adds the node's Advance to the load if it has sent anything, and tells the node of the load when that is due.
func (p *Peer) countWork(began time.Time, sent bool) {
	now := time.Now()
	if sent {
		p.load.count(began, now)
	}
	busy, span := p.load.take(now)
	if span != 0 {
		p.node.Worked(min(p.crowd.fit(now, p.endpoint.Sessions(), busy), span), span)
	}
}
