package catalogue

import (
	"slices"
	"testing"

	"umbra/internal/base/disk/fakedisk"
)

func TestANewEntryIsNotedBeforeItsShelfIsListed(t *testing.T) {
	c, err := Open(fakedisk.New(), origin, unlimited)
	if err != nil {
		t.Fatal(err)
	}
	noted := 0
	note := func(e *Entry) {
		if noted++; slices.Contains(c.Shelves(), e.Shelves[0].ID.Short()) {
			t.Errorf("entry %d was listed first", noted)
		}
	}
	for _, count := range []uint32{2, 3} {
		if _, err := c.AppendNoting(logOf(1, count), note); err != nil {
			t.Fatal(err)
		}
	}
	if noted != 3 || len(c.Shelves()) != 3 {
		t.Errorf("of 3 entries, %d were noted and %d listed", noted, len(c.Shelves()))
	}
}
