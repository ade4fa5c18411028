package downstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A joiner that takes a child's place is on trial until that child has gone. That the two can reach each other is only a
// prediction, and a first chunk cannot be taken back. So its heartbeats tell it not to play, and it goes if the child cannot.

// mayTry reports whether a joiner may be taken on trial. After a failure, they are taken one at a time and only while the children keep up,
// unless there are too many children anyway and anyone can reach the joiner. Only more room helps those children.
func (cs *Children) mayTry(now unit.Instant, joiner *wire.Contact) bool {
	store := cs.node.Store
	wary := now < cs.waryUntil && slices.ContainsFunc(cs.list, func(ch *child) bool {
		return ch.onTrial() || ch.staying() && !ch.path.Limited(now) && store.Behind(ch.out.Next(store)) > tuning.CloseEnough
	})
	return !cs.distrusted.Has(joiner.ID) && (!wary || joiner.Reach == wire.Open && cs.overrun())
}

// overrun reports whether the upload does not feed the children, even without those on trial.
func (cs *Children) overrun() bool {
	return cs.node.Account.Heard()-cs.node.Account.Trials() > cs.node.MostFed()
}

// held reports whether a child is a joiner that has come while this node is on trial, and has no viewer below it.
// It has nothing to lose yet, so it adds no weight to the node's claim.
func (cs *Children) held(ch *child) bool {
	return cs.node.Position.OnTrial && ch.intent == wire.Join && ch.lease.Since() >= cs.node.Position.TrialBegan && (ch.summary == nil || ch.summary.Size <= 1)
}

// OnlyHeld reports whether none of the children has started to play.
func (cs *Children) OnlyHeld() bool { return cs.count(cs.held) == cs.Len() }

func (cs *Children) trialOf(ch *child) wire.Trial {
	switch {
	case ch.onTrial():
		return wire.OnTrial
	case cs.node.Position.OnTrial:
		return wire.BelowTrial
	}
	return wire.NoTrial
}

// TellTrials sends a heartbeat at once to each child for which a trial has just ended well, so that it starts to play.
func (d *Downstream) TellTrials(now unit.Instant) {
	for _, ch := range d.Children.list {
		if ch.told.trial != wire.NoTrial && d.Children.trialOf(ch) == wire.NoTrial {
			d.node.Conns.Send(now, ch.link.Conn, d.Subtree.heartbeat(now, ch))
		}
	}
}
