package invariant

import (
	"maps"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// moveLasts is the longest that a move may be under way: the newcomer settles, and then the other child finds a place.
const moveLasts = tuning.SettleTime + tuning.MoveTime

// searchCounts is for how long a search that found nothing shows that a child has no other place.
const searchCounts = 20 * time.Second

// lease is a slot that the relay has given to a child.
type lease struct {
	peer       identity.ID
	since      unit.Instant
	heardAt    unit.Instant
	accusedAt  unit.Instant // when one of its own children last said that it was silent
	size       int          // of its subtree, as the relay believes
	slots      int          // that the relay had when it took the child
	upload     unit.Rate    // the highest figure that it has had since
	settled    bool         // it has sent a summary, so it has chosen this parent
	trial      bool         // it was taken beyond the slots, for another child's place
	displaced  bool         // and that child has been told
	joined     bool         // it came as a joiner
	sentAway   bool         // it has been, at least once
	successor  *lease       // the child on trial for its place
	askedAt    unit.Instant // when it was last asked to move
	urgentAt   unit.Instant // when it was last told that the upload does not feed it
	searchFrom unit.Instant // when it was last told to begin a search, or zero
	searchedAt unit.Instant // when that was last repeated
	fellowAt   unit.Instant // see markFellows
}

func (l *lease) urgent(now unit.Instant) bool {
	return l.urgentAt != 0 && now.Sub(l.urgentAt) < lookEvery // the relay repeats it in each round
}

func (l *lease) searching(now unit.Instant) bool {
	return l.searchedAt != 0 && now.Sub(l.searchedAt) < lookEvery
}

// searched reports whether the child has lately had the full time to find another parent.
func (l *lease) searched(now unit.Instant) bool {
	return l.searchFrom != 0 && l.searchedAt.Sub(l.searchFrom) >= tuning.MoveTime-lookEvery && now.Sub(l.searchFrom) >= tuning.MoveTime && now.Sub(l.searchedAt) < searchCounts
}

func (l *lease) leaving(now unit.Instant) bool {
	return l.urgent(now) || l.searching(now) || l.askedAt != 0 && now.Sub(l.askedAt) < moveLasts
}

// alive reports whether the relay has no reason to think that the child has failed.
func (l *lease) alive(now unit.Instant) bool {
	return now.Sub(l.heardAt) <= tuning.SuspectAfter && l.accusedAt <= l.heardAt
}

func (l *lease) staying(now unit.Instant) bool { return l.alive(now) && !l.leaving(now) }

// onTrial reports whether another child is about to be asked to make way for this one.
func (l *lease) onTrial(now unit.Instant) bool {
	return l.trial && !l.displaced && now.Sub(l.since) < moveLasts && l.staying(now)
}

// makingWay reports whether the child shares its slot with its successor. If it finds no place, the successor goes.
func (l *lease) makingWay(now unit.Instant) bool {
	return l.successor != nil && l.leaving(now) && l.successor.alive(now)
}

// leases are a relay's children, by lane.
type leases map[wire.ConnID]*lease

func (ls leases) onReport(now unit.Instant, lane wire.ConnID, m *wire.Report) *lease {
	l := ls[lane]
	if l != nil {
		l.heardAt, l.settled = now, l.settled || m.Summary != nil
	}
	return l
}

// onLeave reports whether the message is the first to tell the child that the upload does not feed it.
// A child is asked to make way for one on trial when that one reports.
func (ls leases) onLeave(now unit.Instant, lane wire.ConnID, m *wire.Leave, reporter *lease) (dismissed bool) {
	l := ls[lane]
	switch {
	case l == nil:
	case m.Urgent:
		dismissed = !l.urgent(now)
		l.urgentAt = now
	case m.Search:
		if !l.searching(now) {
			l.searchFrom = now
		}
		l.searchedAt, l.urgentAt = now, 0
	default:
		if l.askedAt = now; reporter != nil {
			l.successor, reporter.displaced = reporter, true
		}
	}
	return dismissed
}

func (ls leases) accuse(now unit.Instant, peer identity.ID) {
	for _, l := range ls {
		if l.peer == peer {
			l.accusedAt = now
		}
	}
}

// add takes a new child, in place of any earlier process of the same peer.
func (ls *leases) add(lane wire.ConnID, l *lease) {
	if *ls == nil {
		*ls = leases{}
	}
	maps.DeleteFunc(*ls, func(_ wire.ConnID, old *lease) bool { return old.peer == l.peer })
	(*ls)[lane] = l
}

// follow forgets the children that have gone without a word, and takes the others' sizes.
func (w *Watch) follow(s *tree.Status) {
	if w.sizes == nil {
		w.sizes = map[identity.ID]int{}
	}
	children, sizes, ls := s.Children, w.sizes, w.leases
	clear(sizes)
	for i := range children {
		sizes[children[i].Peer] = children[i].Size
	}
	for lane, l := range ls {
		l.upload = max(l.upload, s.Upload)
		var listed bool
		if l.size, listed = sizes[l.peer]; !listed {
			delete(ls, lane)
		}
	}
}

func (ls leases) count(match func(*lease) bool) (count int) {
	for _, l := range ls {
		if match(l) {
			count++
		}
	}
	return count
}

// markFellows notes which children of the full picture may have to make room for an orphan that the small one has just taken:
// that orphan itself, and those that came here from another parent.
func (ls leases) markFellows(now unit.Instant, orphan identity.ID) {
	for _, l := range ls {
		if !l.joined || l.peer == orphan {
			l.fellowAt = now
		}
	}
}

func (l *lease) isFellow(now unit.Instant) bool {
	return l.fellowAt != 0 && now.Sub(l.fellowAt) < searchCounts
}
