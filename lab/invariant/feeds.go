package invariant

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// feeds follows the lanes that have no lease, and on which the stream may yet flow.
type feeds struct {
	// unanswered are the requests for the stream that no reply has followed. A full uplink drops replies, those that grant too.
	unanswered map[wire.ConnID]identity.ID
	unleased   []wire.ConnID // the lanes without a lease on which this step has sent the stream
}

func (f *feeds) asked(lane wire.ConnID, m *wire.Attach) {
	if !m.Intent.Feeds() {
		return
	}
	if f.unanswered == nil {
		f.unanswered = map[wire.ConnID]identity.ID{}
	}
	f.unanswered[lane] = m.Self.ID
}

// judgeFeeds holds that the stream goes only to children that the relay has booked, be they on trial or evicted.
func (w *Watch) judgeFeeds(now unit.Instant, node Node) {
	for _, lane := range w.feeds.unleased {
		peer, asked := w.feeds.unanswered[lane]
		listed := func(ch tree.ChildStatus) bool { return ch.Peer == peer }
		if w.leases[lane] == nil && !(asked && slices.ContainsFunc(node.Status(now).Children, listed)) {
			w.breach(Unbooked, "it sent the stream on lane %d, for which it has granted no slot or lists no child", lane)
		}
	}
	w.feeds.unleased = nil
}
