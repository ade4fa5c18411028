package client

import (
	"errors"
	"sync"
	"sync/atomic"

	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
)

// Served remembers how far a peer's lists have gone, so that it never passes a shorter one for whole. Of those it holds only what
// the origin has signed: checkpoints, the operator's latest records, and the places of entries that keepers have shown. It also remembers unfinished downloads.
// The zero value is empty, and it is safe for concurrent use.
type Served struct {
	// Save, if set before the first use, stores the Record now.
	Save func()

	checkpoints catalogue.Checkpoints
	changes     atomic.Uint64

	mu         sync.Mutex
	heads      catalogue.Heads // replaced, and never changed
	records    []copiedEntry   // likewise
	dropped    catalogue.Heads // likewise; a list that goes this far has each withdrawal that found no room in records
	unfinished []Unfinished
}

// ServedRecord is a Served as it is stored.
type ServedRecord struct {
	Checkpoints []catalogue.SignedCheckpoint `json:"checkpoints"`
	Heads       catalogue.Heads              `json:"heads"`
	Unfinished  []Unfinished                 `json:"unfinished,omitempty"`
	Records     []catalogue.Signed           `json:"records,omitempty"`
	Dropped     catalogue.Heads              `json:"dropped,omitempty"`
}

// Changes rises whenever Record has more to give.
func (s *Served) Changes() uint64 { return s.changes.Load() }

// Record returns what to store.
func (s *Served) Record() ServedRecord {
	var records []catalogue.Signed
	for _, e := range s.knownRecords() {
		records = append(records, e.signed)
	}
	return ServedRecord{s.checkpoints.Newer(nil), s.entries(), s.downloads(), records, s.droppedWithdrawals()}
}

// Restore adds what was stored.
func (s *Served) Restore(origin identity.Key, record ServedRecord) error {
	s.noteEntries(record.Heads)
	s.mu.Lock()
	s.unfinished = append(s.unfinished, record.Unfinished...)
	s.dropped = catalogue.Heads{}.Furthest(record.Dropped).Furthest(s.dropped)
	s.mu.Unlock()
	_, err := s.checkpoints.Add(origin, record.Checkpoints...)
	return errors.Join(err, s.openRecords(origin, record.Records))
}

func (s *Served) entries() catalogue.Heads {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heads
}

func (s *Served) noteEntries(heads catalogue.Heads) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if heads.Ahead(s.heads) {
		s.heads = heads.Furthest(s.heads)
		s.changes.Add(1)
	}
}

func (s *Served) noteCheckpoints(seen *catalogue.Checkpoints) {
	if s.checkpoints.Merge(seen) {
		s.changes.Add(1)
	}
}

// Memory returns r.Served, or else a memory of the Remote's own.
func (r *Remote) Memory() *Served {
	if r.Served != nil {
		return r.Served
	}
	return &r.ownServed
}

// headsOf returns how far some verified entries show their logs to go.
func headsOf(entries []catalogue.Signed) catalogue.Heads {
	heads := catalogue.Heads{}
	for _, signed := range entries {
		at := signed.Position()
		heads[at.Run] = max(heads[at.Run], at.Index+1)
	}
	return heads
}
