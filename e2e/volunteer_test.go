//go:build unix

package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
)

func (n *node) traffic() httpapi.Traffic {
	var s struct{ Traffic httpapi.Traffic }
	n.getJSON("/status", &s)
	return s.Traffic
}

// waitForChunks returns once the origin has archived so many more.
func (n *node) waitForChunks(more int) {
	n.t.Helper()
	archived := func() int {
		var s struct {
			Archive struct {
				Origin struct {
					Chunks int `json:"chunks_archived"`
				}
			}
		}
		n.getJSON("/status", &s)
		return s.Archive.Origin.Chunks
	}
	want := archived() + more
	eventually(n.t, "chunks to be archived", func() bool { return archived() >= want })
}

func TestAKeeperWithANarrowUploadTakesTheStreamOnlyForAQuorum(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keepers := []*node{startKeeper(t, origin.Link), startKeeper(t, origin.Link), startKeeper(t, origin.Link)}
	narrow := startKeeper(t, origin.Link, "--max-upload", "100kbps")
	for _, k := range keepers {
		eventually(t, "the keepers to know each other", func() bool { return k.keeping().Keepers == len(keepers)+1 })
	}
	feed(t, origin, 'a')
	origin.waitForChunks(3)
	const chunks = 12 // long enough for repair to have begun
	before := narrow.traffic().MonthBytes
	origin.waitForChunks(chunks)
	if used := narrow.traffic().MonthBytes - before; used > chunks*testChunkBytes/4 || narrow.status().State != "resting" {
		t.Errorf("it is %s, and used %d bytes during %d chunks", narrow.status().State, used, chunks)
	}

	keepers[0].control("retire", `{}`, http.StatusNoContent)
	narrow.waitState("live")
	origin.waitForChunks(3)
}

func TestAKeeperStopsAtItsMonthlyCapUntilThatIsRaised(t *testing.T) {
	t.Parallel()
	const monthlyCap, fileBytes = 10_000_000, 3_000_000
	origin := startOrigin(t)
	keepers := []*node{startKeeper(t, origin.Link), startKeeper(t, origin.Link), startKeeper(t, origin.Link, "--monthly-cap", "10MB", "--max-upload", "20Mbps")}
	capped, frame := keepers[2], filepath.Join(t.TempDir(), "frame")
	content := incompressible(fileBytes)
	must(t, os.WriteFile(frame, content, 0o600))
	must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", "--receipt", frame+".receipt", frame)
	keepers[0].kill()
	keepers[1].kill()

	// Downloads go on until the only keeper stops. The last of them is left waiting.
	go func() {
		for t.Context().Err() == nil {
			request, _ := http.NewRequestWithContext(t.Context(), "GET", fmt.Sprintf("%s/archive/file/%x/east/frame", origin.HTTP, sha256.Sum256(content)), nil)
			if response, err := http.DefaultClient.Do(request); err == nil {
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	eventually(t, "the cap to be reached", func() bool { return capped.warns("monthly-cap") })
	time.Sleep(3 * time.Second) // in which it could send most of the cap again
	if used := capped.traffic().MonthBytes; used < monthlyCap || used > monthlyCap*3/2 {
		t.Errorf("it used %d bytes", used)
	}

	capped.stop()
	capped = capped.startAgain("--listen", capped.Listen)
	eventually(t, "the count to outlast a restart", func() bool { return capped.warns("monthly-cap") && capped.status().State == "resting" })
	capped.control("monthly-cap", `{"size":"5MB"}`, http.StatusBadRequest)
	capped.control("monthly-cap", `{"size":"none"}`, http.StatusNoContent)
	archiveCommand(t, 0, "get", frame+".receipt", "--out", t.TempDir())
}
