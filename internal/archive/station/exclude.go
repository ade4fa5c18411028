package station

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
)

// systemFiles are what Windows and macOS leave in folders and on cards, besides names that start with a dot.
var systemFiles = []string{"thumbs.db", "ehthumbs.db", "desktop.ini", "$recycle.bin", "system volume information", "__macosx", "icon\r", "lost+found"}

var errHidden = errors.New("it is hidden, or the system's own; --include-hidden adds it")

// globOf is a pattern in the form in which it is compared.
func globOf(pattern string) string {
	return strings.Trim(path.Clean(catalogue.FoldName(filepath.ToSlash(strings.TrimSpace(pattern)))), "/")
}

// checkExcludes fails on a malformed pattern, which would let through what it was meant to keep private.
func (j *AddJob) checkExcludes() error {
	for _, pattern := range j.Exclude {
		if _, err := path.Match(globOf(pattern), ""); err != nil || strings.TrimSpace(pattern) == "" {
			return fmt.Errorf("--exclude %q is not a pattern such as '*.txt' or 'darks/*'", pattern)
		}
	}
	return nil
}

// whyLeftOut returns nil unless a file or folder is to be passed over. name is its name in the archive, and
// at its place on the disk. What was asked for by name is never hidden.
func (j *AddJob) whyLeftOut(name, at string, askedFor bool) error {
	base := path.Base(name)
	if !askedFor && !j.IncludeHidden && (strings.HasPrefix(base, ".") || slices.Contains(systemFiles, strings.ToLower(base))) {
		return errHidden
	}
	for _, pattern := range j.Exclude {
		glob := globOf(pattern)
		if endsLike(glob, j.Telescope+"/"+name) || strings.Contains(glob, "/") && endsLike(glob, filepath.ToSlash(at)) {
			return fmt.Errorf("it matches --exclude %q", pattern)
		}
	}
	return nil
}

// endsLike reports whether a pattern matches a path from some folder on. A leading **/ thus changes nothing.
func endsLike(glob, name string) bool {
	glob, name = strings.TrimPrefix(glob, "**/"), catalogue.FoldName(name)
	for more := true; more; _, name, more = strings.Cut(name, "/") {
		if matched, _ := path.Match(glob, name); matched || glob == name { // real names contain brackets
			return true
		}
	}
	return false
}
