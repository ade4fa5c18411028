package archive_test

import (
	"slices"
	"testing"

	"umbra/internal/archive/placement"
	"umbra/internal/net/identity"
	"umbra/lab/misbehave"
)

// newDishonestSwarm starts keepers that are honest until misbehave is called.
func newDishonestSwarm(t *testing.T, keepers int) *swarm {
	s := newSwarm(t, 0)
	for range keepers {
		s.addKeeper(func(h *host) { h.cfg.Conduct = new(misbehave.Keeper) })
	}
	s.awaitKeepers(keepers)
	return s
}

func (h *host) misbehave(discard, tamper bool) {
	h.cfg.Conduct.(*misbehave.Keeper).Set(discard, tamper)
}

func TestKeeperThatDiscardsIsFoundAndReplaced(t *testing.T) {
	s := newDishonestSwarm(t, placement.FileCopies)
	id, content := s.addFrame(1 << 20)
	holders := s.awaitCopies(id, content, placement.FileCopies)
	s.addKeeper(nil)
	s.awaitKeepers(placement.FileCopies + 1)
	s.origin.stop()
	holders[0].misbehave(true, false)
	s.await("it has thrown the shelf away", func() bool { return !slices.Contains(s.holding(id, content), holders[0]) })
	s.awaitCopies(id, content, placement.FileCopies)
}

func TestAckOfAKeeperThatDiscardsDoesNotCount(t *testing.T) {
	s := newDishonestSwarm(t, 4)
	liar := s.keepers[0]
	liar.misbehave(true, false)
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
	s := newDishonestSwarm(t, 3)
	for _, h := range s.keepers[:2] {
		h.misbehave(false, true)
	}
	_, content := s.addFrame(3 << 20)
	s.expect(s.link, frame, content)
}
