package archive_test

import (
	"testing"

	"umbra/internal/archive/store"
)

func TestHalvesThatAreAllDamagedMendEachOther(t *testing.T) {
	t.Parallel()
	for name, fromEnd := range map[string][store.HalfKinds]int{
		"pieces": {2 * store.PieceBytes, 4 * store.PieceBytes, 6 * store.PieceBytes},
		"labels": {1, 1, 6 * store.PieceBytes},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNight(t)
			keepers := n.awaitHalves()
			n.fall()
			// Each finds its damage while the others are away, so none has a sound half to turn to.
			for _, h := range keepers {
				h.stop()
			}
			for kind, h := range keepers {
				flip(t, h.shelfFile(n.halfID(store.HalfKind(kind))), fromEnd[kind])
				h.start()
				n.await("it warns of the damage", func() bool { return h.hasWarning("keeper-damaged") && h.peer.Status().Keeper.Shelves == 0 })
				h.stop()
			}
			for _, h := range keepers {
				h.start()
			}
			for kind, h := range keepers {
				half, id := n.cut(store.HalfKind(kind)), n.halfID(store.HalfKind(kind))
				n.awaitCopies(id, half, 1)
				n.await("the warning ends", func() bool { return !h.hasWarning("keeper-damaged") })
			}
			n.awaitFetch(n.linkTo(keepers[:]...))
		})
	}
}
