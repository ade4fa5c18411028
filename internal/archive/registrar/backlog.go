package registrar

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

// The file is backlogMagic, then a backlogState in CBOR.
const (
	backlogFile     = "other-origin"
	backlogMagic    = "UMBO\x00\x00\x00\x01" // and the format's version
	maxBacklogBytes = 16 << 20
)

// backlog is what the other origin has not archived. It outlasts this origin's restart and the loss of the other's
// disk, since nobody else would then know that those chunks are missing. The zero value is ready for concurrent use.
type backlog struct {
	mu      sync.Mutex
	state   backlogState
	version int             // counts the reports that have changed it
	scanned catalogue.Heads // no entry up to here has one of its chunks

	saving sync.Mutex
	saved  string // the file's content
}

type backlogState struct {
	_   struct{} `cbor:",toarray"`
	Run catalogue.RunID
	// Last is from the last report, less what has since been found archived.
	Last rpc.Unarchived
	// Gone is from the disks that the other origin has lost. The chunks that waited on them are lost, unless they were archived unheard.
	Gone rpc.Unarchived
}

// take replaces the last report, and says whether the other origin has lost its disk since that one.
func (b *backlog) take(report rpc.Report) (lostDisk bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, now := &b.state, report.Unarchived
	now.Lost, now.Dropped = now.Lost+report.Besides.Lost, now.Dropped+report.Besides.Dropped // only its disk has those counts too
	if lostDisk = s.Run != 0 && report.Run != s.Run && report.LostDisk; lostDisk {           // the disk may also be an old copy, which has some of them
		s.Gone.Waiting = slices.Concat(s.Gone.Waiting, without(s.Last.Waiting, now.Waiting))
		s.Gone.Lost += max(0, s.Last.Lost-now.Lost) + max(0, s.Last.Unnamed-now.Unnamed)
		s.Gone.Dropped += max(0, s.Last.Dropped-now.Dropped)
		b.scanned = nil
	}
	if len(now.Waiting) > 0 {
		b.scanned, s.Gone.Waiting = nil, without(s.Gone.Waiting, now.Waiting)
	}
	s.Run, s.Last, b.version = report.Run, now, b.version+1
	return lostDisk
}

// everHeard reports whether the other origin has reported to this disk.
func (b *backlog) everHeard() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.state.Run != 0
}

// giveUp counts the chunks that wait at the other origin as lost, until it reports them again.
func (b *backlog) giveUp() {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.state
	s.Gone.Waiting, s.Last.Lost = slices.Concat(s.Gone.Waiting, s.Last.Waiting), s.Last.Lost+s.Last.Unnamed
	s.Last.Waiting, s.Last.Unnamed, b.scanned, b.version = nil, 0, nil, b.version+1
}

// counts returns the chunks that wait at the other origin, what it has itself counted as missing, and what is missing with its lost disks.
func (b *backlog) counts() (waiting int64, last, gone rpc.Missing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.state
	s.Gone.Lost += countWaiting(s.Gone)
	return countWaiting(s.Last), s.Last.Missing, s.Gone.Missing
}

// forgetArchived drops the chunks that the catalogue has. While the other origin reports, it knows better what waits there.
func (b *backlog) forgetArchived(c *catalogue.Catalogue, reports bool) {
	b.mu.Lock()
	sought, from, version := b.state.Gone.Waiting, b.scanned, b.version
	if !reports {
		sought = slices.Concat(sought, b.state.Last.Waiting)
	}
	b.mu.Unlock()
	if len(sought) == 0 {
		return
	}
	var found []rpc.ChunkRange
	heads := c.Heads()
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err := c.Search(from, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			if one, ok := rangeOf(it.Name); ok && slices.ContainsFunc(sought, one.Overlaps) {
				found = append(found, one)
			}
		}
		return true
	})
	found = joinRanges(found)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.state.Gone.Waiting = without(b.state.Gone.Waiting, found)
	if b.version == version && !reports {
		b.state.Last.Waiting = without(b.state.Last.Waiting, found)
	}
	if err == nil && b.version == version && (!reports || len(b.state.Last.Waiting) == 0) {
		b.scanned = heads
	}
}

// load reads what save wrote.
func (b *backlog) load(fsys disk.FS) error {
	data, err := disk.ReadFile(fsys, backlogFile, maxBacklogBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var state backlogState
	if err == nil {
		err = codec.DecodeFile(data, backlogMagic, &state)
	}
	if err == nil {
		b.state, b.saved = state, string(data)
	}
	return err
}

// save writes the file if reports have changed it.
func (b *backlog) save(fsys disk.FS) {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	state := b.state
	b.mu.Unlock()
	if data := codec.EncodeFile(backlogMagic, state); state.Run != 0 && string(data) != b.saved && disk.WriteFile(fsys, backlogFile, data) == nil {
		b.saved = string(data)
	}
}

func countWaiting(u rpc.Unarchived) int64 {
	for _, r := range u.Waiting {
		u.Unnamed += int64(r.Last - r.First + 1)
	}
	return u.Unnamed
}

// rangeOf returns the range that has only the chunk of that name.
func rangeOf(name string) (rpc.ChunkRange, bool) {
	run, seq, ok := catalogue.ParseChunkName(name)
	return rpc.ChunkRange{Run: run, First: seq, Last: seq}, ok
}

// joinRanges sorts ranges, and joins those that touch. It reuses the slice.
func joinRanges(ranges []rpc.ChunkRange) []rpc.ChunkRange {
	slices.SortFunc(ranges, func(a, b rpc.ChunkRange) int { return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.First, b.First)) })
	joined := ranges[:0]
	for _, r := range ranges {
		if n := len(joined) - 1; n >= 0 && joined[n].Run == r.Run && r.First <= joined[n].Last+1 {
			joined[n].Last = max(joined[n].Last, r.Last)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// without returns the parts of the ranges that none of the others has. It changes neither slice.
func without(ranges, others []rpc.ChunkRange) []rpc.ChunkRange {
	for _, other := range others {
		var left []rpc.ChunkRange
		for _, r := range ranges {
			if !r.Overlaps(other) {
				left = append(left, r)
				continue
			}
			if r.First < other.First {
				left = append(left, rpc.ChunkRange{Run: r.Run, First: r.First, Last: other.First - 1})
			}
			if r.Last > other.Last {
				left = append(left, rpc.ChunkRange{Run: r.Run, First: other.Last + 1, Last: r.Last})
			}
		}
		ranges = left
	}
	return ranges
}
