package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const vendorDir = "internal/app/web/assets/vendor"

var licenceName = regexp.MustCompile(`(?i)(^|\.)((un)?licen[cs]e|copying|notice)($|[.-])`)

// licenceInSource names, for a module with no licence file, the linked source
// file that opens with its licence.
var licenceInSource = map[string]string{
	"github.com/benburkert/openpgp": "aes/keywrap/keywrap.go", // SRT's key wrapping
}

// thirdPartyNotices reproduces the licence of Go, of each module linked into
// this target's program and of the pages' libraries. A module whose licence
// cannot be found stops the release.
func thirdPartyNotices(env []string) ([]byte, error) {
	modules, err := output(env, "go", "list", "-deps",
		"-f", "{{with .Module}}{{if not .Main}}{{.Path}}\t{{.Dir}}{{end}}{{end}}", mainPackage)
	if err != nil {
		return nil, err
	}
	dirs := map[string]string{"hls.js, cml-608 and uPlot": vendorDir}
	for line := range strings.Lines(modules) {
		name, dir, _ := strings.Cut(strings.TrimSpace(line), "\t")
		dirs[name] = dir
	}
	// The text is the same, and packagers move it out of GOROOT.
	dirs["Go"] = dirs["golang.org/x/sys"]

	text := []byte("umbra includes the following software.\n")
	for _, name := range slices.Sorted(maps.Keys(dirs)) {
		licence, err := readLicence(name, dirs[name])
		if err != nil {
			return nil, fmt.Errorf("the licence of %s: %w", name, err)
		}
		text = fmt.Appendf(text, "\n======== %s\n%s", name, licence)
	}
	return text, nil
}

func readLicence(module, dir string) ([]byte, error) {
	if file, ok := licenceInSource[module]; ok {
		source, err := os.ReadFile(filepath.Join(dir, file))
		heading, _, _ := bytes.Cut(source, []byte("\npackage "))
		return heading, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var text []byte
	for _, entry := range entries {
		if entry.IsDir() || !licenceName.MatchString(entry.Name()) {
			continue
		}
		licence, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "\n---- %s\n\n%s", entry.Name(), licence)
	}
	if text == nil {
		return nil, errors.New("no licence file")
	}
	return text, nil
}
