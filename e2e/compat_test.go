//go:build unix

package e2e

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

// release is an unpacked copy of what a released build wrote: data folders,
// station files, receipts, and under said/ what that build printed about them.
// The script beside each data.tar.gz in testdata shows how it was made.
type release struct {
	t        *testing.T
	dir      string
	basePort int
	// temp is the computer's temporary folder. An origin leaves a note there, which a later one with the same key finds.
	temp string
}

// releasePorts are the ports that the stored links, station files and rosters name, counted from a release's base.
var releasePorts = map[string]int{"origin": 1, "keeper1": 2, "keeper2": 3, "keeper3": 4, "viewer": 5, "backup": 7}

func unpackRelease(t *testing.T, name string, basePort int) release {
	// The ports are fixed, so runs on one machine take turns by holding one more.
	var turn net.Listener
	for deadline := time.Now().Add(4 * patience); turn == nil; time.Sleep(100 * time.Millisecond) {
		var err error
		if turn, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort)); time.Now().After(deadline) {
			must(t, err)
		}
	}
	t.Cleanup(func() { turn.Close() })
	r := release{t, t.TempDir(), basePort, t.TempDir()}
	must(t, exec.Command("tar", "-C", r.dir, "-xzf", filepath.Join("testdata", name, "data.tar.gz")).Run())
	return r
}

func (r release) path(name string) string { return filepath.Join(r.dir, name) }

func (r release) said(name string) string {
	text, err := os.ReadFile(r.path("said/" + name))
	must(r.t, err)
	return strings.TrimSpace(string(text))
}

type identity struct{ Link, Peer, Token string }

func (r release) identity(name string) (id identity) {
	must(r.t, json.Unmarshal([]byte(r.said(name+".json")), &id))
	return id
}

// start runs today's build on one of the folders, and checks that it is the same peer as before.
func (r release) start(name, role string, args ...string) *node {
	r.t.Helper()
	cmd := umbra(r.t, slices.Concat([]string{role, "--json", "--data", r.path(name), "--http", anyPort, "--listen", fmt.Sprint("127.0.0.1:", r.basePort+releasePorts[name])}, args)...)
	cmd.Env = append(cmd.Env, "UMBRA_MACHINE_ID="+name, "TMPDIR="+r.temp)
	n := startNode(r.t, cmd)
	want := r.identity(name)
	want.Token = cmp.Or(want.Token, n.Token) // only an origin had one at first
	if name == "backup" {                    // it had printed a token of its own, before it got the first origin's
		want.Token = r.identity("origin").Token
		eventually(r.t, "the backup to take the broadcast's token", func() bool { return n.takesToken(want.Token) })
	}
	got := identity{n.Link, n.status().Peer, n.Token}
	if role == "origin" && n.takesToken(want.Token) { // on a copy of its folder it prints another
		got.Token = want.Token
	}
	if got != want {
		r.t.Errorf("%s was %+v, and is now %+v", name, want, got)
	}
	return n
}

// storedItem is a line of "archive ls" or "archive get".
type storedItem struct {
	Item, SHA256, Time, Path string
	Size, Seq                uint64
}

// storedItems gives the lines that name an item, by its name and hash.
func storedItems(t *testing.T, lines []byte) map[string]storedItem {
	items := map[string]storedItem{}
	for text := range bytes.Lines(lines) {
		var item storedItem
		if must(t, json.Unmarshal(text, &item)); item.SHA256 != "" {
			items[item.Item+" "+item.SHA256] = item
		}
	}
	return items
}

// items runs an archive command, and gives the items that it printed. The exit code is
// left to other tests, since a list may say that it cannot vouch for the present.
func (r release) items(args ...string) map[string]storedItem {
	cmd := umbra(r.t, slices.Concat([]string{"archive"}, args, []string{"--json"})...)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		r.t.Logf("archive %v: %v: %s", args, err, &complaints)
	}
	return storedItems(r.t, out)
}

// fetches checks that "archive get" writes every wanted item, bit for bit.
func (r release) fetches(want map[string]storedItem, args ...string) {
	r.t.Helper()
	got := r.items(append([]string{"get", "--out", r.t.TempDir()}, args...)...)
	for key, item := range want {
		content, err := os.ReadFile(got[key].Path)
		if err != nil || fmt.Sprintf("%x", sha256.Sum256(content)) != item.SHA256 {
			r.t.Errorf("get %v did not write %s: %v", args, key, err)
		}
	}
}

// serves checks that a link lists every wanted item as the release did, and fetches it.
func (r release) serves(link string, want map[string]storedItem) {
	r.t.Helper()
	listed := r.items("ls", link, "--stream")
	for key, item := range want {
		if listed[key] != item {
			r.t.Errorf("ls gave %+v, and now gives %+v", item, listed[key])
		}
	}
	r.fetches(want, link, "--stream")
}

func TestDataOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	temp := t.TempDir()
	for _, step := range []string{"a trial on a copy", "the upgrade itself"} {
		t.Run(step, func(t *testing.T) {
			r := unpackRelease(t, "release-1", 9400)
			r.temp = temp
			r.opensWhole()
		})
	}
}

// This release added checkpoints, and entries that order the versions of a name.
func TestDataOfTheSecondReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	r := unpackRelease(t, "release-2", 9410)
	r.opensWhole()

	ls := umbra(t, "archive", "ls", r.said("archive-link"), "--json")
	var coverage bytes.Buffer
	ls.Stderr = &coverage
	must(t, ls.Run())
	var then, now struct {
		Spans []struct {
			Run      string
			From, To time.Time
		} `json:"complete_for"`
	}
	must(t, json.Unmarshal([]byte(r.said("coverage.json")), &then))
	must(t, json.NewDecoder(&coverage).Decode(&now))
	if len(then.Spans) != 2 || len(now.Spans) != 3 {
		t.Fatalf("the list was complete for %v, and after one more run it is for %v", then, now)
	}
	for i, span := range then.Spans {
		if got := now.Spans[i]; got.Run != span.Run || got.To.Before(span.To) || got.From.Sub(span.From).Abs() > time.Second {
			t.Errorf("the span %v is now %v", span, got)
		}
	}
}

// This release added editions, withdrawals, moments, the programme, and chunks that wait at keepers.
func TestDataOfTheThirdReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	r := unpackRelease(t, "release-3", 9420)
	r.keepsDecisions(r.opensWhole())
}

// This release added checksums, decisions with versions, times off air, and the prints by which a takeover's two runs are joined.
func TestDataOfTheFourthReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	r := unpackRelease(t, "release-4", 9430)
	r.keepsDecisions(r.opensWhole())
}

// This release added senders, the records of runs, closings, the event's figures and the list of servers.
func TestDataOfTheFifthReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	opensOpenAndClosed(t, "release-5", 9440)
}

// This release added the origins' notes of who still owes the archive something, and a sender's seconds as MP4 files.
func TestDataOfTheSixthReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	opensOpenAndClosed(t, "release-6", 9450)
	opensOwing(t, "release-6", 9450)
}

// This release added leftovers, and trusted keepers that a backup takes over.
func TestDataOfTheSeventhReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	need(t, "ffmpeg")
	opensOpenAndClosed(t, "release-7", 9460)
	opensOwing(t, "release-7", 9460)
	trusting := func(t *testing.T) (r release, link string) {
		r = unpackRelease(t, "release-7", 9460)
		r.dir = r.path("trusting")
		link = r.identity("backup").Link
		r.start("keeper2", "keep", link, "--keep", "1GB")
		r.start("keeper3", "keep", link, "--keep", "1GB")
		return r, link
	}
	t.Run("sound that had no picture", func(t *testing.T) {
		r, link := trusting(t)
		left, _ := filepath.Glob(r.path("origin/not-archived/*.aac"))
		sound, err := os.ReadFile(left[0])
		must(t, err)
		r.start("keeper1", "keep", link, "--keep", "1GB")
		r.start("origin", "origin", "--rtmp", "off", "--trusted-keeper", r.said("trusted"))
		eventually(t, "the sound to be archived", func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(r.items("ls", link))), func(item storedItem) bool {
				return item.SHA256 == fmt.Sprintf("%x", sha256.Sum256(sound))
			})
		})
	})
	t.Run("the backup's trusted keeper", func(t *testing.T) {
		r, link := trusting(t)
		startKeeper(t, link)
		backup := startOrigin(t, "--data", r.path("backup"), "--listen", "127.0.0.1:9467", "--backup", r.identity("origin").Link)
		eventually(t, "the backup to wait for the trusted keeper, which is off", func() bool {
			return strings.Contains(backup.stderr.String(), "archive-no-trusted-keeper")
		})
	})
}

// opensOwing opens a broadcast in which all were killed while half of the show waited for a keeper. Each origin's folder has that half.
func opensOwing(t *testing.T, name string, basePort int) {
	for _, holder := range []string{"origin", "backup"} {
		t.Run("seconds that wait at the "+holder, func(t *testing.T) {
			r := unpackRelease(t, name, basePort)
			r.dir = r.path("owing")
			r.deliversWhatWaited(holder)
		})
	}
}

// deliversWhatWaited starts the keepers and one of the two origins, and then the sender, which must be told that nothing is owed.
func (r release) deliversWhatWaited(holder string) {
	link := r.identity("backup").Link
	for _, name := range []string{"keeper1", "keeper2", "keeper3"} {
		r.start(name, "keep", link, "--keep", "1GB")
	}
	flags := []string{"--rtmp", "off"}
	if holder == "backup" {
		flags = append(flags, "--backup", r.identity("origin").Link)
	}
	r.start(holder, "origin", flags...)
	if out, err := umbra(r.t, "send", link, "--key", r.said("stream-key"), "--rtmp", "off", "--data", r.path("sender")).CombinedOutput(); err != nil {
		r.t.Errorf("the sender: %v: %s", err, out)
	}
	r.exportsTheShow(link)
}

// opensOpenAndClosed opens the two broadcasts of a release whose second archive is closed.
func opensOpenAndClosed(t *testing.T, name string, basePort int) {
	t.Run("an open archive", func(t *testing.T) {
		r := unpackRelease(t, name, basePort)
		r.keepsDecisions(r.opensWhole())
	})
	t.Run("a closed archive", func(t *testing.T) {
		r := unpackRelease(t, name, basePort)
		r.dir = r.path("closed")
		for _, keeper := range []string{"keeper1", "keeper2", "keeper3"} {
			archiveCommand(t, 0, "verify", "--data", r.path(keeper))
			r.start(keeper, "keep", r.identity("origin").Link, "--keep", "1GB")
		}
		link := r.said("archive-link")
		r.serves(link, storedItems(t, []byte(r.said("ls.json"))))
		r.exportsTheShow(link)
		if out, err := umbra(t, "archive", "ls", link, "--json").CombinedOutput(); err != nil || !bytes.Contains(out, []byte(`"closed":true`)) {
			t.Errorf("the list is no longer closed: %v: %s", err, out)
		}
		r.start("origin", "origin", "--rtmp", "off")
		archiveCommand(t, 1, "add", "--station", r.path("east.station"), r.path("said/pictures"))
	})
}

// keepsDecisions checks what the operator and a keeper's owner had decided.
func (r release) keepsDecisions(origin *node, keepers []*node) {
	t, link := r.t, r.said("archive-link")

	published := storedItems(t, []byte(r.said("edition.json")))
	if len(published) != 5 {
		t.Fatalf("the stored edition is short: %v", published)
	}
	r.fetches(published, r.said("edition-link"))
	r.fetches(published, r.path("edition.jsonl"))
	if got := r.items("ls", link, "--telescope", "dome"); len(got) != 1 {
		t.Errorf("one of two files was withdrawn, and the list has %v", got)
	}
	if got := r.items("ls", link, "--at", "First contact", "--within", "1m"); len(got) < 4 {
		t.Errorf("at the stored moment the list has %v", got)
	}

	type marker struct {
		Name   string
		TimeMs int64 `json:"time_ms"`
	}
	var then, now struct {
		StreamMbps float64 `json:"stream_mbps"`
		Programme  struct {
			Title    string
			StartsMs int64 `json:"starts_ms"`
			Markers  []marker
		}
	}
	must(t, json.Unmarshal([]byte(r.said("status.json")), &then))
	origin.getJSON("/status", &now)
	lost := func(m marker) bool { return !slices.Contains(now.Programme.Markers, m) }
	if was, is := then.Programme, now.Programme; now.StreamMbps != then.StreamMbps || is.Title != was.Title || is.StartsMs != was.StartsMs || slices.ContainsFunc(was.Markers, lost) {
		t.Errorf("the operator had decided %+v, and the origin now has %+v", then, now)
	}
	var inputs struct{ Telescopes []struct{ Name string } }
	if origin.getJSON("/status", &inputs); len(inputs.Telescopes) != 2 || inputs.Telescopes[1].Name != "ship" {
		t.Errorf("the origin had the telescope ship, and now has %+v", inputs)
	}
	var keeper struct {
		Traffic struct {
			Cap int64 `json:"monthly_cap_bytes"`
		}
	}
	if keepers[0].getJSON("/status", &keeper); keeper.Traffic.Cap != 500e9 {
		t.Errorf("the keeper's monthly cap was 500 GB, and is now %d", keeper.Traffic.Cap)
	}
}

// opensWhole runs today's build on all the stored data, and leaves its processes running.
func (r release) opensWhole() (origin *node, keepers []*node) {
	t := r.t
	link, archiveLink := r.identity("origin").Link, r.said("archive-link")
	archived := storedItems(t, []byte(r.said("ls.json")))
	inReceipt := maps.Clone(archived)
	maps.DeleteFunc(inReceipt, func(key string, _ storedItem) bool { return !strings.HasPrefix(key, "east/") })
	if len(inReceipt) != 6 || len(archived) < 6+1+6 {
		t.Fatalf("the stored list is short: %v", archived)
	}

	t.Log("with the origin off")
	for _, name := range []string{"keeper1", "keeper2", "keeper3"} {
		archiveCommand(t, 0, "verify", "--data", r.path(name))
		keepers = append(keepers, r.start(name, "keep", link, "--keep", "1GB"))
	}
	if got := keepers[0].status().MaxUploadMbps; got != 900 {
		t.Errorf("the keeper's upload limit was 900 Mbps, and is now %v", got)
	}
	r.serves(archiveLink, archived)
	r.fetches(inReceipt, r.path("east.station.receipt"))
	r.exportsTheShow(archiveLink)

	t.Log("with the origin on")
	origin = r.start("origin", "origin", "--rtmp", "off")
	eventually(t, "the three chunks in the spool to be archived", func() bool {
		return !slices.ContainsFunc([]string{"spooled 1", "spooled 2", "spooled 3"}, func(chunk string) bool {
			return !strings.Contains(origin.stdout.String(), fmt.Sprintf("%x", sha256.Sum256([]byte(chunk))))
		})
	})
	r.serves(link, archived)
	must(t, umbra(t, "archive", "vouch", "--data", r.path("origin")).Run()) // as after any break of over a day
	r.stationsWork(link)
	r.viewerPlaysOn(origin, link)
	return origin, keepers
}

func (r release) exportsTheShow(link string) {
	mp4 := filepath.Join(r.t.TempDir(), "show.mp4")
	r.items("export", link, "--out", mp4)
	video, err := os.ReadFile(mp4)
	must(r.t, err)
	if got := strconv.Itoa(len(mediatest.Pictures(r.t, video))); got != r.said("pictures") {
		r.t.Errorf("export gave %s pictures, and now gives %s", r.said("pictures"), got)
	}
}

// stationsWork checks the stored receipts and station files against a running archive.
func (r release) stationsWork(link string) {
	t, dir := r.t, r.t.TempDir()
	for _, receipt := range []string{r.path("east.station.receipt"), r.path("dome.receipt")} {
		archiveCommand(t, 0, "verify", receipt)
		archiveCommand(t, 0, "get", receipt, "--out", dir)
		archiveCommand(t, 0, "verify", receipt, "--dir", dir)
	}
	if got, _ := os.ReadFile(filepath.Join(dir, "east/frames/notes.txt")); string(got) != "second version\n" {
		t.Errorf("of two versions, %q got the name", got)
	}

	frame := filepath.Join(dir, "new.fits")
	must(t, os.WriteFile(frame, bytes.Repeat([]byte("added today"), 1000), 0o644))
	must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
	archiveCommand(t, 0, "add", "--station", r.path("east.station"), frame)
	archiveCommand(t, 1, "add", "--station", r.path("west.station"), frame) // it was revoked
	archiveCommand(t, 0, "verify", link, "east/new.fits")
	// The receipt now has lines of both builds.
	if got := r.items("ls", r.path("east.station.receipt")); len(got) != 6+1 {
		t.Errorf("the receipt lists %v", got)
	}
	archiveCommand(t, 0, "get", r.path("east.station.receipt"), "--out", t.TempDir())

	// The release stored this as it is. It would shrink, but it is not stored a second time.
	again := filepath.Join(t.TempDir(), "frames")
	must(t, os.Mkdir(again, 0o700))
	must(t, os.Rename(filepath.Join(dir, "east/frames/2M.ser"), filepath.Join(again, "2M.ser")))
	said := archiveCommand(t, 0, "add", "--station", r.path("east.station"), "--receipt", filepath.Join(dir, "another"), again)
	if done := said[len(said)-1]; done.Stored < 2<<20 {
		t.Errorf("it was stored again, in %d bytes", done.Stored)
	}
}

// viewerPlaysOn checks the viewer's settings, and that it goes on after the last chunk that it played.
func (r release) viewerPlaysOn(origin *node, link string) {
	t := r.t
	viewer := r.start("viewer", "watch", link)
	var settings struct {
		MaxUploadMbps float64 `json:"max_upload_mbps"`
		Archive       struct {
			Keeper struct {
				QuotaBytes int64 `json:"quota_bytes"`
			}
		}
	}
	if viewer.getJSON("/status", &settings); settings.MaxUploadMbps != 7 || settings.Archive.Keeper.QuotaBytes != 20_000_000 {
		t.Errorf("the viewer had a limit of 7 Mbps and a pledge of 20 MB, and now has %+v", settings)
	}
	played := recordPlayed(t, viewer)
	feed(t, origin, 'a')
	played.waitFor(2)
	last, err := strconv.ParseUint(r.said("played"), 10, 64)
	must(t, err)
	if first := played.all()[0]; first.seq <= last || !first.afterGap {
		t.Errorf("the viewer had played up to %d, and now starts with %+v", last, first)
	}
}
