package e2e

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
)

var secondContact = time.Date(2027, 8, 2, 10, 5, 7, 250e6, time.UTC)

// observatory is an archive to which two telescopes have added a frame for every 6 s around second contact.
type observatory struct {
	t       *testing.T
	origin  *node
	keepers []*node
	files   map[string][]byte // by item
}

func newObservatory(t *testing.T) *observatory {
	t.Parallel()
	o := &observatory{t: t, origin: startOrigin(t), files: map[string][]byte{}}
	o.keepers = startKeepers(t, o.origin, 3)
	for side, telescope := range map[int]string{300: "east", 100: "west"} {
		frames := map[string][]byte{}
		for i := range 7 {
			frames[fmt.Sprintf("%d.fits", i)] = frametest.Corona(side, secondContact.Add(time.Duration(i-3)*6*time.Second))
		}
		o.add(telescope, frames)
	}
	o.atOrigin("mark", "Second contact", secondContact.Format(time.RFC3339Nano))
	return o
}

func (o *observatory) atOrigin(command string, args ...string) string {
	o.t.Helper()
	return archiveText(o.t, append([]string{command, "--data", o.origin.data}, args...)...)
}

func (o *observatory) add(telescope string, files map[string][]byte, flags ...string) {
	dir := filepath.Join(o.t.TempDir(), "lights")
	for name, content := range files {
		writeOld(o.t, filepath.Join(dir, name), content)
		o.files[telescope+"/lights/"+name] = content
	}
	o.atOrigin("add", append(flags, "--telescope", telescope, dir)...)
}

// refused runs "umbra archive ...", which must fail and say why.
func (o *observatory) refused(why string, args ...string) {
	o.t.Helper()
	if out, err := umbra(o.t, append([]string{"archive"}, args...)...).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		o.t.Errorf("archive %v gave %v:\n%s", args, err, out)
	}
}

func (o *observatory) tool(dir, program string, args ...string) string {
	o.t.Helper()
	cmd := exec.CommandContext(o.t.Context(), need(o.t, program), args...)
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + o.t.TempDir(), "LC_ALL=C.UTF-8"}
	out, err := cmd.CombinedOutput()
	if err != nil {
		o.t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func (o *observatory) expectFiles(folder fs.FS, want map[string][]byte) {
	o.t.Helper()
	got := map[string][]byte{}
	must(o.t, fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), "index.html") {
			got[name], err = fs.ReadFile(folder, name)
		}
		return err
	}))
	if !maps.EqualFunc(got, want, bytes.Equal) {
		o.t.Errorf("it has %q, and should have %q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

func listed(t *testing.T, args ...string) (items []string) {
	t.Helper()
	for _, line := range archiveCommand(t, 0, append([]string{"ls"}, args...)...) {
		items = append(items, line.Item)
	}
	return items
}

func httpStatus(t *testing.T, url string) int {
	response, err := http.Get(url)
	must(t, err)
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestAResearcherFindsMirrorsAndVerifiesFramesWithTheOriginOff(t *testing.T) {
	o := newObservatory(t)
	o.add("east", map[string][]byte{`10:05 <b>#1 & 100% "é"+?.txt`: []byte("odd"), "log.txt": []byte("wrong")})
	o.add("east", map[string][]byte{"log.txt": []byte("right")})
	var published struct{ Link, SHA256 string }
	must(t, json.Unmarshal([]byte(o.atOrigin("publish", "--title", "Totality", "--author", "East station", "--licence", "CC-BY-4.0", "--telescope", "east", "--json")), &published))
	inEdition := maps.Clone(o.files)
	maps.DeleteFunc(inEdition, func(name string, _ []byte) bool { return strings.HasPrefix(name, "west/") })
	o.refused("part of the edition", "withdraw", "--data", o.origin.data, "west", "east/lights/3.fits")
	o.refused("part of the edition", "withdraw", "--data", o.origin.data, "editions")
	o.add("east", map[string][]byte{"log.txt": []byte("later")})
	link := archiveCommand(t, 0, "link", o.origin.Link)[0].Link
	byRclone := t.TempDir() // rclone needs a current list
	o.tool(byRclone, "rclone", "copy", "--http-url", o.keepers[0].HTTP+o.folder(), ":http:", ".")
	o.origin.kill()

	if got := listed(t, link, "--telescope", "east", "--at", "second contact", "--within", "10s"); !slices.Equal(got, []string{"east/lights/2.fits", "east/lights/3.fits", "east/lights/4.fits"}) {
		t.Errorf("around second contact it lists %q", got)
	}
	o.refused(`"Second contact"`, "ls", link, "--at", "third contact")

	viewer := startViewer(t, link)
	mirror, fetched := t.TempDir(), t.TempDir()
	o.tool(mirror, "rclone", "copy", "--http-url", viewer.HTTP+"/archive/edition/"+published.SHA256+"/", ":http:", ".")
	archiveText(t, "get", published.Link, "--out", fetched)
	all, byWget := t.TempDir(), t.TempDir()
	archiveText(t, "get", link, "--out", all, "--accept-doubt")
	o.tool(byWget, "wget", "-r", "-l", "inf", "-np", "-nH", "--cut-dirs=3", viewer.HTTP+o.folder())
	for _, n := range append(o.keepers, viewer) {
		n.kill()
	}

	everything := maps.Clone(o.files)
	edition, err := os.ReadFile(filepath.Join(mirror, "edition.jsonl"))
	must(t, err)
	everything["editions/"+published.SHA256+".jsonl"], inEdition["edition.jsonl"] = edition, edition
	everything["east/lights/log.txt.~27042f4e~"], everything["east/lights/log.txt.~8810ad58~"] = []byte("right"), []byte("wrong")
	for _, dir := range []string{all, byRclone, byWget} {
		o.expectFiles(os.DirFS(dir), everything)
	}
	o.expectFiles(os.DirFS(fetched), inEdition)
	o.tool(mirror, "sha256sum", "-c", "SHA256SUMS")
	if got := archiveCommand(t, 0, "verify", published.Link, "--dir", mirror); len(got) != len(inEdition)-1 {
		t.Errorf("it verified %d files", len(got))
	}
	if got := o.tool(mirror, "fitsheader", "-k", "DATE-OBS", "east/lights/3.fits"); !strings.Contains(got, "2027-08-02T10:05:07.250") {
		t.Errorf("astropy read %s", got)
	}
	must(t, os.Remove(filepath.Join(mirror, "east/lights/3.fits")))
	o.refused("east/lights/3.fits", "verify", filepath.Join(mirror, "edition.jsonl"), "--dir", mirror)
	must(t, os.WriteFile(filepath.Join(mirror, "edition.jsonl"), bytes.Replace(edition, []byte("Totality"), []byte("Partials"), 1), 0o644))
	o.refused("changed since it was signed", "verify", filepath.Join(mirror, "edition.jsonl"), "--dir", mirror)
}

func TestAWithdrawnFileLeavesTheListsAndComesBack(t *testing.T) {
	o := newObservatory(t)
	const note = "east/lights/private.txt"
	o.add("east", map[string][]byte{"private.txt": []byte("the gate's code")})
	link := archiveCommand(t, 0, "link", o.origin.Link)[0].Link
	viewer, receipt := startViewer(t, link), filepath.Join(o.origin.data, "east.receipt")
	shownBy := func(n *node) (places int) {
		var list struct{ Total int }
		n.getJSON("/archive/items?name=private", &list)
		for _, path := range []string{"/archive/files/" + note, fmt.Sprintf("/archive/file/%x/x", sha256.Sum256(o.files[note]))} {
			if httpStatus(t, n.HTTP+path) == http.StatusOK {
				places++
			}
		}
		return places + list.Total
	}
	if said := o.atOrigin("withdraw", note); !strings.Contains(said, "withdrawn "+note) || !strings.Contains(said, "Nothing is deleted") {
		t.Errorf("it said %s", said)
	}
	again := filepath.Join(t.TempDir(), "lights")
	writeOld(t, filepath.Join(again, "private.txt"), o.files[note])
	for range 2 { // the first time with an empty receipt
		if said := o.atOrigin("add", "--telescope", "east", "--receipt", again+".receipt", again); !strings.Contains(said, "skipped "+note) || !strings.Contains(said, "0 files archived") {
			t.Errorf("adding it again said %s", said)
		}
	}
	o.refused("no such item", "withdraw", "--data", o.origin.data, "east/lights/other.txt")
	o.origin.kill()
	o.keepers[0] = o.keepers[0].restart()
	if slices.Contains(listed(t, link), note) || shownBy(viewer)+shownBy(o.keepers[0]) > 0 {
		t.Error("it is still shown")
	}
	o.refused("has withdrawn it", "get", link, note, "--out", t.TempDir())
	out := t.TempDir()
	archiveText(t, "get", receipt, note, "--out", out)
	o.expectFiles(os.DirFS(out), map[string][]byte{note: o.files[note]})

	o.origin = o.origin.restart()
	eventually(t, "the origin to know its keepers", func() bool {
		var status struct{ Archive struct{ Keepers int } }
		o.origin.getJSON("/status", &status)
		return status.Archive.Keepers == 3
	})
	o.atOrigin("withdraw", "--undo", note)
	if !slices.Contains(listed(t, o.origin.Link), note) {
		t.Error("it is not listed again")
	}
	eventually(t, "the pages to show it", func() bool { return shownBy(o.keepers[1]) == 3 })
}

func TestTheArchivePageFindsPreviewsAndZipsTheFramesOfAMoment(t *testing.T) {
	o := newObservatory(t)
	p := openPage(t, startViewer(t, o.origin.Link).HTTP+"/browse?telescope=east")
	p.enter("at", "Second contact")
	p.waitText("zip", "Download all 3 files")
	p.waitText("command", "--at 'Second contact'")
	p.waitText("files", "2027-08-02 10:05:07.250")
	p.click(`#files button`)
	eventually(t, "the preview", func() bool {
		return eval[bool](p, `(img => !img.hidden && img.naturalWidth === 300)(document.querySelector("#preview img"))`)
	})
	p.look("archive-preview")
	p.click(`#preview button`)
	for _, row := range []int{2, 3} {
		p.tabTo(fmt.Sprintf(`#files tr:nth-child(%d) input`, row))
		p.press(" ")
	}
	p.waitText("zip", "Download 2 ticked files")
	if command := p.text("command"); command != "" {
		t.Errorf("two of three files are ticked, and the page offers %s", command)
	}
	p.look("archive-selection")
	downloads := t.TempDir()
	p.saveDownloadsIn(downloads)
	p.click("#zip")
	var frames *zip.ReadCloser
	eventually(t, "the download", func() bool { frames, _ = zip.OpenReader(filepath.Join(downloads, "frames.zip")); return frames != nil })
	defer frames.Close()
	o.expectFiles(frames, map[string][]byte{"east/lights/3.fits": o.files["east/lights/3.fits"], "east/lights/4.fits": o.files["east/lights/4.fits"]})

	p.visit(eval[string](p, "location.origin") + "/browse?lang=es&telescope=east")
	p.waitText("zip", "Descargar los 7 ficheros")
	p.waitText("as-of", "Lista completa a fecha de 20")
	p.waitText("command-label", "Para descargar estos ficheros")
	p.look("archive-spanish")
	p.enter("within", "5s")
	p.waitText("found", "el margen necesita una hora")
	p.visit(eval[string](p, "location.origin") + "/keeper") // the choice holds on the next page
	p.waitText("holding-detail", "Presta algo de disco")
	p.look("keeper-spanish")
}

func TestTheConsolesMarkersAreMomentsOfTheArchive(t *testing.T) {
	o := newObservatory(t)
	control := func(name, body, want string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, o.origin.HTTP+"/control/"+name, strings.NewReader(body))
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+o.origin.Token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		eventually(t, "a keeper to list "+want, func() bool {
			var moments []struct{ Name string }
			o.keepers[0].awaitList("/archive/moments", &moments)
			return fmt.Sprint(moments) == want
		})
	}
	control("mark", `{"name":"Third contact","time":"2027-08-02T10:11:00Z"}`, "[{Second contact} {Third contact}]")
	control("unmark", `{"name":"third contact"}`, "[{Second contact}]")
}

func TestAMirrorFollowsACorrectionOfTheSameSizeAndTime(t *testing.T) {
	o, mirror := newObservatory(t), t.TempDir()
	const item = "west/lights/3.fits"
	synced := func() bool {
		o.tool(mirror, "rclone", "sync", "--http-url", o.keepers[0].HTTP+o.folder(), ":http:", ".")
		got, _ := os.ReadFile(filepath.Join(mirror, item))
		return bytes.Equal(got, o.files[item])
	}
	eventually(t, "the frame", synced)
	corrected := bytes.Clone(o.files[item])
	corrected[5000]++
	o.add("west", map[string][]byte{"3.fits": corrected})
	eventually(t, "its correction", synced)
}

func TestTelescopesThatAreNamedAsAnEditionsOwnFilesAreFetchedAndMirrored(t *testing.T) {
	t.Parallel()
	o := &observatory{t: t, origin: startOrigin(t), files: map[string][]byte{}}
	page := startKeepers(t, o.origin, 3)[0].HTTP
	want := map[string][]byte{}
	for _, telescope := range []string{"edition.jsonl", "SHA256SUMS"} {
		o.add(telescope, map[string][]byte{"frame": []byte(telescope)})
		sum := sha256.Sum256([]byte(telescope))
		want[fmt.Sprintf("%s.~%x-1~/lights/frame", telescope, sum[:4])] = []byte(telescope)
	}
	var published struct{ Link, SHA256 string }
	must(t, json.Unmarshal([]byte(o.atOrigin("publish", "--title", "Totality", "--author", "East station", "--licence", "CC0", "--json")), &published))

	fetched, mirror, all := t.TempDir(), t.TempDir(), t.TempDir()
	archiveText(t, "get", published.Link, "--out", fetched)
	o.tool(mirror, "rclone", "copy", "--http-url", page+"/archive/edition/"+published.SHA256+"/", ":http:", ".")
	o.tool(mirror, "sha256sum", "-c", "SHA256SUMS")
	for _, dir := range []string{fetched, mirror} {
		archiveText(t, "verify", filepath.Join(dir, "edition.jsonl"), "--dir", dir)
	}
	o.tool(all, "rclone", "copy", "--http-url", page+o.folder(), "--exclude", "/editions/**", ":http:", ".")
	o.expectFiles(os.DirFS(all), want)
}

func TestAnEditionsCopyKeepsCasesApartAndNeedsItsList(t *testing.T) {
	o, mirror := newObservatory(t), t.TempDir()
	o.add("north", map[string][]byte{"M31": {1}, "m31": {2}})
	var published struct{ Link, SHA256 string }
	must(t, json.Unmarshal([]byte(o.atOrigin("publish", "north", "--title", "Totality", "--author", "North station", "--licence", "CC0", "--json")), &published))
	o.tool(mirror, "rclone", "copy", "--http-url", o.keepers[0].HTTP+"/archive/edition/"+published.SHA256+"/", ":http:", ".")
	o.tool(mirror, "sha256sum", "-c", "SHA256SUMS")
	frames, _ := filepath.Glob(filepath.Join(mirror, "north/lights/*"))
	if len(frames) != 2 || strings.EqualFold(frames[0], frames[1]) {
		t.Errorf("the mirror has %q", frames)
	}
	if _, body := o.get("/archive/edition/" + published.SHA256 + "/north/lights/m31"); !bytes.Equal(body, []byte{2}) {
		t.Errorf("a file's own name gives %q", body)
	}
	list, moved := filepath.Join(mirror, "edition.jsonl"), filepath.Join(t.TempDir(), "list")
	must(t, errors.Join(os.Rename(list, moved), os.Symlink(moved, list)))
	archiveText(t, "verify", published.Link, "--dir", mirror)
	must(t, os.Truncate(filepath.Join(mirror, "edition.jsonl"), 100))
	o.refused("edition.jsonl", "verify", published.Link, "--dir", mirror)
}
