package archive_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
)

func (s *swarm) askAsRclone(page http.Handler, method, path string) *httptest.ResponseRecorder {
	reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(s.t.Context(), method, path, nil)
	request.Header.Set("User-Agent", "rclone/v1.60")
	page.ServeHTTP(reply, request)
	return reply
}

// ownFolder is where mirrors get the files.
func (s *swarm) ownFolder() string { return "/archive/of/" + s.link.ID() + "/" }

func (s *swarm) frameFolder() string { return s.ownFolder() + "east/night/" }

// awaitRcloneList waits until the list of the frame's folder has some text.
func (s *swarm) awaitRcloneList(page http.Handler, text string) {
	s.await("rclone is given "+text, func() bool {
		reply := s.askAsRclone(page, "PROPFIND", s.frameFolder())
		return reply.Code == http.StatusMultiStatus && strings.Contains(reply.Body.String(), text)
	})
}

func (s *swarm) reader() *archive.Client {
	reader, err := archive.Dial(s.t.Context(), s.link, nil, "")
	must(s.t, err)
	s.t.Cleanup(func() { reader.Close() })
	return reader
}

func (s *swarm) listedFiles() []catalogue.Item {
	items, err := s.list(s.link)
	must(s.t, err)
	return items
}

func (s *swarm) withdrawBytes(content []byte) {
	withdrawal := archive.Curation{Withdraw: true, Filters: []catalogue.Filter{{Wanted: []string{fmt.Sprintf("%x", sha256.Sum256(content))}}}}
	must(s.t, archive.CurateAtOrigin(s.t.Context(), s.origin.cfg.Dir, withdrawal, func(station.AddEvent) {}))
}

func TestAViewGivesNoLessOnceDamageHasShortenedItsCatalogue(t *testing.T) {
	s := newSwarm(t, 3)
	for _, name := range []string{"first", "rotten", "third"} {
		s.add(map[string][]byte{name: noise(10)})
	}
	reader, dir := s.reader(), t.TempDir()
	must(t, os.CopyFS(filepath.Join(dir, "catalogue"), os.DirFS(filepath.Join(s.origin.cfg.Dir, archive.Folder, "catalogue"))))
	own, err := catalogue.Open(disk.Dir(dir), reader.Endpoint.Broadcast, func() int64 { return math.MaxInt64 })
	must(t, err)
	view, err := reader.OwnView(t.Context(), own, rpc.SyncState{})
	must(t, err)
	logs, _ := filepath.Glob(filepath.Join(dir, "catalogue", "*.log"))
	for _, log := range logs {
		data, err := os.ReadFile(log)
		must(t, err)
		must(t, os.WriteFile(log, bytes.Replace(data, []byte("rotten"), []byte("sotten"), 1), 0o600))
	}
	if own.Check() == nil {
		t.Fatal("the catalogue is not damaged")
	}
	if items, _, err := view.Page(t.Context(), catalogue.Query{Limit: 10}); err != nil || len(items) != 3 {
		t.Errorf("the view gives %d of 3 files (%v)", len(items), err)
	}
}

func TestAMirrorIsListedFilesOnlyAtTheAddressOfTheirBroadcast(t *testing.T) {
	s := newSwarm(t, 3)
	page, own := s.origin.origin.Handler(), s.ownFolder()
	s.await("the broadcast's own address gives a list", func() bool { return s.askAsRclone(page, "PROPFIND", own).Code == http.StatusMultiStatus })
	for range 2 { // with no files, and with one
		for _, folder := range []string{"/archive/files/", "/archive/files/east/night/", "/archive/of/another/"} {
			for _, ask := range [][2]string{{"rclone/v1.60", "PROPFIND"}, {"rclone/v1.60", "GET"}, {"Wget/1.21", "GET"}, {"davfs2", "PROPFIND"}} {
				reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), ask[1], folder, nil)
				request.Header.Set("User-Agent", ask[0])
				if page.ServeHTTP(reply, request); reply.Code != http.StatusConflict || !strings.Contains(reply.Body.String(), own) {
					t.Errorf("%s gives %v %d: %s", folder, ask, reply.Code, reply.Body)
				}
			}
		}
		s.addFrame(1000)
	}
	for _, folder := range []string{own, "/archive/files/"} {
		if reply := s.request(page, folder+frame); reply.Body.Len() != 1000 {
			t.Errorf("the file gives %d: %s", reply.Code, reply.Body)
		}
	}
}

func TestRcloneGetsNoListAnywhereUnlessItIsCurrent(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	s.origin.stop()
	page := s.keepers[0].peer.Handler()
	s.await("a person is listed the files", func() bool { return s.request(page, s.frameFolder()).Code == http.StatusOK })
	for folder, want := range map[string]int{
		s.frameFolder(): http.StatusServiceUnavailable, "/archive/files/east/": http.StatusConflict, "/archive/copy/east/": http.StatusConflict,
	} {
		for _, method := range []string{"GET", "PROPFIND"} {
			if reply := s.askAsRclone(page, method, folder); reply.Code != want {
				t.Errorf("%s of %s gives %d", method, folder, reply.Code)
			}
		}
	}
}

func TestAWithdrawnVersionNeverReplacesALaterOne(t *testing.T) {
	s := newSwarm(t, 3)
	wrong, right, reader := noise(10), noise(10), s.reader()
	s.add(map[string][]byte{"flat": wrong})
	first := s.listedFiles()[0]
	s.add(map[string][]byte{"flat": right})
	second := s.listedFiles()[0]
	for _, content := range [][]byte{wrong, right} {
		s.withdrawBytes(content)
		if check := reader.ReplaceCheck(t.Context()); check(first) == nil || check(second) != nil {
			t.Errorf("the first version gives %v, and the second %v", check(first), check(second))
		}
	}
}

func TestAFetchedFileHasTheDateThatMirrorsGoBy(t *testing.T) {
	s := newSwarm(t, 3)
	wrong, right, reader, dir := noise(10), noise(10), s.reader(), t.TempDir()
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	for step, change := range []func(){
		func() { s.add(map[string][]byte{"flat": right}) },
		func() { s.add(map[string][]byte{"flat": wrong}); s.withdrawBytes(wrong) }, // so the folder has the right bytes already
		func() { s.add(map[string][]byte{"flat": noise(10)}) },
	} {
		change()
		items := s.listedFiles()
		(&client.Download{Fetcher: reader.Fetcher, Root: root, Timeout: client.DownloadTimeout, Done: func(_ catalogue.Item, _ string, err error) { must(t, err) }}).Run(t.Context(), items)
		info, err := root.Stat(items[0].Path())
		must(t, err)
		fromReceipt := items[0].Entry.Items()
		client.DateAsListed(t.Context(), reader, fromReceipt)
		listed := s.syncList(s.origin.origin.Handler()).Body.String()
		for _, date := range []time.Time{info.ModTime(), time.Unix(0, fromReceipt[0].FileDate())} {
			if !regexp.MustCompile(`\./flat<.*` + date.UTC().Format(http.TimeFormat)).MatchString(listed) {
				t.Errorf("after step %d the file is of %v, and mirrors get %s", step, date, listed)
			}
		}
	}
}

func TestDamageToAVersionThatIsTheNewestAgainIsNotTakenForANewerOne(t *testing.T) {
	s := newSwarm(t, 3)
	right, dir := noise(10), t.TempDir()
	for _, content := range [][]byte{right, noise(10), right} {
		adder{s, filepath.Join(t.TempDir(), "receipt")}.revert(frames(t, map[string][]byte{"flat": content}))
		for _, err := range s.getInto(dir, s.link) {
			must(t, err)
		}
	}
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	items := s.listedFiles()
	sameFile(t, filepath.Join(dir, items[0].Path()), right)
	must(t, root.WriteFile(items[0].Path(), noise(10), 0o666))
	if err := client.NewFolder(root, items).Verify(items[0]); err != client.ErrDiffers {
		t.Errorf("the check gives %v", err)
	}
}
