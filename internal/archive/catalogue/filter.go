package catalogue

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/base/codec"
)

// MaxWanted bounds Filter.Wanted.
const MaxWanted = 1024

// Filter picks items. Every part that is set must match. Names match in any
// Unicode normal form.
type Filter struct {
	// Wanted are paths, folders or SHA-256 sums in hex, of which one must match.
	Wanted    []string `cbor:",omitempty"`
	Telescope string   `cbor:",omitempty"` // in any case
	Name      string   `cbor:",omitempty"` // a part of the name, the start of the path, or a glob; in any case
	From, To  int64    `cbor:",omitempty"` // Unix nanoseconds, both included
	NoStream  bool     `cbor:",omitempty"`
	// Records also picks every record, whatever the rest of the filter says.
	Records bool `cbor:",omitempty"`
}

// MarshalCBOR escapes names that are not UTF-8, which CBOR's text cannot hold.
func (f Filter) MarshalCBOR() ([]byte, error) {
	type plain Filter
	f.Telescope, f.Name, f.Wanted = EscapeName(f.Telescope), EscapeName(f.Name), slices.Clone(f.Wanted)
	for i, want := range f.Wanted {
		f.Wanted[i] = EscapeName(want)
	}
	return codec.Encode(plain(f)), nil
}

// Matcher is a Filter made ready for many items.
type Matcher struct {
	filter     Filter
	paths      map[string]bool
	hashes     map[[sha256.Size]byte]bool
	ranges     func() []keyRange // keyRanges, worked out once
	hashStarts map[hashStart]bool
	isGlob     bool   // the filter's Name
	globEnd    string // the plain text that it ends in, which rules most names out ten times faster
}

// Matcher fails on a filter that is too large.
func (f Filter) Matcher() (*Matcher, error) {
	if len(f.Wanted) > MaxWanted || len(f.Name) > maxNameBytes {
		return nil, errors.New("name at most 1,024 items at once, or ask by folder or pattern")
	}
	f.Name, f.Telescope = FoldName(f.Name), FoldName(f.Telescope)
	m := &Matcher{filter: f, paths: map[string]bool{}, hashes: map[[sha256.Size]byte]bool{}, hashStarts: map[hashStart]bool{}, isGlob: strings.ContainsAny(f.Name, `*?[\`)}
	m.ranges = sync.OnceValue(m.keyRanges)
	m.globEnd = f.Name[strings.LastIndexAny(f.Name, `*?]\`)+1:]
	for _, want := range f.Wanted {
		if sum, err := hex.DecodeString(strings.TrimSpace(want)); err == nil && len(sum) == sha256.Size {
			m.hashes[[sha256.Size]byte(sum)], m.hashStarts[startOf([sha256.Size]byte(sum))] = true, true
		}
		m.paths[path.Clean(NormalName(want))] = true
	}
	return m, nil
}

// Pick returns the entry's items that match.
func (m *Matcher) Pick(e *Entry) []Item {
	if e.IsRecord() && m.filter.Records {
		return e.Items()
	} else if e.IsRecord() {
		return nil
	}
	return slices.DeleteFunc(e.Items(), func(it Item) bool { return !m.Matches(it) })
}

// Matches reports whether the filter picks an item.
func (m *Matcher) Matches(it Item) bool {
	telescope := it.Entry.Telescope
	return m.spans(it.Time) && m.hasTelescope(telescope) && (m.hashes[it.Hash] || m.wantsPath(telescope, it.Name)) && m.names(telescope, it.Name)
}

func (m *Matcher) spans(time int64) bool {
	return (m.filter.From == 0 || time >= m.filter.From) && (m.filter.To == 0 || time <= m.filter.To)
}

func (m *Matcher) hasTelescope(name string) bool {
	return !(m.filter.NoStream && name == Stream) && (m.filter.Telescope == "" || m.filter.Telescope == FoldName(name))
}

// WantsByHash reports whether the filter names the item's SHA-256.
func (m *Matcher) WantsByHash(it Item) bool { return m.hashes[it.Hash] }

func (m *Matcher) wantsPath(telescope, name string) bool {
	if len(m.paths) == len(m.hashes) { // a telescope could be named like a hash
		return len(m.paths) == 0 || len(telescope) == 2*sha256.Size && m.paths[telescope]
	}
	for full := NormalName(telescope + "/" + name); full != ""; full = full[:max(strings.LastIndexByte(full, '/'), 0)] {
		if m.paths[full] {
			return true
		}
	}
	return false
}

// names matches the filter's Name. It tries plain text before a glob, because real file names contain
// brackets. Text with a slash may also begin with the telescope, as an item's path does.
func (m *Matcher) names(telescope, name string) bool {
	text := m.filter.Name
	if text == "" {
		return true
	}
	if name = FoldName(name); strings.Contains(name, text) {
		return true
	}
	if !strings.Contains(text, "/") {
		return m.isGlob && strings.HasSuffix(name, m.globEnd) && matchesGlob(text, name[strings.LastIndexByte(name, '/')+1:])
	}
	fromTop, full := strings.TrimPrefix(text, "/"), FoldName(telescope)+"/"+name
	return strings.HasPrefix(full, fromTop) || m.isGlob && (matchesGlob(text, name) || matchesGlob(fromTop, full))
}

func matchesGlob(pattern, name string) bool {
	matched, _ := MatchGlob(pattern, name) // a malformed pattern matches nothing
	return matched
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

// Settled reports whether a search can stop, because the filter names single items and all have been
// found. A folder is never settled. A file asked for by name may have a newer version, so it counts as
// found only if names is true.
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

// ParseFilter reads a filter as a person types it, on the command line or on a page.
func ParseFilter(telescope, name, from, to string) (Filter, error) {
	filter := Filter{Telescope: strings.TrimSpace(telescope), Name: strings.TrimSpace(name)}
	var badFrom, badTo error
	filter.From, badFrom = parseTime(from)
	filter.To, badTo = parseEnd(to)
	if filter.To != 0 && filter.From > filter.To {
		return filter, fmt.Errorf("the span ends at %q, which is before its start at %q", to, from)
	}
	return filter, cmp.Or(badFrom, badTo)
}

// parseTime reads RFC 3339, or a date with an optional time of day in UTC.
// It gives Unix nanoseconds, and zero for no text.
func parseTime(text string) (int64, error) {
	first, _, err := parsePeriod(text)
	return first, err
}

// parseEnd is parseTime for the end of a span, which includes all of the day,
// minute or second that the text names.
func parseEnd(text string) (int64, error) {
	_, last, err := parsePeriod(text)
	return last, err
}

// timeLayouts are the ways to write a time, each with the length of the period that it names.
var timeLayouts = []struct {
	layout string
	length time.Duration
}{
	{time.RFC3339, time.Second}, {"2006-01-02T15:04:05", time.Second},
	{"2006-01-02T15:04Z07:00", time.Minute}, {"2006-01-02T15:04", time.Minute},
	{time.DateOnly, 24 * time.Hour},
}

// parsePeriod gives the first and last nanosecond of the period that the text
// names. A time with a fraction of a second names one instant.
func parsePeriod(text string) (first, last int64, err error) {
	joined := strings.Join(strings.Fields(strings.TrimSuffix(strings.ToUpper(strings.TrimSpace(text)), "UTC")), "T")
	if strings.TrimSpace(text) == "" {
		return 0, 0, nil
	}
	for _, form := range timeLayouts {
		if t, err := time.Parse(form.layout, joined); err == nil {
			if strings.ContainsAny(joined, ".,") {
				return Nanos(t), Nanos(t), nil
			}
			return Nanos(t), Nanos(t.Add(form.length - 1)), nil
		}
	}
	return 0, 0, fmt.Errorf("%q is not a time like 2027-08-02, 2027-08-02T10:05 (UTC) or 2027-08-02T12:05:00+02:00", text)
}

// Nanos returns Unix nanoseconds, clamped to the range of an int64.
func Nanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }
