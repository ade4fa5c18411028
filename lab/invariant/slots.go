package invariant

import (
	"math"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// budget returns how many children the relay's upload figure feeds, if each takes cost times the stream's rate. An origin always takes one.
func budget(s *tree.Status, cost float64) int {
	if s.Rate == 0 {
		return 1
	}
	return max(min(1, s.SafeSlots), int(s.Upload/s.Rate.Times(cost)))
}

// load returns the children that the relay means to keep, less one for each child on trial, for which another will go.
func (w *Watch) load(now unit.Instant) (load, trials int) {
	for _, l := range w.leases {
		if l.onTrial(now) {
			trials++
		} else if l.staying(now) {
			load++
		}
	}
	return load, trials
}

func (w *Watch) judgeReply(now unit.Instant, s *tree.Status, lane wire.ConnID, reply *wire.Reply, evicted bool) {
	m := w.asked
	if m.Silent {
		w.leases.accuse(now, m.Parent.ID)
	}
	owed, allowed := true, true
	if w.OnlyFor != nil {
		owed, allowed = w.OnlyFor(m.Self.ID)
	}
	switch {
	case !m.Intent.Feeds():
		delete(w.leases, lane)
	case reply.Answer != wire.Granted && !owed:
	case reply.Answer == wire.Granted && !allowed:
		w.breach(StrangerFed, "it is a hidden origin, and gave a slot to %v, which is no server", m.Self.ID)
	case reply.Answer != wire.Granted:
		w.judgeRefusal(now, s, m, reply)
	case w.leases[lane] == nil:
		w.leases.add(lane, &lease{peer: m.Self.ID, since: now, heardAt: now, size: int(m.Rank.Size), slots: s.SafeSlots, upload: s.Upload, trial: reply.Swap, joined: m.Intent == wire.Join})
		w.tookOrphan = w.tookOrphan || m.Intent >= wire.Rescue || m.Intent == wire.Displaced && !reply.Swap
		if t := w.counterpart; t != nil && w.rate < t.rate && m.Intent == wire.Need { // a fellow orphan may have to give the full picture up for it
			t.leases.markFellows(now, m.Self.ID)
		}
		w.judgeGrant(now, s, m, reply, evicted)
	}
}

// mostOnCredit returns how many children the relay can have while its leaves give up as much of their rate as they may.
func (w *Watch) mostOnCredit(now unit.Instant, s *tree.Status) int {
	left := *s
	if t := w.counterpart; t != nil {
		load, _ := t.load(now)
		left.Upload -= t.rate.Times(t.values.FullCost * max(0, float64(load)-t.lent(now)))
	}
	carried := float64(left.Upload) / float64(max(1, s.Rate.Times(w.values.FullCost)))
	return max(budget(&left, w.values.FullCost), int(carried+w.lent(now)))
}

// lent returns how many slots the relay's leaves may give up between them.
func (w *Watch) lent(now unit.Instant) float64 {
	return tuning.MostLent * float64(w.leases.count(func(l *lease) bool { return l.size <= 1 && l.alive(now) && !l.urgent(now) }))
}

// judgeGrant holds that a relay takes a child only within its budget, on trial for another's place, or on credit if it has lost its parent and the tree is full.
func (w *Watch) judgeGrant(now unit.Instant, s *tree.Status, m *wire.Attach, reply *wire.Reply, evicted bool) {
	most := min(s.SafeSlots, budget(s, w.values.FullCost))
	if b := reply.Heartbeat.Bulletin; reply.Swap || evicted || m.Intent >= wire.Rescue && b != nil && b.Full != 0 {
		most = w.mostOnCredit(now, s)
	}
	if load, trials := w.load(now); load > most {
		w.breach(Overbooked, "it took %v, and then had %d children and %d on trial, where %.1f Mbps feeds %d", m.Self.ID, load, trials, s.Upload.InMbps(), most)
	}
	switch {
	case m.Intent != wire.Join:
	case !reply.Swap:
		w.judgePermit(now, m)
		w.judgeJoiner(now, s, m, reply)
	case m.Self.Room == 0:
		w.breach(NoPermit, "it gave another child's place to the joiner %v, which brings no room", m.Self.ID)
	}
}

// judgeJoiner holds that a permit's slot does not depend on another child's leaving, and that a viewer in need comes first.
func (w *Watch) judgeJoiner(now unit.Instant, s *tree.Status, m *wire.Attach, reply *wire.Reply) {
	fed := w.leases.count(func(l *lease) bool { return l.alive(now) && !l.onTrial(now) && !l.makingWay(now) })
	most := min(s.SafeSlots, budget(s, w.values.FullCost))
	if fed > most {
		w.breach(JoinerOnTrial, "the joiner %v is one of %d children, where %.1f Mbps feeds %d, so it keeps its only parent only if another child moves", m.Self.ID, fed, s.Upload.InMbps(), most)
	}
	if w.refusedNeed == 0 || now.Sub(w.refusedNeed) >= tuning.NeedLasts {
		return
	}
	if w.short(reply.Heartbeat.Bulletin) && m.Rank.Slots == 0 {
		w.breach(JoinerFirst, "it took the joiner %v, which has no upload, %v after it refused a viewer in need, while room was short", m.Self.ID, since(now, w.refusedNeed))
	} else if load, _ := w.load(now); load >= most {
		w.breach(JoinerFirst, "it gave the joiner %v its last slot, %v after it refused a viewer in need", m.Self.ID, since(now, w.refusedNeed))
	}
}

// short reports whether the bulletin that the relay passes on says that room is short, and the origin has not told it otherwise since.
func (w *Watch) short(passed *wire.SignedBulletin) bool {
	if passed == nil || passed.Short == 0 {
		return false
	}
	newer := w.stamped
	return newer == nil || newer.Run != passed.Run || newer.Time <= passed.Time || newer.Short != 0
}

// judgeRefusal holds that a viewer in need gets any slot that the upload feeds. One may be held for a displaced peer that is on its way.
func (w *Watch) judgeRefusal(now unit.Instant, s *tree.Status, m *wire.Attach, reply *wire.Reply) {
	if m.Intent != wire.Need || m.Lead > 0 { // with a lead, its parent still feeds it
		return
	}
	w.refusedNeed = now
	if free := s.SafeSlots - len(s.Children); reply.Answer == wire.Full && free > 1 && !w.quitting {
		w.breach(NeedRefused, "it told %v, which is in need, that it was full, with %d of %d slots free", m.Self.ID, free, s.SafeSlots)
	}
}

// judgeLoad holds that a relay whose upload figure has fallen soon has no more children than that and its credit feed.
func (w *Watch) judgeLoad(now unit.Instant, s *tree.Status) {
	load, trials := w.load(now)
	most := w.mostOnCredit(now, s)
	switch {
	case load <= most:
		w.overSince = 0
	case w.overSince == 0:
		w.overSince = now
	case now.Sub(w.overSince) >= lookEvery:
		w.breach(Overbooked, "for %v it has kept %d children and %d on trial, where %.1f Mbps feeds %d", since(now, w.overSince), load, trials, s.Upload.InMbps(), most)
		w.overSince = 0
	}
}

// uploadHasGone reports whether the relay has fewer slots than when it took one of its children.
// Slots that have merely gone to the other picture do not count.
func (w *Watch) uploadHasGone(s *tree.Status) bool {
	alone := w.counterpart == nil || len(w.counterpart.leases) <= w.counterpartsThen || w.uploadIsUnused(s)
	return w.quitting || w.leases.count(func(l *lease) bool {
		return l.slots > s.SafeSlots && alone || w.counterpart != nil && w.fallCostSlot(s, l.upload)
	}) > 0
}

// fallCostSlot reports whether an earlier upload would feed more children beside the counterpart's than the present one does.
// The node's own count does not show that, because it also changes as the counterpart's children come and go.
func (w *Watch) fallCostSlot(s *tree.Status, earlier unit.Rate) bool {
	slots := func(upload unit.Rate, cost float64) float64 {
		if s.Origin.Run != 0 {
			upload = upload.Times(1 - tuning.OriginReserve)
		}
		left := upload - tuning.Feed(w.counterpart.rate, cost)*unit.Rate(len(w.counterpart.leases))
		return math.Floor(float64(left) / float64(max(1, tuning.Feed(s.Rate, cost))))
	}
	return slots(earlier, w.values.SafeCost) > slots(s.Upload, w.values.SafeCost) || slots(earlier, w.values.FullCost) > slots(s.Upload, w.values.FullCost)
}

// uploadIsUnused needs a counterpart that has had a step, as any that has a lease has.
// It reports whether the relay has no slots though its counterpart leaves it the upload for some, as when it has left its line to another viewer.
func (w *Watch) uploadIsUnused(s *tree.Status) bool {
	counterparts := tuning.Feed(w.counterpart.rate, w.values.SafeCost) * unit.Rate(len(w.counterpart.leases))
	// The counterpart is asked afresh, since it may have lost its slots in this very step, and is looked at later.
	return s.SafeSlots == 0 && (w.counterpart.node.Status(w.now).SafeSlots == 0 || s.Upload.Times(1-tuning.OriginReserve)-counterparts >= tuning.Feed(s.Rate, w.values.SafeCost))
}

// feedsOrphans reports whether the relay has too many children because of viewers that lost their places: it took one, or a joiner on trial there did.
func (w *Watch) feedsOrphans() bool {
	return w.tookOrphan || w.counterpart != nil && w.counterpart.tookOrphan || w.leases.count(func(l *lease) bool { return l.trial && l.joined && l.size > 1 && l.since >= w.fittedAt }) > 0
}

// judgeDismissal holds that a child is sent away before it has a place only in a shortage, that the relay reports that, and that the smallest subtree then goes first.
// In a shortage the relay's own upload has gone, or an orphan's parent's has and the child has searched in vain while it was fed.
func (w *Watch) judgeDismissal(now unit.Instant, s *tree.Status, gone *lease) {
	switch {
	case w.quitting || !gone.settled:
		return
	case !w.uploadHasGone(s) && !((w.feedsOrphans() || gone.isFellow(now)) && gone.searched(now)):
		w.breach(SentAway, "it sent %v away after %v, though it still has its %d slots", gone.peer, since(now, gone.since), s.SafeSlots)
		return
	case !gone.sentAway:
		gone.sentAway = true
		w.shortages++
		if !w.uploadHasGone(s) {
			w.evicted = append(w.evicted, gone.peer)
		}
	}
	if s.Counters.Shortages < w.shortages {
		w.shortages = s.Counters.Shortages
		w.breach(SentAway, "it sent %v away after %v, and reported no shortage", gone.peer, since(now, gone.since))
	}
	if _, trials := w.load(now); w.answered() || trials > 0 || gone.trial {
		return
	}
	if smaller := w.leases.count(func(l *lease) bool { return l.staying(now) && l.size < gone.size }); smaller > 0 {
		w.breach(WrongOrder, "it sent %v away with a subtree of %d, and kept %d children with smaller ones", gone.peer, gone.size, smaller)
	}
}

// judgeClose holds that a relay goes on feeding a child until that has another place, if only with what the others leave.
func (w *Watch) judgeClose(now unit.Instant, s *tree.Status, lane wire.ConnID) {
	if l := w.leases[lane]; l != nil && l.settled && l.alive(now) && s.SafeSlots > 0 && !w.quitting {
		w.breach(CutOff, "it closed the lane of its child %v, which it had heard %v before", l.peer, since(now, l.heardAt))
	}
	delete(w.leases, lane)
}
