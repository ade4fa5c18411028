package archive_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/frame/frametest"
	"umbra/internal/archive/station"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

var secondContact = time.Date(2027, 8, 2, 10, 5, 7, 250e6, time.UTC)

func paths(items []catalogue.Item) (paths []string) {
	for _, it := range items {
		paths = append(paths, it.Path())
	}
	return paths
}

func TestAFrameIsListedUnderTheTimeOfItsObservation(t *testing.T) {
	a := newAdder(t)
	files := map[string][]byte{
		"contact.fits": frametest.Corona(40, secondContact), "late.fits": frametest.Corona(40, secondContact.Add(time.Minute)), "notes.txt": []byte("clear"),
		"beads.ser": append(frametest.SER(1, secondContact.Add(-time.Second)), make([]byte, frametest.SERFrameBytes)...),
	}
	night := frames(t, files)
	a.run(night)
	items := a.list(catalogue.Filter{From: secondContact.Add(-10 * time.Second).UnixNano(), To: secondContact.Add(10 * time.Second).UnixNano()})
	if !slices.Equal(paths(items), []string{"east/night/beads.ser", "east/night/contact.fits"}) || items[1].Time != secondContact.UnixNano() {
		t.Fatalf("around the contact it lists %v", paths(items))
	}
	a.expect(a.link, "east/night/contact.fits", files["contact.fits"])
	// Copying from a card changes a file's time, and not the frame's.
	must(t, os.Chtimes(filepath.Join(night, "contact.fits"), time.Time{}, longAgo))
	if again := a.run(night); again != 0 {
		t.Errorf("it added %d bytes again", again)
	}
}

func TestADryRunPlansWhatAddThenArchives(t *testing.T) {
	a := newAdder(t)
	files := map[string][]byte{}
	for _, name := range []string{"a.fits", "darks/b.fits", "sub/darks.fits", "Private Note.TXT", "x[1].log", ".DS_Store", "._a.fits", ".git/config", "sub/Thumbs.db"} {
		files[name] = []byte(name)
	}
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, files)}, Receipt: a.receipt, Exclude: []string{"*.txt", "night/darks/", "x[1].log"}}
	events := map[string][]string{}
	note := func(e station.AddEvent) { events[e.Event] = append(events[e.Event], e.Item) }
	must(t, station.Plan(t.Context(), job, identity.Key(a.link.Key), note))
	want := []string{"east/night/a.fits", "east/night/sub/darks.fits"}
	if _, err := os.Stat(a.receipt); err == nil || !slices.Equal(events["planned"], want) || len(events["skipped"]) != 7 {
		t.Errorf("the dry run gave %v; its receipt: %v", events, err)
	}
	must(t, a.addAs(t.Context(), a.authority(), job, note))
	if got := paths(a.list(catalogue.Filter{})); !slices.Equal(got, want) || len(events["skipped"]) != 14 {
		t.Errorf("it archived %v, and said %v", got, events)
	}
	clear(events)
	job.IncludeHidden = true
	if must(t, station.Plan(t.Context(), job, identity.Key(a.link.Key), note)); len(events["planned"]) != 4 || !slices.Equal(events["unchanged"], want) {
		t.Errorf("with hidden files, the dry run gave %v", events)
	}
	job.Exclude = []string{"notes[.txt"}
	if err := station.Plan(t.Context(), job, identity.Key(a.link.Key), note); err == nil || !strings.Contains(err.Error(), "not a pattern") {
		t.Errorf("a malformed pattern gave %v", err)
	}
}

func TestAddKeepsToItsLimit(t *testing.T) {
	a, content := newAdder(t), noise(1<<20)
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"frame.fits": content})}, Receipt: a.receipt, MaxUpload: 4 * unit.Mbps, Yield: true}
	began := time.Now()
	must(t, a.addAs(t.Context(), a.authority(), job, func(station.AddEvent) {}))
	if took := time.Since(began); took < job.MaxUpload.Time(len(content)) {
		t.Errorf("it took only %v", took)
	}
	a.expect(a.link, frame, content)
}

func TestAReceiptOutlivesAFlippedBitOfItsVersion(t *testing.T) {
	a := newAdder(t)
	a.run(a.write(t.TempDir(), "frame", longAgo))
	text, err := os.ReadFile(a.receipt)
	must(t, err)
	for _, digit := range []string{"0", "3", "5", "9"} {
		r, err := station.ReadReceipt(bytes.NewReader(bytes.Replace(text, []byte(`receipt":1`), []byte(`receipt":`+digit), 1)))
		if err != nil || len(r.Entries) != 1 {
			t.Errorf("with version %s: %v", digit, err)
		}
	}
}
