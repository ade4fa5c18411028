package catalogue

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// Totals count what a catalogue lists. An entry that repeats an earlier one for the same shelves adds nothing.
type Totals struct {
	Items, Bytes int64
	Chunks       int64 // the items that are seconds of the stream
	ChunkBytes   int64
	SavedBytes   int64 // by packing, which Bytes does not include
	DiskBytes    int64 // of the catalogue itself
	Logs         int   // its files
}

// Catalogue is the logs on one disk. Entries stay on disk: memory holds only
// where each one and each shelf is, about 70 bytes a shelf, and an index of about 30 bytes a file.
type Catalogue struct {
	fs     disk.FS
	origin identity.Key
	room   func() int64
	partly bool // a log that cannot be read is passed over

	write sync.Mutex // held across a whole change, syncs included
	// found is each log's size when it was loaded, damage included. write guards it.
	found map[uint64]int64
	mu    sync.Mutex // guards what follows; never held across I/O
	// ends holds for each run where every entry begins, and where the last ends.
	ends    map[uint64][]int64
	shelves map[store.ShortID]listed
	// earlier has, for a shelf that several entries list, the holders that only the earlier ones name.
	earlier map[store.ShortID]Acknowledgers
	// relisted has the listings of those earlier entries, where their paths differ from the latest one's.
	relisted map[listing]bool
	totals   Totals
	records  Records
	names    index
	offSize  withdrawnSize
	revoked  map[string]bool  // telescopes, by FoldName
	closing  bool             // see HasClosing
	unread   map[uint64]error // the logs that were passed over
	had      Heads            // the greatest length that each log has had
}

type listed struct {
	run    uint64
	index  uint32
	files  uint32 // a checksum of the entry's paths
	named  [MaxHolders]keyTag
	stream bool
}

// Open reads the logs in fsys up to the first damage in each; peers supply
// the rest again. A log that cannot be read, or is of another version, is an
// error and stays as it is. room gives the bytes by which the catalogue may still grow.
func Open(fsys disk.FS, origin identity.Key, room func() int64) (*Catalogue, error) {
	c := &Catalogue{fs: fsys, origin: origin, room: room, had: Heads{}, revoked: map[string]bool{}}
	return c, c.load()
}

// OpenPartly is Open for a keeper, which must serve its shelves whatever else its disk has lost. It passes over a log that
// gives a read error. That log is never changed, counts as lost entries, and is tried again by Check.
func OpenPartly(fsys disk.FS, origin identity.Key, room func() int64) (*Catalogue, error) {
	c := &Catalogue{fs: fsys, origin: origin, room: room, had: Heads{}, revoked: map[string]bool{}, partly: true}
	return c, c.load()
}

func (c *Catalogue) load() error {
	c.write.Lock()
	defer c.write.Unlock()
	names, err := disk.OpenFolder(c.fs, logDir)
	if err != nil {
		return err
	}
	fresh := &Catalogue{ends: map[uint64][]int64{}, shelves: map[store.ShortID]listed{}, earlier: map[store.ShortID]Acknowledgers{}, relisted: map[listing]bool{}, revoked: map[string]bool{}}
	found, unread := map[uint64]int64{}, map[uint64]error{}
	for _, run := range logsAmong(names) {
		if found[run], err = c.loadLog(run, fresh); err == nil {
			continue
		}
		unread[run] = fmt.Errorf("%s: %w", logName(run), err)
		if !c.partly || errors.Is(err, disk.ErrVersion) || disk.Exhausted(err) {
			return unread[run]
		}
	}
	c.found = found
	c.mu.Lock()
	defer c.mu.Unlock()
	for run, ends := range c.ends {
		c.had[run] = max(c.had[run], uint32(len(ends)-1))
	}
	maps.Copy(c.revoked, fresh.revoked)    // a revocation stays in force even if damage has cost its entry
	c.closing = c.closing || fresh.closing // and so does the closing
	c.ends, c.shelves, c.earlier, c.totals = fresh.ends, fresh.shelves, fresh.earlier, fresh.totals
	c.records, c.names, c.relisted = fresh.records, fresh.names, fresh.relisted
	c.unread = unread
	return nil
}

// loadLog indexes a log in fresh, up to its first damage, and returns its file's size.
func (c *Catalogue) loadLog(run uint64, fresh *Catalogue) (size int64, err error) {
	if size, err = syncLog(c.fs, run); err != nil {
		return 0, err
	}
	return size, decodeAll(func(emit func(Signed) bool) error {
		if err := readLog(c.fs, Position{Run: run}, int64(len(logMagic)), size, emit); err != errTorn {
			return err
		}
		return nil
	}, func(s Signed, e *Entry) bool {
		// The first signature shows that the whole log is this broadcast's.
		if s.Position().Index == 0 {
			if _, err := s.Open(c.origin); err != nil {
				return false
			}
		}
		fresh.index(s, e)
		return true
	})
}

// Unreadable counts the logs that were passed over.
func (c *Catalogue) Unreadable() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unread)
}

func (c *Catalogue) index(s Signed, e *Entry) {
	at := s.Position()
	c.ends[at.Run] = append(c.offsets(at.Run), c.offsets(at.Run)[at.Index]+frameBytes+int64(len(s)))
	c.totals.DiskBytes += frameBytes + int64(len(s))
	c.totals.Logs = len(c.ends)
	c.names.add(at, e)
	if telescope, ok := e.revokes(); ok {
		c.revoked[FoldName(telescope)] = true
	}
	if e.IsRecord() {
		c.closing = c.closing || e.Files[0].Name == closingName
		c.records.Note(e)
		return
	}
	if repeat := c.indexShelves(at, e); repeat {
		return
	}
	for _, sh := range e.Shelves {
		c.totals.Bytes += sh.Size
		if e.Telescope == Stream {
			c.totals.ChunkBytes += sh.Size
		}
	}
	c.totals.Items += int64(len(e.Files))
	c.totals.SavedBytes += e.SavedBytes()
	if e.Telescope == Stream {
		c.totals.Chunks += int64(len(e.Files))
	}
}

func (c *Catalogue) offsets(run uint64) []int64 {
	if ends := c.ends[run]; ends != nil {
		return ends
	}
	return []int64{int64(len(logMagic))}
}

// Heads returns how many entries of each log are synced to this disk.
func (c *Catalogue) Heads() Heads {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heads()
}

func (c *Catalogue) heads() Heads {
	heads := Heads{}
	for run, ends := range c.ends {
		heads[run] = uint32(len(ends) - 1)
	}
	return heads
}

// LostEntries reports whether damage has cost entries that no peer has supplied again.
func (c *Catalogue) LostEntries() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for run, count := range c.had {
		if int(count) >= len(c.offsets(run)) {
			return true
		}
	}
	return len(c.unread) > 0
}

// Totals sums the catalogue.
func (c *Catalogue) Totals() Totals {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.totals
}

// Lists reports whether some entry has the shelf, and whether it is a chunk.
func (c *Catalogue) Lists(id store.ShortID) (known, stream bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, known := c.shelves[id]
	return known, l.stream
}

// Shelves lists every shelf, in no order.
func (c *Catalogue) Shelves() []store.ShortID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.shelves))
}

// Append verifies and durably stores those entries that continue a log, and
// returns them. It passes over any that it has, or that would leave a hole.
func (c *Catalogue) Append(entries []Signed) (added []*Entry, err error) {
	return c.AppendNoting(entries, nil)
}

// AppendNoting is Append, but first calls note, if set, for each new entry: once it is durable, and before any reader
// can see it. note must not write to the catalogue.
func (c *Catalogue) AppendNoting(entries []Signed, note func(*Entry)) (added []*Entry, err error) {
	c.write.Lock()
	defer c.write.Unlock()
	for len(entries) > 0 && err == nil {
		run := entries[0].Position().Run
		n := slices.IndexFunc(entries, func(s Signed) bool { return s.Position().Run != run })
		if n < 0 {
			n = len(entries)
		}
		var more []*Entry
		more, err = c.appendRun(run, entries[:n], note)
		added, entries = append(added, more...), entries[n:]
		for err == nil && len(more) > 0 {
			more = c.recoverRun(run, note)
			added = append(added, more...)
		}
	}
	return added, err
}

// recoverRun reloads a batch of the intact entries that follow a damaged one, now that it has been
// rewritten. They may be the only copies.
func (c *Catalogue) recoverRun(run uint64, note func(*Entry)) []*Entry {
	c.mu.Lock()
	ends := c.offsets(run)
	c.mu.Unlock()
	var behind []Signed
	if end := ends[len(ends)-1]; end < c.found[run] {
		// What cannot be read now stays in the file, for the next write or start.
		_ = readLog(c.fs, Position{run, uint32(len(ends) - 1)}, end, c.found[run], func(s Signed) bool {
			behind, end = append(behind, s), end+int64(len(s))
			return end-ends[len(ends)-1] < batchBytes
		})
	}
	added, _ := c.appendRun(run, behind, note)
	return added
}

func (c *Catalogue) appendRun(run uint64, entries []Signed, note func(*Entry)) (added []*Entry, err error) {
	c.mu.Lock()
	ends, runs, unread := c.offsets(run), len(c.ends), c.unread[run]
	c.mu.Unlock()
	var frames []byte
	var taken []Signed
	for _, s := range entries {
		if int(s.Position().Index) != len(ends)-1+len(taken) {
			continue
		}
		e, err := s.Open(c.origin)
		if err != nil {
			return nil, err
		}
		frames, taken, added = appendFrame(frames, s), append(taken, s), append(added, e)
	}
	if len(taken) == 0 {
		return nil, nil
	}
	if unread != nil {
		return nil, store.WriteError(unread)
	}
	if int64(len(frames)+len(logMagic)) > c.room() || len(ends) == 1 && runs >= MaxRuns {
		return nil, fmt.Errorf("%w for the catalogue", store.ErrFull)
	}
	if err := writeLog(c.fs, run, ends[len(ends)-1], c.found[run], frames); err != nil {
		return nil, store.WriteError(err)
	}
	if note != nil {
		for _, e := range added {
			note(e)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, s := range taken {
		c.index(s, added[i])
	}
	return added, nil
}

// Read gives use, in order, the entries of a run from that position on, until
// it returns false. On finding damage it fails, and counts only the entries before that.
func (c *Catalogue) Read(from Position, use func(Signed) bool) error {
	return c.readUpTo(from, math.MaxInt32, use)
}

// readUpTo is Read for at most count entries, and reads nothing beyond them.
func (c *Catalogue) readUpTo(from Position, count int, use func(Signed) bool) error {
	c.mu.Lock()
	ends := c.offsets(from.Run)
	c.mu.Unlock()
	if int(from.Index) >= len(ends)-1 {
		return nil
	}
	err := readLog(c.fs, from, ends[from.Index], ends[int(from.Index)+min(count, len(ends)-1-int(from.Index))], use)
	if errors.Is(err, errTorn) || errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, c.load())
	}
	return err
}

// Since calls Read on every log, starting at the given heads.
func (c *Catalogue) Since(from Heads, use func(Signed) bool) error {
	more := true
	for _, run := range slices.Sorted(maps.Keys(c.Heads())) {
		if err := c.Read(Position{run, from[run]}, func(s Signed) bool { more = use(s); return more }); err != nil || !more {
			return err
		}
	}
	return nil
}

// Check reads the whole catalogue, and so finds whatever is damaged.
func (c *Catalogue) Check() error {
	if c.Unreadable() > 0 {
		return c.load()
	}
	return c.Since(nil, func(Signed) bool { return true })
}

// Find returns the latest entry that lists a shelf, or nil.
func (c *Catalogue) Find(id store.ID) (Signed, *Entry) {
	signed, entry := c.FindShort(id.Short())
	if entry == nil || !slices.ContainsFunc(entry.Shelves, func(s Shelf) bool { return s.ID == id }) {
		return nil, nil
	}
	return signed, entry
}

// FindShort is Find for a shelf that is known only by the start of its name.
func (c *Catalogue) FindShort(id store.ShortID) (signed Signed, entry *Entry) {
	c.mu.Lock()
	l, known := c.shelves[id]
	c.mu.Unlock()
	if !known {
		return nil, nil
	}
	return c.At(Position{l.run, l.index})
}

// At reads one entry from the disk. It returns nil if that is not there, or cannot be read.
func (c *Catalogue) At(at Position) (signed Signed, entry *Entry) {
	if c.readUpTo(at, 1, func(s Signed) bool { signed = s; return false }) != nil || signed == nil {
		return nil, nil
	}
	entry, err := signed.decode()
	if err != nil {
		return nil, nil
	}
	return signed, entry
}
