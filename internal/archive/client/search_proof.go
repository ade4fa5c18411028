package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// This file checks the part of a search that rests on one keeper's word. Each entry is signed with its place in a log,
// so a log that is read with no filter and has no hole proves that nothing was left out.

const (
	// maxProofBytes of entries are read and kept for that. They are enough for a show of over ten hours, or 400,000 small files.
	maxProofBytes = 32 << 20
	// secondOpinions other hosts are tried by a reader whose line is too narrow to ask several at once.
	secondOpinions = 2
)

// logCopy has entries that were read as proof, so that the next search need not read them again.
// The zero value is empty, and it is safe for concurrent use.
type logCopy struct {
	mu      sync.Mutex
	entries map[catalogue.Position]copiedEntry
	bytes   int
	byLog   map[uint64]int // the same bytes
}

type copiedEntry struct {
	signed catalogue.Signed
	*catalogue.Entry
}

func (c *logCopy) add(signed catalogue.Signed, e *catalogue.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries, c.byLog = map[catalogue.Position]copiedEntry{}, map[uint64]int{}
	}
	if c.entries[signed.Position()].Entry == nil && c.bytes < maxProofBytes {
		c.entries[signed.Position()] = copiedEntry{signed, e}
		c.bytes += len(signed)
		c.byLog[signed.Position().Run] += len(signed)
	}
}

// addAll adds nothing unless the origin has signed all the entries.
func (c *logCopy) addAll(origin identity.Key, signed []catalogue.Signed) error {
	entries, err := catalogue.OpenAll(signed, origin)
	for i := 0; err == nil && i < len(entries); i++ {
		c.add(signed[i], entries[i])
	}
	return err
}

// unbroken returns how far the copy has each log from its start.
func (c *logCopy) unbroken() catalogue.Heads {
	c.mu.Lock()
	defer c.mu.Unlock()
	heads := catalogue.Heads{}
	for log := range c.byLog {
		for c.entries[catalogue.Position{Run: log, Index: heads[log]}].Entry != nil {
			heads[log]++
		}
	}
	return heads
}

func (c *logCopy) at(at catalogue.Position) (copiedEntry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries[at]
	return e, ok
}

func (c *logCopy) size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// sizeOf is size for some of the logs.
func (c *logCopy) sizeOf(logs catalogue.Heads) (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for log := range logs {
		bytes += c.byLog[log]
	}
	return bytes
}

func (c *logCopy) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries, c.byLog, c.bytes = nil, nil, 0
}

// confirm takes back all that stays one keeper's word, and fails if the list may be short for that. No call may be under way.
func (s *search) confirm(ctx context.Context) error {
	s.progress.trust(s.provenByRecords())
	s.doubtAgreement(ctx)
	copied, timeout := &s.logs, cmp.Or(s.Timeout, searchTimeout)
	// With no origin to ask, only the logs can confirm what is known to lie beyond the second host.
	needsLogs := s.origin == nil && (s.shown.Ahead(s.progress.agreed) || s.lacksEntriesAt(s.progress.agreed))
	brief := s.progress.compared && !needsLogs
	if brief {
		copied = new(logCopy) // one keeper is a little ahead, as another will be next time
	}
	if brief || s.settled(true) {
		timeout = min(timeout, namedTimeout)
	}
	s.followLogs(copied)
	if s.Endpoint.Narrow() {
		others := slices.DeleteFunc(s.keepers(), s.progress.hasHeard)
		for _, c := range others[:min(len(others), secondOpinions)] {
			s.reread(ctx, c)
		}
	}
	reading, cancel := task.WithTimeout(ctx, timeout)
	defer cancel()
	for _, c := range s.progress.unconfirmed() {
		s.readLogs(reading, c, copied, func() bool { return true })
	}
	if s.origin != nil {
		s.reread(ctx, *s.origin)
	}
	// Beside two hosts that agree, a third that only claims to have more must not be able to fail every list.
	confirmed := s.isConfirmed() || s.progress.compared && !s.shown.Ahead(s.progress.agreed)
	unproven := !s.isConfirmed() && s.unproven.Ahead(s.progress.agreed)
	s.reached = shared(s.reached, s.progress.agreed)
	if unproven {
		return errUnproven
	}
	if !confirmed || errors.Is(s.incompleteness(), archived.ErrEntriesMissing) {
		return archived.ErrOneKeepersWord
	}
	return nil
}

// provenByRecords returns how far a search that wants no chunks has all that the show's logs hold for it. Those have only chunks
// and records, and each record says how many there are up to it. So the chunks between them need not be read.
func (s *search) provenByRecords() catalogue.Heads {
	proven, counts := catalogue.Heads{}, map[uint64]int64{}
	if s.matcher.MayPickChunks() {
		return proven
	}
	for _, at := range slices.SortedFunc(maps.Keys(s.records), func(a, b catalogue.Position) int { return cmp.Compare(a.Index, b.Index) }) {
		if counts[at.Run]++; counts[at.Run] == s.records[at] {
			proven[at.Run] = at.Index + 1
		}
	}
	return proven
}

// lacksEntriesAt reports whether a checkpoint, or an earlier list, has entries beyond the given ones.
func (s *search) lacksEntriesAt(heads catalogue.Heads) bool {
	return s.floor.Ahead(heads) || slices.ContainsFunc(s.checkpoints.All(), func(c catalogue.Checkpoint) bool { return c.Heads.Ahead(heads) })
}

// isConfirmed reports whether nothing rests on one keeper's word, but for entries that came after the origin had confirmed the list.
func (s *search) isConfirmed() bool {
	return !s.reached.Ahead(s.progress.agreed) || s.current != nil && !s.current.Ahead(s.progress.agreed)
}

// reread has another peer search again what only one keeper has searched.
func (s *search) reread(ctx context.Context, from rpc.Contact) {
	if s.isConfirmed() {
		return
	}
	ctx, cancel := task.WithTimeout(ctx, rereadTimeout)
	defer cancel()
	s.rereading = true
	s.readAll(ctx, from) // if it fails, the list stays unconfirmed
}

// readLogs reads a keeper's entries with no filter, for as long as they leave no hole and more is wanted.
func (s *search) readLogs(ctx context.Context, from rpc.Contact, copied *logCopy, wanted func() bool) {
	for !s.isConfirmed() && copied.size() < maxProofBytes && wanted() {
		before := s.progress.agreed
		request := rpc.SearchRequest{From: before, Known: s.checkpoints.Serials()}
		reply, err := rpc.Search.CallWhenFree(ctx, s.Endpoint, from, request, busyTimeout/2)
		if err != nil || copied.addAll(s.Endpoint.Broadcast, reply.Entries) != nil {
			return
		}
		s.followLogs(copied)
		if !s.progress.agreed.Ahead(before) {
			return
		}
	}
}

// followLogs confirms each log for as far as the search has every entry, or finds it in the copy.
func (s *search) followLogs(copied *logCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unbroken := catalogue.Heads{}
	for _, log := range slices.Sorted(maps.Keys(s.reached.Furthest(s.floor))) {
		for at := (catalogue.Position{Run: log, Index: s.progress.agreed[log]}); ; at.Index++ {
			if e, ok := copied.at(at); ok {
				s.give(e.signed, s.matcher.Pick(e.Entry))
			} else if !s.seen[at] {
				break
			}
			unbroken[log] = at.Index + 1
		}
	}
	s.progress.trust(unbroken)
	s.reached = s.reached.Furthest(unbroken)
}
