// Release builds umbra's release archives, its Debian packages, a cloud-init file and their
// checksums. Run it from the repository's root:
//
//	go run ./tools/release [-out dist] [-version v1.2.3] [-url https://example.org/v1.2.3] [linux/amd64 ...]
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

// A URL becomes one line of the cloud-init file.
var validURL = regexp.MustCompile(`^(https?://[!-~]+)?$`)

func main() {
	log.SetFlags(0)
	out := flag.String("out", "dist", "the folder to write to")
	version := flag.String("version", "", "the version to stamp (default: from git describe)")
	url := flag.String("url", "", "the web folder in which the release will be published, for the cloud-init file")
	flag.Parse()
	targets := flag.Args()
	if len(targets) == 0 {
		targets = allTargets
	}
	if err := release(*out, *version, *url, targets); err != nil {
		log.Fatal("release: ", err)
	}
}

func release(out, version, url string, targets []string) error {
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
	if !validURL.MatchString(url) {
		return fmt.Errorf("url %q must begin with https:// or http://, and have no spaces", url)
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}

	// A release carries its page's WebAssembly, since those who download it have no Go.
	if _, err := output(nil, "go", "run", "./tools/wasm"); err != nil {
		return err
	}

	var downloads []file
	packages := map[string]file{}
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
		downloads = append(downloads, file{name, 0o644, archive.Bytes()})
		if system == "linux" {
			deb, err := debianPackage(files, version, arch, made)
			if err != nil {
				return err
			}
			packages[arch] = file{folder + ".deb", 0o644, deb}
			downloads = append(downloads, packages[arch])
		}
	}
	if len(packages) > 0 {
		downloads = append(downloads, file{"umbra-" + version + "-cloud-init.yaml", 0o644, cloudInit(version, url, packages)})
	}
	return writeWithSums(out, downloads)
}

func writeWithSums(out string, downloads []file) error {
	var sums bytes.Buffer
	for _, f := range downloads {
		if err := os.WriteFile(filepath.Join(out, f.name), f.data, f.mode); err != nil {
			return err
		}
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(f.data), f.name)
		log.Printf("%s (%.1f MB)", filepath.Join(out, f.name), float64(len(f.data))/1e6)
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
