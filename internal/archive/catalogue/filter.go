package catalogue

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/seal"
)

// MaxWanted bounds Filter.Wanted.
const MaxWanted = 1024

// Filter picks items. Every part that is set must match. Names match in any
// Unicode normal form.
type Filter struct {
	// Wanted are paths, folders or SHA-256 sums in hex, of which one must match.
	Wanted    []string `cbor:",omitempty"`
	Telescope string   `cbor:",omitempty"` // in any case
	Name      string   `cbor:",omitempty"` // a part of the name, or a glob; in any case
	From, To  int64    `cbor:",omitempty"` // Unix nanoseconds, both included
	NoStream  bool     `cbor:",omitempty"`
}

// MarshalCBOR escapes names that are not UTF-8, which CBOR's text cannot hold.
func (f Filter) MarshalCBOR() ([]byte, error) {
	type plain Filter
	f.Telescope, f.Name, f.Wanted = EscapeName(f.Telescope), EscapeName(f.Name), slices.Clone(f.Wanted)
	for i, want := range f.Wanted {
		f.Wanted[i] = EscapeName(want)
	}
	return seal.Encode(plain(f)), nil
}

// Matcher is a Filter made ready for many items.
type Matcher struct {
	filter Filter
	paths  map[string]bool
	hashes map[[sha256.Size]byte]bool
}

// Matcher fails on a filter that is too large.
func (f Filter) Matcher() (*Matcher, error) {
	if len(f.Wanted) > MaxWanted || len(f.Name) > maxNameBytes {
		return nil, errors.New("name at most 1,024 items at once, or ask by folder or pattern")
	}
	f.Name, f.Telescope = FoldName(f.Name), FoldName(f.Telescope)
	m := &Matcher{filter: f, paths: map[string]bool{}, hashes: map[[sha256.Size]byte]bool{}}
	for _, want := range f.Wanted {
		if sum, err := hex.DecodeString(strings.TrimSpace(want)); err == nil && len(sum) == sha256.Size {
			m.hashes[[sha256.Size]byte(sum)] = true
		}
		m.paths[path.Clean(NormalName(want))] = true
	}
	return m, nil
}

// Pick returns the entry's items that match.
func (m *Matcher) Pick(e *Entry) []Item {
	if _, revocation := e.revokes(); revocation {
		return nil
	}
	return slices.DeleteFunc(e.Items(), func(it Item) bool { return !m.Matches(it) })
}

// Matches reports whether the filter picks an item.
func (m *Matcher) Matches(it Item) bool {
	f, telescope := &m.filter, it.Entry.Telescope
	return !(f.NoStream && telescope == Stream) && (f.Telescope == "" || f.Telescope == FoldName(telescope)) &&
		(f.From == 0 || it.Time >= f.From) && (f.To == 0 || it.Time <= f.To) && m.wants(it) && m.names(it.Name)
}

func (m *Matcher) wants(it Item) bool {
	if len(m.paths) == 0 || m.hashes[it.Hash] {
		return true
	}
	for name := NormalName(it.Path()); name != "."; name = path.Dir(name) {
		if m.paths[name] {
			return true
		}
	}
	return false
}

// names tries the text as it stands first, since real names hold brackets.
func (m *Matcher) names(name string) bool {
	if m.filter.Name == "" {
		return true
	}
	name = FoldName(name)
	if strings.Contains(name, m.filter.Name) {
		return true
	}
	whole, _ := path.Match(m.filter.Name, name)
	base, _ := path.Match(m.filter.Name, path.Base(name))
	return whole || base
}

// Unmatched returns what the filter names and none of the items is.
func (f Filter) Unmatched(items []Item) []string {
	if len(f.Wanted) == 0 {
		return nil
	}
	found := map[string]bool{}
	for _, it := range items {
		found[hex.EncodeToString(it.Hash[:])] = true
		for name := NormalName(it.Path()); name != "."; name = path.Dir(name) {
			found[name] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(f.Wanted), func(want string) bool { return isIn(found, want) })
}

// Settled reports whether no further entry can add to what the filter asks
// for: it names single items, and all are here. A folder is never settled. A
// file's name may have a newer version, so it counts only with names set.
func (f Filter) Settled(items []Item, names bool) bool {
	found := map[string]bool{}
	for _, it := range items {
		found[hex.EncodeToString(it.Hash[:])] = true
		if names || it.Entry.Telescope == Stream {
			found[NormalName(it.Path())] = true
		}
	}
	return len(f.Wanted) > 0 && !slices.ContainsFunc(f.Wanted, func(want string) bool { return !isIn(found, want) })
}

func isIn(found map[string]bool, want string) bool {
	return found[path.Clean(NormalName(want))] || len(want) >= 2*sha256.Size && found[strings.ToLower(strings.TrimSpace(want))]
}

// ParseTime reads RFC 3339, or a date with an optional time of day in UTC.
// It gives Unix nanoseconds, and zero for no text.
func ParseTime(text string) (int64, error) {
	joined := strings.ToUpper(strings.Join(strings.Fields(text), "T"))
	if joined == "" {
		return 0, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.Parse(layout, joined); err == nil {
			return Nanos(t), nil
		}
	}
	return 0, fmt.Errorf("%q is not a time like 2027-08-02, 2027-08-02T10:05 (UTC) or 2027-08-02T12:05:00+02:00", text)
}

// ParseEnd is ParseTime for the end of a span, where a date alone means all of that day.
func ParseEnd(text string) (int64, error) {
	if day, err := time.Parse(time.DateOnly, strings.TrimSpace(text)); err == nil {
		return Nanos(day.AddDate(0, 0, 1).Add(-1)), nil
	}
	return ParseTime(text)
}

// Nanos is Unix nanoseconds, held to the years that they can express.
func Nanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }
