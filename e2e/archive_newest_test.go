package e2e

import (
	"encoding/json"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

// An origin whose disk was full does not know what it archived just before it stopped. No reader can tell that from a clean restart.
func TestAVersionIsNotCalledTheNewestAcrossARestart(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	frame := filepath.Join(t.TempDir(), "frame.fits")
	writeOld(t, frame, []byte("corona"))
	archiveText(t, "add", "--data", origin.data, "--telescope", "east", frame)
	origin.kill()
	killed := time.Now()
	time.Sleep(time.Second) // sentences give whole seconds
	origin = origin.restart()
	said, err := umbra(t, "archive", "get", origin.Link, "east/frame.fits", "--out", t.TempDir()).CombinedOutput()
	must(t, err)
	if claim := regexp.MustCompile(`newest version as of (\w\S+)\.`).FindSubmatch(said); claim != nil {
		if asOf, err := time.Parse(time.RFC3339, string(claim[1])); err != nil || asOf.After(killed) {
			t.Errorf("the origin was killed at %v, but get said:\n%s", killed, said)
		}
	}
	var fetched struct {
		AsOf time.Time `json:"as_of"`
	}
	must(t, json.Unmarshal([]byte(archiveText(t, "get", origin.Link, "east/frame.fits", "--out", t.TempDir(), "--json")), &fetched))
	if fetched.AsOf.After(killed) {
		t.Errorf("the origin was killed at %v, but the file is the newest as of %v", killed, fetched.AsOf)
	}
}
