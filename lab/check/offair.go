package check

import (
	"slices"
	"time"

	"umbra/internal/stream/chunk"
)

// OffAir is the kind of violation for a second that was played or archived, though the operator had ended the broadcast.
const OffAir = "off-air"

// tellWithin is how long two origins that reach each other may take to share an end.
const tellWithin = 2 * time.Second

// SetEnded records that the operator has ended or reopened the broadcast, on the console of one origin.
func (c *Checker) SetEnded(at time.Duration, origin PeerID, ended bool) {
	if c.decidedAt == nil {
		c.decidedAt, c.logged = map[time.Duration]PeerID{}, map[time.Duration]bool{}
	}
	c.offAir, c.decidedAt[at] = c.offAir.set(at, ended), origin
}

// Logged records that three keepers have the decisions which an origin's process had made by the given time.
func (c *Checker) Logged(by time.Duration, origin ProcID) {
	for at, peer := range c.decidedAt {
		if at <= by && at >= c.procs[origin].life.from && slices.Contains(c.peers[peer], origin) {
			c.logged[at] = true
		}
	}
}

// dateSlack is how far off the origins' clocks, and a chunk's date, may be.
const dateSlack = 300 * time.Millisecond

// MustBeLeftOut reports whether one of the source's seconds was made off air, after an end that was not lost.
func (c *Checker) MustBeLeftOut(index int) bool {
	return slices.ContainsFunc(c.offAir, func(off span) bool {
		_, lost := c.origins.firstMeeting(off.from)
		return madeWithin(off, index) && !lost
	})
}

// MayBeLeftOut reports whether a second may have been made off air.
func (c *Checker) MayBeLeftOut(index int) bool {
	return slices.ContainsFunc(c.offAir, func(off span) bool {
		return Due(index+1) > off.from-dateSlack && Due(index)-dateSlack < off.to
	})
}

func madeWithin(off span, index int) bool {
	return Due(index+1) > off.from+dateSlack && Due(index) < off.to-dateSlack
}

// parted is when the two origins had no path to each other.
func (o origins) parted() spans {
	if len(o.peers) < 2 {
		return nil
	}
	return o.run.noPath(OriginHost, BackupHost)
}

// mayBeEnded is each time off air, and what follows it for as long as word of the reopening could not reach a host.
// If that word was lost, the broadcast may stay ended.
func (c *Checker) mayBeEnded(host HostID, down []spans) (ended spans) {
	if len(c.offAir) == 0 {
		return nil
	}
	for _, s := range union(c.offAir, c.origins.outOfReach(host, down), c.origins.parted()).widen(0, tellWithin) {
		if c.offAir.overlaps(s) {
			ended = ended.add(max(s.from, c.offAir[0].from), s.to)
		}
	}
	for _, off := range c.offAir {
		if _, lost := c.origins.firstMeeting(off.to); lost {
			ended = union(ended, spans{{off.from, forever}})
		}
	}
	return ended
}

// firstMeeting returns when, after a decision, all the origins first ran and reached each other for tellWithin.
// It also reports whether the one at which it was made lost its disk before that, and before it had told three keepers.
func (o origins) firstMeeting(decided time.Duration) (met time.Duration, lost bool) {
	apart := union(append(o.downtimes(), o.parted())...)
	met = forever
	if meeting, found := (spans{{decided, o.run.end}}).minus(apart).longerThan(tellWithin); found {
		met = meeting.from
	}
	harmed := o.run.Archive.harmed[o.run.decidedAt[decided]]
	return met, !o.run.logged[decided] && slices.ContainsFunc(harmed, func(at time.Duration) bool { return at >= decided && at <= met })
}

// judgeOffAir finds the seconds from off air that were played or archived. An origin that cannot have heard of the end goes on
// in good faith. So such a second is excused at viewers that had not heard either, and in the archive if it was played or deposited by then.
func (c *Checker) judgeOffAir(viewers []viewer) {
	for _, off := range c.offAir {
		met, lost := c.origins.firstMeeting(off.from)
		if lost {
			continue
		}
		isOff := func(index int) bool { return madeWithin(off, index) }
		played := map[int]bool{}
		for _, v := range inEachPicture(viewers) {
			for index := v.firstIndex; index < v.nextIndex(); index++ {
				if !isOff(index) || v.lag(index) == 0 {
					continue
				}
				played[index] = played[index] || v.picture == chunk.Full
				at := Due(index) + v.lag(index)
				knew := v.inState(stateEnded).overlaps(span{off.from, min(at, met)})
				if Due(index) > met+tellWithin || knew && at > met && Due(index+1) < met && !c.playedBefore(index, met) {
					v.violate(OffAir, at, "played the source's chunk %d, though the broadcast was ended at %.2f s", index, off.from.Seconds())
				}
			}
		}
		for _, claim := range c.Archive.claims {
			if item := c.Archive.items[claim.SHA256]; item.IsChunk && isOff(item.Index) && !played[item.Index] && claim.At > met {
				c.Violate(OffAir, 0, claim.At, "archived the source's chunk %d, though the broadcast was ended at %.2f s", item.Index, off.from.Seconds())
			}
		}
	}
}

// playedBefore reports whether any viewer had played a chunk by some time.
func (c *Checker) playedBefore(index int, at time.Duration) bool {
	return slices.ContainsFunc(c.procs, func(p *process) bool { return p.lag(index) != 0 && Due(index)+p.lag(index) <= at })
}

// askAgainAfter is how often a viewer with no place asks whether an ended broadcast has been reopened.
const askAgainAfter = 10 * time.Second

// toldEnded is when the viewer may say that the broadcast has ended.
func (v viewer) toldEnded() spans {
	placeless := spans{{v.alive.from, forever}}
	for _, change := range v.parents {
		placeless = placeless.set(change.at, change.parent == NoProc)
	}
	if v.small != nil { // one that plays the small picture has no need to ask
		onSmall := v
		onSmall.process = v.inEitherPicture()
		placeless = placeless.minus(onSmall.inState(stateLive))
	}
	asking := v.ended.widen(0, askAgainAfter)
	return union(v.ended, asking.minus(asking.minus(placeless)))
}
