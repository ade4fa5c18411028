package station

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/task"
)

var (
	errGone     = errors.New("it disappeared before it was archived")
	errReplaced = errors.New("another file took its place before it was archived")
)

// reportGone finds in a scan what has become of each file that waits to be added, and reports those that have gone.
// Every scan ends with it, so a file stops waiting only when it is archived or reported.
func (s *adder) reportGone(found []file) {
	s.mu.Lock()
	waiting, vanished := maps.Clone(s.left), slices.Clone(s.vanished)
	s.mu.Unlock()
	if len(waiting)+len(vanished) == 0 {
		return
	}
	all, now := indexScan(found), s.env.Now()
	maps.DeleteFunc(waiting, func(f file, _ sighting) bool { return all.at[f.source()] == f })
	for _, w := range slices.SortedFunc(maps.Values(waiting), func(a, b sighting) int { return strings.Compare(a.path, b.path) }) {
		successor, taken := all.at[w.source()]
		f, same := all.find(w)
		if !same {
			f, same = all.findGrown(w)
		}
		if same {
			s.follow(w, sight(f, w.first, now))
		} else if !taken {
			s.noteGone(w, errGone)
		} else if successor.isOtherThan(w.file) || now.Sub(w.since) >= watchQuiet || successor.size < w.size && now.Sub(w.first) >= watchQuiet {
			s.noteGone(w, errReplaced)
		} else {
			s.follow(w, sight(successor, now, now)) // its program is still at work on it
		}
	}
	for _, w := range vanished {
		_, back := all.find(w)
		if w.size == unknownSize {
			_, err := os.Lstat(w.path)
			back = err == nil
		}
		if back {
			s.mu.Lock()
			s.forgetVanished(w.file)
			s.mu.Unlock()
		}
	}
}

// follow puts a file's new state in place of the earlier, unless a pass has dealt with that meanwhile.
func (s *adder) follow(earlier, now sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, waits := s.left[earlier.file]; waits {
		delete(s.left, earlier.file)
		s.left[now.file] = now
	}
}

// mayBeTemporary is true of a file so new that its capture program may yet remove it.
func (s *adder) mayBeTemporary(w sighting) bool { return s.Watch && s.env.Since(w.first) < watchQuiet }

// noteGone reports a file that will never be archived, unless a pass has dealt with it meanwhile.
func (s *adder) noteGone(w sighting, why error) {
	temporary := s.mayBeTemporary(w)
	s.mu.Lock()
	_, waits := s.left[w.file]
	if delete(s.left, w.file); waits && !temporary {
		s.vanished = append(s.vanished, w)
		s.emit(AddEvent{Event: "failed", Item: s.item(w.name), Error: why.Error()})
	}
	s.mu.Unlock()
	if waits && temporary {
		s.trouble(w.source(), "skipped", why)
	}
}

// forgetVanished is for a file that is back, or was archived after all. The caller holds mu.
func (s *adder) forgetVanished(f file) {
	s.vanished = slices.DeleteFunc(s.vanished, func(w sighting) bool { return w.file == f })
}

// forgetAllBut forgets the troubles that the last scan did not meet again, so that a long watch does not grow
// without limit. A file that failed and has gone still counts as failed, until it is back, as a network share may be.
func (s *adder) forgetAllBut(files []file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.met)
	if len(s.failed)+len(s.rereads)+len(s.troubles) == 0 {
		return
	}
	found, failedAs := map[fileLocation]file{}, map[fileLocation]file{}
	for _, f := range files {
		found[f.source()], s.met[f.source()] = f, true
	}
	for f := range s.failed {
		failedAs[f.source()] = f
	}
	maps.DeleteFunc(s.failed, func(f file, _ time.Time) bool { return found[f.source()] != f })
	maps.DeleteFunc(s.rereads, func(f file, _ int) bool { return found[f.source()] != f })
	for at, event := range s.troubles {
		if s.met[at] {
			continue
		}
		if delete(s.troubles, at); event == "failed" {
			f, known := failedAs[at]
			if !known { // a folder, or a file that the scan itself refused
				f = file{name: at.name, path: at.path, size: unknownSize}
			}
			s.vanished = append(s.vanished, sighting{file: f})
		}
	}
	maps.DeleteFunc(s.replaced, func(f file, _ bool) bool {
		return found[f.source()] != f && !slices.ContainsFunc(s.vanished, func(w sighting) bool { return w.file == f })
	})
}

const unknownSize = -1

// lastReading is how long a watch that is stopped reads the files that were touched. The rest count as not archived.
const lastReading = 5 * time.Second

// lookOnceMore scans when a watch is stopped, so that its outcome covers the files that came since its last scan.
func (s *adder) lookOnceMore(ctx context.Context) {
	files := s.scan()
	s.reportGone(files)
	s.forgetAllBut(files)
	// A new mode or hard link moves a file's change time as an edit does, so only its bytes can tell.
	ctx, cancel := task.WithTimeout(context.WithoutCancel(ctx), lastReading)
	defer cancel()
	for _, f := range files {
		if s.needsReading(f) && ctx.Err() == nil {
			if v, err := readVersion(ctx, f, s.buf); err == nil && v == versionOf(s.newest(f.name).File) {
				s.read[f] = v
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	left := map[file]sighting{}
	for _, f := range files {
		v, read := s.read[f]
		if w, was := s.left[f]; was || !read || !s.reported[v] && s.troubles[f.source()] != "skipped" {
			left[f] = sighting{file: f, samples: w.samples}
		}
	}
	s.left, s.unread = left, 0
}
