package check

import (
	"maps"
	"slices"
	"time"

	"umbra/lab/report"
)

// unsettled is how long before the origin's end an item is too young to count.
const unsettled = 5 * time.Second

func (c *Checker) reportArchive(r *report.Report, totals Totals) {
	a := &c.archive
	if len(a.items)+len(a.claims) == 0 {
		return
	}
	r.Archive = &report.Archive{}
	byName, byHash := c.judgeClaims()
	c.judgeCopies(r.Archive, byHash, totals.Copies)
	c.countItems(r.Archive, byHash, totals.SourceBytes)
	r.Archive.Unarchived = c.unarchived(byHash)
	c.judgeFetches(r.Archive, byName)
}

// judgeClaims returns the first claim of each name, and that of each hash.
func (c *Checker) judgeClaims() (byName, byHash map[string]Claim) {
	byName, byHash = map[string]Claim{}, map[string]Claim{}
	for _, claim := range c.archive.claims {
		if _, ok := c.archive.items[claim.SHA256]; !ok {
			c.Violate(FalseArchived, 0, claim.At, "%s has the hash %s, which no source sent", claim.Name, claim.SHA256)
			continue
		}
		if len(claim.Holders) == 0 {
			c.Violate(FalseArchived, 0, claim.At, "%s has no holders", claim.Name)
		}
		for i, holders := range claim.Holders {
			if n := len(c.hostsOf(holders, anyPeer)); n < neededCopies {
				c.Violate(FalseArchived, 0, claim.At, "shelf %d of %s has holders on %d hosts: peers %v", i+1, claim.Name, n, holders)
				break
			}
		}
		if first, ok := byName[claim.Name]; !ok {
			byName[claim.Name] = claim
		} else if first.SHA256 != claim.SHA256 {
			c.Violate(TwoContents, 0, claim.At, "%s was archived as %s and as %s", claim.Name, first.SHA256, claim.SHA256)
		}
		if _, ok := byHash[claim.SHA256]; !ok {
			byHash[claim.SHA256] = claim
		}
	}
	return byName, byHash
}

// judgeCopies looks at what is on the keepers' disks at the end, so that a loss
// is found even if no client asks for the item.
func (c *Checker) judgeCopies(out *report.Archive, byHash map[string]Claim, copies map[string]int) {
	for i, sum := range slices.Sorted(maps.Keys(byHash)) {
		n, counted := copies[sum]
		if i == 0 || n < out.LeastCopiesAtEnd {
			out.LeastCopiesAtEnd = n
		}
		if !counted || n > 0 {
			continue
		}
		claim := byHash[sum]
		if down := c.holdersDown(claim, span{c.end - 1, c.end}, anyPeer); down < neededCopies {
			c.Violate(ItemLost, 0, c.end, "no running keeper has some shelf of %s, with at most %d of any shelf's holders %v down", claim.Name, down, claim.Holders)
		}
	}
}

func (c *Checker) countItems(out *report.Archive, byHash map[string]Claim, sourceBytes int64) {
	var lastMoments spans
	for _, stop := range union(c.originsDown(), spans{{c.end, forever}}) {
		lastMoments = lastMoments.add(stop.from-unsettled, stop.from+1)
	}
	var delays []float64
	var added int64
	for sum, item := range c.archive.items {
		if !item.IsChunk { // keepers have those from the tree
			added += item.Size
		}
		if item.At > c.end || lastMoments.overlaps(span{item.At, item.At + 1}) {
			continue
		}
		out.Items++
		if claim, ok := byHash[sum]; ok {
			out.Archived++
			if item.IsChunk && c.measured(item.At) {
				delays = append(delays, (claim.At - item.At).Seconds())
			}
		}
	}
	out.ChunkArchivedS = report.Delay{P50: Quantile(delays, 0.5), P99: Quantile(delays, 0.99)}
	out.SourceCopies = ratio(sourceBytes, added)
}

// unarchived counts the played chunks and the files that were never called
// archived. An origin that stops or restarts with its disk intact is no excuse.
func (c *Checker) unarchived(byHash map[string]Claim) (count int) {
	excused := spans{{c.end - unsettled, forever}}
	for _, at := range c.archive.harmed[OriginPeer] {
		// A fault that takes the disk also stops the origin. Bytes that rot under a running one are no excuse.
		running := func(id ProcID) bool { return spans{c.procs[id].life}.overlaps(span{at, at + 1}) }
		if !slices.ContainsFunc(c.peers[OriginPeer], running) {
			excused = union(excused, spans{{at - unsettled, at + 1}})
		}
	}
	missing := make([]bool, c.seconds()+1) // by the source's index
	for _, p := range c.procs {
		for _, n := range p.numbering {
			for index := n.index; index < min(n.index+n.count, len(missing)); index++ {
				missing[index] = true
			}
		}
	}
	for sum, item := range c.archive.items {
		switch _, archived := byHash[sum]; {
		case archived && item.IsChunk && item.Index < len(missing):
			missing[item.Index] = false
		case !archived && !item.IsChunk && !excused.overlaps(span{item.At, item.At + 1}):
			count++
		}
	}
	for index, isMissing := range missing {
		if isMissing && !excused.overlaps(span{Due(index), Due(index + 1)}) {
			count++
		}
	}
	return count
}

func (c *Checker) judgeFetches(out *report.Archive, byName map[string]Claim) {
	clients := map[HostID]span{}
	for _, f := range c.archive.fetches {
		busy, seen := clients[f.Client]
		if !seen {
			busy.from = f.Began
		}
		clients[f.Client] = span{min(busy.from, f.Began), max(busy.to, f.End)}
		claim := byName[f.Name]
		if f.Error == "" && f.SHA256 == claim.SHA256 {
			out.Fetched++
			continue
		}
		out.FetchFailed++
		during := span{f.Began, f.End + 1}
		reachable := func(peer PeerID) bool { return !c.noPath(c.HostOf(peer), f.Client).overlaps(during) }
		if f.Error == "" {
			c.Violate(WrongBytes, 0, f.End, "%s came back with the hash %s, not %s", f.Name, f.SHA256, claim.SHA256)
		} else if down := c.holdersDown(claim, during, reachable); down < neededCopies {
			c.Violate(FetchFailed, 0, f.End, "%s, with at most %d of any shelf's holders %v down: %s", f.Name, down, claim.Holders, f.Error)
		}
	}
	var waits []float64
	for _, busy := range clients {
		waits = append(waits, busy.length().Seconds())
	}
	out.FetchS = waitOf(waits)
}

// holdersDown counts, for the worst of a claim's shelves, the hosts that could
// not serve it all through a span of time.
//
// A holder that handed over has a successor which the checker does not know.
// So it counts as down if some other keeper's host is, one for one.
func (c *Checker) holdersDown(claim Claim, during span, reachable func(PeerID) bool) (most int) {
	serves := func(peer PeerID) bool { return c.sound(peer, claim.At, during) && reachable(peer) }
	for _, holders := range claim.Holders {
		hosts, up := c.hostsOf(holders, anyPeer), c.hostsOf(holders, serves)
		staying := c.hostsOf(holders, func(peer PeerID) bool {
			since, handsOver := c.archive.handingOver[peer]
			return serves(peer) && (!handsOver || since >= during.to)
		})
		down := len(hosts) - len(up)
		if leaving := len(up) - len(staying); leaving > 0 {
			othersDown := c.hostsOf(c.archive.keepers, func(peer PeerID) bool {
				return c.procs[c.peers[peer][0]].life.from < during.to && !slices.Contains(hosts, c.HostOf(peer)) && !serves(peer)
			})
			down += min(leaving, len(othersDown))
		}
		most = max(most, down)
	}
	return most
}

// sound reports whether a peer ran all through a span of time, and the scenario
// had done nothing to data that it acknowledged at acked.
func (c *Checker) sound(peer PeerID, acked time.Duration, during span) bool {
	harmed := slices.ContainsFunc(c.archive.harmed[peer], func(at time.Duration) bool {
		// An ack is taken to be recent, unless the peer has been down since the harm.
		return at < during.to && (at >= acked-unsettled || len(spans{{at, acked - unsettled}}.minus(c.down(peer))) == 0)
	})
	dishonest := slices.ContainsFunc(c.peers[peer], func(id ProcID) bool {
		return c.procs[id].dishonest.overlaps(span{acked - unsettled, during.to})
	})
	return !harmed && !dishonest && !c.down(peer).overlaps(during)
}

// hostsOf lists the distinct hosts of the peers that pass a test, less the origin's.
func (c *Checker) hostsOf(peers []PeerID, pass func(PeerID) bool) []HostID {
	var hosts []HostID
	for _, peer := range peers {
		if host := c.HostOf(peer); host != OriginHost && pass(peer) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func anyPeer(PeerID) bool { return true }
