package registrar

import (
	"fmt"
	"sync"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
)

// An origin goes on archiving while its disk is full, so a crash can make it forget entries, and the new keepers that have them.
// A full disk still takes an empty file. The name of one gives a log and its length, so that the next run knows what it lacks.
const unwrittenName = "unwritten-%x-%d"

// unwritten is safe for concurrent use.
type unwritten struct {
	mu      sync.Mutex
	noted   catalogue.Heads // by this run
	earlier catalogue.Heads // that the catalogue lacked at the start
}

// noteUnwritten must come before an entry's items are called archived.
func (r *Registrar) noteUnwritten(at catalogue.Position) {
	fsys, u := r.stream.spool.fs, &r.unwritten
	if fsys.Trouble() == nil {
		return
	}
	u.mu.Lock()
	before := u.noted[at.Run]
	u.noted[at.Run] = max(before, at.Index+1)
	u.mu.Unlock()
	if before > at.Index {
		return
	}
	name := fmt.Sprintf(unwrittenName, at.Run, at.Index+1)
	fsys.Put(name, nil, 0) // if the disk refuses even this, the next start is like one on a snapshot
	fsys.Stored(name)
	if before > 0 {
		fsys.Remove(fmt.Sprintf(unwrittenName, at.Run, before))
	}
}

// recallUnwritten reads the notes of earlier runs, and removes those that are no longer needed. With forget it removes them all.
func (r *Registrar) recallUnwritten(forget bool) {
	names, _ := r.FS.ReadDir(".") // the catalogue has been read from the same disk
	has, lacks := r.Catalogue.Heads(), catalogue.Heads{}
	for _, name := range names {
		var log uint64
		var count uint32
		_, err := fmt.Sscanf(name, unwrittenName, &log, &count)
		switch {
		case err != nil || archived.RunOf(log) == r.checkpointer.runID():
		case forget || count <= has[log]:
			r.FS.Remove(name)
		default:
			lacks[log] = max(lacks[log], count)
		}
	}
	r.unwritten.mu.Lock()
	defer r.unwritten.mu.Unlock()
	r.unwritten.earlier = lacks
}

// lacksUnwritten reports whether an earlier run archived something that neither its disk nor any peer has given back.
func (r *Registrar) lacksUnwritten() bool {
	r.unwritten.mu.Lock()
	lacked := r.unwritten.earlier
	r.unwritten.mu.Unlock()
	return len(lacked) > 0 && lacked.Ahead(r.Catalogue.Heads())
}
