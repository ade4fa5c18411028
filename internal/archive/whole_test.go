package archive_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// list asks with a new client, which does not try for long to be sure.
func (s *swarm) list(link invite.Link, wanted ...string) ([]catalogue.Item, error) {
	items, _, err := s.listCovered(link, wanted...)
	return items, err
}

func (s *swarm) listCovered(link invite.Link, wanted ...string) ([]catalogue.Item, catalogue.Coverage, error) {
	caller, err := archive.Dial(s.t.Context(), link, nil, "")
	must(s.t, err)
	defer caller.Close()
	caller.Timeout = tick
	return client.ListCovered(s.t.Context(), caller, catalogue.Filter{Wanted: wanted})
}

func (s *swarm) request(page http.Handler, path string) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	page.ServeHTTP(reply, httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, path, nil))
	return reply
}

// period is when something was archived.
type period struct{ from, to time.Time }

func during(add func()) period {
	from := time.Now()
	add()
	return period{from, time.Now()}
}

func (p period) touches(spans []catalogue.Span) bool {
	return slices.ContainsFunc(spans, func(s catalogue.Span) bool { return !s.To.Before(p.from) && !s.From.After(p.to) })
}

// expectUnknown demands that every way of asking comes to an answer without
// the frame, and that none claims to be complete for the time when it was archived.
func (s *swarm) expectUnknown(link invite.Link, page http.Handler, archived period) {
	s.t.Helper()
	for _, wanted := range [][]string{nil, {frame}} {
		s.await("a list that is complete as of some time", func() bool {
			items, coverage, err := s.listCovered(link, wanted...)
			if archived.touches(coverage.Spans) || slices.ContainsFunc(items, func(it catalogue.Item) bool { return it.Path() == frame }) {
				s.t.Fatalf("the frame was archived in %v and is out of reach, but the list has %d items and says: %v", archived, len(items), coverage)
			}
			return err == nil && coverage.AsOf() != nil
		})
	}
	s.await("the page's list is complete as of some time", func() bool {
		var got catalogue.CoverageReport
		json.Unmarshal(s.request(page, "/archive/items").Body.Bytes(), &got)
		if archived.touches(got.CompleteFor) {
			s.t.Fatalf("the frame was archived in %v, but the page says: %s", archived, got.Text)
		}
		return got.AsOf != nil && !got.MayBeShort && strings.Contains(got.Text, "Other times are unknown")
	})
	s.await("the page answers for the file", func() bool {
		reply := s.request(page, fmt.Sprintf("/archive/file/%s/%s", s.archived(frame).SHA256, frame))
		if reply.Code != http.StatusServiceUnavailable {
			s.t.Fatalf("the page gave %d: %s", reply.Code, reply.Body)
		}
		return strings.Contains(reply.Body.String(), "among what the origin archived from")
	})
}

// expectDoubt demands that no way of asking hides the frame without saying that it may.
func (s *swarm) expectDoubt(link invite.Link, page http.Handler, wanted ...string) {
	s.t.Helper()
	var asking sync.WaitGroup // side by side, since each waits for dead keepers
	defer asking.Wait()
	for _, path := range []string{"/archive/items", fmt.Sprintf("/archive/file/%s/%s", s.archived(frame).SHA256, frame)} {
		asking.Go(func() {
			reply := s.request(page, path)
			if reply.Code != http.StatusServiceUnavailable && !strings.Contains(reply.Body.String(), `"may_be_short":true`) {
				s.t.Errorf("%s gave %d: %s", path, reply.Code, reply.Body)
			}
		})
	}
	if items, err := s.list(link, wanted...); !errors.Is(err, client.ErrMayBeShort) {
		s.t.Errorf("asked for %q, it gave %d items and the error %v", wanted, len(items), err)
	}
}

func (s *swarm) awaitWhole(link invite.Link, count int) {
	s.t.Helper()
	s.await("the list is whole", func() bool {
		items, err := s.list(link)
		if err == nil && len(items) != count {
			s.t.Fatalf("a list of %d items passed for all %d", len(items), count)
		}
		return err == nil
	})
}

// awaitCovered waits for a list that is complete for the end of a period, and demands that it has so many items.
func (s *swarm) awaitCovered(link invite.Link, p period, count int) catalogue.Coverage {
	s.t.Helper()
	var coverage catalogue.Coverage
	s.await("the list covers the period", func() bool {
		items, got, err := s.listCovered(link)
		covered := slices.ContainsFunc(got.Spans, func(s catalogue.Span) bool { return s.From.Before(p.to) && s.To.After(p.to) })
		if coverage = got; err == nil && covered && len(items) != count {
			s.t.Fatalf("a list of %d items passed for all %d: %v", len(items), count, got)
		}
		return err == nil && covered
	})
	return coverage
}

// island restarts the origin on another disk, where it meets only new keepers
// and archives one more file. It returns when the frame was archived before that.
func (s *swarm) island(changeDisk func()) period {
	for range 3 {
		s.addKeeper(nil)
	}
	archived := during(func() { s.addFrame(1000) })
	s.awaitCheckpointOnKeepers(archived.to)
	for _, h := range s.keepers {
		h.stop()
	}
	changeDisk()
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.vouchNotClosed()
	// What the island archives, and its restart, make it no wiser.
	s.add(map[string][]byte{"later": noise(1000)})
	s.origin.stop()
	s.origin.start()
	time.Sleep(20 * tick)
	return archived
}

// awaitCheckpointOnKeepers waits until each running keeper has a checkpoint from after that time on its disk.
func (s *swarm) awaitCheckpointOnKeepers(after time.Time) {
	s.t.Helper()
	for _, h := range s.keepers {
		s.await("a keeper has saved the checkpoint", func() bool {
			data, _ := os.ReadFile(filepath.Join(h.cfg.Dir, archive.Folder, "checkpoints"))
			var signed []catalogue.SignedCheckpoint
			codec.Decode(data[min(len(data), 8):], &signed)
			return h.peer == nil || slices.ContainsFunc(signed, func(c catalogue.SignedCheckpoint) bool {
				point, err := c.Open(identity.Key(s.link.Key))
				return err == nil && point.To > after.UnixNano()
			})
		})
	}
}

func TestAnOriginOnAnEmptyDiskAmongEmptyKeepersSaysThatItCannotTell(t *testing.T) {
	s := newSwarm(t, 0)
	archived := s.island(s.origin.wipe)
	s.expectDoubt(s.link, s.origin.origin.Handler(), frame)
	s.expectDoubt(s.link, s.keepers[3].peer.Handler())
	for _, h := range s.keepers[:3] {
		h.start()
	}
	s.awaitWhole(s.link, 2)
	s.awaitCovered(s.link, archived, 2)
}

func TestAnOriginOnAnOldDiskDoesNotCoverWhatItForgot(t *testing.T) {
	s := newSwarm(t, 0)
	archived := s.island(s.origin.backUp())
	s.expectDoubt(s.link, s.origin.origin.Handler(), frame)
	s.expectDoubt(s.link, s.keepers[3].peer.Handler())
	if _, coverage, _ := s.listCovered(s.link); archived.touches(coverage.Spans) {
		t.Errorf("the frame was archived in %v and is out of reach, but the list says: %v", archived, coverage)
	}
	for _, h := range s.keepers[:3] {
		h.start()
	}
	s.awaitCovered(s.link, archived, 2)
}

func TestARestartLeavesTheTimeBetweenTwoRunsUnknown(t *testing.T) {
	s := newSwarm(t, 3)
	first := during(func() { s.addFrame(1000) })
	s.origin.stop()
	off := during(func() { time.Sleep(tick) })
	s.origin.start()
	second := during(func() { s.add(map[string][]byte{"later": noise(1000)}) })
	s.awaitCheckpointOnKeepers(second.to)
	link := s.freshLink()
	s.origin.stop()
	s.awaitCovered(link, first, 2)
	if coverage := s.awaitCovered(link, second, 2); len(coverage.Spans) != 2 || off.touches(coverage.Spans) {
		t.Errorf("the origin was off in %v, but the list says: %v", off, coverage)
	}
}

// The keeper knows from a checkpoint that there is more than its catalogue holds.
func TestAListThatIsShortOfACheckpointNeverPasses(t *testing.T) {
	s := newSwarm(t, 4)
	s.addFrame(1000)
	s.await("all have the first version", func() bool {
		return !slices.ContainsFunc(s.keepers, func(h *host) bool { return h.peer.Status().Items == 0 })
	})
	link, old := s.freshLink(), s.keepers[:2]
	logs := t.TempDir()
	must(t, os.CopyFS(logs, os.DirFS(filepath.Join(old[0].cfg.Dir, archive.Folder, "catalogue"))))
	first := s.archived(frame).SHA256
	corrected := during(func() { s.addFrame(2000) })
	s.awaitCheckpointOnKeepers(corrected.to)
	for _, h := range append(s.keepers, s.origin) {
		h.stop()
	}
	for _, h := range old {
		dir := filepath.Join(h.cfg.Dir, archive.Folder, "catalogue")
		must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(logs))))
		h.start()
	}
	time.Sleep(20 * tick) // the two agree, and hear no more news
	s.expectDoubt(link, old[0].peer.Handler())
	if items, err := s.list(link, frame); len(items) != 1 || !errors.Is(err, client.ErrMayBeShort) {
		t.Errorf("by name it gave %d versions and the error %v", len(items), err)
	}
	if items, err := s.list(link, first); len(items) != 1 || err != nil {
		t.Errorf("by SHA-256 it gave %d items and the error %v", len(items), err)
	}
	s.keepers[2].start()
	s.awaitCovered(link, corrected, 2)
}

func TestAFileAskedForByNameIsTheNewestAsOfItsCoverage(t *testing.T) {
	s := newSwarm(t, 3)
	for range 5 { // too small for a frame and slow to gossip, so they are behind
		s.addKeeper(func(h *host) { h.cfg.KeepBytes, h.cfg.Tick = 1<<20, 10*tick })
	}
	s.awaitKeepers(8)
	link := s.freshLink()
	for _, size := range []int{2 << 20, 2<<20 + 1, 2<<20 + 2} {
		added := during(func() { s.addFrame(size) })
		items, coverage, err := s.listCovered(link, frame)
		if must(t, err); items[0].Size != int64(size) || !added.touches(coverage.Spans) {
			t.Fatalf("the version of %d bytes was added in %v, but it gave that of %d and says: %v", size, added, items[0].Size, coverage)
		}
	}
}

func TestAKeeperAloneOnAnOldDiskSaysThatItCannotTell(t *testing.T) {
	s := veterans(t, 3)
	s.add(map[string][]byte{"earlier": noise(1000)})
	link, old := s.freshLink(), s.keepers[0]
	restore := old.backUp()
	s.addFrame(1000)
	for _, h := range append(s.keepers, s.origin) {
		h.stop()
	}
	restore()
	old.start()
	time.Sleep(20 * tick)
	s.expectDoubt(link, old.peer.Handler(), "east/night")
	if items, err := s.list(link, "east/night/earlier"); len(items) != 1 || err != nil {
		t.Errorf("what it has is refused: %v", err)
	}

	// All have restarted, so none has caught up, but together they can tell.
	for _, h := range s.keepers[1:] {
		h.start()
	}
	s.awaitWhole(link, 2)
}

// severed loses all that it would send or get, while cut is set.
type severed struct {
	net.PacketConn
	cut *atomic.Bool
}

func (c severed) WriteTo(p []byte, to net.Addr) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.PacketConn.WriteTo(p, to)
}

func (c severed) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		if n, from, err := c.PacketConn.ReadFrom(p); err != nil || !c.cut.Load() {
			return n, from, err
		}
	}
}

func TestKeepersCutOffFromTheOriginAnswerAsOfTheirLastCheckpoint(t *testing.T) {
	const slow = 3 * tick
	s := veterans(t, 3)
	var cut atomic.Bool
	for range 2 {
		s.addKeeper(func(h *host) {
			h.cfg.KeepBytes, h.cfg.Tick = 1<<20, slow // too little for the frame
			h.wrap = func(c net.PacketConn) net.PacketConn { return severed{c, &cut} }
		})
	}
	s.awaitKeepers(5)
	link, stranded := s.freshLink(), s.keepers[3]
	s.await("they have caught up", func() bool { return stranded.peer.Status().CaughtUp && s.keepers[4].peer.Status().CaughtUp })
	cut.Store(true)
	archived := during(func() { s.addFrame(2 << 20) })
	for _, h := range []*host{s.origin, s.keepers[0], s.keepers[1], s.keepers[2]} {
		h.stop()
	}
	cut.Store(false)
	time.Sleep(26 * slow) // by now the holders count as gone
	s.expectUnknown(link, stranded.peer.Handler(), archived)

	s.keepers[0].start()
	if items, err := s.list(link, frame); len(items) != 1 {
		t.Errorf("a holder is back, but the frame is not found: %v", err)
	}
	s.await("the list has the frame", func() bool { items, err := s.list(link); return len(items) == 1 && err == nil })
}

func TestCheckpointsNeedNoDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.origin.stop()
	// A folder under the temporary name makes every attempt to save them fail.
	file := filepath.Join(s.origin.cfg.Dir, archive.Folder, "checkpoints")
	must(t, errors.Join(os.Remove(file), os.MkdirAll(filepath.Join(file+disk.TempSuffix, "blocked"), 0o700)))
	s.origin.start()
	archived := during(func() { s.addFrame(1000) })
	s.awaitCheckpointOnKeepers(archived.to)
	link := s.freshLink()
	s.origin.stop()
	s.awaitCovered(link, archived, 1)
	if _, err := os.Stat(file); err == nil {
		t.Error("the test did not keep the checkpoints off the origin's disk")
	}
}

func TestTwoOriginsOnOneKeyEachCoverTheirOwnRun(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	// The second has keepers of its own, and no peer of one knows any of the other.
	rival := &swarm{t: t, events: map[string]archive.Event{}}
	rival.origin = rival.newHost("rival")
	rival.origin.cfg.Key = s.origin.cfg.Key
	rival.origin.start()
	for i := range 3 {
		rival.addKeeper(func(h *host) { h.cfg.Machine = fmt.Sprint("rival's keeper", i) })
	}
	archived := during(func() { rival.add(map[string][]byte{"other": noise(1000)}) })
	if coverage := s.awaitCovered(s.link, archived, 1); len(coverage.Spans) != 1 {
		t.Errorf("one origin's list says: %v", coverage)
	}
	both := s.freshLink()
	both.Keepers = append(both.Keepers, rival.freshLink().Keepers...)
	rival.awaitCheckpointOnKeepers(archived.to)
	s.await("a list from both has a span for each", func() bool {
		items, coverage, err := s.listCovered(both)
		if len(coverage.Spans) == 2 && (len(items) != 2 || !strings.Contains(coverage.String(), "one origin only")) {
			t.Fatalf("it has %d items and says: %v", len(items), coverage)
		}
		return err == nil && len(coverage.Spans) == 2
	})
}
