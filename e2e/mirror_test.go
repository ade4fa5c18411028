package e2e

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"mime"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
	"umbra/lab/knownbug"
	"umbra/lab/testport"
)

// documented returns the command of docs/fetch.md that mirrors with a program, for a peer. It writes to the folder "mirror".
func (o *observatory) documented(program, peer string, more ...string) []string {
	page, err := os.ReadFile("../docs/fetch.md")
	must(o.t, err)
	line := regexp.MustCompile(`(?m)^` + program + ` .*`).FindString(string(page))
	line = strings.NewReplacer("'", "", "http://127.0.0.1:7480/archive/of/ID/", peer+o.folder()).Replace(line)
	return append(strings.Fields(line)[1:], more...)
}

// folder is the path at which peers give mirrors this broadcast's files.
func (o *observatory) folder() string {
	id, _, _ := strings.Cut(strings.TrimPrefix(o.origin.Link, "umbra://"), "@")
	return "/archive/of/" + id + "/"
}

func contentsOf(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return files
}

type listedRow struct{ Item, URL, SHA256, Tick, Version string }

// awaitListed waits until the first keeper lists so many files.
func (o *observatory) awaitListed(count int) (rows []listedRow) {
	o.t.Helper()
	eventually(o.t, fmt.Sprint("a keeper to list ", count), func() bool {
		var list struct{ Items []listedRow }
		o.keepers[0].awaitList("/archive/items", &list)
		rows = list.Items
		return len(rows) == count
	})
	return rows
}

func (o *observatory) get(path string, header ...string) (*http.Response, []byte) {
	request, err := http.NewRequestWithContext(o.t.Context(), http.MethodGet, o.keepers[0].HTTP+path, nil)
	if must(o.t, err); len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	must(o.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(o.t, err)
	return response, body
}

func TestTheDocumentedSyncDeletesNothingWhereverThePeerStops(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	o.awaitListed(len(o.files))
	peer, err := url.Parse(o.keepers[0].HTTP)
	must(t, err)
	var answers atomic.Int64 // until the peer stops
	forward := httputil.NewSingleHostReverseProxy(peer)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answers.Add(-1) < 0 {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	sync := o.documented("rclone", proxy.URL, "--retries", "1", "--low-level-retries", "1", "--checkers", "1")
	answers.Store(1000)
	o.tool(dir, "rclone", sync...)
	for given, stopped := int64(0), true; stopped; given++ {
		answers.Store(given)
		cmd := exec.CommandContext(t.Context(), need(t, "rclone"), sync...)
		cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir}
		err := cmd.Run()
		stopped = answers.Load() < 0
		if left := len(contentsOf(t, filepath.Join(dir, "mirror"))); left != len(o.files) || stopped != (err != nil) {
			t.Fatalf("after %d answers, rclone gave %v and left %d of %d files", given, err, left, len(o.files))
		}
	}
}

func TestTheDocumentedWgetKeepsWholeFilesIfDownloadsBreakOff(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	o.awaitListed(len(o.files))
	peer, err := url.Parse(o.keepers[0].HTTP)
	must(t, err)
	var breaking atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(peer)
	forward.ErrorLog, forward.FlushInterval = log.New(io.Discard, "", 0), -1
	forward.ModifyResponse = func(r *http.Response) error {
		if breaking.Load() && !strings.HasSuffix(r.Request.URL.Path, "/") {
			r.Body = http.MaxBytesReader(nil, r.Body, r.ContentLength/2)
		}
		return nil
	}
	proxy := httptest.NewServer(forward)
	defer proxy.Close()
	wget := o.documented("wget", proxy.URL, "--tries", "1")
	isWhole := func() bool { return maps.EqualFunc(contentsOf(t, filepath.Join(dir, "mirror")), o.files, bytes.Equal) }
	for run, c := range []struct{ breaks, whole bool }{{true, false}, {false, true}, {true, true}} {
		breaking.Store(c.breaks)
		cmd := exec.CommandContext(t.Context(), need(t, "wget"), wget...)
		cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir}
		if err := cmd.Run(); isWhole() != c.whole || err == nil && !c.whole {
			t.Fatalf("run %d gave %v, and whether the mirror is whole is %v", run, err, isWhole())
		}
	}
}

func TestMirrorsAndTheZIPNameFilesAsGetDoes(t *testing.T) {
	o := newObservatory(t)
	expectAsGet := func(program string) {
		got, dir := t.TempDir(), t.TempDir()
		archiveText(t, "get", o.origin.Link, "--out", got)
		o.tool(dir, program, o.documented(program, o.keepers[0].HTTP)...)
		want := contentsOf(t, got)
		for _, name := range []string{"M31", "m31"} { // the peer cannot see that this drive tells them apart
			want[fmt.Sprintf("east/lights/%s.~%.4x-0~", name, sha256.Sum256([]byte(name)))] = want["east/lights/"+name]
			delete(want, "east/lights/"+name)
		}
		if mirror := contentsOf(t, filepath.Join(dir, "mirror")); !maps.EqualFunc(mirror, want, bytes.Equal) {
			t.Errorf("%s has %q, and get %q", program, slices.Sorted(maps.Keys(mirror)), slices.Sorted(maps.Keys(want)))
		}
	}
	o.add("east", map[string][]byte{"run": {1}, "run.txt": {2}, "index.html": {4}, "M31": {6}, "m31": {7}, "v": {8}})
	marked := fmt.Sprintf("v.~%.4x~", sha256.Sum256([]byte{8}))
	o.add("east", map[string][]byte{"run/a": {9}, "v": {11}, marked: {12}})
	o.awaitListed(14 + 9)
	expectAsGet("wget")
	long := strings.Repeat("n", 245) + ".fits"
	o.add("east", map[string][]byte{long: {3}, "a%41 é": {5}})
	o.add("east", map[string][]byte{long: {10}})
	rows := o.awaitListed(14 + 12)
	expectAsGet("rclone")

	_, body := o.get("/archive/selection.zip")
	archive, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	must(t, err)
	names := map[string]bool{}
	for _, member := range archive.File {
		names[strings.ToLower(member.Name)] = true
	}
	if len(names) != len(rows) || names["east/lights/run"] {
		t.Errorf("names in the ZIP clash: %v", names)
	}
	for _, row := range rows {
		response, _ := o.get(row.URL)
		_, saved, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
		if plain := saved["filename"] == filepath.Base(row.Item); plain == (row.Version == "older") {
			t.Errorf("%s (%s) is saved as %s", row.Item, row.Version, saved["filename"])
		}
	}
}

func TestASecondSyncKeepsOddNames(t *testing.T) {
	o, got, dir := newObservatory(t), t.TempDir(), t.TempDir()
	odd := map[string][]byte{}
	for i, name := range []string{"a\tb", "a\nb", "a\rb", "a\x7fb", "a\u201bb", "a\u2409b", "a\uff0fb", "\uff0e", " a ", "in\tit/a"} {
		odd[name] = []byte{byte(i)}
	}
	o.add("east", odd)
	o.awaitListed(len(o.files))
	archiveText(t, "get", o.origin.Link, "--out", got)
	for run := range 2 {
		o.tool(dir, "rclone", o.documented("rclone", o.keepers[0].HTTP)...)
		if mirror, want := contentsOf(t, filepath.Join(dir, "mirror")), contentsOf(t, got); !maps.EqualFunc(mirror, want, bytes.Equal) {
			t.Errorf("run %d left %q, and get %q", run, slices.Sorted(maps.Keys(mirror)), slices.Sorted(maps.Keys(want)))
		}
	}
}

func TestAnOlderVersionFetchedByItsHashLeavesTheNameToTheNewest(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	o.add("east", map[string][]byte{"v": {1}})
	o.add("east", map[string][]byte{"v": {2}})
	older, newest := fmt.Sprintf("%x", sha256.Sum256([]byte{1})), fmt.Sprintf("%x", sha256.Sum256([]byte{2}))
	out, receipt := filepath.Join(dir, "out"), filepath.Join(dir, "receipt")
	archiveText(t, "get", o.origin.Link, older, "--out", out, "--receipt", receipt)
	archiveText(t, "verify", receipt, "--dir", out)
	archiveText(t, "get", o.origin.Link, newest, "--out", out)
	archiveText(t, "get", o.origin.Link, older, "--out", out, "--replace")
	archiveText(t, "verify", o.origin.Link, older, "--dir", out)
	if got := contentsOf(t, out); !maps.EqualFunc(got, map[string][]byte{"east/lights/v": {2}, "east/lights/v.~" + older[:8] + "~": {1}}, bytes.Equal) {
		t.Errorf("the folder has %v", got)
	}
}

func TestWgetKeepsOddNames(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	long := strings.Repeat("n", 240)
	odd := map[string][]byte{long: {1}, long + "n": {2}, long + "d/a": {3}, "a%41": {4}, "aA": {5}, strings.Repeat("é", 119): {6}}
	o.add("east", odd)
	o.awaitListed(len(o.files))
	for run := range 2 {
		o.tool(dir, "wget", o.documented("wget", o.keepers[0].HTTP)...)
		if got := contentsOf(t, filepath.Join(dir, "mirror")); len(got) != len(o.files) || !bytes.Equal(got["east/lights/aA"], odd["aA"]) {
			t.Errorf("run %d left %q", run, slices.Sorted(maps.Keys(got)))
		}
	}
	archiveText(t, "verify", o.origin.Link, "--dir", filepath.Join(dir, "mirror"))

	published := archiveCommand(t, 0, "publish", "--data", o.origin.data, "--title", "Corona", "--author", "East", "--licence", "CC0")
	edition, wget := published[len(published)-1], o.documented("wget", o.keepers[0].HTTP)
	wget[len(wget)-1], dir = o.keepers[0].HTTP+"/archive/edition/"+filepath.Base(edition.Link)+"/", t.TempDir()
	o.tool(dir, "wget", wget...)
	o.tool(filepath.Join(dir, "mirror"), "sha256sum", "-c", "SHA256SUMS")
	archiveText(t, "verify", edition.Link, "--dir", filepath.Join(dir, "mirror"))
}

func TestTheDocumentedSyncFollowsAFileWhoseNameBecomesAFolders(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	o.add("east", map[string][]byte{"run": {1}})
	o.awaitListed(len(o.files))
	sync := o.documented("rclone", o.keepers[0].HTTP, "--retries", "1")
	o.tool(dir, "rclone", sync...)
	o.add("east", map[string][]byte{"run/frame": {2}})
	o.awaitListed(len(o.files))
	cmd := exec.CommandContext(t.Context(), need(t, "rclone"), sync...)
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir}
	said, err := cmd.CombinedOutput()
	if err != nil {
		if !bytes.Contains(said, []byte("east/lights/run: not a directory")) {
			t.Fatalf("rclone failed for another reason: %v\n%s", err, said)
		}
		if !bytes.Equal(contentsOf(t, filepath.Join(dir, "mirror"))["east/lights/run"], []byte{1}) {
			t.Error("rclone failed, and the mirror has lost its file")
		}
	}
	knownbug.Open(t, "Once a folder in the archive has the name of a file that was mirrored, rclone fails and removes nothing.", err)
}

func TestMirrorsFollowCorrectionsAndWithdrawalsOfAFrameFromTheFuture(t *testing.T) {
	o, dirs := newObservatory(t), map[string]string{"rclone": t.TempDir(), "wget": t.TempDir()}
	const item = "west/lights/future.fits"
	version := func(number byte) []byte {
		frame := frametest.Corona(100, time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC))
		frame[5000] = number
		return frame
	}
	expect := func(others int, number byte) {
		t.Helper()
		o.awaitListed(14 + others + 1)
		for program, dir := range dirs {
			o.tool(dir, program, o.documented(program, o.keepers[0].HTTP)...)
			if got, _ := os.ReadFile(filepath.Join(dir, "mirror", item)); !bytes.Equal(got, version(number)) {
				t.Errorf("%s does not have version %d", program, number)
			}
		}
	}
	add := func(number byte) { o.add("west", map[string][]byte{"future.fits": version(number)}) }
	withdraw := func(number byte) { o.atOrigin("withdraw", fmt.Sprintf("%x", sha256.Sum256(version(number)))) }
	add(1)
	expect(0, 1)
	add(2)
	o.awaitListed(16)
	withdraw(1)
	expect(0, 2)
	add(3)
	expect(1, 3)
	withdraw(3)
	expect(0, 2)
}

func TestTheArchivesFilesAnswerOddRequestsRightly(t *testing.T) {
	o := newObservatory(t)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write(o.files["east/lights/0.fits"])
	packer.Close()
	packed.Bytes()[10] |= 6 // a block of no known type
	o.add("east", map[string][]byte{"damaged.fits.gz": packed.Bytes(), "dark": {0}, "twin": {0}, "private": {1}}, "--include-unsearched")
	rows := map[string]listedRow{}
	for _, row := range o.awaitListed(18) {
		rows[filepath.Base(row.Item)] = row
	}
	if response, body := o.get(strings.Replace(rows["damaged.fits.gz"].URL, "/file/", "/preview/", 1)); response.StatusCode != http.StatusUnsupportedMediaType {
		t.Errorf("a damaged frame's preview gave %d: %s", response.StatusCode, body)
	}
	if response, _ := o.get(rows["dark"].URL, "Range", "bytes=-0"); response.StatusCode != http.StatusRequestedRangeNotSatisfiable {
		t.Errorf("the last 0 bytes gave %d", response.StatusCode)
	}

	ticked := "/archive/selection.zip?"
	for _, name := range []string{"dark", "private"} {
		ticked += "&item=" + rows[name].SHA256 + "&tick=" + rows[name].Tick
	}
	_, body := o.get(ticked)
	archive, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	must(t, err)
	o.expectFiles(archive, map[string][]byte{"east/lights/dark": {0}, "east/lights/private": {1}})
	o.atOrigin("withdraw", "east/lights/private")
	o.awaitListed(17)
	if response, _ := o.get(ticked); response.StatusCode != http.StatusGone {
		t.Errorf("a ZIP with a withdrawn file gave %d", response.StatusCode)
	}
}

func TestAReceiptFromGetListsWhatWasFetched(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	o.add("east", map[string][]byte{"a": {1}, "b": {2}, "c": {3}})
	out, receipt := filepath.Join(dir, "out"), filepath.Join(dir, "receipt")
	for i, item := range []string{"east/lights/a", "east/lights/c"} {
		archiveText(t, "get", o.origin.Link, item, "--out", out, "--receipt", receipt)
		if checked := archiveCommand(t, 0, "verify", receipt, "--dir", out); len(checked) != i+1 {
			t.Errorf("verify reports %v", checked)
		}
	}
}

func TestPublishRefusesAFileWhoseCopiesHaveAllRotted(t *testing.T) {
	o := newObservatory(t)
	frame := incompressible(100_000) // so that it lies on the shelves as it is
	o.add("north", map[string][]byte{"noise": frame})
	for _, keeper := range o.keepers {
		shelves, err := filepath.Glob(filepath.Join(keeper.data, "archive", "shelves", "*"))
		must(t, err)
		for _, shelf := range shelves {
			content, _ := os.ReadFile(shelf)
			if at := bytes.Index(content, frame); at >= 0 {
				content[at+100]++
				must(t, os.WriteFile(shelf, content, 0o600))
			}
		}
	}
	o.refused("cannot be fetched", "publish", "--data", o.origin.data, "--title", "Corona", "--author", "East", "--licence", "CC0")
}

func TestAMirrorDoesNotFollowItsPeerToAnotherBroadcast(t *testing.T) {
	o, dir := newObservatory(t), t.TempDir()
	next := &observatory{t: t, origin: startOrigin(t), files: map[string][]byte{}}
	next.keepers = startKeepers(t, next.origin, 3)
	next.add("east", map[string][]byte{"0.fits": {1}})
	watch := func(link string, args ...string) *node {
		viewer := startNode(t, nodeCommand(t, "watch", append([]string{link}, args...)...))
		eventually(t, "the viewer's list to be current", func() bool { return httpStatus(t, viewer.HTTP+"/archive/files/none") == http.StatusNotFound })
		return viewer
	}
	mirror := func(program string, peer *node) (string, error) {
		cmd := exec.CommandContext(t.Context(), need(t, program), o.documented(program, peer.HTTP)...)
		cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir}
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	page := fmt.Sprint("127.0.0.1:", testport.Reserve(t))
	first := watch(o.origin.Link, "--http", page)
	eventually(t, "a whole mirror", func() bool {
		_, err := mirror("rclone", first)
		return err == nil && len(contentsOf(t, filepath.Join(dir, "mirror"))) == len(o.files)
	})
	first.kill()
	second := watch(next.origin.Link, "--http", page)
	for _, program := range []string{"rclone", "wget"} {
		eventually(t, program+" to be refused", func() bool {
			out, err := mirror(program, second)
			if err == nil || !maps.EqualFunc(contentsOf(t, filepath.Join(dir, "mirror")), o.files, bytes.Equal) {
				t.Fatalf("%s followed the peer, and gave %v", program, err)
			}
			return strings.Contains(out, "Conflict")
		})
	}
}
