package registrar

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// Gossip takes over half a minute to show that a keeper has gone. So that the operator's figures are
// true within seconds, the origin also calls some keepers every second. Nothing but those figures uses the result.

const (
	// maxCalled keepers that answer are called, always the same ones, since a call costs about 200 bytes and
	// a new connection 4 kB. Up to maxRedialled that have not answered lately are tried beside them.
	maxCalled, maxRedialled = 32, 8
	// A keeper is silent once a call has had no answer for silentAfter. The first call needs a handshake, and gets longer.
	silentAfter = 2 * time.Second
	// callEvery does not grow or shrink with the tick, since it is the operator who waits.
	callEvery = time.Second
)

// rollCall is safe for concurrent use. The zero value is ready.
type rollCall struct {
	mu     sync.Mutex
	called map[rpc.Contact]*calledKeeper
}

// calledKeeper's times are in node time.
type calledKeeper struct {
	answered bool          // ever
	calling  bool          // now
	last     time.Duration // when the latest call began
	due      time.Duration // for an answer; zero if none is owed
}

func (c *calledKeeper) silent(now time.Duration) bool { return c.due != 0 && now >= c.due }

func (r *Registrar) callRoll(ctx context.Context) {
	calls := task.NewGroup(ctx)
	defer calls.Wait()
	for task.Sleep(ctx, callEvery) {
		present, _ := r.View(nil)
		for _, to := range r.rollCall.next(r.Now(), present) {
			calls.Go(func() {
				ctx, cancel := task.WithTimeout(ctx, rpc.HandshakeTimeout)
				defer cancel()
				_, err := rpc.Held.Call(ctx, r.ackEndpoint, to, nil)
				if err == nil {
					r.Network.NotePeer(to.Addr.Addr())
				}
				r.rollCall.ended(to, err == nil || errors.Is(err, rpc.ErrBusy))
			})
		}
	}
}

// next returns the keepers to call now. ended must follow for each.
func (c *rollCall) next(now time.Duration, present []*placement.Keeper) (due []rpc.Contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.called
	c.called = map[rpc.Contact]*calledKeeper{}
	var silent, uncalled []rpc.Contact
	answering, dialling := 0, 0
	for _, k := range present {
		to := rpc.To(k)
		switch state := before[to]; {
		case state == nil:
			uncalled = append(uncalled, to)
			continue
		case state.calling && (state.silent(now) || !state.answered):
			dialling++
		case state.silent(now):
			silent = append(silent, to)
		case !state.calling:
			due = append(due, to)
			fallthrough
		default:
			answering++
		}
		c.called[to] = before[to]
	}
	slices.SortStableFunc(silent, func(a, b rpc.Contact) int { return cmp.Compare(before[a].last, before[b].last) })
	uncalled = uncalled[:min(len(uncalled), max(0, maxCalled-answering), max(0, 2*maxRedialled-dialling))]
	due = slices.Concat(due, uncalled, silent[:min(len(silent), max(0, maxRedialled-dialling))])
	for _, to := range due {
		if c.called[to] == nil {
			c.called[to] = &calledKeeper{due: now + rpc.HandshakeTimeout}
		}
		state := c.called[to]
		state.calling, state.last, state.due = true, now, cmp.Or(state.due, now+silentAfter)
	}
	return due
}

func (c *rollCall) ended(to rpc.Contact, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if state := c.called[to]; state != nil {
		if state.calling = false; answered {
			state.answered, state.due = true, 0
		}
	}
}

// result says, for each keeper that has answered or is silent, whether it answers.
func (c *rollCall) result(now time.Duration) map[rpc.Contact]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	answers := map[rpc.Contact]bool{}
	for to, state := range c.called {
		if state.answered || state.silent(now) {
			answers[to] = !state.silent(now)
		}
	}
	return answers
}
