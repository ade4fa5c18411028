package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A data folder may hold its owner's files too, as the top of a drive does. This file tells umbra's from those.

// perBroadcast matches the records whose names have at least 16 letters of a broadcast's ID.
const perBroadcast = `(played|served|keepers)-a[e-h][a-z2-7]{14,}\.json`

var (
	// ownName matches each file that umbra writes at the top of a data folder, finished or not.
	ownName = regexp.MustCompile(`^(lock|(origin|peer|machine)\.key|(history|event)\.jsonl|settings\.json\.copy|umbra-service\.conf|` + perBroadcast +
		`|(secrets|ports|settings|traffic|drive|broadcast|programme|servers|encoders|mirrored|hidden)\.json)(\.new)?$`)
	// dispensableName matches the records that a peer can do without, and may never write again.
	dispensableName = regexp.MustCompile(`^` + perBroadcast + `$`)
)

// NotOwnError refuses a folder in which umbra would overwrite the file at this path.
type NotOwnError string

func (path NotOwnError) Error() string {
	return fmt.Sprintf("%s is not umbra's, and umbra needs that name: move it away, or give --data a folder of its own", string(path))
}

// OwnFiles names the files at the top of a data folder that have one of umbra's names.
func OwnFiles(folder string) (names []string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if ownName.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// checkNamesAreFree fails if umbra has not run in a folder, and somebody else's file has one of its names there.
// Once it has run, such a file is one of its own that is damaged.
func checkNamesAreFree(folder string) error {
	var foreign []string
	locked, hasOwn := false, false
	for _, name := range OwnFiles(folder) {
		info, err := os.Stat(filepath.Join(folder, name))
		switch {
		case name == LockFile:
			locked = err == nil && info.Size() == 0
		case name == string(OriginKey) || isRecord(folder, name): // an origin never replaces a key that it cannot read
			hasOwn = true
		case err == nil && info.Size() > 0 && !isHistory(folder, name):
			foreign = append(foreign, name)
		}
	}
	if len(foreign) == 0 || locked && (hasOwn || slices.Contains(foreign, string(PeerKey))) {
		return nil
	}
	return NotOwnError(filepath.Join(folder, foreign[0]))
}

// isRecord reports whether a file begins as a record does. White space and one flipped bit are allowed.
func isRecord(folder, name string) bool {
	start := bytes.Join(bytes.Fields(startOf(folder, name)), nil)
	return bytes.HasPrefix(start, []byte(head)) || flippedHead(startOf(folder, name))
}

func isHistory(folder, name string) bool {
	return strings.HasPrefix(name, HistoryFile) && bytes.HasPrefix(startOf(folder, name), []byte(`{"time_ms":`))
}

// startOf returns as much of a file's first bytes as can be read.
func startOf(folder, name string) []byte {
	file, err := os.Open(filepath.Join(folder, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	start := make([]byte, 4*len(head))
	n, _ := file.ReadAt(start, 0)
	return start[:n]
}

// recordFiles lists the records in a folder, damaged or not.
func recordFiles(folder string) (names []string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		name := entry.Name()
		if slices.Contains([]string{".json", ".key", mirrorSuffix}, filepath.Ext(name)) && (ownName.MatchString(name) || isRecord(folder, name)) {
			names = append(names, name)
		}
	}
	return names
}

// Records names the files in the folder that begin as a record does.
func (d *Dir) Records() []string {
	return slices.DeleteFunc(recordFiles(d.Path), func(name string) bool { return !isRecord(d.Path, name) })
}

// DiscardDamaged deletes the damaged records that a peer can do without.
func (d *Dir) DiscardDamaged() {
	for _, name := range OwnFiles(d.Path) {
		if dispensableName.MatchString(name) && errors.Is(d.Load(name, new(any)), ErrDamaged) {
			os.Remove(filepath.Join(d.Path, name))
		}
	}
}
