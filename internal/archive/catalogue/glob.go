package catalogue

import (
	"path"
	"strings"
)

// shellBrackets rewrites what a shell allows between brackets, and path.Match would read as plain letters.
var shellBrackets = strings.NewReplacer(`\[`, `\[`, "[!", "[^",
	"[:digit:]", "0-9", "[:alpha:]", "a-zA-Z", "[:alnum:]", "a-zA-Z0-9", "[:xdigit:]", "0-9a-fA-F", "[:space:]", " \t", "[:blank:]", " \t")

// MatchGlob reports whether a name fits a pattern, which it reads as a shell does.
func MatchGlob(pattern, name string) (bool, error) {
	if pattern = shellBrackets.Replace(pattern); strings.Contains(pattern, ":]]") { // a class that is not known
		return false, path.ErrBadPattern
	}
	return path.Match(pattern, name)
}
