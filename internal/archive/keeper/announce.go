package keeper

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	maxRecordAge = time.Hour

	// Reach is tested again after so many ticks, and sooner after a failure.
	retestTicks, retryTicks = 200, 10
	// A keeper concludes that it is unreachable only if proberCount peers all fail to reach it.
	proberCount = 3
	// If the clock jumps by sleepGap, the computer has slept for the night, and the keeper's uptime starts
	// again.
	sleepGap = 30 * time.Minute
)

// self is the state from which the keeper signs its record.
type self struct {
	mu                 sync.Mutex
	addr               netip.AddrPort
	otherAddr          netip.AddrPort
	open, tested       bool
	filtered           bool           // see judgeRouter
	routerPassedAt     netip.AddrPort // in this run; only testReachability uses it
	proof              openProof
	site               hiddenSite
	firstPledged, woke time.Duration // in node time; firstPledged is negative after a restart

	record  *membership.Record
	signed  time.Duration
	changes uint64 // of the store, at that time
}

// restore reads how long this has been a keeper from its own record in the saved roster. On a computer
// that is always on it counts as steady at once, unless that record shows that the keeper itself is not
// always running.
func (s *self) restore(node *membership.Node, alwaysOn bool) {
	keepers, _ := node.Roster.View(node.Now(), nil)
	for _, k := range keepers {
		if k.Key == node.Self {
			s.firstPledged = -k.Tenure - min(k.Silence, k.Tenure)
			alwaysOn = alwaysOn && node.Policy(false).Steady(k)
		}
	}
	if alwaysOn {
		s.woke = -placement.SteadyUptime
	}
}

func (s *self) reach() (open, tested bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open, s.tested
}

func (s *self) provenAt(node *membership.Node, addr netip.AddrPort) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.proof.holdsAt(node, addr, true)
}

// noteReach takes the results of the tests of reach, and reports whether they are news.
func (s *self) noteReach(verdict rpc.ProbeReply, other netip.AddrPort, filtered bool) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed = s.addr != verdict.Observed || s.otherAddr != other || s.open != verdict.Reached || s.filtered != filtered
	s.addr, s.otherAddr, s.open, s.filtered, s.tested = verdict.Observed, other, verdict.Reached, filtered, true
	return changed
}

// announce keeps the keeper's record current.
func (k *Keeper) announce(ctx context.Context) {
	for last := k.Now(); task.Sleep(ctx, k.Tick/3); last = k.Now() {
		if now := k.Now(); now-last > sleepGap {
			k.self.mu.Lock()
			k.self.woke = now
			k.self.mu.Unlock()
		}
		k.noteOriginMachine()
		k.askAboutSite(ctx)
		k.publish(false)
		if k.viewing() && k.need.unannounced.Swap(false) {
			k.Gossip.VisitOrigin(ctx) // which is waiting to ask it for chunks
		}
	}
}

// publish signs a new record if the last is out of date. With urgent, any
// change of shelves is enough.
func (k *Keeper) publish(urgent bool) {
	s := &k.self
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.addr.IsValid() {
		return
	}
	now, changes := k.Now(), k.store.Changes()
	me := placement.Keeper{
		Addr: s.addr, OtherAddr: s.otherAddr, Machine: k.Machine, Open: s.open && !k.emptied() && !s.site.has(s.addr), Viewing: k.viewing(),
		Quota: k.pledge.Quota.Load(), Spare: int64(min(max(k.spare(), 0), 1e6) * 1e6), Tenure: now - s.firstPledged, Uptime: now - s.woke,
	}
	me.Proven = s.proof.holdsAt(k.Node, s.addr, s.open)
	me.Filtered = (s.filtered || s.proof.shutAt == s.addr) && !me.Proven
	if k.canStore() && !me.Filtered && k.Freshness.Synced() {
		_, me.Free = k.store.Usage()
	}
	// A roster's copy can be newer than this keeper's own, if its disk is old.
	version := uint64(max(k.Env.Wall().Unix(), 1))
	known := k.Roster.Record(k.Self)
	if known != nil {
		version = max(version, known.Version+1)
	}
	if old := s.record; old != nil && (known == nil || known.Version <= old.Version) {
		age, pace := now-s.signed, k.Ticks(membership.PublishTicks(old.Count()))
		switch {
		case me.Addr != old.Addr, me.OtherAddr != old.OtherAddr, me.Open != old.Open, me.Proven != old.Proven, me.Filtered != old.Filtered,
			me.Viewing != old.Viewing, me.Quota != old.Quota, (me.Free == 0) != (old.Free == 0):
		case changes != s.changes && (urgent || age >= pace):
		case age >= 2*pace && (me.Spare > 2*old.Spare || 2*me.Spare < old.Spare || me.Free/2 > old.Free):
		case age >= min(max(10*pace, me.Tenure/8), maxRecordAge):
		default:
			return
		}
	}
	var shorts []store.ShortID
	for _, id := range k.pledge.Claims(k.store) {
		if h, ok := k.guard.Half(id); ok {
			id = h.Alias()
		}
		shorts = append(shorts, id.Short())
	}
	for _, id := range k.store.Damaged() {
		if h, ok := k.guard.Half(id); ok {
			shorts = append(shorts, store.DamagedAlias(h.Alias()).Short())
		}
	}
	slices.Sort(shorts)
	s.record, s.signed, s.changes = membership.SignRecord(k.Key, k.Endpoint.Broadcast, version, me, shorts), now, changes
	k.Publish(s.record)
}

// announceNow sends a new record to the origin and a few keepers at once, without waiting for gossip.
func (k *Keeper) announceNow(ctx context.Context) {
	group := task.NewGroup(ctx)
	defer group.Wait()
	if !k.Freshness.Synced() { // a record offers room only after a sync
		task.Hedge(ctx, k.hedgeDelay(), append(k.others(proberCount), k.Network.Origins()...), func(ctx context.Context, with rpc.Contact) bool {
			k.Gossip.Exchange(ctx, with)
			return k.Freshness.Synced()
		})
	}
	k.publish(true)
	group.Go(func() { k.Gossip.VisitOrigin(ctx) })
	others := k.others(proberCount)
	// The keeper that last answered may be the only one whose address is known.
	if last := k.Gossip.Observed(); last != nil && last.By.Key != k.Endpoint.Broadcast && !slices.Contains(others, last.By) {
		others = append(others, last.By)
	}
	for _, other := range others {
		group.Go(func() { k.Gossip.Exchange(ctx, other) })
	}
}

// others draws present keepers, those on other machines first.
func (k *Keeper) others(count int) (contacts []rpc.Contact) {
	present, _ := k.View(nil)
	task.Shuffle(k.Env, present)
	for _, near := range []bool{false, true} {
		for _, other := range present {
			if other.Key != k.Self && (other.Machine == k.Machine) == near && len(contacts) < count {
				contacts = append(contacts, rpc.To(other))
			}
		}
	}
	return contacts
}
