package e2e

import (
	"strings"
	"testing"
)

func TestASourceThatCatchesUpAfterAnOutageLosesNothing(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	viewer := startViewer(t, origin.Link)
	viewer.waitState("source-idle")
	const second = 240_000 // just under the declared 2 Mbps
	postSeconds(t, origin, second, second, 0, 0, 0, 0)
	postBody(t, origin, "/source", strings.Repeat(chunkRecord(second), 5))
	postSeconds(t, origin, second, second)
	var s struct{ Counters struct{ Chunks, Gaps int } }
	eventually(t, "all nine chunks, or a gap", func() bool {
		viewer.getJSON("/status", &s)
		return s.Counters.Chunks == 9 || s.Counters.Gaps > 0
	})
	if s.Counters.Gaps > 0 {
		t.Errorf("the viewer got %+v", s.Counters)
	}
}
