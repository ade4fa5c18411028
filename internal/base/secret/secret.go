// Package secret recognises umbra's keys and tokens by their content, so that no
// command publishes one, wherever its file lies and whatever it is called.
package secret

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// searchedBytes at the start of a file are searched. Every file in which umbra stores a secret is
// shorter, and a log has its secrets in its first lines.
const searchedBytes = 16 << 10

// Each pattern begins with plain text, which makes the search of a frame cheap.
var kinds = []struct {
	what    string
	pattern *regexp.Regexp
}{
	{"a private key of umbra's", regexp.MustCompile(`"seed"\s*:\s*"[A-Za-z0-9+/\\]{43,}=`)},
	{"a station's key", regexp.MustCompile(`"umbra_station"\s*:`)},
	{"a key or password of umbra's", regexp.MustCompile(`"secret"\s*:\s*"(?:[A-Z2-7]{26}|[A-Za-z0-9+/]{43}=)"`)},
	{"the pass for a broadcast's servers", regexp.MustCompile(`pass ?= ?[0-9a-f]{32}\b`)},
	{"an origin's stream key", regexp.MustCompile(`"stream_key"\s*:\s*"[^"]`)},
	{"an origin's stream key", regexp.MustCompile(`"rtmp_url"\s*:\s*"[^"]`)},
	{"an origin's stream key", regexp.MustCompile(`"srt_url"\s*:\s*"[^"]`)},
	{"a token for umbra's controls", regexp.MustCompile(`"record"\s*:\s*\{\s*"token"\s*:`)},
	{"a token for umbra's controls", regexp.MustCompile(`"event":"ready".*"token":"[^"]`)},
	{"a token for umbra's controls", regexp.MustCompile(`/#token=[\w.~-]{10}`)},
}

// Found is the error for a file that holds a secret. Its text says which kind.
type Found string

func (f Found) Error() string { return "it holds " + string(f) }

// CheckFile fails with Found if a file holds a secret, and with the cause if it cannot be read.
func CheckFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(transform.NewReader(io.LimitReader(file, searchedBytes), unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return err
	}
	for _, kind := range kinds {
		if kind.pattern.Match(start) {
			return Found(kind.what)
		}
	}
	return nil
}

// CheckFolder fails, naming the file, if a folder or one below it has a secret. It passes
// over what it cannot read, since the same user cannot publish that either.
func CheckFolder(path string) error {
	return fs.WalkDir(os.DirFS(path), ".", func(name string, _ fs.DirEntry, _ error) error {
		at := filepath.Join(path, name)
		if info, err := os.Stat(at); err != nil || !info.Mode().IsRegular() {
			return nil
		}
		if found, ok := errors.AsType[Found](CheckFile(at)); ok {
			return fmt.Errorf("%s: %w", at, found)
		}
		return nil
	})
}

// IsOriginFolder reports whether an origin has run on a folder. A mere copy of its key does not make one.
func IsOriginFolder(path string) bool {
	for _, name := range []string{"origin.key", "lock"} {
		if _, err := os.Lstat(filepath.Join(path, name)); err != nil {
			return false
		}
	}
	return true
}
