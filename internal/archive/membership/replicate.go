package membership

import (
	"context"
	"errors"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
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
		n.readFrom(ctx, *request.From) // if that fails, the origin sends them after all
	}
	err := n.Append(request.Entries)
	return n.Catalogue.Heads()[request.Run], err
}
