// Package secret recognises umbra's keys and tokens by their content, so that no
// command publishes one, wherever its file lies and whatever it is called.
package secret

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	// gets stands between a name and its value in a command, a script, a file of settings or JSON.
	gets = `["']?(?:[ \t]*[=:]\s*|[ \t])[ \t]*["']?`
	// takes stands between a flag and its value, also on the next line or in a list of arguments.
	takes = `(?:[\s\\^"'=,-]|</?string>)+`
	// generated is a pass, or a stream key or token that umbra has made.
	generated = `[0-9a-f]{32}\b`
	// anySecret also matches one that the operator has chosen. It counts unless it is a placeholder.
	anySecret = `([\w.~-]{10,})`
)

// placeholder matches what instructions write in place of a secret, such as YOUR_KEY_HERE.
var placeholder = regexp.MustCompile(`^((your|my|the|umbra|stream|telescope|key|token|goes|here)[_-]?)+$`)

// The patterns are for text in lower case. Each begins with plain text, which makes the search of a frame cheap.
var kinds = []struct {
	what     Found
	patterns []*regexp.Regexp
}{
	{"a private key of umbra's", compile(`"seed"\s*:\s*"[a-z0-9+/\\]{43,}=`)},
	{"a station's key", compile(`"umbra_station"\s*:`)},
	{"a key or password of umbra's", compile(`"secret"\s*:\s*"(?:[a-z2-7]{26}|[a-z0-9+/]{43}=)"`)},
	{"the pass for a broadcast's servers", compile(`pass`+gets+generated, `--pass`+takes+generated)},
	{"an origin's stream key", compile(`"stream_key"\s*:\s*"[^"]`, `"rtmp_url"\s*:\s*"[^"]`, `"srt_url"\s*:\s*"[^"]`,
		`rtmp://[^\s/]+/live/`+anySecret, `srt://\S*passphrase=`+anySecret, `--key`+takes+generated,
		`--key`+takes+`[\w.~-]{4,}\d[\w.~-]{3,}`, `send\b(?:.|[\\^]\r?\n)*?--key`+takes+anySecret, `umbra_stream_key`+gets+anySecret,
		`key`+gets+generated, `passphrase`+gets+generated)},
	{"a token for umbra's controls", compile(`"record"\s*:\s*\{\s*"token"\s*:`, `"event":"ready".*"token":"[^"]`,
		`/#token=`+anySecret, `authorization`+gets+`bearer\s+`+anySecret, `token`+gets+generated)},
}

func compile(patterns ...string) (all []*regexp.Regexp) {
	for _, pattern := range patterns {
		all = append(all, regexp.MustCompile(pattern))
	}
	return all
}

// kindIn returns the kind of secret that a text holds, or "".
func kindIn(text []byte) Found {
	lower := append(make([]byte, 0, 1+len(text)), '\n') // bytes.ToLower would decode a frame's pixels as UTF-8
	for _, c := range text {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		if c != 0 { // PowerShell appends UTF-16 to a plain text
			lower = append(lower, c)
		}
	}
	for _, kind := range kinds {
		for _, pattern := range kind.patterns {
			for _, match := range pattern.FindAllSubmatch(lower, -1) {
				if !placeholder.Match(match[len(match)-1]) {
					return kind.what
				}
			}
		}
	}
	return ""
}

// Found is the error for a file that holds a secret. Its text says which kind.
type Found string

func (f Found) Error() string { return "it holds " + string(f) }

// CheckFolder fails, naming the file, if a folder or one below it has or may have a secret. It passes
// over what it cannot read, since the same user cannot publish that either.
func CheckFolder(ctx context.Context, path string) error {
	return fs.WalkDir(os.DirFS(path), ".", func(name string, _ fs.DirEntry, _ error) error {
		at := filepath.Join(path, name)
		if info, err := os.Stat(at); err != nil || !info.Mode().IsRegular() {
			return nil
		}
		if plain, isBrotli := strings.CutSuffix(at, ".br"); isBrotli {
			if _, err := os.Stat(plain); err == nil {
				return nil // a web server's packed copy of a file that is searched itself
			}
		}
		// Git packs its own history, which a host that publishes a branch does not serve.
		if err := CheckFile(ctx, at); errors.As(err, new(Found)) || err == ErrUnopened && !strings.HasPrefix(name, ".git/objects/") {
			return fmt.Errorf("%s: %w", at, err)
		}
		return ctx.Err()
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
