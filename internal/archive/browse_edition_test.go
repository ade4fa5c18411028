package archive

import (
	"testing"

	"umbra/internal/archive/edition"
)

func TestMirrorsOfSeveralEditionsFetchEachListOnce(t *testing.T) {
	var editions recentEditions
	fetched := 0
	open := func(id edition.ID) {
		editions.of(id).get(replayLife, func() (openedEdition, error) { fetched++; return openedEdition{}, nil })
	}
	for i := range 3 * mostEditions {
		open(edition.ID{byte(i % mostEditions)})
	}
	if open(edition.ID{mostEditions}); fetched != mostEditions+1 || len(editions.latest) != mostEditions {
		t.Errorf("it has fetched %d lists, and keeps %d", fetched, len(editions.latest))
	}
}
