package archive_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"umbra/internal/archive/store"
)

// A file whose whole copies sleep can still be rebuilt from two halves, and must not be marked.
func TestTheListCountsHalvesAsAvailable(t *testing.T) {
	n := newNight(t)
	halves := n.awaitHalves()
	n.fall()
	page := halves[store.Parity].peer.Handler()
	awaitMark := func(what string, want bool) {
		n.await(what, func() bool {
			var list struct{ Items []struct{ Available *bool } }
			reply := n.request(page, "/archive/items?check=1")
			return reply.Code == http.StatusOK && json.Unmarshal(reply.Body.Bytes(), &list) == nil &&
				len(list.Items) == 1 && list.Items[0].Available != nil && *list.Items[0].Available == want
		})
	}
	halves[store.Even].stop()
	awaitMark("two halves count as available", true)
	halves[store.Odd].stop()
	awaitMark("one half does not", false)
}
