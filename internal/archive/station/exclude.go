package station

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
)

// systemFiles are what Windows and macOS leave in folders and on cards, besides names that start with a dot.
var systemFiles = []string{"thumbs.db", "ehthumbs.db", "desktop.ini", "$recycle.bin", "system volume information", "__macosx", "icon\r", "lost+found"}

var errHidden = errors.New("it is hidden, or the system's own; --include-hidden adds it")

// otherDialect finds what other programs' patterns have, and what would silently match nothing here. That includes a list, and quotes that cmd.exe has passed on.
var otherDialect = regexp.MustCompile(`\{.*,.*\}|\\[\pL\pN]|^~[^/]*/|\*\.\w+[,;| ]+\S*\*|^'.*'$|^".*"$`)

// parts are the folders and the last name of a path or a pattern, in the form in which they are compared.
type parts []string

func partsOf(name string) (p parts) {
	for part := range strings.SplitSeq(path.Clean(catalogue.FoldName(filepath.ToSlash(name))), "/") {
		if part != "" {
			p = append(p, strings.TrimSpace(part))
		}
	}
	return p
}

func partMatches(glob, name string) bool {
	matched, _ := catalogue.MatchGlob(glob, name)
	return matched || glob == name // real names contain brackets
}

// matches compares a pattern with a whole path. ** stands for any number of folders.
func (glob parts) matches(name parts) bool {
	switch {
	case len(glob) == 0:
		return len(name) == 0
	case glob[0] == "**":
		return glob[1:].matches(name) || len(name) > 0 && glob.matches(name[1:])
	}
	return len(name) > 0 && partMatches(glob[0], name[0]) && glob[1:].matches(name[1:])
}

// matchesOrAbove reports whether a pattern matches a path, or a folder above it.
func (glob parts) matchesOrAbove(name parts) bool {
	return slices.Concat(glob, parts{"**"}).matches(name)
}

// reaches reports whether a pattern can match a path, something in it, or a folder above it.
func (glob parts) reaches(name parts) bool {
	for i := range min(len(glob), len(name)) {
		if glob[i] == "**" || !partMatches(glob[i], name[i]) {
			return glob[i] == "**"
		}
	}
	return true
}

// exclusion is one pattern, read in both of the ways in which it may be meant.
type exclusion struct {
	pattern string
	// floating is the pattern from any folder on.
	floating parts
	// places are the pattern as a path from the working folder: as it was typed, and with its links followed.
	places []parts
	// onlyWithin says that the pattern is not meant for the folders above the paths that are added.
	onlyWithin bool
}

// wildName is a pattern such as dark*, which has a wildcard and names no folder.
var wildName = regexp.MustCompile(`^(\*\*/)*[^/]*[*?][^/]*$`)

func (j *AddJob) exclusions() (all []exclusion) {
	for _, pattern := range j.Exclude {
		typed := j.fromWorkDir(strings.TrimSpace(pattern))
		e := exclusion{pattern: pattern, floating: slices.Concat(parts{"**"}, partsOf(pattern)), places: []parts{partsOf(typed), partsOf(followLinks(typed))}}
		// Whoever adds darksite/captures without dark* does not mean darksite. Files may be what a shell found in a private folder.
		e.onlyWithin = wildName.MatchString(filepath.ToSlash(pattern)) && j.coversAllFromAbove(e) && !slices.ContainsFunc(j.Paths, isFile)
		all = append(all, e)
	}
	return all
}

func isFile(name string) bool {
	info, err := os.Stat(name)
	return err == nil && !info.IsDir()
}

// covers reports whether a pattern leaves out one of the job's paths, or a folder above it, for where that lies.
func (j *AddJob) covers(e exclusion, name string) bool {
	return j.excludesByPlace(e, found{fileLocation{path: followLinks(name)}, name, true})
}

// folderInDoubt returns a folder among the paths which a name with a wildcard would leave out only because of
// a folder above it. That is meant in add */captures --exclude 'dark*', and not in add darksite/captures flats.
func (j *AddJob) folderInDoubt(e exclusion) string {
	if e.onlyWithin || !wildName.MatchString(filepath.ToSlash(e.pattern)) {
		return ""
	}
	for _, root := range j.Paths {
		if !isFile(root) && j.covers(e, filepath.Dir(root)) && !e.floating.matches(partsOf(filepath.Base(root))) {
			return root
		}
	}
	return ""
}

// coversAllFromAbove reports whether a pattern leaves nothing to add, because it matches a folder above each of the paths.
func (j *AddJob) coversAllFromAbove(e exclusion) bool {
	return len(j.Paths) > 0 && !slices.ContainsFunc(j.Paths, func(root string) bool { return !j.covers(e, root) || !j.covers(e, filepath.Dir(root)) })
}

// fromWorkDir returns the absolute path that the system takes a name for.
func (j *AddJob) fromWorkDir(name string) string {
	at := j.WorkDir
	if filepath.IsAbs(name) {
		at = ""
	}
	for {
		before, after, goesUp := strings.Cut("/"+name+"/", "/../")
		if !goesUp || runtime.GOOS == "windows" { // which only drops the name before it
			return filepath.Join(at, name)
		}
		// The system goes up from where a link has led.
		at, name = filepath.Dir(followLinks(filepath.Join(at, before, "/"))), after
	}
}

// followLinks resolves as much of an absolute path as exists.
func followLinks(name string) string {
	if resolved, err := filepath.EvalSymlinks(name); err == nil {
		return resolved
	}
	if above := filepath.Dir(name); above != name {
		return filepath.Join(followLinks(above), filepath.Base(name))
	}
	return name
}

// checkExcludes fails on a pattern that can match nothing, which would let through what it was meant to keep private.
func (j *AddJob) checkExcludes() error {
	for _, e := range j.exclusions() {
		text := strings.TrimSpace(e.pattern)
		_, missing := os.Lstat(j.fromWorkDir(text))
		isPath := filepath.IsAbs(text) || slices.Contains(e.floating, "..") || slices.Contains(e.floating, ".")
		_, malformed := catalogue.MatchGlob(filepath.ToSlash(text), "")
		switch {
		case text == "" || missing != nil && (malformed != nil || otherDialect.MatchString(filepath.ToSlash(text))):
			return fmt.Errorf("--exclude %q is not a pattern such as '*.txt' or 'darks/*'. Write folders with /, spell out ~, leave no quotes in it, and repeat the flag for several patterns", e.pattern)
		case isPath && !slices.ContainsFunc(j.Paths, e.reaches):
			return fmt.Errorf("--exclude %q can match nothing, because it lies outside the paths that are added", e.pattern)
		case isPath && missing != nil && !j.Watch && !strings.ContainsAny(text, "*?["):
			return fmt.Errorf("--exclude %q can match nothing: %w", e.pattern, missing)
		case !e.onlyWithin && j.coversAllFromAbove(e):
			return fmt.Errorf("--exclude %q leaves nothing to add, because it matches a folder above the paths. If that is not meant, run the command from inside that folder", e.pattern)
		case j.folderInDoubt(e) != "":
			return fmt.Errorf("--exclude %q matches a folder above %s. Add that in a command of its own, or leave it out of the paths", e.pattern, j.folderInDoubt(e))
		}
	}
	return nil
}

func (e exclusion) reaches(root string) bool {
	return slices.ContainsFunc(e.places, func(place parts) bool {
		return place.reaches(partsOf(root)) || place.reaches(partsOf(followLinks(root)))
	})
}

// found is a file or folder that a scan has come to.
type found struct {
	fileLocation
	typedPath string // with no link followed
	askedFor  bool   // it was named, and not found in a folder
}

// whyLeftOut returns nil unless a file or folder is to be passed over. What was asked for by name is never hidden.
func (j *AddJob) whyLeftOut(f found, exclusions []exclusion) error {
	base := path.Base(f.name)
	if !f.askedFor && !j.IncludeHidden && (strings.HasPrefix(base, ".") || slices.Contains(systemFiles, strings.ToLower(base))) {
		return errHidden
	}
	for _, e := range exclusions {
		if j.excludes(e, f) {
			return fmt.Errorf("it matches --exclude %q", e.pattern)
		}
	}
	return nil
}

func (j *AddJob) excludes(e exclusion, f found) bool {
	return e.floating.matches(partsOf(j.Telescope+"/"+f.name)) || !e.onlyWithin && j.excludesByPlace(e, f)
}

// excludesByPlace compares a pattern with where something lies on the disk, and not with its name in the archive.
func (j *AddJob) excludesByPlace(e exclusion, f found) bool {
	for _, onDisk := range []parts{partsOf(f.typedPath), partsOf(f.path)} {
		namesFolders := len(e.floating) > 2
		if namesFolders && e.floating.matches(onDisk) || slices.ContainsFunc(e.places, func(place parts) bool { return place.matchesOrAbove(onDisk) }) {
			return true
		}
	}
	// A shell's pattern names files one by one, so no scan passes through the folders that it has reached into.
	way := j.wayDownTo(f.typedPath)
	return f.askedFor && len(way) > 0 && e.floating.matchesOrAbove(way)
}

// wayDownTo returns a path without the folders that it shares with the working folder.
func (j *AddJob) wayDownTo(name string) parts {
	if relative, err := filepath.Rel(j.WorkDir, name); err == nil { // otherwise it is on another drive
		name = relative
	}
	return slices.DeleteFunc(partsOf(name), func(part string) bool { return part == "." || part == ".." })
}
