package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxName is in characters, and is the longest name that Linux gives a computer.
const maxName = 64

// ParseName reads the name that its owner gives a server.
func ParseName(text string) (string, error) {
	name := strings.Join(strings.Fields(text), " ")
	switch {
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unfit):
		return "", errors.New("a name cannot have control characters or invisible ones")
	case utf8.RuneCountInString(name) > maxName:
		return "", fmt.Errorf("a name has at most %d characters", maxName)
	}
	return name, nil
}

// unfit holds for characters that could reorder or hide the text around a name. The two joiners are part of Persian words and of emoji.
func unfit(r rune) bool { return !unicode.IsPrint(r) && r != '\u200c' && r != '\u200d' }

// cleanName is ParseName for text from the network, which is put right and not refused.
func cleanName(text string) string {
	name := []rune(strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || unfit(r) }), " "))
	return string(name[:min(len(name), maxName)])
}

// compareNames puts relay-9 before relay-10.
func compareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	return cmp.Or(cmp.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
