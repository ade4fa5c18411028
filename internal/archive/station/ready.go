package station

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/frame"
)

// Capture programs write straight to the final name, pause, and rewrite a header last. What is archived
// stays for ever, so a file is added only when it has been quiet for a while, and no program has it open.
const (
	onceQuiet, watchQuiet = 2 * time.Second, 5 * time.Second
	// captureQuiet is for a file that looks like a capture in progress. It is still added after that,
	// because a capture that crashed is worth keeping.
	captureQuiet = 15 * time.Second
	// A file that has grown after a pause must be quiet for pauseFactor times that, up to longestQuiet.
	pauseFactor, longestQuiet = 2, 2 * time.Minute
	// openPatience is how long a single run waits for a file that is open and does not change.
	openPatience = 10 * time.Second
)

var videoExtensions = []string{".ser", ".avi", ".adv", ".mov", ".mp4", ".mkv"}

var (
	errWritten = errors.New("is still being written")
	errOpen    = errors.New("is still open in another program")
)

// activity is what a job has seen of the writing of one file.
type activity struct {
	file
	since   time.Time // when it was first seen as it is
	changed bool
	pause   time.Duration // the longest after which it grew
	wasOpen bool
}

// sort splits files into those to add now, and the reasons to wait for the others.
// Files that share a name are added one pass after another, in the order given.
func (s *adder) sort(files []file) (quiet []file, busy []error) {
	now := s.env.Now()
	taken, seen := map[string]bool{}, map[fileLocation]activity{}
	for at, a := range s.activity {
		if now.Sub(a.since) < longestQuiet { // it may have been added, and yet grow again
			seen[at] = a
		}
	}
	for _, f := range files {
		w := s.await(f)
		a, met := s.activity[f.source()]
		if met && f.size > a.size {
			a.pause = max(a.pause, now.Sub(a.since))
		}
		if a.file != f {
			a.file, a.since, a.changed = f, w.since, met // the lookout may have seen it first
		}
		reason := s.whyWait(&a, now)
		seen[f.source()] = a
		switch {
		case reason == errOpen && !s.Watch && now.Sub(a.since) > openPatience:
			s.fail(f, fmt.Errorf("it %w: close it, and run the same command again", errOpen))
			continue
		case reason != nil:
			busy = append(busy, fmt.Errorf("%s %w", f.path, reason))
		case !taken[f.name]:
			quiet = append(quiet, f)
		}
		taken[f.name] = true
	}
	s.activity = seen
	return quiet, busy
}

// whyWait returns nil if a file may be added now.
func (s *adder) whyWait(a *activity, now time.Time) error {
	quiet, least := now.Sub(a.since), watchQuiet
	if !s.Watch {
		// A file's own time counts only in a single run, and only until the file is
		// seen to change: a drive's clock may be wrong, and some programs keep the time.
		if least = onceQuiet; !a.changed {
			quiet = max(quiet, now.Sub(time.Unix(0, a.time)))
		}
	}
	switch {
	case quiet < least:
		return errWritten
	case openForWriting(a.path):
		a.wasOpen = true
		return errOpen
	case a.wasOpen: // its writer keeps it open while it works, and has finished
		return nil
	case quiet < min(pauseFactor*a.pause, longestQuiet):
		return errWritten
	case quiet < captureQuiet && (s.Watch && slices.Contains(videoExtensions, strings.ToLower(path.Ext(a.name))) || a.describe().Unfinished):
		return errWritten
	}
	return nil
}

// describe reads a file's header. If that fails, so will the attempt to add it, which reports why.
func (f file) describe() frame.Info {
	opened, err := os.Open(f.path)
	if err != nil {
		return frame.Info{}
	}
	defer opened.Close()
	return frame.Describe(opened, f.size)
}

// listedTime is when a frame was observed, if its header says, and otherwise when the file was last written.
func (f file) listedTime() int64 {
	if observed := f.describe().Observed; !observed.IsZero() {
		return catalogue.Nanos(observed)
	}
	return f.time
}

// timeWarning is empty unless a file is listed under the time of its last change although its header has another.
func (f file) timeWarning(listed int64) string {
	if listed != f.time {
		return ""
	}
	if unread := f.describe().UnreadTime; unread != "" {
		return fmt.Sprintf("it is listed under the time of its last change, because its own cannot be read: %s", unread)
	}
	return ""
}
