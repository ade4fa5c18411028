// Package spool keeps a sender's seconds until the archive has answered for them.
//
// A second leaves the spool in one of two ways: Settle lets it go, or it is counted in Lost. What the disk does not take
// waits in memory, so a disk that is full or hangs costs nothing while the line works.
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// Config is what a Spool needs.
type Config struct {
	FS disk.FS
	// Now is the tape's clock. It starts from the wall clock, and is never set.
	Now  func() unit.Instant
	Boot Boot
	// Given is a fingerprint of the sender's link and key.
	Given string
	// MemoryBytes bounds the seconds that wait in memory for the disk.
	MemoryBytes int64
}

// Spool is safe for concurrent use. It is an ingest.Recorder.
type Spool struct {
	cfg    Config
	own    *tape // the one that this process records
	writer *writer

	mu      sync.Mutex
	tapes   []*tape
	owed    []*second // oldest first
	bytes   int64     // of those
	unsaved []*second // those of them that are not yet safe on disk
	recent  []*second // the own tape's last ones, owed or not
	lost    Loss
	trouble error // the disk's, until it has saved a second again
	pulses  int   // counts the calls of KeepAlive
	settled int
	leftOut int
	grown   chan struct{}
	grewAt  time.Time
	held    holding
}

// The fields of a tape and of a second are guarded by Spool.mu.
type tape struct {
	id   uint64
	note note
	// aside says why some of its seconds stay on the disk, and are not in Spool.owed. It is empty if none does.
	aside Reason
	last  uint32 // the highest number on it
}

type second struct {
	Second
	tape *tape
	size int64
	// described says that Second is filled in. That of an open second is not, nor that of a file which has not been read.
	described bool
	gone      bool // it has been settled or lost
	// unconfirmed says that its last fate was sent.Unconfirmed.
	unconfirmed bool

	// These are for the own tape.
	start    ingest.Start
	parts    []Part // nil once only the disk has them
	released int    // how many of them may be sent
	saved    bool
}

// Open takes up what earlier starts have left, and begins a new tape. It reads no second, so a long backlog does not delay the start.
func Open(cfg Config) (*Spool, error) {
	s := &Spool{cfg: cfg, own: &tape{id: 1 + rand.Uint64N(math.MaxUint64), note: note{Boot: cfg.Boot, Given: cfg.Given}}, grown: make(chan struct{})}
	folders, err := cfg.FS.ReadDir(Folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range folders {
		id, _ := strconv.ParseUint(name, 16, 64)
		if id == 0 || tapeFolder(id) != Folder+"/"+name {
			continue
		}
		if err := s.takeUp(&tape{id: id}); err != nil {
			return nil, fmt.Errorf("%s: %w", tapeFolder(id), err)
		}
	}
	s.tapes = append(s.tapes, s.own)
	s.writer = startWriter(s)
	return s, nil
}

func (s *Spool) takeUp(t *tape) error {
	names, err := s.cfg.FS.ReadDir(tapeFolder(t.id))
	if slices.Contains(names, noteName) {
		t.note, err = readNote(s.cfg.FS, t.id)
	}
	if err != nil {
		return err
	}
	s.tapes, s.lost = append(s.tapes, t), s.lost.plus(t.note.Missing)
	slices.Sort(names)
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 32)
		id := sent.ID{Tape: t.id, Number: uint32(number)}
		if secondFile(id) != tapeFolder(t.id)+"/"+name {
			continue
		}
		size, _ := s.cfg.FS.Size(secondFile(id)) // it is only shown, and reading the file reports any fault
		s.owed, s.bytes, t.last = append(s.owed, &second{Second: Second{ID: id}, tape: t, size: size, saved: true}), s.bytes+size, id.Number
	}
	return nil
}

// Tape returns that of the seconds which this process records.
func (s *Spool) Tape() uint64 { return s.own.id }

// Loss counts seconds that cannot be delivered, or not whole. From and To are the dates of the first and the last, or zero if none is known.
type Loss struct {
	Seconds int          `cbor:"1,keyasint"`
	From    unit.Instant `cbor:"2,keyasint"`
	To      unit.Instant `cbor:"3,keyasint"`
}

func (l Loss) plus(more Loss) Loss {
	return Loss{l.Seconds + more.Seconds, min(cmp.Or(l.From, more.From), cmp.Or(more.From, l.From)), max(l.To, more.To)}
}

func lossOf(c *second) Loss { return Loss{1, c.Made, c.Made} }

func (l Loss) String() string {
	if l.From == 0 {
		return fmt.Sprintf("%d s of video", l.Seconds)
	}
	format := func(at unit.Instant) string { return time.Unix(0, int64(at)).UTC().Format(time.DateTime) }
	return fmt.Sprintf("%d s of video from between %s and %s UTC", l.Seconds, format(l.From), format(l.To.Add(time.Second)))
}

// Status is what the spool holds.
type Status struct {
	Seconds int
	Bytes   int64
	// Unsaved counts the seconds that are only in memory, because the disk fails or is behind.
	Unsaved int
	Lost    Loss
	// Settled counts the seconds that have been archived or were not wanted.
	Settled int
	// LeftOut counts those of them that were copied to LeftOutFolder.
	LeftOut int
	// Unconfirmed counts the owed seconds that wait only for the other origin's word.
	Unconfirmed int
	// GrewAt is when the encoder last gave something.
	GrewAt time.Time
	// Trouble is the disk's last error, if it has saved no second since.
	Trouble error
	Aside   []Aside
}

// Status never waits for the disk.
func (s *Spool) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{Seconds: len(s.owed), Bytes: s.bytes, Unsaved: s.atRisk().Seconds, Lost: s.lost, Settled: s.settled, LeftOut: s.leftOut, GrewAt: s.grewAt, Trouble: s.trouble}
	for _, c := range s.owed {
		if c.unconfirmed {
			status.Unconfirmed++
		}
	}
	for _, t := range s.tapes {
		if t.aside != "" {
			status.Aside = append(status.Aside, Aside{tapeFolder(t.id), t.aside})
		}
	}
	return status
}

// usualUnsaved is how many seconds may be on their way to a disk that works.
const usualUnsaved = 5

// atRisk returns what a crash would lose because the disk fails or is behind. The caller holds mu.
func (s *Spool) atRisk() (risk Loss) {
	if s.trouble != nil || len(s.unsaved) > usualUnsaved {
		for _, c := range s.unsaved {
			risk = risk.plus(lossOf(c))
		}
	}
	return risk
}

// Close saves what it can, and counts the rest as lost. The Sink must no longer be in use.
// The caller must report the losses in the result, since the next start will not.
func (s *Spool) Close() Status {
	s.writer.finish()
	s.mu.Lock()
	for len(s.unsaved) > 0 {
		s.lose(s.unsaved[0])
	}
	s.mu.Unlock()
	return s.Status()
}

// countLoss notes that a second, or a part of it, cannot be delivered. The caller holds mu.
func (s *Spool) countLoss(c *second) {
	s.lost, s.own.note.Missing = s.lost.plus(lossOf(c)), s.own.note.Missing.plus(lossOf(c))
}

// lose gives a second up. The caller holds mu.
func (s *Spool) lose(c *second) {
	if !c.gone {
		s.countLoss(c)
		s.remove(c)
	}
}

// remove takes a second out of what is owed, and has its file deleted. The caller holds mu.
func (s *Spool) remove(c *second) {
	if c.gone {
		return
	}
	c.gone, s.bytes = true, s.bytes-c.size
	s.owed, s.unsaved = without(s.owed, c), without(s.unsaved, c)
	s.freeMemory(c)
	s.writer.discard(c)
}

// freeMemory drops a second's bytes once nothing needs them there. The caller holds mu.
func (s *Spool) freeMemory(c *second) {
	if (c.saved || c.gone) && !slices.Contains(s.recent, c) {
		c.parts = nil
	}
}

func without(list []*second, c *second) []*second {
	return slices.DeleteFunc(list, func(other *second) bool { return other == c })
}
