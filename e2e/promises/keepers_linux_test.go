package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// retireLimit bounds the wait for keepers to hand everything over, once all others are in reach.
const retireLimit = 2 * patience

// control uses one of a keeper's own controls, as its owner would.
func (w *world) control(p *peer, name, body string) {
	client := http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
	request, err := http.NewRequest("POST", "http://"+p.http+"/control/"+name, strings.NewReader(body))
	must(w.t, err)
	request.Header.Set("Authorization", fmt.Sprint("Bearer ", p.token.Load()))
	response, err := client.Do(request)
	must(w.t, err)
	if response.Body.Close(); response.StatusCode != http.StatusNoContent {
		w.t.Fatalf("%s: %s: %s", p.name, name, response.Status)
	}
}

// leastPledge is what shrink leaves, in bytes.
const leastPledge = 1_000_000

// shrink lowers a keeper's pledge to the least that is allowed.
var shrink = fault{"pledge lowered", func(w *world, p *peer) func() {
	w.write(func(now time.Duration) { p.shrunk.set(now, true) })
	w.control(p, "keep", `{"size":"1MB"}`)
	return func() {
		w.control(p, "keep", `{"size":"2GB"}`)
		w.write(func(now time.Duration) { p.shrunk.set(now, false) })
	}
}}

func (w *world) retire(peers ...*peer) {
	for _, p := range peers {
		w.t.Logf("%5.1f s: %s retires", w.now().Seconds(), p.name)
		w.write(func(now time.Duration) { p.shrunk.set(now, true) })
		w.control(p, "retire", "")
	}
}

// removeWhenRetired stops each keeper once it says that it has retired, and deletes its data folder.
func (w *world) removeWhenRetired(peers ...*peer) {
	peers = slices.Clone(peers)
	within(retireLimit, func() bool {
		peers = slices.DeleteFunc(peers, func(p *peer) bool {
			var status struct {
				Archive struct{ Keeper struct{ Retired bool } }
			}
			if _, body, _ := page(w.ctx, p, "/status", nil); json.Unmarshal(body, &status) != nil || !status.Archive.Keeper.Retired {
				return false
			}
			w.t.Logf("%5.1f s: %s has retired", w.now().Seconds(), p.name)
			w.write(func(now time.Duration) { p.retired.set(now, true) })
			w.stop(p, syscall.SIGKILL)
			must(w.t, os.RemoveAll(p.data))
			return true
		})
		return len(peers) == 0
	})
	for _, p := range peers {
		w.t.Errorf("%s has not retired after %v, though others have room; it has the shelves %v", p.name, retireLimit, w.shelvesOn(p.history))
		w.logStatuses()
	}
}

func (w *world) shelvesOf(h *history) string {
	return filepath.Join(w.dir, h.name, "archive", "shelves")
}

func (w *world) shelvesOn(h *history) (names []string) {
	entries, _ := os.ReadDir(w.shelvesOf(h))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// archiveBytes adds up all the files that count towards a keeper's pledge.
func (w *world) archiveBytes(h *history) (total int64) {
	filepath.Walk(filepath.Dir(w.shelvesOf(h)), func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}

// copies reads which keepers have each shelf. It goes over the disks twice, so
// that it does not miss a copy that moves to a disk which it has already read.
func (w *world) copies() map[string][]*history {
	var peers []*history
	w.write(func(time.Duration) { peers = slices.Repeat(w.peers[1:], 2) })
	copies := map[string][]*history{}
	for _, h := range peers {
		for _, shelf := range w.shelvesOn(h) {
			if !slices.Contains(copies[shelf], h) {
				copies[shelf] = append(copies[shelf], h)
			}
		}
	}
	return copies
}

// runCounter records the copies of every shelf twice a second, until ctx ends.
func (w *world) runCounter(ctx context.Context) {
	w.workers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second / 2) {
			from, copies := w.now(), w.copies()
			w.write(func(now time.Duration) { w.counts = append(w.counts, count{span{from, now}, copies}) })
		}
	})
}

// peersOf gives the peers that have these histories.
func (w *world) peersOf(histories []*history) []*peer {
	return slices.DeleteFunc(slices.Clone(w.all), func(p *peer) bool { return !slices.Contains(histories, p.history) })
}
