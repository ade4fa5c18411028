package membership

import (
	"context"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A keeper at an origin's site is none of the three hosts. Everybody can see that from an open origin's address, but only a hidden
// origin knows its own. So it tells such a keeper, which then offers itself to nobody.

// tellKeepersAtSite runs at a hidden origin. A keeper that has been told says in its record that it is not open, and is called no more.
func (n *Node) tellKeepersAtSite(ctx context.Context) {
	for task.Sleep(ctx, n.Ticks(1)/3) {
		keepers, _ := n.Roster.View(n.Now(), nil)
		calls, absent := task.NewGroup(ctx), n.Policy(false).Absent
		for _, k := range keepers {
			if k.Open || k.Silence >= absent || !n.Network.AtHiddenSite(k.Addr.Addr()) {
				continue
			}
			if own := n.Roster.Record(k.Key); own != nil && own.Open {
				calls.Go(func() { rpc.TellAtSite.Call(ctx, n.Endpoint, rpc.To(k), k.Addr) }) // the next round repeats one that fails
			}
		}
		calls.Wait()
	}
}

// answerStillAtSite judges only the address that the caller has proved, so that nobody can try out guesses at the origin's.
func (n *Node) answerStillAtSite(_ context.Context, from rpc.Contact, _ rpc.None) (bool, error) {
	return n.Network.AtHiddenSite(from.Addr.Addr()), nil
}
