package station

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"umbra/internal/base/task"
)

var errGone = errors.New("it disappeared before it was archived")

// sameAs reports whether two states are of one file, perhaps renamed or grown. An inode alone does
// not show that, because the next new file is given that of one which has just been deleted.
func (f file) sameAs(earlier file) bool {
	if f.change.born != 0 && earlier.change.born != 0 {
		return f.change.inode == earlier.change.inode && f.change.born == earlier.change.born && f.size >= earlier.size
	}
	return f.change.inode == earlier.change.inode && f.size == earlier.size && f.time == earlier.time
}

// reportGone reports each file that was waiting to be added, and that a scan no
// longer finds under any name.
func (s *adder) reportGone(found []file) {
	for _, f := range goneAmong(s.waitingFiles, found) {
		if since, left := s.left[f]; left {
			s.noteGone(f, since)
		}
	}
}

// goneAmong returns the files that a scan has not found under any name.
func goneAmong(files, found []file) (gone []file) {
	if len(files) == 0 {
		return nil
	}
	sources, byInode := map[fileLocation]bool{}, map[uint64][]file{}
	for _, f := range found {
		if sources[f.source()] = true; f.change.inode != 0 {
			byInode[f.change.inode] = append(byInode[f.change.inode], f)
		}
	}
	for _, f := range files {
		renamed := slices.ContainsFunc(byInode[f.change.inode], func(other file) bool { return other.sameAs(f) })
		if !renamed && !sources[f.source()] {
			gone = append(gone, f)
		}
	}
	return gone
}

// noteGone reports a file that had been seen as it was since some time.
func (s *adder) noteGone(f file, since time.Time) {
	if s.Watch && s.env.Since(since) < watchQuiet {
		s.trouble(f.source(), "skipped", errGone) // a capture program's temporary file
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vanished = append(s.vanished, f)
	delete(s.left, f)
	s.emit(AddEvent{Event: "failed", Item: s.item(f.name), Error: errGone.Error()})
}

// forgetAllBut forgets the troubles that the last scan did not meet again, so that a long watch does not grow
// without limit. A file that failed and has gone still counts as failed, until it is back, as a network share may be.
func (s *adder) forgetAllBut(files []file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.met)
	if len(s.failed)+len(s.rereads)+len(s.troubles)+len(s.vanished) == 0 {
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
			s.vanished = append(s.vanished, f)
		}
	}
	s.vanished = slices.DeleteFunc(s.vanished, func(f file) bool {
		if f.size == unknownSize {
			_, err := os.Lstat(f.path)
			return err == nil
		}
		now, back := found[f.source()]
		return back && (now.sameAs(f) || now.size == f.size && now.time == f.time) // a share may number its inodes anew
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
	left := map[file]time.Time{}
	for _, f := range files {
		v, read := s.read[f]
		if _, was := s.left[f]; was || !read || !s.reported[v] && s.troubles[f.source()] != "skipped" {
			left[f] = s.env.Now()
		}
	}
	s.left, s.unread = left, 0
}
