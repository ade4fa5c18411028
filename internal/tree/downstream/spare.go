package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// The ledger says what room is free. This file says how much of that has been shown to be spare, which is all that a joiner may have.

// A promise keeps a slot for one side of an exchange of places.
type promise struct {
	to    identity.Tag // zero stands for any displaced peer
	until unit.Instant
}

// Promise keeps a slot for the peer whose place this node is taking. Each heartbeat renews that, until the peer has moved.
func (cs *Children) Promise(now unit.Instant, to identity.Tag) {
	cs.promises = slices.DeleteFunc(cs.promises, func(p promise) bool { return p.to != 0 })
	if cs.count(func(ch *child) bool { return ch.id().Tag() == to }) == 0 && cs.room() > 0 {
		cs.promises = append(cs.promises, promise{to, now.Add(tuning.HoldSlotFor)})
	}
}

// keepForExchange keeps the slot of a child that has climbed, for the peer whose place it takes. While room is short, it waits
// until the exchange is sure to be over, in case the child must come back.
func (cs *Children) keepForExchange(now unit.Instant) {
	lasts := tuning.HoldSlotFor
	if cs.node.Position.Short != 0 {
		lasts += tuning.MoveTime
	}
	if len(cs.promises) <= cs.movesAtOnce() {
		cs.promises = append(cs.promises, promise{until: now.Add(lasts)})
	}
}

// promisedTo returns the index of a promise that an asker may take up, or -1.
func (cs *Children) promisedTo(id identity.ID, intent wire.Intent) int {
	return slices.IndexFunc(cs.promises, func(p promise) bool { return p.to == id.Tag() || p.to == 0 && intent == wire.Displaced })
}

// noteUpload keeps joiners off the slots that an upload has lately failed to feed.
func (cs *Children) noteUpload(now unit.Instant) {
	n := cs.node
	if fed := n.MostFed(); n.Uplink.Reduced() && float64(fed) < tuning.DoubtBelow*float64(cs.Len()) {
		if now >= cs.doubtedUntil || fed < cs.delivered {
			cs.delivered = fed
		}
		cs.doubtedUntil = now.Add(tuning.DoubtUploadFor)
	}
}

// refusedNeed notes that a viewer in need was turned down.
func (cs *Children) refusedNeed(now unit.Instant) {
	if now >= cs.neededUntil {
		cs.neededSince = now
	}
	cs.neededUntil = now.Add(tuning.NeedLasts)
}

// needLasts reports whether viewers in need have been turned down for longer than it takes to find a free slot elsewhere.
func (cs *Children) needLasts(now unit.Instant) bool {
	return now < cs.neededUntil && now.Sub(cs.neededSince) >= tuning.NeedAfter
}

// free returns the slots that joiners and climbers may have.
func (cs *Children) free(now unit.Instant) int {
	return max(0, cs.unused(now)-cs.missing(now)-len(cs.away.children))
}

// unused also counts the slots that are kept for missing viewers. One that has lost its parent, or is losing the stream there, may have those.
func (cs *Children) unused(now unit.Instant) int {
	free := cs.node.Slots() - len(cs.list)
	if cs.backlogged(now) {
		free = min(free, cs.slotsWithHeadroom()-len(cs.list))
	}
	if now < cs.doubtedUntil {
		free = min(free, cs.delivered-cs.Staying())
	}
	if now < cs.neededUntil {
		return free - max(1, len(cs.promises))
	}
	return free - len(cs.promises)
}

// slotsWithHeadroom returns how many children leave the upload that a backlog needs. Among a server's hundreds of small
// children one is always behind, and a few slots are all that it can use.
func (cs *Children) slotsWithHeadroom() int {
	const smallHeadroom = 3
	n := cs.node
	if n.Small() {
		return max(1, n.UsualSlots(), n.Slots()-smallHeadroom)
	}
	return max(1, n.UsualSlots())
}

// room returns the slots that an orphan may have.
func (cs *Children) room() int { return cs.node.ForOrphans() - cs.node.Account.Booked() }

// roomInNeed returns the slots that a viewer in need may have, which are all that the upload has free.
func (cs *Children) roomInNeed() int { return cs.node.MostKept() - cs.node.Account.Booked() }

// roomFor returns the slots that an orphan which is not yet in need may have. An open host keeps slots for
// viewers that nobody else can feed, so those do not go to a viewer of the full picture that has others to turn to.
func (cs *Children) roomFor(orphan *wire.Contact) int {
	n := cs.node
	if n.Counterpart != nil && !n.Small() && n.Conns.NAT.Open() && !nat.NeedsOpen(orphan) && !n.Position.IsRoot() {
		return n.SafeSlots() - n.Account.Booked()
	}
	return cs.room()
}

// overbooked reports whether the children, with those that are leaving, need more than the uplink carries.
func (cs *Children) overbooked() bool {
	return cs.node.Account.Heard() > cs.node.MostKept()
}

func (cs *Children) backlogged(now unit.Instant) bool { return now < cs.backloggedUntil }

// noteBacklog looks for a child that is far behind this node, and so close to losing chunks. Its
// handicap wears off, so that its siblings fall a little behind and it catches up that much sooner.
// A newcomer's first chunk does not count, nor does a child that its own downlink holds back.
func (cs *Children) noteBacklog(now unit.Instant, among group) {
	store := cs.node.Store
	for _, ch := range among {
		limit := tuning.PriorityBacklog
		if ch.rank.Size <= 1 {
			limit *= 2
		}
		counts := ch.staying() || ch.rank.Size > 1 && !ch.lease.MustGo() && !ch.suspect() // a branch that is only invited may well stay
		if next := ch.out.Next(store); next != nil && counts && !ch.path.Limited(now) && store.Behind(next) > limit {
			cs.backloggedUntil = now.Add(tuning.BacklogLingers)
			ch.handicap -= time.Duration(tuning.CatchUpRate * float64(min(now.Sub(ch.easedAt), tuning.SlowRound)))
			ch.easedAt = now
		}
	}
}

// noteLateChild looks for a child that is slipping, whatever the cause. own is the node's own time in hand.
func (cs *Children) noteLateChild(now unit.Instant, own time.Duration) {
	store := cs.node.Store
	late := func(ch *child) bool {
		return ch.counts() && !cs.lateAnyway(now, ch) && !cs.beyondHelp(now, ch) && now.Sub(ch.lease.Since()) > tuning.LateChildAfter && own-store.Behind(store.From(ch.out.Head())) < tuning.Slipping
	}
	// A large crowd that is not short has room elsewhere for a late child. When all of it is late, as under a sagging origin, nobody could join.
	p := &cs.node.Position
	if !p.Tight || p.Audience > tuning.LargeCrowd && p.Short == 0 || !slices.ContainsFunc(cs.list, late) {
		return
	}
	if now >= cs.lateUntil {
		cs.lateSince = now
	}
	cs.lateUntil = now.Add(tuning.LateChildLingers)
}

// beyondHelp reports whether a child's own line cannot carry the stream. A fault in this node's uplink would look the same, so that must be sound.
func (cs *Children) beyondHelp(now unit.Instant, ch *child) bool {
	return ch.path.TooNarrow(now) && ch.rank.Size <= 1 && !cs.node.Uplink.Reduced()
}

// catchingUp reports whether a child is late, and has not been for so long that it will stay so. It then needs all the spare upload.
// A child of the small picture needs so little that no joiner is kept from its first picture for that.
func (cs *Children) catchingUp(now unit.Instant) bool {
	return !cs.node.Small() && now < cs.lateUntil && now.Sub(cs.lateSince) < tuning.LateChildKeepsAll
}
