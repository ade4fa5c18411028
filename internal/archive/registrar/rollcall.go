package registrar

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// Gossip takes over half a minute to show that a keeper has gone. So that the operator's figures are
// true within seconds, and resting keepers are summoned in time, the origin also calls some keepers every second.
// Its answers also count as having heard a keeper oneself.

const (
	// maxCalled keepers are called each second, in turn. A call costs about 200 bytes.
	maxCalled = 32
	// maxWatched keepers take those turns. Each needs an open connection, which costs 4 kB at first and a packet every 2.5 s.
	maxWatched = 128
	// maxJoining keepers join them each second, once there are maxCalled, so that the handshakes stay under 130 kbps.
	maxJoining = 4
	// maxRedialled keepers that have not answered lately are tried beside the others.
	maxRedialled = 8
	// ampleHosts of a shelf leave it on three after two have gone, so its holders need not be watched before others.
	ampleHosts = placement.Quorum + 2
	// A keeper is silent once a call has had no answer for silentAfter. The first call needs a handshake, and gets longer.
	silentAfter = 2 * time.Second
	// believedFor is how long gossip alone shows that a keeper is up. It leaves a survey time to show the contrary within 10 s.
	believedFor = 8 * time.Second
	// callEvery does not grow or shrink with the tick, since it is the operator who waits.
	callEvery = time.Second
)

// rollCall is safe for concurrent use. The zero value is ready.
type rollCall struct {
	mu     sync.Mutex
	called map[rpc.Contact]*calledKeeper
	// need is how many hosts the barest of a keeper's shelves is short of ampleHosts. The neediest keepers are watched.
	need map[rpc.Contact]int
	// complete says that there has been a time since the start at which every present keeper had answered, or was silent.
	complete bool
}

// calledKeeper's times are in node time.
type calledKeeper struct {
	answered bool          // ever
	calling  bool          // now
	last     time.Duration // when the latest call began
	first    time.Duration // when the first call that it answered began
	heard    time.Duration // when the latest call that it answered began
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
				began := r.Now()
				_, err := rpc.Held.Call(ctx, r.ackEndpoint, to, nil)
				if err == nil {
					r.witnesses.hear(to.Key, began)
					r.Roster.NoteCall(began, to.Key)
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
	var silent, others, uncalled []rpc.Contact
	dialling := 0
	for _, k := range present {
		to := rpc.To(k)
		switch state := before[to]; {
		case state != nil && state.calling && (state.silent(now) || !state.answered):
			c.called[to], dialling = state, dialling+1
		case state != nil && state.silent(now):
			c.called[to], silent = state, append(silent, to)
		case state != nil:
			others = append(others, to)
		default:
			uncalled = append(uncalled, to)
		}
	}
	others, uncalled = append(others, uncalled...), nil
	slices.SortStableFunc(others, func(a, b rpc.Contact) int { return c.need[b] - c.need[a] })
	answering := 0
	for _, to := range others[:min(len(others), maxWatched)] {
		state := before[to]
		if state == nil {
			uncalled = append(uncalled, to)
			continue
		}
		c.called[to], answering = state, answering+1
		if !state.calling {
			due = append(due, to)
		}
	}
	longestUncalled := func(keepers []rpc.Contact, count int) []rpc.Contact {
		slices.SortStableFunc(keepers, func(a, b rpc.Contact) int { return cmp.Compare(before[a].last, before[b].last) })
		return keepers[:min(len(keepers), max(0, count))]
	}
	uncalled = uncalled[:min(len(uncalled), max(maxJoining, maxCalled-answering), max(0, 2*maxRedialled-dialling))]
	due = slices.Concat(longestUncalled(due, maxCalled), uncalled, longestUncalled(silent, maxRedialled-dialling))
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
		if answered && !state.answered {
			state.first = state.last
		}
		if state.calling = false; answered {
			state.answered, state.heard, state.due = true, state.last, 0
		}
	}
}

// result says, for each present keeper that has answered or is silent, whether it answers. Late gossip, as after a split,
// can make a keeper present that has long gone. So one that nobody has heard from lately is silent until it answers,
// unless the roll call is still working through the keepers, or they are too many for it.
func (c *rollCall) result(now time.Duration, present []*placement.Keeper) map[rpc.Contact]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	answers := map[rpc.Contact]bool{}
	for _, k := range present {
		if state := c.called[rpc.To(k)]; state != nil && (state.answered || state.silent(now)) {
			answers[rpc.To(k)] = !state.silent(now)
		} else if c.complete && len(present) <= maxWatched && k.Silence > believedFor {
			answers[rpc.To(k)] = false
		}
	}
	c.complete = c.complete || len(answers) == len(present)
	return answers
}

// KeepersUp counts the present keepers that are not silent.
func (r *Registrar) KeepersUp() int {
	present, _ := r.View(nil)
	return r.rollCall.count(r.Now(), present)
}

// up returns the present keepers that are not silent.
func (c *rollCall) up(now time.Duration, present []*placement.Keeper) []*placement.Keeper {
	answers := c.result(now, present)
	return placement.Only(present, func(k *placement.Keeper) bool {
		answering, called := answers[rpc.To(k)]
		return answering || !called
	})
}

func (c *rollCall) count(now time.Duration, present []*placement.Keeper) (count int) {
	groups := map[netip.Addr][][]*placement.Keeper{}
	for _, k := range c.up(now, present) {
		near := groups[k.Addr.Addr()]
		if i := slices.IndexFunc(near, func(rivals []*placement.Keeper) bool { return placement.Rival(k, rivals[0]) }); i >= 0 {
			near[i] = append(near[i], k)
		} else {
			groups[k.Addr.Addr()] = append(near, []*placement.Keeper{k})
		}
	}
	for _, near := range groups {
		for _, rivals := range near {
			count += c.countRivals(rivals)
		}
	}
	return count
}

// countRivals counts keepers that may be one, which has lost its disk and so has another key. Only those that answered in the same span of time are apart.
func (c *rollCall) countRivals(rivals []*placement.Keeper) (most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range rivals {
		together := 1
		for _, other := range rivals {
			one, two := c.called[rpc.To(k)], c.called[rpc.To(other)]
			if other != k && one != nil && two != nil && one.answered && two.answered && two.first <= one.first && one.first <= two.heard {
				together++
			}
		}
		most = max(most, together)
	}
	return most
}

func (c *rollCall) setNeed(need map[rpc.Contact]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.need = need
}

// oldestAnswer returns the longest that any of the keepers has gone unheard, by both the roll call and gossip.
func (c *rollCall) oldestAnswer(now time.Duration, keepers []*placement.Keeper) (oldest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range keepers {
		age := k.Silence
		if state := c.called[rpc.To(k)]; state != nil && state.answered {
			age = min(age, now-state.heard)
		}
		oldest = max(oldest, age)
	}
	return oldest
}
