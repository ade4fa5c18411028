package sim

import (
	"crypto/sha256"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
)

// The kinds of violation for a replay that is not the source's archived seconds, once each and in order.
const (
	ReplayOmits    = "replay-omits"
	ReplayGoesBack = "replay-goes-back"
)

// replayLedger has what the replay is made from, and what it is held against. The origin's host writes it.
type replayLedger struct {
	chunks  []catalogue.Item
	seconds map[[sha256.Size]byte]int // the source's, by their hashes
}

func (l *replayLedger) addSecond(sum [sha256.Size]byte, index int) {
	if l.seconds == nil {
		l.seconds = map[[sha256.Size]byte]int{}
	}
	l.seconds[sum] = index
}

// checkReplay makes the show of all that was called archived. It may go back only where it says that it cannot know.
func (s *simulation) checkReplay() {
	chunks, seconds := catalogue.Order(s.replay.chunks), s.replay.seconds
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
		shown[second], last = true, second
	}
	for _, it := range chunks {
		if second := seconds[it.Hash]; !shown[second] {
			s.checker.Violate(ReplayOmits, 0, s.end, "the source's second %d is archived as %s, and is not in the replay", second, it.Name)
		}
	}
}
