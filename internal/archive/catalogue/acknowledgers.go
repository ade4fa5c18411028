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

// indexShelves makes e the latest entry of its shelves. It reports whether they all had the same files before.
func (c *Catalogue) indexShelves(at Position, e *Entry) (repeat bool) {
	files := crc32.Checksum([]byte(e.Telescope), castagnoli)
	for _, f := range e.Files {
		files = crc32.Update(files, castagnoli, []byte("//"+f.Name))
	}
	repeat = true
	for _, sh := range e.Shelves {
		id, now := sh.ID.Short(), listed{run: at.Run, index: at.Index, files: files, stream: e.Telescope == Stream}
		for i, h := range sh.Holders[:min(len(sh.Holders), MaxHolders)] {
			now.named[i] = tagOf(h.Key)
		}
		before, known := c.shelves[id]
		for _, tag := range before.named {
			if tag != 0 && !slices.Contains(now.named[:], tag) && !slices.Contains(c.earlier[id], tag) {
				c.earlier[id] = append(c.earlier[id], tag)
			}
		}
		c.shelves[id], repeat = now, repeat && known && before.files == files
	}
	return repeat
}
