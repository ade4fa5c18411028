//go:build lab

package archive_test

import (
	"slices"
	"testing"

	"umbra/internal/archive/placement"
	"umbra/internal/net/identity"
)

func TestKeeperThatDiscardsIsFoundAndReplaced(t *testing.T) {
	s := newSwarm(t, placement.FileCopies)
	id, content := s.addFrame(1 << 20)
	holders := s.awaitCopies(id, content, placement.FileCopies)
	s.addKeeper(nil)
	s.awaitKeepers(placement.FileCopies + 1)
	s.origin.stop()
	holders[0].peer.Misbehave(true, false)
	s.await("it has thrown the shelf away", func() bool { return !slices.Contains(s.holding(id, content), holders[0]) })
	s.awaitCopies(id, content, placement.FileCopies)
}

func TestAckOfAKeeperThatDiscardsDoesNotCount(t *testing.T) {
	s := newSwarm(t, 4)
	liar := s.keepers[0]
	liar.peer.Misbehave(true, false)
	s.addFrame(1 << 20)
	items := []string{frame}
	for seq := range uint64(5) {
		items = append(items, s.show(seq, noise(1000), s.keepers))
	}
	for _, item := range items {
		for _, h := range s.archived(item).Holders {
			if h.Peer == identity.KeyOf(liar.cfg.Key).String() {
				t.Errorf("%s counts the keeper that threw it away", item)
			}
		}
	}
}

func TestTamperingHoldersCostOnlyTime(t *testing.T) {
	s := newSwarm(t, 3)
	for _, h := range s.keepers[:2] {
		h.peer.Misbehave(false, true)
	}
	_, content := s.addFrame(3 << 20)
	s.expect(s.link, frame, content)
}
