// Release builds umbra's release archives and their checksums. Run it from the
// repository's root:
//
//	go run ./tools/release [-out dist] [-version v1.2.3] [linux/amd64 ...]
//
// The same commit and Go version give the same bytes.
package main

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var allTargets = []string{
	"linux/amd64", "linux/arm64", "darwin/amd64", "darwin/arm64", "windows/amd64", "windows/arm64",
}

// A version becomes part of file names and of the linker's flags.
var validVersion = regexp.MustCompile(`^[\w.+-]+$`)

func main() {
	log.SetFlags(0)
	out := flag.String("out", "dist", "the folder to write to")
	version := flag.String("version", "", "the version to stamp (default: from git describe)")
	flag.Parse()
	targets := flag.Args()
	if len(targets) == 0 {
		targets = allTargets
	}
	if err := release(*out, *version, targets); err != nil {
		log.Fatal("release: ", err)
	}
}

func release(out, version string, targets []string) error {
	for _, target := range targets {
		if !slices.Contains(allTargets, target) {
			return fmt.Errorf("unknown target %q: choose from %s", target, strings.Join(allTargets, ", "))
		}
	}
	described, made, err := describeCommit()
	if err != nil {
		return err
	}
	if version == "" {
		version = described
	}
	if !validVersion.MatchString(version) {
		return fmt.Errorf("version %q may hold only letters, digits and . + - _", version)
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}

	// A release carries its page's WebAssembly, since those who download it have no Go.
	if _, err := output(nil, "go", "run", "./tools/wasm"); err != nil {
		return err
	}

	var sums bytes.Buffer
	for _, target := range targets {
		system, arch, _ := strings.Cut(target, "/")
		files, err := contents(system, arch, version)
		if err != nil {
			return fmt.Errorf("%s: %w", target, err)
		}
		folder := fmt.Sprintf("umbra-%s-%s-%s", version, system, arch)
		name, pack := folder+".tar.gz", packTarGz
		if system == "windows" {
			name, pack = folder+".zip", packZip
		}
		var archive bytes.Buffer
		if err := pack(&archive, folder, files, made); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(out, name), archive.Bytes(), 0o644); err != nil {
			return err
		}
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(archive.Bytes()), name)
		log.Printf("%s (%.1f MB)", filepath.Join(out, name), float64(archive.Len())/1e6)
	}
	return os.WriteFile(filepath.Join(out, "SHA256SUMS"), sums.Bytes(), 0o644)
}

// describeCommit names the checked-out commit and gives its time, which dates
// every file in the archives.
func describeCommit() (string, time.Time, error) {
	name, err := output(nil, "git", "describe", "--tags", "--match=v*", "--always", "--dirty")
	if err != nil {
		return "", time.Time{}, err
	}
	stamp, err := output(nil, "git", "log", "-1", "--format=%ct")
	if err != nil {
		return "", time.Time{}, err
	}
	seconds, err := strconv.ParseInt(stamp, 10, 64)
	return name, time.Unix(seconds, 0).UTC(), err
}

// output runs a command with extra environment and returns what it printed, trimmed.
func output(env []string, name string, args ...string) (string, error) {
	cmd := exec.Command(name, args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stderr = os.Stderr
	text, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w", name, args[0], err)
	}
	return strings.TrimSpace(string(text)), nil
}
