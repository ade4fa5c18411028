package tree

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"umbra/internal/unit"
)

func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

func (n *Node) Debug(now unit.Instant) string {
	kids := ""
	for _, ch := range n.children {
		b := 0.0
		if nx := ch.out.Next(&n.player.Store); nx != nil {
			b = n.player.Store.Tip().Time.Sub(nx.Time).Seconds()
		}
		kids += fmt.Sprintf(" %d(%d b%.1f", ch.conn.peer.ID%1000, ch.rank.Size, b)
		if ch.leaveBy != 0 {
			kids += "L"
		}
		if ch.path.Limited() {
			kids += "S"
		}
		kids += ")"
	}
	in := -1
	if n.feedSearch.active {
		in = int(n.feedSearch.intent)
	}
	return fmt.Sprintf("id%d d%d par=%d %s late=%.1f tr=%d in=%d cap=%.1f slots=%d/%d reach=%d tight=%v fit=%v bl=%v|%s", n.cfg.Self%1000, n.depth(), n.Parent()%1000, n.player.State(), min(99, n.player.Lateness(now).Seconds()), n.up.trouble, in, float64(n.uplink.Capacity())/float64(unit.Mbps), n.slots(), n.pinchSlots(), n.reach.self.Reach, n.place.tight, n.fit(now), now < n.backloggedUntil, kids)
}

var (
	xUnfit = time.Duration(X("UNFIT", 4) * float64(time.Second))
	xMove  = X("MOVE", 0) > 0
	xSib   = X("SIB", 0) > 0
	xCeil  = X("CEIL", 0) > 0
	xShed  = X("SHED", 0) > 0
)
