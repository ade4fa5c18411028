package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// A keeper that is out of date still lists what has since been withdrawn. So a peer keeps the operator's records
// that it has seen, and applies them to each list that ends before them. It refuses a list that ends before a withdrawal for which it had no room.

// maxRecordBytes of records are kept, since they must fit in a query. The first ones go first, as most keepers have those.
const maxRecordBytes = rpc.MaxExtraBytes / 2

// ErrOutdated refuses a list that could bring withdrawn files back.
var ErrOutdated = errors.New("the keepers in reach have missed a withdrawal, so their list cannot be used: try again when the origin or another keeper is on")

// onlyRecords picks no item.
var onlyRecords = catalogue.Filter{Telescope: catalogue.Stream, NoStream: true, Records: true}

func (s *Served) knownRecords() []copiedEntry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records
}

func (s *Served) droppedWithdrawals() catalogue.Heads {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dropped
}

// noteRecord passes over any other kind of entry.
func (s *Served) noteRecord(signed catalogue.Signed, e *catalogue.Entry) {
	if !e.IsRecord() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at, size := signed.Position(), len(signed)
	for _, known := range s.records {
		if size += len(known.signed); known.signed.Position() == at {
			return
		}
	}
	records := append(slices.Clone(s.records), copiedEntry{signed, e})
	slices.SortStableFunc(records, func(a, b copiedEntry) int { return cmp.Compare(a.Files[0].Seq, b.Files[0].Seq) })
	for ; size > maxRecordBytes; records = records[1:] {
		size -= len(records[0].signed)
		if end := headsOf([]catalogue.Signed{records[0].signed}); slices.ContainsFunc(records[0].Files, catalogue.IsWithdrawal) && end.Ahead(s.dropped) {
			s.dropped = end.Furthest(s.dropped)
			s.changes.Add(1)
		}
	}
	if slices.ContainsFunc(records, func(kept copiedEntry) bool { return kept.Entry == e }) {
		s.records = records
		s.changes.Add(1)
	}
}

func (s *Served) openRecords(origin identity.Key, signed []catalogue.Signed) error {
	entries, err := catalogue.OpenAll(signed, origin)
	for i := 0; err == nil && i < len(entries); i++ {
		s.noteRecord(signed[i], entries[i])
	}
	return err
}

// giveLaterRecords ends a search whose list is not current.
func (s *search) giveLaterRecords() {
	for _, known := range s.Memory().knownRecords() {
		if at := known.signed.Position(); at.Index >= s.reached[at.Run] && at.Index >= s.own[at.Run] {
			s.give(known.signed, s.matcher.Pick(known.Entry))
		}
	}
}

// learnRecords reads the records of a keeper that is to make pages, unless it has as many as the last. A page does not bring those that shaped it.
func (r *Remote) learnRecords(ctx context.Context, from offer) {
	if r.Served == nil || int64(from.Records) == r.recordsRead.Load() {
		return // a command that ends has no later list
	}
	ctx, cancel := task.WithTimeout(ctx, rereadTimeout)
	defer cancel()
	for request := (rpc.SearchRequest{Filter: onlyRecords, Known: r.Served.checkpoints.Serials()}); ; {
		reply, err := rpc.Search.CallWhenFree(ctx, r.Endpoint, from.from.Contact, request, busyTimeout/4)
		if err != nil || r.Served.openRecords(r.Endpoint.Broadcast, reply.Entries) != nil {
			return // the next view tries again
		}
		if request.From = reply.Reached; !reply.More {
			r.recordsRead.Store(int64(from.Records))
			return
		}
	}
}
