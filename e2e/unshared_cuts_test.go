//go:build unix

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/lab/recut"
)

// Two origins that cannot reach each other show one source. They never cut it at the same picture.
func TestEveryReplayHasEachPictureOnceIfTwoOriginsShareNoCut(t *testing.T) {
	t.Parallel()
	paired := startOrigin(t, "--listen", ownPort(t))
	paired.stop()
	first := paired.startAgain("--listen", ownPort(t)) // at an address that the backup does not know
	backup := startOrigin(t, "--backup", paired.Link, "--data", folderWithKeyOf(t, paired))
	backup.vouchNotClosed()
	origins := []*node{first, backup}
	for _, origin := range origins {
		startKeepers(t, origin, 3)
		origin.waitForThreeKeepers()
	}
	cuts := [][]int{{0, 8, 17, 27, 37}, {10, 20, 30, 40, 50}}
	for i := range 5 {
		for late, origin := range origins {
			if at := i - late; at >= 0 && at+1 < len(cuts[late]) {
				data := recut.Cut{Epoch: uint32(1 + late), From: cuts[late][at], To: cuts[late][at+1]}.Chunk(t)
				postBody(t, origin, "/source", fmt.Sprintf(`{"event":"chunk","size":%d}`+"\n%s", len(data), data))
			}
		}
		time.Sleep(time.Second)
	}
	for _, origin := range origins {
		waitArchived(t, origin, 4)
	}
	first.stop()
	first = paired.startAgain()
	for _, origin := range []*node{first, backup} {
		eventually(t, "both runs to be listed", func() bool {
			_, listed := origin.get("/archive/items?stream=1")
			return strings.Contains(listed, `"total":8`)
		})
	}
	pictures := int(media.PicturesOf(recut.Cut{To: 50}.Chunk(t)).Count)

	file := filepath.Join(t.TempDir(), "show.mp4")
	said, err := umbra(t, "archive", "export", backup.Link, "--out", file, "--json").CombinedOutput()
	if err != nil || strings.Contains(string(said), `"fork"`) {
		t.Fatalf("export ended with %v:\n%s", err, said)
	}
	if got := len(numbersIn(t, file, nil)); got != pictures {
		t.Errorf("the export has %d pictures of %d", got, pictures)
	}
	program := openPage(t, first.HTTP+"/browse")
	program.click("#play")
	for name, p := range map[string]*page{"the Archive page": program, "the page that needs no install": openPage(t, serveSite(t, backup.Link).HTTP+"/?replay")} {
		eventually(t, name+" to play five seconds in all", func() bool {
			return p.says(atTheEnd) && eval[bool](p, `Math.abs(document.querySelector("video").currentTime - 5) < 0.25`)
		})
	}
}
