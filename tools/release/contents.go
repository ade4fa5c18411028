package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const mainPackage = "./cmd/umbra"

// file is one member of an archive.
type file struct {
	name string // slash-separated, inside the archive's one folder
	mode fs.FileMode
	data []byte
}

// contents builds the program for one target and gathers what ships beside it.
func contents(system, arch, version string) ([]file, error) {
	env := []string{"GOOS=" + system, "GOARCH=" + arch, "CGO_ENABLED=0"}
	program, err := build(env, version)
	if err != nil {
		return nil, err
	}
	notices, err := thirdPartyNotices(env)
	if err != nil {
		return nil, err
	}
	files := []file{{"umbra", 0o755, program}, {"THIRD-PARTY-NOTICES.txt", 0o644, notices}}
	if system == "windows" {
		files[0].name += ".exe"
	}
	manual, err := output(nil, "git", "ls-files", "-z", "LICENSE", ":(glob)*.md", "docs", "journal/*.md", "*.LICENSE") // all that the docs link to
	if err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(strings.TrimSuffix(manual, "\x00"), "\x00") {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		files = append(files, file{name, 0o644, data})
	}
	return files, nil
}

func build(env []string, version string) ([]byte, error) {
	dir, err := os.MkdirTemp("", "umbra-release-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "umbra")
	_, err = output(env, "go", "build", "-trimpath", "-ldflags=-s -w -X main.version="+version, "-o", program, mainPackage)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(program)
}
