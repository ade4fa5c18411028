package archived

// A record is an entry that holds decisions of the operator, as empty files of the stream. Package catalogue says which of them stand.

import (
	"encoding/base64"
	"strings"

	"umbra/internal/net/identity"
)

const (
	// MomentPrefix is followed by the moment's escaped name.
	MomentPrefix = "moment/"
	// SettingPrefix is followed by a key in base64 for URLs, and a slash. Then come ":" and the escaped value,
	// or as earlier releases wrote, "=" and the value in base64.
	SettingPrefix = "setting/"
	// TitleKey is that of the setting which holds the show's title.
	TitleKey = "title"
)

var unescape = strings.NewReplacer("%25", "%", "%2F", "/", "%2E", ".", "%00", "\x00")

// MomentIn reads the name of a file that records a moment.
func MomentIn(file string) (name string, ok bool) {
	name, ok = strings.CutPrefix(file, MomentPrefix)
	return unescape.Replace(name), ok
}

// SettingIn reads the name of a file that records a setting.
func SettingIn(file string) (key, value string, ok bool) {
	rest, isSetting := strings.CutPrefix(file, SettingPrefix)
	keyText, valueText, _ := strings.Cut(rest, "/")
	keyBytes, badKey := base64.RawURLEncoding.DecodeString(keyText)
	if escaped, found := strings.CutPrefix(valueText, ":"); found {
		return string(keyBytes), unescape.Replace(escaped), isSetting && badKey == nil
	}
	valueBytes, badValue := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(valueText, "="))
	return string(keyBytes), string(valueBytes), isSetting && badKey == nil && badValue == nil
}

// Heading is a decision that a replay shows: the title, or a moment.
type Heading struct {
	IsTitle bool
	Text    string
	Time    int64  // of a moment, in Unix nanoseconds; zero if the decision removes it
	Seq     uint64 // of two decisions about one thing, the higher stands
}

// HeadingIn reads the name of a file, and reports whether that records a heading.
func HeadingIn(file string) (Heading, bool) {
	if name, ok := MomentIn(file); ok {
		return Heading{Text: name}, true
	}
	key, title, ok := SettingIn(file)
	return Heading{IsTitle: true, Text: title}, ok && key == TitleKey
}

// OpenHeadings returns the headings in a CBOR array of entries, if the origin has signed all of those.
func OpenHeadings(origin identity.Key, entries []byte) (headings []Heading, err error) {
	all := items(entries)
	for range all.length() {
		r, files, err := openFiles(origin, all.text())
		if err != nil {
			return nil, err
		}
		for range files {
			rest := r
			f := rest.file()
			r.skip()
			if h, ok := HeadingIn(f.name); ok {
				h.Time, h.Seq = f.time, f.seq
				headings = append(headings, h)
			}
		}
	}
	return headings, nil
}
