package archive_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
)

// amongNewKeepers stops every keeper, restarts the origin on the disk that restore leaves, and has
// three new keepers join it. The result brings the old keepers back.
func (a adder) amongNewKeepers(restore func()) (heal func()) {
	old := a.keepers
	for _, h := range old {
		h.stop()
	}
	a.origin.wipe()
	restore()
	a.origin.start()
	for range 3 {
		a.addKeeper(nil)
	}
	a.awaitKeepers(3)
	a.vouchNotClosed()
	return func() {
		for _, h := range old {
			h.start()
		}
		a.awaitKeepers(6)
	}
}

// expectUnknownOrder waits for a list that has both contents, and marks both.
func (a adder) expectUnknownOrder(likelier string) {
	a.t.Helper()
	var items []catalogue.Item
	a.await("both versions are listed", func() bool {
		items = a.origin.ownList()
		return len(items) == 2 && items[0].OrderUnknown
	})
	if !items[1].OrderUnknown || items[0].Hash != sha256.Sum256([]byte(likelier)) {
		a.t.Errorf("only one version is marked, or %q is not the first", likelier)
	}
}

func TestVersionsFromRunsThatDidNotKnowEachOtherAreMarked(t *testing.T) {
	t.Run("from the key alone, with a slow clock", func(t *testing.T) {
		a, dir := newAdder(t), t.TempDir()
		a.run(a.write(dir, "first", longAgo))
		heal := a.amongNewKeepers(func() { a.origin.cfg.ClockOffset = func() time.Duration { return -time.Hour } })
		a.receipt += "2"
		a.run(a.write(dir, "correction", longAgo))
		heal()
		a.expectUnknownOrder("correction")

		a.receipt += "3"
		a.run(a.write(dir, "correction", longAgo))
		if a.expectVersions("correction", "first")[0].OrderUnknown {
			t.Error("adding the file again did not settle the order")
		}
	})
	t.Run("from a backup, with right clocks", func(t *testing.T) {
		a, dir, backup := newAdder(t), t.TempDir(), t.TempDir()
		a.run(a.write(dir, "A", longAgo))
		a.origin.stop()
		must(t, os.CopyFS(backup, os.DirFS(a.origin.cfg.Dir)))
		a.origin.start()
		a.awaitKeepers(3)
		a.run(a.write(dir, "B", longAgo))
		heal := a.amongNewKeepers(func() { must(t, os.CopyFS(a.origin.cfg.Dir, os.DirFS(backup))) })
		a.receipt = filepath.Join(t.TempDir(), "receipt")
		a.run(a.write(dir, "A", longAgo))
		heal()
		a.expectUnknownOrder("A")
		var seen error
		if a.origin.ownList()[0].OrderUnknown {
			seen = errors.New("the version that was added last is not known as the newest")
		}
		knownbug.Open(t, "If two runs of the origin each add a version of a name without hearing of the other, get exits with 1 for that name.", seen)
	})
}

// ownList reads the catalogue on a host's disk.
func (h *host) ownList() (items []catalogue.Item) {
	c, err := catalogue.Open(disk.Dir(filepath.Join(h.cfg.Dir, archive.Folder)), identity.Key(h.swarm.link.Key), nil)
	must(h.swarm.t, err)
	all, _ := catalogue.Filter{}.Matcher()
	must(h.swarm.t, c.Search(nil, all, func(_ catalogue.Signed, found []catalogue.Item) bool {
		items = append(items, found...)
		return true
	}))
	return catalogue.Order(items)
}
