package archive_test

import (
	"os"
	"strings"
	"testing"
	"time"
)

// One of the only three hosts takes 2.2 s over every question about an entry.
func TestAHolderThatIsAlwaysSlowStillCounts(t *testing.T) {
	s := newSwarm(t, 2)
	s.addKeeper(watched(func(name string, flag int) error {
		if strings.HasPrefix(name, "catalogue/") && flag == os.O_RDONLY {
			time.Sleep(2200 * time.Millisecond)
		}
		return nil
	}))
	s.awaitKeepers(3)
	s.archived(s.show(1, noise(1000), s.keepers))
}
