//go:build unix

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An origin that has only its key adds a second version while all who know of the first are away.
func TestGetAndLsSayWhenTheOrderOfVersionsIsUnknown(t *testing.T) {
	t.Parallel()
	const item = "east/lights/log.txt"
	o := &observatory{t: t, origin: startOrigin(t, "--listen", ownPort(t)), files: map[string][]byte{}}
	away := startKeepers(t, o.origin, 3)
	o.add("east", map[string][]byte{"log.txt": []byte("one")})
	for _, n := range append(away, o.origin) {
		n.kill()
	}
	o.origin = o.origin.startAgain("--data", folderWithKeyOf(t, o.origin))
	o.origin.data = o.origin.cmd.Args[len(o.origin.cmd.Args)-1]
	startKeepers(t, o.origin, 3)
	archiveText(t, "vouch", "--not-closed", "--data", o.origin.data)
	o.add("east", map[string][]byte{"log.txt": []byte("two")})
	for _, n := range away {
		n.startAgain()
	}

	link := o.origin.Link
	eventually(t, "ls to mark both versions", func() bool {
		said, _ := umbra(t, "archive", "ls", link).Output()
		return strings.Count(string(said), "(order unknown, ") == 2
	})
	lines := json.NewDecoder(strings.NewReader(archiveText(t, "ls", link, item, "--json")))
	for range 2 {
		var line struct {
			Version      string
			OrderUnknown bool `json:"order_unknown"`
		}
		if must(t, lines.Decode(&line)); line.Version != "order unknown" || !line.OrderUnknown {
			t.Errorf("ls --json gave %+v", line)
		}
	}
	o.refused("added last is unknown", "get", link, item, "--out", t.TempDir())

	// The advice in that error works, also for the version that is not the likelier.
	eventually(t, "the origin to have both versions", func() bool {
		var list struct{ Total int }
		o.origin.awaitList("/archive/items", &list)
		return list.Total == 2
	})
	o.add("east", map[string][]byte{"log.txt": []byte("one")})
	out := t.TempDir()
	archiveText(t, "get", link, item, "--out", out)
	if got, _ := os.ReadFile(filepath.Join(out, item)); string(got) != "one" {
		t.Errorf("after it was added again, get gave %q", got)
	}
}
