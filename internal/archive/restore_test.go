package archive_test

import (
	"testing"

	"umbra/internal/archive/placement"
)

func TestAFileIsMadeWholeAgainThoughTheKeepersOfItsHalvesHaveNoRoom(t *testing.T) {
	n := newNight(t)
	keepers := n.awaitHalves()
	n.fall()
	n.link = n.linkTo(keepers[:]...)
	for range placement.Quorum {
		n.addKeeper(nil)
	}
	n.awaitCopies(n.id, n.content, placement.Quorum)
}
