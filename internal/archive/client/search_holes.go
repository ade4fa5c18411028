package client

import (
	"context"
	"maps"
	"math"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A log has either chunks, or files and records. So a search for all files gets each of the second kind whole,
// and a hole shows that something was left out, however many keepers agree.

// doubtHoles takes back what keepers have agreed on beyond such a hole.
func (s *search) doubtHoles(ctx context.Context) {
	if f := s.filter; !s.progress.compared || len(f.Wanted) > 0 || f.Telescope != "" || f.Name != "" || f.From != 0 || f.To != 0 {
		return
	}
	holes := catalogue.Heads{}
	for log, count := range s.progress.agreed {
		at := catalogue.Position{Run: log, Index: s.own[log]}
		for s.seen[at] {
			at.Index++
		}
		if at.Index < count {
			holes[log] = at.Index
		}
	}
	if s.filter.NoStream {
		s.leaveOutChunkLogs(ctx, holes)
	}
	s.progress.retract(holes)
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
