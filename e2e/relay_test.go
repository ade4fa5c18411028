package e2e

import (
	"net/http"
	"strings"
	"testing"
)

func TestARelayCarriesViewersAndIsNotCountedAsOne(t *testing.T) {
	t.Parallel()
	address := ownPort(t)
	origin := startOrigin(t, "--upload", oneSlot, "--entry", address)
	if !strings.HasSuffix(origin.Link, "/entry/"+address) {
		t.Fatalf("the link %s does not name the relay", origin.Link)
	}
	feed(t, origin, 1)
	relay := startUnit(t, umbra(t, "service", "print", origin.Link, "--relay", "--upload", "50Mbps", "--data", t.TempDir(), "--listen", address, "--http", anyPort))
	relay.waitState("live")
	const viewers = 3
	for range viewers {
		viewer := startViewer(t, origin.Link, "--max-upload", "1Mbps")
		eventually(t, "a viewer to play below the relay", func() bool {
			s := viewer.status()
			return s.State == "live" && s.Parent == relay.Peer
		})
	}
	eventually(t, "the origin to count the viewers alone", func() bool {
		var s struct{ Origin struct{ Watching int } }
		origin.getJSON("/status", &s)
		return s.Origin.Watching == viewers
	})
	openPage(t, origin.HTTP).waitText("capacity", "The uploads can carry the full picture to the audience of 3, and about")
	response, err := http.Get(relay.HTTP + "/live.m3u8")
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusNotFound {
		t.Errorf("a relay has a player: %s", response.Status)
	}
	openPage(t, relay.HTTP).waitText("carrying", "You are carrying 3 people")
	if code := relay.stop(); code != 0 {
		t.Errorf("the relay exited with %d", code)
	}
}
