package catalogue

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// Stream is the reserved telescope name under which the broadcast's own chunks are listed.
	Stream = "stream"

	maxTelescopeBytes = 64
	maxNameBytes      = 1024
)

// CheckTelescope accepts a name that is one folder name on every system.
func CheckTelescope(name string) error {
	odd := func(r rune) bool { return unicode.IsControl(r) || strings.ContainsRune(`/\:*?"<>|`, r) }
	switch {
	case strings.EqualFold(name, Stream):
		return fmt.Errorf("the name %q is taken by the broadcast itself", Stream)
	case len(name) > maxTelescopeBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, odd) || name == "" || strings.Trim(name, ". ") != name:
		return fmt.Errorf(`a telescope's name has 1 to %d bytes, none of /\:*?"<>|, and no dot or space at either end: %q will not do`, maxTelescopeBytes, name)
	}
	return nil
}

// CheckName accepts a relative path in UTF-8 that stays below its folder.
func CheckName(name string) error {
	if len(name) > maxNameBytes || name == "." || !fs.ValidPath(name) || strings.ContainsRune(name, 0) {
		return fmt.Errorf("%q is not a relative path of at most %d bytes of UTF-8", name, maxNameBytes)
	}
	return nil
}

// ChunkName names a chunk. The run tells apart two origins that share a key.
func ChunkName(run, seq uint64) string { return fmt.Sprintf("%d-%016x", seq, run) }

// Item is one file of an entry.
type Item struct {
	*File
	Entry  *Entry
	Offset int64 // in the entry's shelves, end to end
}

// Items lists an entry's files.
func (e *Entry) Items() []Item {
	items := make([]Item, len(e.Files))
	var offset int64
	for i := range e.Files {
		items[i] = Item{File: &e.Files[i], Entry: e, Offset: offset}
		offset += e.Files[i].Size
	}
	return items
}

// Path is the item's name in commands and events.
func (it Item) Path() string { return it.Entry.Telescope + "/" + it.Name }

// Listing is an item in JSON.
type Listing struct {
	Item      string    `json:"item"`
	Telescope string    `json:"telescope"`
	Name      string    `json:"name"`
	Size      int64     `json:"size"`
	Time      time.Time `json:"time"`
	SHA256    string    `json:"sha256"`
	Seq       *uint64   `json:"seq,omitempty"`
}

// Listing describes the item.
func (it Item) Listing() Listing {
	l := Listing{it.Path(), it.Entry.Telescope, it.Name, it.Size, time.Unix(0, it.Time).UTC(), hex.EncodeToString(it.Hash[:]), nil}
	if it.Entry.Telescope == Stream {
		l.Seq = &it.Seq
	}
	return l
}

// NewestFirst compares two versions of one name. The one that was added last is
// the newest. Entries of version 1 do not say when that was, so they are older
// than all others, and the file's time decides among them.
func NewestFirst(a, b Item) int {
	return cmp.Or(cmp.Compare(b.Entry.Added, a.Entry.Added), cmp.Compare(b.Time, a.Time), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Order sorts by telescope, chunks by number and files by name, with the
// newest version of a name first. Of repeats of one name and content it keeps the newest.
func Order(items []Item) []Item {
	byName := func(a, b Item) int {
		return cmp.Or(strings.Compare(a.Entry.Telescope, b.Entry.Telescope), cmp.Compare(a.Seq, b.Seq), strings.Compare(a.Name, b.Name))
	}
	slices.SortFunc(items, func(a, b Item) int {
		if order := byName(a, b); order != 0 {
			return order
		}
		return NewestFirst(a, b)
	})
	kept, versions := items[:0], 0
	for _, it := range items {
		if len(kept) == 0 || byName(kept[len(kept)-1], it) != 0 {
			versions = 0
		}
		if !slices.ContainsFunc(kept[len(kept)-versions:], func(other Item) bool { return other.Hash == it.Hash }) {
			kept, versions = append(kept, it), versions+1
		}
	}
	return kept
}
