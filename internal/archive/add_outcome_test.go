package archive_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/frame/frametest"
	"umbra/internal/archive/station"
	"umbra/internal/net/identity"
)

// On most file systems the new frame is given the deleted one's inode.
func TestANewFileDoesNotPassForOneThatWasDeleted(t *testing.T) {
	a := newAdder(t)
	if a.disturb(t.TempDir(), func(path string) {
		time.Sleep(30 * time.Millisecond) // longer than one step of the clock for files' times
		must(t, os.Remove(path))
		must(t, os.WriteFile(path+".next", []byte("second"), 0o600))
		must(t, os.Chtimes(path+".next", time.Time{}, longAgo))
	}) == nil {
		t.Error("the job succeeded without its file")
	}
}

// watchers start a watch at a station, and through the origin.
func (a adder) watchers() map[string]func(context.Context, station.AddJob, func(station.AddEvent)) error {
	return map[string]func(context.Context, station.AddJob, func(station.AddEvent)) error{
		"a station": func(ctx context.Context, job station.AddJob, emit func(station.AddEvent)) error {
			return a.addAs(ctx, a.authority(), job, emit)
		},
		"the origin": func(ctx context.Context, job station.AddJob, emit func(station.AddEvent)) error {
			return archive.AddAtOrigin(ctx, a.origin.cfg.Dir, job, emit)
		},
	}
}

func TestAStoppedWatchAnswersForTheFilesThatCameLast(t *testing.T) {
	a := newAdder(t)
	for place, watch := range a.watchers() {
		for _, oneMore := range []bool{false, true} {
			night := a.write(t.TempDir(), "frame", longAgo)
			a.run(night)
			ctx, stop := context.WithCancel(t.Context())
			err := watch(ctx, station.AddJob{Telescope: "east", Paths: []string{night}, Receipt: a.receipt, Watch: true}, func(e station.AddEvent) {
				if e.Event != "archived" {
					return
				}
				if oneMore {
					must(t, os.WriteFile(filepath.Join(night, "last.fits"), []byte("last"), 0o600))
				}
				stop()
			})
			if stop(); (err != nil) != oneMore {
				t.Errorf("at %s, with a file left: %v, the watch ended with %v", place, oneMore, err)
			}
		}
	}
}

func TestAStoppedWatchGoesByTheBytesOfAFileThatWasTouched(t *testing.T) {
	a := newAdder(t)
	for _, c := range []struct {
		what  string
		touch func(path string) error
		fails bool
	}{
		{"chmod", func(path string) error { return os.Chmod(path, 0o400) }, false},
		{"a hard link", func(path string) error { return os.Link(path, filepath.Join(t.TempDir(), "link")) }, false},
		{"an edit", func(path string) error {
			return errors.Join(os.WriteFile(path, []byte("FRAME"), 0o600), os.Chtimes(path, time.Time{}, longAgo))
		}, true},
	} {
		for place, watch := range a.watchers() {
			night := a.write(t.TempDir(), "frame", longAgo)
			a.run(night)
			paths, _ := filepath.Glob(filepath.Join(night, "*"))
			ctx, stop := context.WithCancel(t.Context())
			err := watch(ctx, station.AddJob{Telescope: "east", Paths: []string{night}, Receipt: a.receipt, Watch: true}, func(e station.AddEvent) {
				if e.Event == "archived" && ctx.Err() == nil {
					time.Sleep(30 * time.Millisecond) // longer than one step of the clock for files' times
					must(t, c.touch(paths[0]))
					stop()
				}
			})
			if stop(); (err != nil) != c.fails {
				t.Errorf("at %s, after %s, the watch ended with %v", place, c.what, err)
			}
		}
	}
}

func TestAWatchSucceedsIfItsFolderWasOnlyAway(t *testing.T) {
	a := newAdder(t)
	night := a.write(t.TempDir(), "frame", longAgo)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	away := false
	must(t, a.addAs(ctx, a.authority(), station.AddJob{Paths: []string{night}, Receipt: a.receipt, Watch: true}, func(e station.AddEvent) {
		switch {
		case e.Event == "sent" && !away:
			away = true
			must(t, os.Rename(night, night+".away"))
		case e.Event == "failed" && e.Item == night:
			must(t, os.Rename(night+".away", night))
		case e.Event == "archived":
			stop()
		}
	}))
	a.expectVersions("frame")
}

func TestAddingAgainDoesNotReviveAFileThatWasNotAdded(t *testing.T) {
	a := newAdder(t)
	cards := []string{a.write(t.TempDir(), "frame", longAgo), a.write(t.TempDir(), "frame", longAgo)}
	notes := filepath.Join(cards[0], "notes.txt")
	for _, text := range []string{"wrong", "corrected"} {
		must(t, os.WriteFile(notes, []byte(text), 0o600))
		must(t, os.Chtimes(notes, time.Time{}, longAgo))
		a.run(cards...)
	}
	must(t, os.Remove(notes))
	a.origin.stop()
	a.origin.start()
	a.run(cards...)
	a.expect(a.link, "east/night/notes.txt", []byte("corrected"))
}

func TestAddSaysWhenAFramesTimeCannotBeRead(t *testing.T) {
	a := newAdder(t)
	night := frames(t, map[string][]byte{"frame.fits": frametest.Header("SIMPLE  = T", "DATE-OBS= '02/08/2027 10:05:07'")})
	job, warnings := station.AddJob{Telescope: "east", Paths: []string{night}, Receipt: a.receipt}, ""
	note := func(e station.AddEvent) { warnings += e.Warning }
	must(t, station.Plan(t.Context(), job, identity.Key(a.link.Key), note))
	must(t, a.addAs(t.Context(), a.authority(), job, note))
	if strings.Count(warnings, "02/08/2027 10:05:07") != 2 {
		t.Errorf("the dry run and the job said %q", warnings)
	}
}

func TestAWatchNamesAFrameThatCameAndWentWhileItWaitedForTheOrigin(t *testing.T) {
	a := newAdder(t)
	night, east := a.write(t.TempDir(), "frame", longAgo), a.authority()
	a.origin.stop()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	var failed []string
	var capture sync.WaitGroup
	defer capture.Wait()
	comeAndGo := sync.OnceFunc(func() {
		capture.Go(func() {
			time.Sleep(8 * time.Second) // the first frame has been quiet for 5 s by then, and is being added
			path := filepath.Join(night, "second.fits")
			written := os.WriteFile(path, []byte("second"), 0o600)
			time.Sleep(25 * time.Second) // far longer than a temporary file lives, even if a scan is slow
			if err := errors.Join(written, os.Remove(path)); err != nil {
				t.Error(err)
			}
		})
	})
	a.addAs(ctx, east, station.AddJob{Paths: []string{night}, Receipt: a.receipt, Watch: true}, func(e station.AddEvent) {
		if e.Event == "waiting" {
			comeAndGo()
		} else if e.Event == "failed" {
			failed = append(failed, e.Item)
			stop()
		}
	})
	if !slices.Equal(failed, []string{"east/night/second.fits"}) {
		t.Errorf("the watch says that %q failed", failed)
	}
}
