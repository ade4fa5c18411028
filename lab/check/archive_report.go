package check

import (
	"maps"
	"slices"
	"time"

	"umbra/lab/report"
)

// unsettled is how long before the origin's end an item is too young to count.
const unsettled = 5 * time.Second

func (a *Archive) report(r *report.Report, totals Totals) {
	if len(a.items)+len(a.claims) == 0 {
		return
	}
	r.Archive = &report.Archive{}
	byName, byHash := a.judgeClaims()
	a.judgeCopies(r.Archive, byHash, totals.Copies)
	a.countItems(r.Archive, byHash, totals.SourceBytes)
	r.Archive.Unarchived, r.UnarchivedChunks = a.unarchived(byHash)
	r.Archive.RoomAtEndMB, r.Archive.LastLateS = totals.RoomMB, a.lastLate().Seconds()
	a.judgeFetches(r.Archive, byName)
}

// judgeClaims returns the first claim of each name, and that of each hash.
func (a *Archive) judgeClaims() (byName, byHash map[string]Claim) {
	byName, byHash = map[string]Claim{}, map[string]Claim{}
	for _, claim := range a.claims {
		if _, ok := a.items[claim.SHA256]; !ok {
			a.run.Violate(FalseArchived, 0, claim.At, "%s has the hash %s, which no source sent", claim.Name, claim.SHA256)
			continue
		}
		if len(claim.Holders) == 0 {
			a.run.Violate(FalseArchived, 0, claim.At, "%s has no holders", claim.Name)
		}
		for i, holders := range claim.Holders {
			if n := len(a.hostsOf(holders, anyPeer)); n < neededCopies {
				a.run.Violate(FalseArchived, 0, claim.At, "shelf %d of %s has holders on %d hosts: peers %v", i+1, claim.Name, n, holders)
				break
			}
		}
		if first, ok := byName[claim.Name]; !ok {
			byName[claim.Name] = claim
		} else if first.SHA256 != claim.SHA256 {
			a.run.Violate(TwoContents, 0, claim.At, "%s was archived as %s and as %s", claim.Name, first.SHA256, claim.SHA256)
		}
		if _, ok := byHash[claim.SHA256]; !ok {
			byHash[claim.SHA256] = claim
		}
	}
	return byName, byHash
}

// judgeCopies looks at what is on the keepers' disks at the end, so that a loss
// is found even if no client asks for the item.
func (a *Archive) judgeCopies(out *report.Archive, byHash map[string]Claim, copies map[string]int) {
	for i, sum := range slices.Sorted(maps.Keys(byHash)) {
		n, counted := copies[sum]
		if i == 0 || n < out.LeastCopiesAtEnd {
			out.LeastCopiesAtEnd = n
		}
		if !counted || n > 0 {
			continue
		}
		claim := byHash[sum]
		if down := a.holdersDown(claim, span{a.run.end - 1, a.run.end}, anyPeer); down < neededCopies {
			a.run.Violate(ItemLost, 0, a.run.end, "no running keeper has some shelf of %s, with at most %d of any shelf's holders %v down", claim.Name, down, claim.Holders)
		}
	}
}

func (a *Archive) countItems(out *report.Archive, byHash map[string]Claim, sourceBytes int64) {
	var lastMoments spans
	for _, stop := range union(a.run.origins.allDown(), spans{{a.run.end, forever}}) {
		lastMoments = lastMoments.add(stop.from-unsettled, stop.from+1)
	}
	var delays []float64
	var added int64
	for sum, item := range a.items {
		if !item.IsChunk { // keepers have those from the tree
			added += item.Size
		}
		if item.At > a.run.end || lastMoments.overlaps(span{item.At, item.At + 1}) {
			continue
		}
		out.Items++
		if claim, ok := byHash[sum]; ok {
			out.Archived++
			if item.IsChunk && a.run.measured(item.At) {
				delays = append(delays, (claim.At - item.At).Seconds())
			}
		}
	}
	out.ChunkArchivedS = report.Delay{P50: Quantile(delays, 0.5), P99: Quantile(delays, 0.99)}
	out.SourceCopies = ratio(sourceBytes, added)
}

// lastLate returns when a chunk of a backlog was last archived, or zero.
func (a *Archive) lastLate() (last time.Duration) {
	for _, claim := range a.claims {
		if item, known := a.items[claim.SHA256]; known && item.IsChunk && claim.At-Due(item.Index) > 2*unsettled {
			last = max(last, claim.At)
		}
	}
	return last
}

// unarchived counts the played chunks and the files that were never called
// archived, and lists those chunks. An origin that stops or restarts with its disk intact is no excuse.
func (a *Archive) unarchived(byHash map[string]Claim) (count int, chunks []int) {
	excused := spans{{a.run.end - unsettled, forever}}
	for _, at := range a.harmed[OriginPeer] {
		// A fault that takes the disk also stops the origin. Bytes that rot under a running one are no excuse.
		running := func(id ProcID) bool { return spans{a.run.procs[id].life}.overlaps(span{at, at + 1}) }
		if !slices.ContainsFunc(a.run.peers[OriginPeer], running) {
			excused = union(excused, spans{{at - unsettled, at + 1}})
		}
	}
	missing := make([]bool, a.run.seconds()+1) // by the source's index
	for _, p := range a.run.procs {
		for _, n := range p.numbering {
			for index := n.index; index < min(n.index+n.count, len(missing)); index++ {
				missing[index] = true
			}
		}
	}
	for sum, item := range a.items {
		switch _, archived := byHash[sum]; {
		case archived && item.IsChunk && item.Index < len(missing):
			missing[item.Index] = false
		case !archived && !item.IsChunk && !excused.overlaps(span{item.At, item.At + 1}):
			count++
		}
	}
	excused = union(excused, a.run.offAir) // the archive is owed no second from off air
	for index, isMissing := range missing {
		if isMissing && !excused.overlaps(span{Due(index), Due(index + 1)}) {
			chunks = append(chunks, index)
		}
	}
	return count + len(chunks), chunks
}

func (a *Archive) judgeFetches(out *report.Archive, byName map[string]Claim) {
	clients := map[HostID]span{}
	for _, f := range a.fetches {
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
		reachable := func(peer PeerID) bool { return !a.run.noPath(a.run.HostOf(peer), f.Client).overlaps(during) }
		if f.Error == "" {
			a.run.Violate(WrongBytes, 0, f.End, "%s came back with the hash %s, not %s", f.Name, f.SHA256, claim.SHA256)
		} else if down := a.holdersDown(claim, during, reachable); down < neededCopies {
			a.run.Violate(FetchFailed, 0, f.End, "%s, with at most %d of any shelf's holders %v down: %s", f.Name, down, claim.Holders, f.Error)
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
func (a *Archive) holdersDown(claim Claim, during span, reachable func(PeerID) bool) (most int) {
	serves := func(peer PeerID) bool { return a.sound(peer, claim.At, during) && reachable(peer) }
	for _, holders := range claim.Holders {
		hosts, up := a.hostsOf(holders, anyPeer), a.hostsOf(holders, serves)
		staying := a.hostsOf(holders, func(peer PeerID) bool {
			since, handsOver := a.handingOver[peer]
			return serves(peer) && (!handsOver || since >= during.to)
		})
		down := len(hosts) - len(up)
		if leaving := len(up) - len(staying); leaving > 0 {
			othersDown := a.hostsOf(a.keepers, func(peer PeerID) bool {
				return a.run.procs[a.run.peers[peer][0]].life.from < during.to && !slices.Contains(hosts, a.run.HostOf(peer)) && !serves(peer)
			})
			down += min(leaving, len(othersDown))
		}
		most = max(most, down)
	}
	return most
}

// sound reports whether a peer ran all through a span of time, and the scenario
// had done nothing to data that it acknowledged at acked.
func (a *Archive) sound(peer PeerID, acked time.Duration, during span) bool {
	harmed := slices.ContainsFunc(a.harmed[peer], func(at time.Duration) bool {
		// An ack is taken to be recent, unless the peer has been down since the harm.
		return at < during.to && (at >= acked-unsettled || len(spans{{at, acked - unsettled}}.minus(a.run.down(peer))) == 0)
	})
	dishonest := slices.ContainsFunc(a.run.peers[peer], func(id ProcID) bool {
		return a.run.procs[id].dishonest.overlaps(span{acked - unsettled, during.to})
	})
	return !harmed && !dishonest && !a.run.down(peer).overlaps(during)
}

// hostsOf lists the distinct hosts of the peers that pass a test, less the origin's.
func (a *Archive) hostsOf(peers []PeerID, pass func(PeerID) bool) []HostID {
	var hosts []HostID
	for _, peer := range peers {
		if host := a.run.HostOf(peer); host != OriginHost && pass(peer) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func anyPeer(PeerID) bool { return true }
