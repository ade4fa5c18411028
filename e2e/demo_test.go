package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"umbra/internal/app/daemon"
)

func TestDemoIsSeveralHopsDeepAndDiesWithItsProcess(t *testing.T) {
	cmd := umbra(t, "demo", "--json")
	cmd.Env = append(cmd.Env, "TMPDIR="+t.TempDir())
	demo := startNode(t, cmd)
	var ready struct {
		Depth            int
		Origin           string
		Viewers, Keepers []string
	}
	must(t, json.Unmarshal([]byte(demo.stdout.String()), &ready))
	if ready.Depth < 3 || len(ready.Viewers) != 20 || len(ready.Keepers) != 4 {
		t.Errorf("%+v", ready)
	}
	for _, page := range ready.Viewers {
		(&node{process: demo.process, Ready: daemon.Ready{HTTP: page}}).waitState("live")
	}
	demo.kill()
	for _, page := range slices.Concat(ready.Viewers, ready.Keepers, []string{ready.Origin}) {
		eventually(t, page+" to close", func() bool {
			response, err := http.Head(page)
			if err == nil {
				response.Body.Close()
			}
			return err != nil
		})
	}
}
