package membership

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

// answerList gives a page of files. A query with no limit and no count asks only how far the catalogue goes.
func (n *server) answerList(ctx context.Context, _ rpc.Contact, q catalogue.Query) (reply rpc.ListReply, err error) {
	state, heads := n.Freshness.SyncState(nil), n.Catalogue.Heads() // first, since damage may be found at any time
	if n.Catalogue.LostEntries() {
		return reply, errors.New("damage has cost this peer's catalogue some entries")
	}
	if q.Limit == 0 && !q.Count {
		totals := n.Catalogue.Totals()
		return rpc.ListReply{SyncState: state, Heads: heads, Records: n.Catalogue.RecordCount(), Files: totals.Items - totals.Chunks}, nil
	}
	if reply.Page, err = n.Catalogue.Page(q); err != nil {
		return reply, err
	}
	if q.Digest {
		return rpc.ListReply{Digest: reply.Page.Digest()}, nil
	}
	size := 0
	for _, signed := range reply.Page.Entries {
		size += len(signed)
	}
	return reply, n.waitForBudget(ctx, size)
}
