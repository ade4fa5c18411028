package registrar

import (
	"encoding/binary"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

// BootNote is a place for a few bytes outside the data folder, which lasts until the computer restarts. So no rollback
// brings back an earlier state of it, and it can show that the folder lacks nothing.
type BootNote interface {
	// Load returns nil if there is no note.
	Load() []byte
	// Store may remove the note if it cannot write it. It fails only if an earlier one stays in place.
	Store(data []byte) error
}

const (
	bootNoteMagic = "UMBN\x00\x00\x00\x01" // and the format's version
	// notedFile is an empty file in each folder whose origin keeps a BootNote. Any other folder is new or is being upgraded, and is taken for whole.
	notedFile = "noted"
)

// remembered is what the BootNote holds.
type remembered struct {
	_ struct{} `cbor:",toarray"`
	// Heads covers what this origin has archived or decided since the note was begun.
	Heads catalogue.Heads
	// Whole says that it covers all that came before that too.
	Whole bool
	// Paired says that another origin may have added to it.
	Paired bool
	// Folder is where the data was at the last start.
	Folder string
}

// memory is safe for concurrent use.
type memory struct {
	mu      sync.Mutex
	note    BootNote
	folder  string
	earlier remembered // at the start, or when the operator last vouched
	now     remembered
	runs    catalogue.Serials // that were known when earlier was set, or at the last noticeOtherRuns
	vouched int64             // when the operator last did in this run, in Unix nanoseconds, or zero
}

// recall must come before the run's first checkpoint.
func (r *Registrar) recall(note BootNote, folder string) {
	var found remembered
	err := codec.CheckFile(note.Load(), bootNoteMagic, &found)
	first := !hasMark(r.FS, notedFile)
	hasRun := r.lastCheckpoint() != 0 || len(r.Catalogue.Heads()) > 0 // the first release signed no checkpoints
	// A note of another folder is from a trial of the upgrade on a copy. One of this folder shows a rollback to before the upgrade.
	upgraded := first && hasRun && (err != nil || found.Folder != folder)
	if r.Fresh || upgraded || err != nil {
		found = remembered{Heads: r.Catalogue.Heads(), Whole: (r.Fresh || first) && !r.lostDisk}
	}
	found.Paired = found.Paired || r.checkpointer.isPaired()
	r.memory.note, r.memory.folder = note, folder
	r.resetMemory(found, 0)
	if first {
		disk.WriteFile(r.FS, notedFile, nil) // if this fails, the next start tries again
	}
}

func (r *Registrar) resetMemory(to remembered, vouched int64) {
	r.memory.mu.Lock()
	defer r.memory.mu.Unlock()
	r.memory.earlier, r.memory.runs, r.memory.vouched = to, r.Checkpoints.Serials(), vouched
	r.storeMemory(to)
}

// noticeOtherRuns puts a single origin in doubt when a keeper has brought the checkpoint of a run that the disk did not know.
// The key has then been used with another folder, for which neither the note nor an upgrade can answer.
// The operator's word still answers for an earlier run, unless that run archived something which the origin lacked then.
// In the same way, the note answers for the runs on this computer that a lost disk has forgotten.
func (r *Registrar) noticeOtherRuns() {
	if r.forgetWholeAfterOtherRun() {
		r.noteForgotten(r.checkpointer.runID(), true)
		r.checkpointer.sign()
	}
}

func (r *Registrar) forgetWholeAfterOtherRun() (found bool) {
	points, own, paired := r.Checkpoints.All(), r.checkpointer.runID(), r.checkpointer.isPaired()
	m := &r.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, point := range points {
		ranHere := r.lostDisk && point.Machine == binary.BigEndian.Uint64(r.Machine[:])
		vouchedFor := (point.To < m.vouched || ranHere) && !point.Heads.Ahead(m.earlier.Heads)
		if m.runs[point.Run] == 0 && !vouchedFor {
			found = found || point.Run != own && !paired
			m.runs[point.Run] = point.Serial
		}
	}
	if found {
		m.earlier.Whole, m.now.Whole = false, false
		r.storeMemory(m.now)
		r.unwatched.Store(true)
	}
	return found
}

// storeMemory needs the lock.
func (r *Registrar) storeMemory(now remembered) {
	now.Folder = r.memory.folder
	r.memory.now = now
	err := r.memory.note.Store(codec.EncodeFile(bootNoteMagic, now))
	if err != nil {
		r.Log.Warn("remove this file before you restore the data folder from a snapshot", "err", err)
	}
}

// wholeCatalogue is what to remember of a catalogue that is known to lack nothing.
func (r *Registrar) wholeCatalogue() remembered {
	return remembered{Heads: r.Catalogue.Heads(), Whole: true, Paired: r.checkpointer.isPaired()}
}

// remember adds to the note.
func (r *Registrar) remember(more remembered) {
	m := &r.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	merged := remembered{Whole: m.now.Whole || more.Whole, Paired: m.now.Paired || more.Paired}
	if more.Heads.Ahead(m.now.Heads) || merged.Whole != m.now.Whole || merged.Paired != m.now.Paired {
		merged.Heads = catalogue.Heads{}.Furthest(more.Heads).Furthest(m.now.Heads)
		r.storeMemory(merged)
	}
}

// rememberEntry must come before anybody is told that the entry holds.
func (r *Registrar) rememberEntry(at catalogue.Position) {
	r.remember(remembered{Heads: catalogue.Heads{at.Run: at.Index + 1}})
}

func (m *memory) atStart() remembered {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.earlier
}

// lacksRemembered reports whether the catalogue is known to lack something.
func (r *Registrar) lacksRemembered() bool {
	return r.memory.atStart().Heads.Ahead(r.Catalogue.Heads())
}

// hasAllNoted reports whether the catalogue is known to have all that was archived or decided on this computer.
func (r *Registrar) hasAllNoted() bool { return r.memory.atStart().Whole && !r.lacksRemembered() }

// hasOwnHistory reports whether that is all that this origin ever archived or decided. A restored folder may come from another computer.
func (r *Registrar) hasOwnHistory() bool { return r.hasAllNoted() && !r.checkpointer.beganOnLostDisk() }

// missedNothing reports whether that is all that had been archived or decided at the start.
func (r *Registrar) missedNothing() bool { return r.hasOwnHistory() && !r.memory.atStart().Paired }
