package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// Two keepers that agree may both lie. So a search takes back what they have agreed on beyond the first entry of each log that it has
// not seen, and has the origin or the signed logs confirm the rest. A log has either files, or chunks and records. So a search
// for all files gets each of the first kind whole, counts the records of the second, and has nothing left to confirm unless something was left out.

const (
	// maxFilterProofBytes of the logs are read to confirm a search with a filter. They list some 15,000 files that were added one
	// by one, or 50,000 that were added together. In a larger archive, the list says that it is unproven (journal/proof-of-lists-and-copies.md).
	maxFilterProofBytes = 4 << 20
	// fewMatches entries are so little that the origin can afford to send them again.
	fewMatches = 16
)

var errUnproven = fmt.Errorf("neither the origin nor the signed logs confirm what the keepers list: %w", ErrMayBeShort)

// ErrTooLongToCheck refuses a reader that needs a proven list.
var ErrTooLongToCheck = fmt.Errorf("the list rests on two keepers' word, since the origin does not answer and the signed entries could not all be read: %w", ErrMayBeShort)

// narrows reports whether a filter leaves some files out.
func narrows(f catalogue.Filter) bool {
	return len(f.Wanted) > 0 || f.Telescope != "" || f.Name != "" || f.From != 0 || f.To != 0
}

// doubtAgreement takes back what rests only on keepers that agree. If the search has a filter, it then tries to confirm that again.
func (s *search) doubtAgreement(ctx context.Context) {
	filtered, agreed := narrows(s.filter), s.progress.agreed
	replay := s.OwnPages && s.filter.Telescope == catalogue.Stream && !s.filter.NoStream && s.filter.Name == ""
	if !s.progress.compared || filtered && s.TwoHostsSuffice && !replay {
		return
	}
	holes := s.holes()
	if filtered && (s.Endpoint.Narrow() || s.large.Load()) {
		s.onWord = len(holes) > 0
		return
	}
	if filtered && s.origin != nil && len(s.seen) <= fewMatches {
		s.progress.retract(holes)
		if s.reread(ctx, *s.origin); s.isConfirmed() {
			return
		}
		s.progress.trust(agreed)
	}
	if !s.matcher.MayPickChunks() {
		s.leaveOutChunkLogs(ctx, holes)
	}
	s.progress.retract(holes)
	if !filtered || len(holes) == 0 {
		return
	}
	ctx, cancel := task.WithTimeout(ctx, cmp.Or(s.Timeout, searchTimeout))
	defer cancel()
	s.followLogs(&s.logs)
	// Only the logs in doubt count, or a liar could use the limit up with the show's entries.
	tooLarge := func() bool { return s.logs.sizeOf(holes) >= maxFilterProofBytes }
	for _, keeper := range s.progress.heard {
		s.readLogs(ctx, keeper.Contact, &s.logs, func() bool { return agreed.Ahead(s.progress.agreed) && !tooLarge() })
	}
	if s.onWord = tooLarge(); s.onWord {
		s.progress.trust(agreed)
	} else {
		s.unproven = agreed
	}
}

// holes returns the first entry of each log that the search has not seen, if keepers have agreed on more.
func (s *search) holes() catalogue.Heads {
	holes, whole := catalogue.Heads{}, s.provenByRecords().Furthest(s.own)
	for log, count := range s.progress.agreed {
		at := catalogue.Position{Run: log, Index: whole[log]}
		for s.seen[at] {
			at.Index++
		}
		if at.Index < count {
			holes[log] = at.Index
		}
	}
	return holes
}

// leaveOutChunkLogs asks for the last entry of each log, and deletes those whose entry is a chunk.
func (s *search) leaveOutChunkLogs(ctx context.Context, logs catalogue.Heads) {
	var peers []rpc.Contact
	for _, a := range s.progress.heard {
		peers = append(peers, a.Contact)
	}
	if s.origin != nil {
		peers = append(peers, *s.origin)
	}
	maps.DeleteFunc(logs, func(log uint64, _ uint32) bool { _, known := s.chunkLogs.Load(log); return known })
	for len(logs) > 0 && len(peers) > 0 {
		request := rpc.SearchRequest{From: catalogue.Heads{}, Known: s.known(), Filter: catalogue.Filter{Telescope: catalogue.Stream}}
		for log := range s.reached {
			request.From[log] = math.MaxInt32
		}
		for log := range logs {
			request.From[log] = s.progress.agreed[log] - 1
		}
		asking, cancel := task.WithTimeout(ctx, busyTimeout/4)
		type found struct {
			from rpc.Contact
			logs []uint64
		}
		answers, err := race(asking, s.Remote, peers, 1, 1, func(ctx context.Context, c rpc.Contact) (found, error) {
			reply, err := rpc.Search.CallWhenFree(ctx, s.Endpoint, c, request, busyTimeout/4)
			if err != nil {
				return found{}, err
			}
			entries, err := catalogue.OpenAll(reply.Entries, s.Endpoint.Broadcast)
			f := found{from: c}
			for i, e := range entries {
				if log := reply.Entries[i].Position().Run; e.Telescope == catalogue.Stream && !e.IsRecord() {
					f.logs = append(f.logs, log)
				}
			}
			return f, err
		})
		if cancel(); err != nil {
			return
		}
		before := len(logs)
		for _, log := range answers[0].logs {
			s.chunkLogs.Store(log, true)
			delete(logs, log)
		}
		if len(logs) == before {
			peers = slices.DeleteFunc(peers, func(c rpc.Contact) bool { return c == answers[0].from })
		}
	}
}
