package archive_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/station"
	"umbra/internal/net/identity"
)

// askAsWget returns the status of a download of the frame with one more header.
func (s *swarm) askAsWget(page http.Handler, header, value string) int {
	reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, "/archive/files/"+frame, nil)
	request.Header = http.Header{"User-Agent": {"Wget/1.21"}, header: {value}}
	page.ServeHTTP(reply, request)
	return reply.Code
}

func TestAMirrorIsNotGivenTheRestOfAnotherVersion(t *testing.T) {
	s := newSwarm(t, 3)
	page := s.origin.origin.Handler()
	s.addFrame(1000)
	s.askAsWget(page, "Range", "")
	if status := s.askAsWget(page, "Range", "bytes=500-"); status != http.StatusPartialContent {
		t.Errorf("the rest of the version that it has begun gives %d", status)
	}
	s.addFrame(1000)
	s.await("the rest is refused", func() bool { return s.askAsWget(page, "Range", "bytes=500-") == http.StatusConflict })
	if status := s.askAsWget(page, "Range", ""); status != http.StatusOK {
		t.Errorf("another wget at that address gets %d for the whole correction", status)
	}
	if status := s.askAsWget(page, "Range", "bytes=500-"); status != http.StatusConflict {
		t.Errorf("the first wget then gets %d for the rest", status)
	}
}

// askRclonePart returns the status of a download of a part of the frame.
func (s *swarm) askRclonePart(page http.Handler, ranges string) int {
	return s.askAsRclone(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Range", ranges)
		page.ServeHTTP(w, r)
	}), http.MethodGet, s.ownFolder()+frame).Code
}

func TestRcloneGetsNoPartOfACorrectedFile(t *testing.T) {
	s := newSwarm(t, 3)
	page := s.origin.origin.Handler()
	s.addFrame(1000)
	if status := s.askRclonePart(page, "bytes=0-499"); status != http.StatusPartialContent {
		t.Errorf("a part of the only version gives %d", status)
	}
	s.addFrame(1234)
	for range 2 { // whatever this rclone, or another at its address, has listed and fetched
		s.awaitRcloneList(page, ">1234<")
		for _, ranges := range []string{"bytes=0-499", "bytes=500-999", "bytes=500-"} {
			if status := s.askRclonePart(page, ranges); status != http.StatusConflict {
				t.Errorf("%s gives %d", ranges, status)
			}
		}
		if status := s.askRclonePart(page, ""); status != http.StatusOK {
			t.Errorf("the whole correction gives %d", status)
		}
	}
}

// hangsUp is a client that goes at the first byte of its answer.
type hangsUp struct {
	http.ResponseWriter
	cancel context.CancelFunc
}

func (h hangsUp) Write([]byte) (int, error) {
	h.cancel()
	return 0, context.Canceled
}

func breakingOff(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		page.ServeHTTP(hangsUp{w, cancel}, r.WithContext(ctx))
	})
}

func TestWgetMendsItsOwnShortFileFromAListThatIsNotCurrent(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.stop()
	page := s.keepers[0].peer.Handler()
	s.await("the file is served", func() bool { return s.askAsWget(page, "Range", "") == http.StatusOK })
	if status := s.askAsWget(page, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat)); status != http.StatusServiceUnavailable {
		t.Errorf("after a whole download, a later file gives %d", status)
	}
	s.askAsWget(breakingOff(page), "Range", "")
	for later, want := range map[time.Duration]int{0: http.StatusOK, time.Hour: http.StatusServiceUnavailable} {
		if status := s.askAsWget(page, "If-Modified-Since", time.Now().Add(later).UTC().Format(http.TimeFormat)); status != want {
			t.Errorf("a file from %v after the download gives %d", later, status)
		}
	}
}

func TestAnOldListTakesNoNameFromAVersionThatIsTheNewestAgain(t *testing.T) {
	s := newSwarm(t, 3)
	right, wrong, reader, dir := noise(10), noise(10), s.reader(), t.TempDir()
	s.add(map[string][]byte{"flat": right})
	s.add(map[string][]byte{"flat": wrong})
	old := s.listedFiles()
	s.withdrawBytes(wrong)
	s.getInto(dir, s.link)
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	for _, check := range []func(catalogue.Item) error{reader.ReplaceCheck(t.Context()), func(catalogue.Item) error { return client.ErrNotCurrent }} {
		(&client.Download{Fetcher: reader.Fetcher, Root: root, CheckReplace: check, Done: func(catalogue.Item, string, error) {}}).Run(t.Context(), old)
		sameFile(t, filepath.Join(dir, old[0].Path()), right)
	}
}

func TestWgetIsNotRefusedAFileWhoseTimeWasSetBack(t *testing.T) {
	s := newSwarm(t, 3)
	name, first := strings.TrimPrefix(frame, "east/night/"), time.Unix(1_700_000_000, 0)
	dir := frames(t, map[string][]byte{name: noise(10)})
	for _, at := range []time.Time{first, first.Add(-time.Hour)} {
		must(t, os.Chtimes(filepath.Join(dir, name), at, at))
		job := station.AddJob{Paths: []string{dir}, Receipt: filepath.Join(t.TempDir(), "receipt")}
		s.awaitCheckpointOnKeepers(during(func() { must(t, s.addAs(t.Context(), s.authority(), job, ignore)) }).to)
	}
	s.origin.stop()
	page := s.keepers[0].peer.Handler()
	s.await("the file is served", func() bool { return s.askAsWget(page, "Range", "") == http.StatusOK })
	if status := s.askAsWget(page, "If-Modified-Since", first.UTC().Format(http.TimeFormat)); status != http.StatusOK {
		t.Errorf("a file with the first time gives %d", status)
	}
}

func TestAWithdrawnFileMakesWayForAFolderOfItsName(t *testing.T) {
	s := newSwarm(t, 3)
	file, inside, reader, dir := noise(10), noise(10), s.reader(), t.TempDir()
	s.add(map[string][]byte{"x": file})
	s.getInto(dir, s.link)
	s.withdrawBytes(file)
	s.add(map[string][]byte{"x/y": inside})
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	found, err := client.Select(t.Context(), reader, catalogue.Filter{}, nil)
	must(t, err)
	(&client.Download{Fetcher: reader.Fetcher, Root: root, Withdrawn: found.Withdrawn, Done: func(catalogue.Item, string, error) {}}).Run(t.Context(), found.Items)
	sameFile(t, filepath.Join(dir, "east/night/x/y"), inside)
	sameFile(t, filepath.Join(dir, fmt.Sprintf("east/night/x.~%x~", found.Withdrawn[0].Hash[:4])), file)
}

// noPeers is an archive whose peers are all off.
type noPeers struct{}

func (noPeers) Search(context.Context, catalogue.Filter, func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	return catalogue.Coverage{}, client.ErrUnavailable
}

func TestAReceiptsFileKeepsItsTimeUnlessTheListShowsThatItIsACorrection(t *testing.T) {
	s := newSwarm(t, 3)
	reader, contents := s.reader(), [][]byte{noise(10), noise(10), noise(10)}
	var entries []*catalogue.Entry
	for _, content := range contents {
		s.add(map[string][]byte{"flat": content})
		entries = append(entries, s.listedFiles()[0].Entry)
	}
	expect := func(when string, index client.Searcher, later ...bool) {
		for i, e := range entries {
			items := e.Items()
			if client.DateAsListed(t.Context(), index, items); items[0].FileDate() > items[0].Time != later[i] {
				t.Errorf("%s, version %d is dated %v after its own time", when, i+1, time.Duration(items[0].FileDate()-items[0].Time))
			}
		}
	}
	expect("with no list", noPeers{}, false, false, false)
	expect("with the list", reader, false, true, true)
	s.withdrawBytes(contents[0])
	s.withdrawBytes(contents[1])
	expect("after two withdrawals", reader, false, true, true)
}

func TestGetDoesNotAdviseAReplacementThatItWouldRefuse(t *testing.T) {
	s := newSwarm(t, 3)
	dir := t.TempDir()
	s.add(map[string][]byte{"flat": noise(10)})
	s.getInto(dir, s.link)
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	items := s.listedFiles()
	must(t, root.WriteFile(items[0].Path(), noise(10), 0o666))
	for _, refusal := range []error{nil, client.ErrNotCurrent} {
		var said string
		(&client.Download{Fetcher: s.reader().Fetcher, Root: root, CheckReplace: func(catalogue.Item) error { return refusal },
			Done: func(_ catalogue.Item, _ string, err error) { said = fmt.Sprint(err) }}).Run(t.Context(), items)
		if !strings.Contains(said, "move it away") || strings.Contains(said, "--replace") != (refusal == nil) {
			t.Errorf("where the check gives %v, get says: %s", refusal, said)
		}
	}
}

func TestWgetMendsItsShortFileAfterThePeerHasRestarted(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.stop()
	keeper := s.keepers[0]
	s.await("the file is served", func() bool { return s.askAsWget(keeper.peer.Handler(), "Range", "") == http.StatusOK })
	var saved client.ServedRecord
	keeper.peer.Served().Save = func() { saved = keeper.peer.Served().Record() }
	s.askAsWget(breakingOff(keeper.peer.Handler()), "Range", "")
	brokeOff := time.Now().UTC().Format(http.TimeFormat)
	keeper.stop()
	keeper.start()
	must(t, keeper.peer.Served().Restore(identity.Key(s.link.Key), saved))
	page := keeper.peer.Handler()
	s.await("the file is served again", func() bool { return s.request(page, "/archive/files/"+frame).Code == http.StatusOK })
	if status := s.askAsWget(page, "If-Modified-Since", brokeOff); status != http.StatusOK {
		t.Errorf("wget gets %d", status)
	}
}

func TestWgetsLookAtAWholeFileIsNoUnfinishedDownload(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	peer, date := s.keepers[0].peer, ""
	s.await("the file is served", func() bool {
		date = s.request(peer.Handler(), "/archive/files/"+frame).Header().Get("Last-Modified")
		return date != ""
	})
	s.askAsWget(breakingOff(peer.Handler()), "If-Modified-Since", date)
	if left := peer.Served().Record().Unfinished; len(left) > 0 {
		t.Errorf("the peer remembers %v", left)
	}
}

func TestTheOriginsOwnListIsCurrentForWget(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	page := s.origin.origin.Handler()
	s.awaitRcloneList(page, "frame.fits")
	if status := s.askAsWget(page, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat)); status != http.StatusOK {
		t.Errorf("a file with a later date gives %d", status)
	}
}
