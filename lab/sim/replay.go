package sim

import (
	"context"
	"crypto/sha256"
	"slices"

	"umbra/internal/archive/catalogue"
	fetch "umbra/internal/archive/client"
	"umbra/internal/stream/chain"
	"umbra/lab/check"
)

// The kinds of violation for a replay that is not the source's archived seconds, once each and in order.
const (
	ReplayOmits    = "replay-omits"
	ReplayGoesBack = "replay-goes-back"
)

// replayLedger has what the replay is made from, and what it is held against. The origin's host writes it.
type replayLedger struct {
	chunks  []catalogue.Item
	records []*catalogue.Entry        // the decisions that keepers have at the end
	seconds map[[sha256.Size]byte]int // the source's, by their hashes
}

func (l *replayLedger) addSecond(sum [sha256.Size]byte, index int) {
	if l.seconds == nil {
		l.seconds = map[[sha256.Size]byte]int{}
	}
	l.seconds[sum] = index
}

// Search implements client.Searcher.
func (l *replayLedger) Search(_ context.Context, _ catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	for _, e := range l.records {
		use(nil, e.Items())
	}
	for i := range l.chunks {
		use(nil, l.chunks[i:i+1])
	}
	return catalogue.Coverage{}, nil
}

// checkReplay makes the show of all that was called archived, as a reader does. It may go back only where it says that it cannot know.
func (s *simulation) checkReplay() {
	seconds := s.replay.seconds
	chunks, err := fetch.List(context.Background(), &s.replay, catalogue.Filter{Telescope: catalogue.Stream})
	must(err)
	show, notes := chain.Show(chunks)
	shown, last := map[int]bool{}, -1
	for _, it := range show {
		second := seconds[it.Hash]
		named := slices.ContainsFunc(notes, func(n chain.Note) bool {
			return (n.Kind == chain.Repeat || n.Kind == chain.Unordered) && n.From <= it.Seq && it.Seq <= n.To
		})
		if second <= last && !named {
			s.checker.Violate(ReplayGoesBack, 0, s.end, "the source's second %d comes after %d, as %s", second, last, it.Name)
		}
		if s.checker.MustBeLeftOut(second) {
			s.checker.Violate(check.OffAir, 0, s.end, "the replay has the source's second %d as %s, though the broadcast was ended then", second, it.Name)
		}
		shown[second], last = true, second
	}
	for _, it := range s.replay.chunks {
		if second := seconds[it.Hash]; !shown[second] && !s.checker.MayBeLeftOut(second) {
			s.checker.Violate(ReplayOmits, 0, s.end, "the source's second %d is archived as %s, and is not in the replay", second, it.Name)
		}
	}
}
