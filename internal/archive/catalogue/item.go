package catalogue

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io/fs"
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
	Saved  int64 // by packing
	// OrderUnknown, which Order sets, marks each of several versions of a name that may be the newest.
	OrderUnknown bool
	Standing     Standing // set by MarkVersions
	// ReplacedAt, which a Page and DateReplaced set, dates a name that has had several versions.
	ReplacedAt int64
	// CaughtUp is chain.Place.CaughtUp.
	CaughtUp bool

	corrected int64 // by how much Time differs from the signed one
}

// Redated returns a chunk with another Time than its entry has. Its Place keeps the signed one.
func (it Item) Redated(time int64) Item {
	file := *it.File
	file.Time, it.corrected = time, it.corrected+time-it.Time
	it.File = &file
	return it
}

// Items lists an entry's files.
func (e *Entry) Items() []Item {
	items := make([]Item, len(e.Files))
	var offset int64
	for i := range e.Files {
		items[i] = Item{File: &e.Files[i], Entry: e, Offset: offset, Saved: e.savedOfFile(i)}
		offset += items[i].Stored()
	}
	return items
}

// Path is the item's name in commands and events.
func (it Item) Path() string { return it.Entry.Telescope + "/" + it.Name }

// FileDate is the date of a file that has the item's plain name. Mirroring tools go by it to tell which of two versions is the newer.
func (it Item) FileDate() int64 { return cmp.Or(it.ReplacedAt, it.Time) }

// IsChunk reports whether the item is a second of the show, and not a telescope's file.
func (it Item) IsChunk() bool { return it.Entry.Telescope == Stream }

// NotSeenLive reports whether the item is a chunk that no viewer can have played.
func (it Item) NotSeenLive() bool { return it.Facts.Unseen && !it.CaughtUp }

// Listing is an item in JSON.
type Listing struct {
	Item         string    `json:"item"`
	Telescope    string    `json:"telescope"`
	Name         string    `json:"name"`
	Size         int64     `json:"size"`
	Time         time.Time `json:"time"`
	SHA256       string    `json:"sha256"`
	Seq          *uint64   `json:"seq,omitempty"`
	Version      Standing  `json:"version,omitempty"`
	OrderUnknown bool      `json:"order_unknown,omitempty"`
	NotSeenLive  bool      `json:"not_seen_live,omitempty"`
}

// Listing describes the item.
func (it Item) Listing() Listing {
	l := Listing{it.Path(), it.Entry.Telescope, it.Name, it.Size, time.Unix(0, it.Time).UTC(), hex.EncodeToString(it.Hash[:]), nil, it.Standing, it.OrderUnknown, it.NotSeenLive()}
	if it.Entry.Telescope == Stream {
		l.Seq = &it.Seq
	}
	return l
}
