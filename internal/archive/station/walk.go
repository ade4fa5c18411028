package station

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
)

// Every scan lists every folder, so it finds each name that has come or gone. Examining a file costs far more than listing
// it, above all on a network share. So a watch examines the new files and those that have changed lately, and the others in turn.

// revisitBudget is how long one scan of a watch spends on files that have stood unchanged. That is enough for all of a small folder.
// Where listing is slow, it spends a quarter of the time that the last scan took.
const revisitBudget = 100 * time.Millisecond

// entry is what the scans know of one name in a folder.
type entry struct {
	base  string
	isDir bool
	finding
	children []*entry // sorted by base
	sweep    int      // in which it was last examined
	changed  time.Time
	// archived says that the job is done with the file as it is, so scans leave it out.
	archived bool
	// missed is since when its folder has listed it, though it could not be found.
	missed time.Time
}

// finding is the outcome of examining a name.
type finding struct {
	kind findingKind
	file file  // all kinds have its name and path
	why  error // for skippedName, failedName and unreadableName
}

type findingKind uint8

const (
	ignoredName findingKind = iota
	addableName
	folderName
	skippedName
	failedName
	// unreadableName may be anything, so the job cannot tell whether it has archived everything.
	unreadableName
)

// folders is what a job remembers from one scan to the next. One task scans at a time.
type folders struct {
	roots map[fileLocation]*entry // by the path as it was given, and where it leads
	// A sweep is as many scans as it takes to examine every file once.
	sweep int
	// changes rises whenever a scan finds something other than the last one did.
	changes  int
	took     time.Duration // by the last scan
	archived map[file]bool // see noteArchived
	touched  []file        // the archived files that the last scan found changed, as they were before
}

// walk is one scan.
type walk struct {
	*adder
	own        ownFiles
	exclusions []exclusion
	began      time.Time
	thorough   bool
	budget     time.Duration   // what is left of revisitBudget
	doubted    map[string]bool // paths to examine in any case

	typed, root string // the path that is being walked, as it was given and with its links followed
	files       []file
	unreadable  int
	putOff      bool // some file's turn in this sweep has not come
}

// scan examines all the files at and below the paths, and returns those that a watch is not done with. A path itself may be a symbolic
// link, but none below it is followed: it could lead to something private.
func (s *adder) scan() []file { return s.walkPaths(true) }

// walkPaths is a scan. Unless it is thorough, it gives most of a large folder's files as an earlier scan found them.
func (s *adder) walkPaths(thorough bool) []file {
	w := &walk{adder: s, own: s.ownFiles(), exclusions: s.exclusions(), began: s.env.Now(), thorough: thorough, budget: s.revisitFor}
	if w.budget > 0 {
		w.budget = max(w.budget, s.folders.took/4)
	}
	s.mu.Lock()
	w.doubted, s.doubted = s.doubted, map[string]bool{}
	s.mu.Unlock()
	s.folders.touched = nil
	roots := map[fileLocation]*entry{}
	for _, w.typed = range s.Paths {
		var err error
		if w.root, err = filepath.EvalSymlinks(w.typed); err != nil {
			s.trouble(fileLocation{path: w.typed}, "failed", err)
			if w.folders.changes++; s.Watch { // frames may still be written to a share that has dropped
				w.unreadable++
			}
			continue
		}
		key := fileLocation{w.typed, w.root}
		if roots[key] = s.folders.roots[key]; roots[key] == nil {
			roots[key] = new(entry)
		}
		w.examine(roots[key], w.root)
		w.collect(roots[key])
	}
	s.folders.roots, s.folders.archived, s.folders.took = roots, nil, s.env.Since(w.began)
	if !w.putOff {
		s.folders.sweep++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unreadable = w.unreadable
	s.forgetSearches(w.files)
	return w.files
}

// collect adds an entry to the outcome of the scan, with all that is below it.
func (w *walk) collect(e *entry) {
	switch e.kind {
	case addableName:
		if e.archived = e.archived || w.folders.archived[e.file]; !e.archived {
			w.files = append(w.files, e.file)
		}
	case skippedName:
		w.trouble(e.file.source(), "skipped", e.why)
	case unreadableName:
		w.unreadable++
		fallthrough
	case failedName:
		w.trouble(e.file.source(), "failed", e.why)
	case folderName:
		for _, child := range e.children {
			w.refresh(child, e.file.path)
			w.collect(child)
		}
	}
}

// refresh examines an entry of a folder, unless that can wait.
func (w *walk) refresh(e *entry, folder string) {
	stands := !e.isDir && (e.kind == addableName || e.kind == skippedName) && w.began.Sub(e.changed) >= longestQuiet && !w.doubted[e.file.path]
	switch {
	case !stands || w.thorough:
		w.examine(e, filepath.Join(folder, e.base))
	case e.sweep == w.folders.sweep:
	case w.budget <= 0:
		w.putOff = true
	default:
		began := w.env.Now()
		w.examine(e, e.file.path)
		w.budget -= w.env.Since(began)
	}
}

func (w *walk) examine(e *entry, at string) {
	before := e.finding
	e.finding, e.sweep = w.judge(e, at), w.folders.sweep
	if e.kind != folderName {
		e.children = nil
	}
	if e.kind != before.kind || e.file != before.file {
		if e.archived {
			e.archived, w.folders.touched = false, append(w.folders.touched, before.file)
		}
		w.folders.changes++
		if w.folders.roots != nil { // the first scan finds everything new
			e.changed = w.began
		}
	}
}

// judge says what is at a path. It lists a folder into e.
func (w *walk) judge(e *entry, at string) finding {
	below, _ := filepath.Rel(w.root, at)
	name := strings.TrimPrefix(catalogue.EscapeName(filepath.ToSlash(filepath.Join(filepath.Base(w.typed), below))), "/")
	is := func(kind findingKind, why error) finding { return finding{kind, file{name: name, path: at}, why} }
	passOver := skippedName
	if at == w.root {
		passOver = failedName // it was asked for by name
	}
	reason := w.whyLeftOut(found{fileLocation{name, at}, filepath.Join(w.typed, below), at == w.root}, w.exclusions)
	info, err := os.Lstat(at)
	isOwn := err == nil && (w.own.has(at, info) || at == w.root && w.own.hasFolderAbove(at))
	if err == nil && info.IsDir() && reason == nil && !isOwn {
		err = w.list(e, at)
	}
	missing := errors.Is(err, fs.ErrNotExist)
	if !missing {
		e.missed = time.Time{}
	} else if e.missed.IsZero() {
		e.missed = w.began
	}
	switch {
	case w.isUnsettledFile(at), missing && reason != nil:
		return is(ignoredName, nil)
	case reason != nil:
		return is(skippedName, reason)
	case missing && w.began.Sub(e.missed) >= watchQuiet:
		return is(unreadableName, err)
	case missing && w.Watch: // gone since its folder was listed, as a temporary file is
		return is(ignoredName, nil)
	case missing:
		return is(failedName, errMovedInScan)
	case err != nil:
		return is(unreadableName, err)
	case isOwn && w.own.has(at, info):
		return is(passOver, errOwn)
	case isOwn:
		return is(passOver, errInDataFolder)
	case info.IsDir():
		return is(folderName, nil)
	case !info.Mode().IsRegular():
		return is(passOver, errors.New("it is a link or a device, not a file"))
	case info.Size() > MaxFileBytes:
		return is(failedName, errors.New("the largest file is 256 GiB"))
	case catalogue.CheckName(name) != nil:
		return is(failedName, catalogue.CheckName(name))
	}
	f := fileOf(name, at, info)
	if e.archived && f == e.file {
		return e.finding
	}
	if err = w.checkStart(f); isSecret(err) {
		return is(passOver, err)
	}
	// One that is large, or cannot be read now, as while another program has it open, is checked again before it is sent.
	w.mu.Lock()
	defer w.mu.Unlock()
	w.searched[f] = err
	return finding{kind: addableName, file: f}
}

// list brings a folder's children up to date. It fails with fs.ErrNotExist only if the folder has gone.
func (w *walk) list(folder *entry, at string) error {
	names, err := w.readDir(at)
	if errors.Is(err, fs.ErrNotExist) { // some network shares give that answer for a folder that is there
		if _, err := os.Lstat(at); err != nil {
			return err
		}
		if names, err = w.readDir(at); errors.Is(err, fs.ErrNotExist) {
			return errUnlisted
		}
	}
	if err != nil {
		return err
	}
	if slices.EqualFunc(folder.children, names, func(e *entry, d fs.DirEntry) bool { return e.base == d.Name() && e.isDir == d.IsDir() }) {
		return nil
	}
	earlier := folder.children
	folder.children = make([]*entry, len(names))
	w.folders.changes++
	for i, d := range names {
		for len(earlier) > 0 && earlier[0].base < d.Name() {
			earlier = earlier[1:]
		}
		if len(earlier) > 0 && earlier[0].base == d.Name() && earlier[0].isDir == d.IsDir() {
			folder.children[i] = earlier[0]
		} else {
			folder.children[i] = &entry{base: d.Name(), isDir: d.IsDir()}
		}
	}
	return nil
}

// noteArchived has later scans of a watch leave out those of a scan's files that need nothing more, so that a round of its work does
// not grow with the folder. It cannot if two paths give the same names, since files that share a name are judged together. No scan runs at the same time.
func (s *adder) noteArchived(scan, left []file) {
	bases := map[string]bool{}
	for _, path := range s.Paths {
		bases[filepath.Base(path)] = true
	}
	if !s.Watch || len(bases) < len(s.Paths) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.folders.archived = map[file]bool{}
	for _, f := range scan {
		if v, read := s.read[f]; read && s.reported[v] && s.troubles[f.source()] == "" {
			s.folders.archived[f] = true
		}
	}
	for _, f := range left {
		delete(s.folders.archived, f)
	}
}

// doubt has the next scan examine some files, which may no longer be as they were found.
func (s *adder) doubt(files []file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		s.doubted[f.path] = true
	}
}

// forgetSearches keeps searched from growing with each state that a file has had. The caller holds mu.
func (s *adder) forgetSearches(files []file) {
	if len(s.searched) <= 2*len(files) {
		return
	}
	earlier := s.searched
	s.searched = make(map[file]error, len(files))
	for _, f := range files {
		if outcome, known := earlier[f]; known {
			s.searched[f] = outcome
		}
	}
}
