package catalogue

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// keyTag is the start of a keeper's key, and is never zero. A keeper that shares one only keeps a spare copy.
type keyTag uint32

func tagOf(key identity.Key) keyTag { return keyTag(max(1, binary.BigEndian.Uint32(key[:]))) }

// Acknowledgers are the keepers that any entry names as the first holders of a shelf.
// The archive's promise is made for their copies.
type Acknowledgers []keyTag

// Include reports whether the keeper is one of them.
func (a Acknowledgers) Include(key identity.Key) bool { return slices.Contains(a, tagOf(key)) }

// With adds a keeper.
func (a Acknowledgers) With(key identity.Key) Acknowledgers { return append(a, tagOf(key)) }

// Acknowledgers reads nothing from the disk.
func (c *Catalogue) Acknowledgers(id store.ShortID) Acknowledgers {
	c.mu.Lock()
	defer c.mu.Unlock()
	named := c.shelves[id].named
	return slices.Concat(named[:], c.earlier[id])
}

func pathsChecksum(e *Entry) uint32 {
	sum := crc32.Checksum([]byte(e.Telescope), castagnoli)
	for _, f := range e.Files {
		sum = crc32.Update(sum, castagnoli, []byte("//"+f.Name))
	}
	return sum
}

// Repeats reports whether e's shelves are all listed with the same files already, so that e would add nothing to the Totals.
func (c *Catalogue) Repeats(e *Entry) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.repeats(e, pathsChecksum(e))
}

func (c *Catalogue) repeats(e *Entry, files uint32) bool {
	return !slices.ContainsFunc(e.Shelves, func(sh Shelf) bool { return !c.hasListing(listing{sh.ID.Short(), files}) })
}

// listing is a shelf, and the checksum of the paths of an entry that lists it. One shelf can have several:
// two origins that cut one stream sign the same bytes under two names.
type listing struct {
	shelf store.ShortID
	files uint32
}

func (c *Catalogue) hasListing(l listing) bool {
	latest, known := c.shelves[l.shelf]
	return known && latest.files == l.files || c.relisted[l]
}

// ListsChunk reports whether some entry has a shelf as the chunk of that name.
func (c *Catalogue) ListsChunk(id store.ID, name string) bool {
	_, e := c.Find(id)
	return e != nil && c.Repeats(&Entry{Telescope: Stream, Files: []File{{Name: name}}, Shelves: []Shelf{{ID: id}}})
}

// indexShelves makes e the latest entry of its shelves. It reports whether they all had the same files before.
func (c *Catalogue) indexShelves(at Position, e *Entry) (repeat bool) {
	files := pathsChecksum(e)
	repeat = c.repeats(e, files)
	for _, sh := range e.Shelves {
		id, now := sh.ID.Short(), listed{run: at.Run, index: at.Index, files: files, stream: e.Telescope == Stream}
		for i, h := range sh.Holders[:min(len(sh.Holders), MaxHolders)] {
			now.named[i] = tagOf(h.Key)
		}
		for _, tag := range c.shelves[id].named {
			if tag != 0 && !slices.Contains(now.named[:], tag) && !slices.Contains(c.earlier[id], tag) {
				c.earlier[id] = append(c.earlier[id], tag)
			}
		}
		if before, known := c.shelves[id]; known && before.files != files {
			c.relisted[listing{id, before.files}] = true
		}
		c.shelves[id] = now
	}
	return repeat
}
