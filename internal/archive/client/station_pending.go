package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const suggestedEntries = 8

var errGone = errors.New("it disappeared before it was archived")

// version is what the archive knows a file by.
type version struct {
	name string
	time int64
	hash [sha256.Size]byte
}

func versionOf(f *catalogue.File) version { return version{f.Name, f.Time, f.Hash} }

// learn notes the versions in an entry of the receipt. The caller holds mu.
func (s *station) learn(e *catalogue.Entry) {
	for _, it := range e.Items() {
		s.versions[it.Name] = append(s.versions[it.Name], it)
		s.noteNewest(it)
	}
}

func (s *station) noteNewest(it catalogue.Item) {
	if known, ok := s.newest[it.Name]; !ok || catalogue.NewestFirst(it, known) < 0 {
		s.newest[it.Name] = it
	}
}

// suggestHolders has the keepers of a receipt's last entries asked too, so that a search works with the origin gone.
func (s *station) suggestHolders(entries []*catalogue.Entry) {
	if s.depositor.Suggest == nil {
		return
	}
	for _, e := range slices.Backward(entries[max(0, len(entries)-suggestedEntries):]) {
		for _, h := range e.Shelves[0].Holders {
			s.depositor.Suggest(rpc.Contact{Key: h.Key, Addr: h.Addr})
		}
	}
}

// findLaterVersions asks the archive for versions of the receipt's names that were
// added with other receipts. It runs once a job, so that two watches which have
// different files of one name do not replace each other's for ever.
func (s *station) findLaterVersions(ctx context.Context) error {
	for len(s.versions) > 0 {
		_, err := s.depositor.Index.Search(ctx, catalogue.Filter{Telescope: s.Telescope}, func(_ catalogue.Signed, items []catalogue.Item) {
			for _, it := range items {
				if it.Entry.Telescope == s.Telescope && s.versions[it.Name] != nil {
					s.noteNewest(it)
				}
			}
		})
		if err == nil || errors.Is(err, ErrMayBeShort) {
			break
		}
		if !s.Watch || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		s.waiting(err)
		task.Sleep(ctx, s.depositor.Pause)
	}
	return nil
}

// followVersions makes an entry come after the known versions of a name,
// even if the origin has lost them and its clock is behind.
func (s *station) followVersions(entry *catalogue.Entry, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.versions[name] {
		entry.Follow(it.Entry.Stamp())
	}
	if it, ok := s.newest[name]; ok {
		entry.Follow(it.Entry.Stamp())
	}
}

// unarchived returns the files that need adding, and reports the others as
// archived, once. No pass runs at the same time.
func (s *station) unarchived(ctx context.Context, files []file) (left []file) {
	earlier := s.hashes
	s.hashes = make(map[file][sha256.Size]byte, len(earlier))
	byName := map[string][]file{}
	var names []string
	for _, f := range files {
		if slices.Contains(byName[f.name], f) { // it was given twice
			continue
		}
		if sum, ok := earlier[f]; ok {
			s.hashes[f] = sum
		}
		if byName[f.name] = append(byName[f.name], f); len(byName[f.name]) == 1 {
			names = append(names, f.name)
		}
	}
	for _, name := range names {
		left = append(left, s.unarchivedOfName(ctx, byName[name])...)
	}
	return left
}

// unarchivedOfName is unarchived for the files that share one name: most often
// one. They need nothing if the receipt has them all, and one is the newest version.
func (s *station) unarchivedOfName(ctx context.Context, files []file) (left []file) {
	var listed []file
	hasNewest := false
	for _, f := range files {
		if s.gaveUp(f) {
			continue
		}
		if v, ok := s.findVersion(ctx, f); !ok {
			left = append(left, f)
		} else {
			listed, hasNewest = append(listed, f), hasNewest || v == versionOf(s.newest[f.name].File)
		}
	}
	if last := len(listed) - 1; !hasNewest && len(left) == 0 && last >= 0 {
		listed, left = listed[:last], listed[last:] // another version has been added since
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range listed {
		delete(s.troubles, f.source())
		if !s.reported[version{f.name, f.time, s.hashes[f]}] {
			s.report(f)
		}
	}
	return left
}

// findVersion returns the version in the receipt that has the file's time and bytes,
// if there is one. It reads only a file whose size and time match one.
// A file that cannot be read counts as new, so that the attempt to add it reports why.
func (s *station) findVersion(ctx context.Context, f file) (version, bool) {
	versions := s.versions[f.name]
	if !slices.ContainsFunc(versions, func(it catalogue.Item) bool { return it.Size == f.size && it.Time == f.time }) {
		return version{}, false
	}
	sum, ok := s.hashes[f]
	if !ok {
		var err error
		if sum, err = s.sums.of(ctx, f, s.env.Now()); err != nil {
			return version{}, false
		}
		s.hashes[f] = sum
	}
	v := version{f.name, f.time, sum}
	return v, slices.ContainsFunc(versions, func(it catalogue.Item) bool { return versionOf(it.File) == v })
}

// gaveUp reports whether a file has failed, and is not due for another try.
func (s *station) gaveUp(f file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, failed := s.failed[f]
	return failed && !(s.Watch && s.env.Since(at) > retryFailed)
}

// reportGone reports each file that was waiting to be added, and that a scan no
// longer finds under any name.
func (s *station) reportGone(found []file) {
	if len(s.waitingFiles) == 0 {
		return
	}
	sources, sizes := map[fileLocation]bool{}, map[uint64]int64{}
	for _, f := range found {
		sources[f.source()], sizes[f.change.inode] = true, f.size
	}
	for _, f := range s.waitingFiles {
		size, exists := sizes[f.change.inode]
		renamed := exists && f.change.inode != 0 && size >= f.size
		if _, left := s.left[f]; !left || renamed || sources[f.source()] {
			continue
		}
		if s.Watch && s.env.Since(s.left[f]) < watchQuiet {
			s.trouble(f.source(), "skipped", errGone) // a capture program's temporary file
		} else {
			s.trouble(f.source(), "failed", errGone)
		}
	}
}

// sort splits files into those to add now, and those that may still be written
// to. Capture programs write straight to the final name, and rewrite a header last.
// Files that share a name are added one pass after another, in the order given.
func (s *station) sort(files []file) (quiet, busy []file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.env.Now()
	left, taken, changing := make(map[file]time.Time), map[string]bool{}, map[fileLocation]bool{}
	for _, f := range files {
		since, before := s.left[f]
		if !before {
			since = now
		}
		left[f] = since
		wasChanging, met := s.changing[f.source()]
		changing[f.source()] = wasChanging || met && !before
		// A file's own time counts only in a single run, and only until the file is
		// seen to change: a drive's clock may be wrong, and some programs keep the time.
		still := now.Sub(since) >= watchQuiet
		if !s.Watch {
			still = now.Sub(since) >= onceQuiet || !changing[f.source()] && now.Sub(time.Unix(0, f.time)) >= onceQuiet
		}
		if !still {
			busy = append(busy, f)
		} else if !taken[f.name] {
			quiet = append(quiet, f)
		}
		taken[f.name] = true
	}
	s.left, s.waitingFiles, s.changing = left, files, changing
	return quiet, busy
}
