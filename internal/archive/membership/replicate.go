package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

const (
	// Up to SmallBatchBytes of entries are sent directly. For more, it is worth having the keeper get them
	// from another.
	SmallBatchBytes = 4 << 10
	// maxReplicatePages is the most pages sent to one keeper. One that is further behind must catch up by
	// gossip.
	maxReplicatePages = 16
	// relayTimeout is how long a keeper spends catching up from another for the origin.
	relayTimeout = 8 * time.Second
)

// ReplicationPath says how Replicate sends entries to a keeper.
type ReplicationPath struct {
	// Small carries up to SmallBatchBytes bytes, and the node's own endpoint the rest.
	Small *rpc.Endpoint
	// Ahead, if set, names a keeper that has more than so many of the run's entries.
	Ahead func(has uint32) *rpc.Contact
}

// Replicate makes an entry durable on a keeper, with all before it in its log that
// the keeper lacks.
func (n *Node) Replicate(ctx context.Context, to rpc.Contact, entry catalogue.Signed, by ReplicationPath) error {
	last := entry.Position()
	request, size := rpc.ReplicateRequest{Run: last.Run}, 0
	if len(entry) <= SmallBatchBytes {
		request.Entries = []catalogue.Signed{entry}
	}
	offered := -1 // the index at which the last page began
	for range maxReplicatePages {
		via := by.Small
		if size > SmallBatchBytes {
			via = n.Endpoint
		}
		has, err := rpc.Replicate.Call(ctx, via, to, request)
		if err != nil || has > last.Index {
			return err
		}
		request, size = rpc.ReplicateRequest{Run: last.Run}, 0
		err = n.Catalogue.Read(catalogue.Position{Run: last.Run, Index: has}, func(s catalogue.Signed) bool {
			request.Entries, size = append(request.Entries, s), size+len(s)
			return size < rpc.PageBytes && s.Position() != last
		})
		if err != nil {
			return err
		}
		if int(has) == offered && !n.IsOrigin() {
			// The keeper took nothing of that page, so it may want the roster first.
			request.Roster = n.withOwnRecord(n.Roster.Compare(n.Now(), n.Now(), nil, rpc.PageBytes), rpc.PageBytes)
		}
		offered = int(has)
		if size > SmallBatchBytes && by.Ahead != nil {
			if from := by.Ahead(has); from != nil {
				request, size, by.Ahead = rpc.ReplicateRequest{Run: last.Run, From: from}, 0, nil
			}
		}
	}
	return errors.New("the keeper's catalogue is too far behind")
}

// AnswerReplicate is a keeper's side of Replicate.
func (n *Node) AnswerReplicate(ctx context.Context, from rpc.Contact, request rpc.ReplicateRequest) (uint32, error) {
	if request.From != nil && from.Key == n.Endpoint.Broadcast {
		ctx, cancel := task.WithTimeout(ctx, relayTimeout)
		defer cancel()
		// If that fails, the origin sends the entries after all.
		if n.needsRoster(request.From.Key, request.Run) {
			n.Gossip.Exchange(ctx, *request.From)
		} else {
			n.Gossip.readFrom(ctx, *request.From)
		}
	}
	var err error
	if from.Key == n.Endpoint.Broadcast {
		err = n.Append(request.Entries)
	} else {
		err = n.appendFromKeeper(from.Key, request)
	}
	return n.Catalogue.Heads()[request.Run], err
}

// needsRoster reports whether entries of a log may be taken from a keeper only together with its roster.
// That is so if the log or the keeper is unknown here. Clients and a recovering origin rely on this:
// whoever has a part of a log knows the keepers that may have the rest.
func (n *Node) needsRoster(keeper identity.Key, log uint64) bool {
	return n.Catalogue.Heads()[log] == 0 || n.Roster.Record(keeper) == nil
}

// appendFromKeeper adds the entries that another keeper sent, unless they need a roster and came without one.
func (n *Node) appendFromKeeper(sender identity.Key, request rpc.ReplicateRequest) error {
	next := catalogue.Position{Run: request.Run, Index: n.Catalogue.Heads()[request.Run]}
	entries := slices.DeleteFunc(request.Entries, func(s catalogue.Signed) bool {
		return s.Position().Run != next.Run || s.Position().Index < next.Index
	})
	if len(entries) == 0 || entries[0].Position() != next {
		return nil
	}
	if n.needsRoster(sender, request.Run) {
		// The signature is checked first, so that only a peer with a new entry can add to the roster.
		if _, err := entries[0].Open(n.Endpoint.Broadcast); err != nil || len(request.Roster) == 0 {
			return err
		}
		now := n.Now()
		if err := n.Roster.Learn(now, now-n.Ticks(transitTicks), request.Roster); err != nil {
			return err
		}
	}
	return n.Append(entries)
}
