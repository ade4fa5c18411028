// Package spool keeps a sender's seconds until the archive has answered for them.
//
// A second leaves the spool in one of two ways: Settle lets it go, or it is counted in Lost. What the disk does not take
// waits in memory, so a disk that is full or hangs costs nothing while the line works.
package spool

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// Config is what a Spool needs.
type Config struct {
	FS disk.FS
	// Folder fails while the drive of FS is away. Its number rises whenever another folder may have come to be at that path.
	Folder func() (int, error)
	// Card returns the id of the folder that is there now, or zero if it has none that will last.
	Card func() uint64
	// HasMore reports whether a card has something for the archive beside its seconds. It must not wait.
	HasMore func(card uint64) bool
	// NearlyFull reports whether that drive has so little room that other programs may soon fail to write.
	NearlyFull func() bool
	// Now is the tape's clock. It starts from the wall clock, and is never set.
	Now  func() unit.Instant
	Boot Boot
	// Broadcast names the one in the sender's link, and Given is a fingerprint of that and the sender's key.
	Broadcast, Given string
	// Accepted are the tapes of which the user says that they are for this broadcast and telescope, and that their dates are right.
	Accepted []uint64
	// MemoryBytes bounds the seconds that wait in memory for the disk.
	MemoryBytes int64
}

// Spool is safe for concurrent use. It is an ingest.Recorder.
type Spool struct {
	cfg     Config
	started unit.Instant
	own     *tape // the one that this process records
	writer  *writer

	mu          sync.Mutex
	folder      int    // the number from Config.Folder of the one that was scanned last
	owner       *Owner // nil until Claim
	tapes       []*tape
	left        []sent.Part // of the own tape, on cards that were here before
	owed        []*second   // each tape's oldest first
	unsaved     []*second   // those that are not yet safe on disk
	recent      []*second   // the own tape's last ones, owed or not
	unexplained []*second   // its last ones, if they came late and it is too soon to tell why
	settings    []byte      // the initialisation segment of its last keyframe
	lost        Loss
	crowdedOut  Loss
	trouble     error // the disk's, until it has saved a second again
	unreadable  error // the disk's, until it has given one again
	pulses      int   // counts the calls of KeepAlive
	settled     int
	leftOut     int
	grown       chan struct{}
	grewAt      time.Time
	held        holding
}

// The fields of a tape and of a second are guarded by Spool.mu.
type tape struct {
	id   uint64
	note note
	// unread says that the disk has failed to give the note. That is then left as it is, for a later start.
	unread bool
	// written is the note as the disk has it. Only the writer uses it.
	written []byte
	// aside says why some of its seconds stay on the disk, and are not in Spool.owed. It is empty if none does.
	aside Reason
	last  uint32 // the highest number on it
	// known is the seconds that this process has had. Those in elsewhere are owed, and another folder has taken the place of theirs.
	known, elsewhere numbers
}

// state says what has become of a second.
type state uint8

const (
	owed     state = iota
	unwanted       // it goes to LeftOutFolder
	doubted        // it stays on its tape, and a copy goes to LeftOutFolder
	gone           // it is archived, lost or elsewhere
)

type second struct {
	sent.ID
	header
	tape     *tape
	state    state
	size     int64
	span     time.Duration
	pictures uint8
	print    uint32
	// described says that all of the above is filled in. That of an open second is not, nor that of a file which has not been read.
	described bool
	// askedAs is the Delay with which Owed last listed it.
	askedAs slicer.Delay
	// answer is its last fate.
	answer sent.Fate
	// keyframe says that it begins with one.
	keyframe bool
	saved    bool

	// These are for the own tape.
	start    ingest.Start
	released int // how many of its parts may be sent
	// Its file consists of these, in this order. They only grow, so writing the file again changes no byte that is there.
	opening []byte
	parts   []Part // nil once only the disk has them
	endings []header
}

// Open takes up what earlier starts have left, and begins a new tape. It reads no second, so a long backlog does not delay the start.
func Open(cfg Config) (*Spool, error) {
	own := &tape{id: 1 + rand.Uint64N(math.MaxUint64), note: note{Boot: cfg.Boot, Broadcast: cfg.Broadcast, Given: cfg.Given}}
	s := &Spool{cfg: cfg, started: cfg.Now(), own: own, tapes: []*tape{own}, grown: make(chan struct{})}
	folder, err := cfg.Folder()
	if err == nil {
		err = s.scan(folder)
	}
	if err != nil {
		return nil, err
	}
	s.startWriter()
	return s, nil
}

// tapeOf returns nil for a tape that the spool does not know. The caller holds mu.
func (s *Spool) tapeOf(id uint64) *tape {
	if i := slices.IndexFunc(s.tapes, func(t *tape) bool { return t.id == id }); i >= 0 {
		return s.tapes[i]
	}
	return nil
}

// Tape returns that of the seconds which this process records.
func (s *Spool) Tape() uint64 { return s.own.id }

// LastMade returns the earliest date that the newest of those seconds can have, or zero if there is none.
func (s *Spool) LastMade() unit.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.recent) == 0 {
		return 0
	}
	last := s.recent[len(s.recent)-1]
	return last.Made.Add(-last.Lead.Abs())
}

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
	// LeftOut counts those of them that went to LeftOutFolder.
	LeftOut int
	// CrowdedOut is the seconds that were not wanted, and that were deleted or never saved because the disk had no room for them.
	CrowdedOut Loss
	// Refused counts the owed seconds that are not wanted, unless a later one that depends on them is.
	Refused int
	// Unconfirmed counts the owed seconds that wait only for the other origin's word.
	Unconfirmed int
	// GrewAt is when the encoder last gave something.
	GrewAt time.Time
	// Trouble is the disk's last error, if it has saved no second since.
	Trouble error
	// Unscanned says that a folder has come to be at the path, and could not be read. It may have seconds that are owed.
	Unscanned bool
	// Hangs says that the disk has not answered for hungAfter. Nothing need be at risk yet, since the archive may keep up.
	Hangs bool
	Aside []Aside
	// Card is the folder that these figures are for. Parts has the other debts that this sender can speak for.
	Card  uint64
	Parts []sent.Part
}

// MayOweMore reports whether there may be seconds for this archive that neither Seconds counts, nor Parts names.
func (s Status) MayOweMore() bool {
	named := slices.ContainsFunc(s.Parts, func(p sent.Part) bool { return p.Elsewhere })
	return s.Unscanned || slices.ContainsFunc(s.Aside, func(a Aside) bool { return a.MayBeSent() && !(named && a.Why == Elsewhere) })
}

// Status never waits for the disk.
func (s *Spool) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{
		Seconds: len(s.owed), Unsaved: s.atRisk().Seconds, Lost: s.lost, Settled: s.settled, LeftOut: s.leftOut, CrowdedOut: s.crowdedOut,
		GrewAt: s.grewAt, Trouble: cmp.Or(s.trouble, s.unreadable), Unscanned: s.folder == unscanned,
		Hangs: s.writer.passing.hangs() || s.writer.choring.hangs(), Card: s.own.note.Card, Parts: s.parts(),
	}
	unconfirmed := false
	for _, c := range slices.Backward(s.owed) {
		status.Bytes += c.size
		if c.answer == sent.Unwanted {
			status.Refused++
		}
		if unconfirmed = c.answer == sent.Unconfirmed || c.answer == sent.Unwanted && unconfirmed; unconfirmed {
			status.Unconfirmed++
		}
	}
	for _, t := range s.tapes {
		if t.aside != "" {
			status.Aside = append(status.Aside, Aside{tapeFolder(t.id), t.aside})
		}
		if t.unread {
			status.Aside = append(status.Aside, Aside{tapeFolder(t.id), Unread})
		}
		if len(t.elsewhere) > 0 {
			status.Aside = append(status.Aside, Aside{tapeFolder(t.id), Elsewhere})
		}
	}
	return status
}

// usualUnsaved is how many seconds may be on their way to a disk that works.
const usualUnsaved = 5

// atRisk returns what a crash would lose because the disk fails or is behind. The caller holds mu.
func (s *Spool) atRisk() (risk Loss) {
	for _, c := range s.unsaved {
		if c.state != unwanted && !c.isOnDisk() {
			risk = risk.plus(lossOf(c))
		}
	}
	if s.trouble == nil && risk.Seconds <= usualUnsaved {
		return Loss{}
	}
	return risk
}

// isOnDisk reports whether all of a second's pictures have been saved, though its file may await an amendment. The caller holds mu.
func (c *second) isOnDisk() bool { return c.tape.note.Saved.has(c.Number) }

// Close saves what it can, and counts the rest as lost. The Sink must no longer be in use.
// The caller must report the losses in the result, since the next start will not.
func (s *Spool) Close() Status {
	s.writer.finish()
	s.mu.Lock()
	for len(s.unsaved) > 0 {
		s.giveUpSaving(s.unsaved[0])
	}
	s.mu.Unlock()
	return s.Status()
}

// countLoss notes that a second, or a part of it, cannot be delivered. The caller holds mu.
func (s *Spool) countLoss(c *second) {
	s.lost, s.own.note.Missing = s.lost.plus(lossOf(c)), s.own.note.Missing.plus(lossOf(c))
}

// giveUpSaving takes a second out of those that wait for the disk. The caller holds mu.
func (s *Spool) giveUpSaving(c *second) {
	switch {
	case c.isOnDisk():
		s.noteSaved(c)
	case c.state == unwanted:
		s.crowdedOut = s.crowdedOut.plus(lossOf(c))
		s.remove(c)
	default:
		s.lose(c)
	}
}

// noteSaved takes a second whose file is safe. The caller holds mu.
func (s *Spool) noteSaved(c *second) {
	c.saved, s.unsaved, c.tape.note.Saved = true, without(s.unsaved, c), c.tape.note.Saved.with(c.Number)
	s.freeMemory(c)
	if c.state != owed {
		s.writer.dismiss(c)
	}
}

// saveAgain has the file of a second written that is still in memory. The caller holds mu.
func (s *Spool) saveAgain(c *second) {
	if c.saved {
		c.saved, s.unsaved = false, append(s.unsaved, c)
	}
}

// lose gives a second up. The caller holds mu.
func (s *Spool) lose(c *second) {
	if c.state != gone {
		s.countLoss(c)
		s.remove(c)
	}
}

// remove takes a second out of what is owed, and has its file deleted. The caller holds mu.
func (s *Spool) remove(c *second) {
	c.state, s.owed, s.unsaved = gone, without(s.owed, c), without(s.unsaved, c)
	s.freeMemory(c)
	s.writer.dismiss(c)
}

// freeMemory drops a second's bytes once nothing needs them there. The caller holds mu.
func (s *Spool) freeMemory(c *second) {
	if (c.saved || c.state == gone) && !slices.Contains(s.recent, c) && !slices.Contains(s.unexplained, c) {
		c.opening, c.parts, c.endings = nil, nil, nil
	}
}

func without(list []*second, c *second) []*second {
	return slices.DeleteFunc(list, func(other *second) bool { return other == c })
}
