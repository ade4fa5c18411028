package recap

import (
	"cmp"
	"slices"
	"sync"
)

// maxRecords bounds the memory, at about 100 MB. It holds over two weeks on air, or 200 days off air. Beyond that, the oldest are left out.
const maxRecords = 300_000

// A Book is the records that one origin has. It is safe for concurrent use, and never waits for the disk.
type Book struct {
	mu    sync.Mutex
	pages []*page // in the order of their arrival
	byID  map[ID]*page
	// read says that the file's records are in the book, and fileErr why it was last not read or written.
	read    bool
	fileErr error
	// shortened says that the oldest records have been left out.
	shortened bool
}

type page struct {
	Record
	stored bool // on this origin's disk
	shared bool // the other origin's present process has it
}

// NewBook returns an empty one.
func NewBook() *Book { return &Book{byID: map[ID]*page{}} }

// add takes a record, or notes where else one that the book has is too.
func (b *Book) add(p page) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if had := b.byID[p.ID]; had != nil {
		had.stored, had.shared = had.stored || p.stored, had.shared || p.shared
		return
	}
	b.pages, b.byID[p.ID] = append(b.pages, &p), &p
	if len(b.pages) > maxRecords {
		b.dropOldest(maxRecords / 10)
	}
}

func (b *Book) dropOldest(count int) {
	slices.SortFunc(b.pages, func(p, q *page) int { return cmp.Compare(p.At, q.At) })
	for _, p := range b.pages[:count] {
		delete(b.byID, p.ID)
	}
	b.pages, b.shortened = slices.Delete(b.pages, 0, count), true
}

// newest returns at most so many of the records whose pages are wanted, the last to arrive first.
func (b *Book) newest(most int, wanted func(*page) bool) (records []Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := len(b.pages) - 1; i >= 0 && len(records) < most; i-- {
		if wanted(b.pages[i]) {
			records = append(records, b.pages[i].Record)
		}
	}
	return records
}

// mark changes the pages of some records.
func (b *Book) mark(ids []ID, change func(*page)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, id := range ids {
		if p := b.byID[id]; p != nil {
			change(p)
		}
	}
}

func idsOf(records []Record) (ids []ID) {
	for _, r := range records {
		ids = append(ids, r.ID)
	}
	return ids
}
