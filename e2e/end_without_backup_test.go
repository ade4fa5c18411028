package e2e

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/stream/chunk"
)

// awaitOnDisk waits until the node has saved these keepers in its roster.
func (n *node) awaitOnDisk(keepers []*node) {
	n.t.Helper()
	for _, keeper := range keepers {
		eventually(n.t, "a keeper to be in the saved roster", func() bool {
			var s struct {
				Archive struct {
					Keeper struct {
						Key string `json:"public_key"`
					}
				}
			}
			keeper.getJSON("/status", &s)
			key, _ := hex.DecodeString(s.Archive.Keeper.Key)
			roster, _ := os.ReadFile(filepath.Join(n.data, "archive", "roster"))
			return len(key) > 0 && bytes.Contains(roster, key)
		})
	}
}

// awaitRunAbove waits until the archive lists the given number of chunks with a higher epoch, and returns the last one's.
func (n *node) awaitRunAbove(epoch uint32, chunks int) uint32 {
	n.t.Helper()
	type item struct{ Seq uint64 }
	var listing struct{ Items []item }
	eventually(n.t, "a new run to be archived", func() bool {
		n.awaitList("/archive/items?stream=1&limit=1000", &listing)
		listing.Items = slices.DeleteFunc(listing.Items, func(it item) bool { return chunk.EpochOf(it.Seq) <= epoch })
		return len(listing.Items) >= chunks
	})
	return chunk.EpochOf(listing.Items[len(listing.Items)-1].Seq)
}

// The backup had the show in a rehearsal, and has been off since. After two restarts, only the catalogue shows that its chunks came before the end.
func TestAnEndWithTheBackupOffCastsNoDoubtOnItsEarlierChunks(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	first.awaitOnDisk(startKeepers(t, first, 3)) // or it would rightly doubt that disk after its restart
	backup.waitActing(false)
	first.kill()
	backup.waitActing(true)
	publishClock(t, backup.RTMPURL)
	epoch := backup.awaitRunAbove(0, 1)
	backup.kill()
	for range 2 {
		first = first.restart()
		publishClock(t, first.RTMPURL)
		epoch = first.awaitRunAbove(epoch, 3)
	}
	first.control("end", "", 507) // it is in effect, but the backup has not confirmed it
	eventually(t, "the end to be in the log", func() bool { return first.hasDecided("missed-end") })
	out, err := umbra(t, "archive", "export", first.Link, "--out", filepath.Join(t.TempDir(), "show.mp4")).CombinedOutput()
	if err != nil {
		t.Errorf("export: %v\n%s", err, out)
	}
}
