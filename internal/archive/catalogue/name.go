package catalogue

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// EscapeName gives the name under which a file is archived. It writes each byte
// that is not UTF-8 as %XX, and changes nothing else.
func EscapeName(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	var b strings.Builder
	for name != "" {
		r, size := utf8.DecodeRuneInString(name)
		if r == utf8.RuneError && size == 1 {
			fmt.Fprintf(&b, "%%%02X", name[0])
		} else {
			b.WriteString(name[:size])
		}
		name = name[size:]
	}
	return b.String()
}

// NormalName is the form in which names are compared. It is the same whether an
// accent is part of its letter or, as on a Mac, a character of its own.
func NormalName(name string) string {
	if isASCII(name) {
		return name
	}
	return norm.NFC.String(EscapeName(name))
}

func isASCII(text string) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// FoldName is NormalName for comparisons that also ignore case.
func FoldName(name string) string {
	if isASCII(name) {
		return strings.ToLower(name)
	}
	// Upper case comes first because a letter can have two lower-case forms, as σ and ς.
	return norm.NFC.String(strings.ToLower(strings.ToUpper(NormalName(name))))
}
