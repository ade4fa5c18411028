package check

import (
	"slices"
	"time"
)

// OffAir is the kind of violation for a second that was played or archived, though the operator had ended the broadcast.
const OffAir = "off-air"

// tellWithin is how long two origins that reach each other may take to share an end.
const tellWithin = 2 * time.Second

// SetEnded records that the operator has ended or reopened the broadcast.
func (c *Checker) SetEnded(at time.Duration, ended bool) { c.offAir = c.offAir.set(at, ended) }

// parted is when the two origins had no path to each other.
func (o origins) parted() spans {
	if len(o.peers) < 2 {
		return nil
	}
	return o.run.noPath(OriginHost, BackupHost)
}

// mayBeEnded is each time off air, and what follows it for as long as word of the reopening could not reach a host.
func (c *Checker) mayBeEnded(host HostID, down []spans) (ended spans) {
	if len(c.offAir) == 0 {
		return nil
	}
	for _, s := range union(c.offAir, c.origins.outOfReach(host, down), c.origins.parted()).widen(0, tellWithin) {
		if c.offAir.overlaps(s) {
			ended = ended.add(max(s.from, c.offAir[0].from), s.to)
		}
	}
	return ended
}

// firstMeeting returns when, after an end, all the origins first ran and reached each other for tellWithin.
func (o origins) firstMeeting(end time.Duration) time.Duration {
	apart := union(append(o.downtimes(), o.parted())...)
	meeting, met := spans{{end, o.run.end}}.minus(apart).longerThan(tellWithin)
	for _, origin := range o.peers {
		// The end may have been on no other disk.
		met = met && !slices.ContainsFunc(o.run.Archive.harmed[origin], func(at time.Duration) bool { return at >= end && at <= meeting.from })
	}
	if !met {
		return forever
	}
	return meeting.from
}

// judgeOffAir finds the seconds from off air that were played or archived. An origin that cannot have heard of the end goes on
// in good faith. So such a second is excused at viewers that had not heard either, and in the archive if it was played or deposited by then.
func (c *Checker) judgeOffAir(viewers []viewer) {
	for _, off := range c.offAir {
		met := c.origins.firstMeeting(off.from)
		// The origins' clocks, and a chunk's date, may be a little off.
		const slack = 300 * time.Millisecond
		isOff := func(index int) bool { return Due(index+1) > off.from+slack && Due(index) < off.to-slack }
		played := map[int]bool{}
		for _, v := range viewers {
			for index := v.firstIndex; index < v.nextIndex(); index++ {
				if !isOff(index) || v.lag(index) == 0 {
					continue
				}
				played[index] = true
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
	asking := v.ended.widen(0, askAgainAfter)
	return union(v.ended, asking.minus(asking.minus(placeless)))
}
