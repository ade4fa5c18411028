package check

import (
	"slices"
	"time"

	"umbra/lab/scenario"
)

// In a scenario with a backup origin, it has the next host and peer after the first origin's.
const (
	BackupHost HostID = 1
	BackupPeer PeerID = 1
)

// StandingBy is read in place of all other figures from an origin that does not act. Its value means nothing.
const StandingBy Figure = "standing by"

// readingEvery is a little over the longest time between two readings of an origin's figures.
const readingEvery = 1100 * time.Millisecond

// origins says when the run's one or two origins were down, out of reach, acting or standing by.
type origins struct {
	run   *Checker
	peers []PeerID // each is on the host of the same number
}

func newOrigins(run *Checker) origins {
	if run.scenario.Backup != nil {
		return origins{run, []PeerID{OriginPeer, BackupPeer}}
	}
	return origins{run, []PeerID{OriginPeer}}
}

// forAll is when something held of every origin at once.
func (o origins) forAll(when func(origin PeerID) spans) spans {
	all := spans{{-forever, forever}}
	for _, origin := range o.peers {
		all = all.minus(all.minus(when(origin)))
	}
	return all
}

// allDown is when no origin ran.
func (o origins) allDown() spans { return o.forAll(o.run.down) }

// outOfReach is when a host had no path to an origin that ran. down is when each origin did not.
func (o origins) outOfReach(host HostID, down []spans) spans {
	return o.forAll(func(origin PeerID) spans { return union(down[origin], o.run.noPath(host, HostID(origin))) })
}

// outages is the part of outOfReach in which the trouble lay with the origins: each was down, muted or cut off.
func (o origins) outages(host HostID, down []spans) spans {
	return o.forAll(func(origin PeerID) spans {
		out := union(down[origin], o.run.hosts[origin].muted)
		for _, p := range o.run.partitions {
			if p.holds(HostID(origin)) && !p.holds(host) {
				out = union(out, spans{p.span})
			}
		}
		return out
	})
}

// downtimes returns when each origin was down or frozen. Its first start is no fault.
func (o origins) downtimes() (down []spans) {
	for _, origin := range o.peers {
		down = append(down, o.run.down(origin).minus(spans{{-forever, 0}}))
	}
	return down
}

// duty returns when an origin's readings showed that it acted, or that it stood by.
func (o origins) duty(origin PeerID, acting bool) (when spans) {
	for _, id := range o.run.peers[origin] {
		for _, seen := range o.run.procs[id].readings {
			if (seen.figure != StandingBy) == acting {
				when = when.add(seen.at, min(seen.at+readingEvery, o.run.procs[id].life.to))
			}
		}
	}
	return when
}

// notAlone is when an origin stood by, or the other one acted too. It could not hear of the whole audience then.
func (o origins) notAlone(origin PeerID) spans {
	if o.run.scenario.Backup == nil {
		return nil
	}
	return union(o.duty(origin, false), o.duty(1-origin, true))
}

// takeovers counts the times that an origin went from standing by to acting.
func (o origins) takeovers() (count int) {
	for _, p := range o.run.procs {
		for i := 1; i < len(p.readings); i++ {
			if p.readings[i-1].figure == StandingBy && p.readings[i].figure != StandingBy {
				count++
			}
		}
	}
	return count
}

// strangers counts the peers that learnt a hidden origin's address, but for relays and those on an origin's own computer.
func (o origins) strangers() (count int) {
	for _, lives := range o.run.peers {
		if slices.ContainsFunc(lives, func(id ProcID) bool {
			p := o.run.procs[id]
			return p.knowsHiddenOrigin && int(p.host) >= len(o.peers) && o.run.hosts[p.host].Kind != scenario.Relay
		}) {
			count++
		}
	}
	return count
}

// runsAtEnd counts the different numbers under which viewers played one of the last chunks.
func (c *Checker) runsAtEnd() int {
	index, numbers := c.seconds()-int(liveLimit/time.Second), map[uint64]bool{}
	for _, p := range c.procs {
		for _, n := range p.numbering {
			if n.index <= index && index < n.index+n.count {
				numbers[n.seq+uint64(index-n.index)] = true
			}
		}
	}
	return len(numbers)
}
