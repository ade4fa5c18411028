package archive_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/station"
)

func TestNoCommandReachesAnOriginOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	earlier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "secret" {
			http.Error(w, "refused", http.StatusForbidden)
			return
		}
		io.WriteString(w, `{"end":true}`) // it has done whatever it took the job for
	}))
	defer earlier.Close()
	data := t.TempDir()
	must(t, os.Mkdir(filepath.Join(data, archive.Folder), 0o700))
	must(t, os.WriteFile(filepath.Join(data, archive.Folder, "desk.json"), fmt.Appendf(nil, `{"version":1,"addr":"%s","secret":"secret"}`, earlier.Listener.Addr()), 0o600))
	for command, err := range map[string]error{
		"close":  archive.CurateAtOrigin(t.Context(), data, archive.Curation{Close: true}, ignore),
		"vouch":  archive.VouchAtOrigin(t.Context(), data),
		"revoke": archive.RevokeAtOrigin(t.Context(), data, "east"),
		"add":    archive.AddAtOrigin(t.Context(), data, station.AddJob{Telescope: "east"}, ignore),
	} {
		if !strings.Contains(fmt.Sprint(err), "restart the origin") {
			t.Errorf("%s gave %v", command, err)
		}
	}
}

func TestAnOriginTellsACommandOfAnEarlierReleaseWhyItRefuses(t *testing.T) {
	s := newSwarm(t, 0)
	s.awaitAdmin(s.origin)
	var desk struct{ Addr, Secret string }
	text, err := os.ReadFile(filepath.Join(s.origin.cfg.Dir, archive.Folder, "desk.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &desk))
	request, err := http.NewRequest(http.MethodPost, "http://"+desk.Addr, nil)
	must(t, err)
	request.Header.Set("Authorization", desk.Secret)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	if said, _ := io.ReadAll(response.Body); !strings.Contains(string(said), "another release") {
		t.Errorf("it says %s", said)
	}
}
