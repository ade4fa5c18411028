package quicmodel

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/lab/sim/coop"
)

const oneWay = 45 * time.Millisecond

// path is two ends, with delay and loss between them.
type path struct {
	now    time.Duration
	loss   float64
	rng    *rand.Rand
	ends   [2]*end // the caller, and the listener
	flying []flight
}

type flight struct {
	at   time.Duration
	from int
	d    *Datagram
}

type end struct {
	*path
	index    int
	tasks    *coop.Scheduler
	stack    *Stack
	endpoint *rpc.Endpoint
	numbers  uint64
	sent     int
}

func address(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 1)
}

func (e *end) Now() time.Duration                    { return e.now }
func (e *end) Number() uint64                        { e.numbers++; return e.numbers }
func (e *end) FreePort() uint16                      { return 2 }
func (e *end) Resolve(invite.Address) netip.AddrPort { return netip.AddrPort{} }

func (e *end) Send(_ uint16, _ netip.AddrPort, d *Datagram) {
	if e.sent += d.Size; e.rng.Float64() >= e.loss {
		e.flying = append(e.flying, flight{e.now + oneWay, e.index, d})
	}
}

// start starts an end, or starts it again after a crash.
func (p *path) start(t *testing.T, index int, admit *unit.Limiter) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize))
	e := &end{path: p, index: index, tasks: coop.New(func() time.Time { return time.Unix(0, int64(p.now)) }, [32]byte{})}
	t.Cleanup(e.tasks.Kill)
	e.stack, p.ends[index] = NewStack(e, e.tasks), e
	e.endpoint, _ = rpc.NewEndpoint(rpc.Config{
		Socket: e.stack.Shared(1, identity.KeyOf(key)), Key: key, Linger: 4 * time.Second, Allowed: func(netip.AddrPort) bool { return true },
	})
	mux := rpc.NewMux()
	rpc.Gossip.Handle(mux, func(_ context.Context, _ rpc.Contact, request rpc.GossipRequest) (rpc.GossipReply, error) {
		return rpc.GossipReply{Digest: request.Digest}, nil
	})
	serve, _ := e.endpoint.Listen(mux, admit)
	e.tasks.Go(func() { serve(e.stack.life) })
}

func newPath(t *testing.T, loss float64) *path {
	p := &path{loss: loss, rng: rand.New(rand.NewPCG(1, 2))}
	p.start(t, 0, nil)
	p.start(t, 1, nil)
	return p
}

// do plays until a task of the caller's is done, and says how long that took.
func (p *path) do(work func(context.Context)) time.Duration {
	began, done := p.now, false
	p.ends[0].tasks.Go(func() { work(p.ends[0].stack.life); done = true })
	for {
		for ; len(p.flying) > 0 && p.flying[0].at <= p.now; p.flying = p.flying[1:] {
			p.ends[1-p.flying[0].from].stack.Receive(1, address(p.flying[0].from), p.flying[0].d)
		}
		next := Never
		for _, e := range p.ends {
			e.tasks.Run()
			e.stack.Advance()
			if at, ever := e.tasks.Due(); ever {
				next = min(next, time.Duration(at.UnixNano()))
			}
			next = min(next, e.stack.Due())
		}
		if done {
			return p.now - began
		}
		if len(p.flying) > 0 {
			next = min(next, p.flying[0].at)
		}
		p.now = max(p.now, next)
	}
}

func (p *path) echo(ctx context.Context, key identity.Key, data []byte) error {
	reply, err := rpc.Gossip.Call(ctx, p.ends[0].endpoint, rpc.Contact{Key: key, Addr: address(1)}, rpc.GossipRequest{Digest: data})
	if err == nil && !slices.Equal(reply.Digest, data) {
		return errors.New("other bytes came back")
	}
	return err
}

func (p *path) call(key identity.Key, data []byte) (took time.Duration, err error) {
	took = p.do(func(ctx context.Context) { err = p.echo(ctx, key, data) })
	return took, err
}

// A capture of quic-go on such a path has the reply to the first call after three
// round trips. After five small calls, a second apart, the caller has sent 4,243
// bytes and the listener 1,970.
func TestSmallCallsCostWhatTheyDoOnQUIC(t *testing.T) {
	p := newPath(t, 0)
	for i := range 5 {
		if took, err := p.call(identity.Key{}, make([]byte, 30)); err != nil || took/(2*oneWay) != []time.Duration{3, 1}[min(i, 1)] {
			t.Errorf("call %d took %v: %v", i, took, err)
		}
		p.do(func(ctx context.Context) { task.Sleep(ctx, time.Second) })
	}
	for i, want := range []int{4243, 1970} {
		if got := p.ends[i].sent; got < want*95/100 || got > want*105/100 {
			t.Errorf("end %d sent %d bytes, and QUIC %d", i, got, want)
		}
	}
}

func TestMoreCallsThanStreamsGetThroughLoss(t *testing.T) {
	p := newPath(t, 0.05)
	p.do(func(ctx context.Context) {
		calls := task.NewGroup(ctx)
		for i := range 3 * rpc.MaxStreams {
			data := make([]byte, 50*i)
			rand.NewChaCha8([32]byte{byte(i)}).Read(data)
			calls.Try(func() error { return p.echo(ctx, identity.Key{}, data) })
		}
		if err := calls.Wait(); err != nil {
			t.Error(err)
		}
	})
}

func TestLossAndTheBudgetSetTheSpeed(t *testing.T) {
	mbps := func(p *path) float64 {
		const calls, size = 20, 500_000
		took := p.do(func(ctx context.Context) {
			for range calls {
				if err := p.echo(ctx, identity.Key{}, make([]byte, size)); err != nil {
					t.Error(err)
				}
			}
		})
		return 2 * calls * size * 8 / 1e6 / took.Seconds()
	}
	// Reno's law gives 4.8 Mbps for this path, and each call leaves it idle for a round trip.
	lossy := newPath(t, 0.002)
	mbps(lossy) // slow start overshoots
	if got := mbps(lossy); got < 3 || got > 6 {
		t.Errorf("%.1f Mbps with 0.2%% loss", got)
	}
	p := newPath(t, 0)
	for _, e := range p.ends {
		e.stack.Limit(2e6 / 8)
	}
	if got := mbps(p); got < 1.7 || got > 2 {
		t.Errorf("%.1f Mbps within a budget of 2", got)
	}
}

func TestFailuresTakeTheirTime(t *testing.T) {
	for name, c := range map[string]struct {
		key         identity.Key
		warm        bool
		then        func(*path)
		least, most time.Duration
		is          error
	}{
		"nobody there": {then: func(p *path) { p.loss = 1 }, least: rpc.HandshakeTimeout, most: rpc.HandshakeTimeout, is: rpc.ErrUnreachable},
		"another key":  {key: identity.Key{1}, then: func(*path) {}, most: 4 * oneWay, is: rpc.ErrUnreachable},
		"a shut door":  {then: func(p *path) { p.start(t, 1, unit.NewLimiter(0, 0)) }, most: 4 * oneWay, is: rpc.ErrBusy},
		"gone since":   {warm: true, then: func(p *path) { p.loss = 1 }, least: rpc.IdleTimeout - time.Second, most: rpc.IdleTimeout, is: errSilent},
		"restarted":    {warm: true, then: func(p *path) { p.start(t, 1, nil) }, most: 2 * oneWay, is: errReset},
	} {
		p := newPath(t, 0)
		if c.warm {
			p.call(c.key, nil)
			p.do(func(ctx context.Context) { task.Sleep(ctx, time.Second) })
		}
		c.then(p)
		if took, err := p.call(c.key, make([]byte, 30)); !errors.Is(err, c.is) || took < c.least || took > c.most {
			t.Errorf("%s: after %v: %v", name, took, err)
		}
	}
}

// A keeper with little upload to spare must acknowledge chunks while it hands out others.
func TestAShortAnswerPassesBulkThatWaitsForTheBudget(t *testing.T) {
	p := newPath(t, 0)
	p.call(identity.Key{}, nil)
	busy := p.ends[1]
	busy.stack.Limit(100e3 / 8)
	busy.tasks.Go(func() {
		rpc.Gossip.Call(busy.stack.life, busy.endpoint, rpc.Contact{Addr: address(0)}, rpc.GossipRequest{Digest: make([]byte, 500_000)})
	})
	p.do(func(ctx context.Context) { task.Sleep(ctx, 3*time.Second) })
	took, err := p.call(identity.Key{}, make([]byte, 200))
	if err != nil || took > 3*oneWay || len(busy.stack.long) == 0 {
		t.Errorf("the call took %v, beside %d connections with bulk: %v", took, len(busy.stack.long), err)
	}
}
