package catalogue

import (
	"errors"

	"umbra/internal/archive/store"
)

// Part is what one shelf has of one file. It is packed, as package pack describes, if it takes fewer bytes there than in the file.
type Part struct {
	At, Size int64 // in the file
	// StoredAt is in the entry's shelves, end to end. So is ShelfAt, where the part's own shelf begins.
	StoredAt, Stored int64
	Shelf            Shelf
	ShelfAt          int64
}

// Packed reports whether the stored bytes differ from the file's.
func (p Part) Packed() bool { return p.Stored != p.Size }

// Stored is how many bytes the item takes on its shelves.
func (it Item) Stored() int64 { return it.Size - it.Saved }

// Parts lists the item's parts in order.
func (it Item) Parts() (parts []Part) {
	e := it.Entry
	if len(e.Shelves) == 1 {
		return []Part{{Size: it.Size, StoredAt: it.Offset, Stored: it.Stored(), Shelf: e.Shelves[0]}}
	}
	var at, storedAt int64
	for i, s := range e.Shelves {
		p := Part{at, s.Size + e.savedOfPart(i), storedAt, s.Size, s, storedAt}
		parts, at, storedAt = append(parts, p), at+p.Size, storedAt+p.Stored
	}
	return parts
}

func (e *Entry) savedOfPart(i int) int64 {
	if len(e.Saved) == 0 {
		return 0
	}
	return e.Saved[i]
}

func (e *Entry) savedOfFile(i int) int64 {
	if len(e.Files) == 1 {
		return e.SavedBytes()
	}
	return e.savedOfPart(i)
}

// SavedBytes is by how much the entry's shelves are smaller than its files.
func (e *Entry) SavedBytes() (sum int64) {
	for _, saved := range e.Saved {
		sum += saved
	}
	return sum
}

// validateSaved makes sure that no shelf unpacks to more than a shelf can hold, which bounds every reader's memory.
func (e *Entry) validateSaved() error {
	if len(e.Saved) == 0 {
		return nil
	}
	if len(e.Saved) != max(len(e.Shelves), len(e.Files)) || e.Telescope == Stream {
		return errors.New("an entry's savings are not those of its parts")
	}
	unpacked := make([]int64, len(e.Shelves))
	for i, saved := range e.Saved {
		shelf := min(i, len(e.Shelves)-1)
		if saved < 0 || saved > store.MaxBytes-e.Shelves[shelf].Size-unpacked[shelf] {
			return errors.New("a shelf would unpack to too many bytes")
		}
		unpacked[shelf] += saved
	}
	return nil
}
