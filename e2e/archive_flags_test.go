package e2e

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestTheStreamFlagAddsTheShowToAnyChoiceOfFiles(t *testing.T) {
	o := newObservatory(t)
	publish := []string{"publish", "--data", o.origin.data, "--title", "Totality", "--author", "West", "--licence", "CC0", "--json", "--stream"}
	o.refused("no chunk", append(publish, "west")...)
	o.refused("no chunk", publish...)
	feed(t, o.origin, 1)
	eventually(t, "a chunk", func() bool { return len(listed(t, o.origin.Link, "--telescope", "stream")) > 0 })
	o.refused("for the show alone", "ls", o.origin.Link, "--stream", "--telescope", "north")
	o.refused("for the show alone", append(publish, "--telescope", "north")...)
	for _, choice := range [][]string{{"--telescope", "west"}, {"west/lights"}, {"--name", "west/lights/3"}} {
		var edition struct{ Link string }
		must(t, json.Unmarshal([]byte(archiveText(t, slices.Concat(publish, choice)...)), &edition))
		out := t.TempDir()
		archiveText(t, append([]string{"get", o.origin.Link, "--out", out, "--stream"}, choice...)...)
		for _, items := range [][]string{listed(t, edition.Link), slices.Collect(maps.Keys(contentsOf(t, out)))} {
			folders := map[string]bool{}
			for _, item := range items {
				folders[strings.Split(item, "/")[0]] = true
			}
			if !maps.Equal(folders, map[string]bool{"stream": true, "west": true}) {
				t.Errorf("%q gives %q", choice, items)
			}
		}
	}
}
