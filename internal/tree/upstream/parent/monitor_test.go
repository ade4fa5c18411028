package parent

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tuning"
)

func TestAViewerOnACloggedLineBearsWithAParentThatIsAlive(t *testing.T) {
	for _, c := range []struct {
		clogged       bool
		late, unheard time.Duration
		want          Trouble
	}{
		{false, time.Second, time.Second, Silent},
		{true, time.Second, time.Second, Healthy},
		{true, 2 * time.Second, 2 * time.Second, Silent},
		{true, playout.MostInHand, time.Second, Silent},
	} {
		now, player := unit.Instant(time.Hour), new(playout.Player)
		player.Clock.Keep(now, 1)
		player.Store.Add(&chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: chunk.FirstPos(1), Run: 1, Time: now.Add(-c.late)}}, false)
		node := &local.Node{Tuning: &tuning.Default, Store: &player.Store}
		own := line.New(node)
		p := New(node, player, &own, nil)
		p.Link = &Link{Conn: new(conn.Conn), Feed: &Feed{Head: player.Store.Head() + 1}}
		own.Clogged, p.Link.HeardAt, p.ProgressAt = c.clogged, now.Add(-c.unheard), now.Add(-c.late)
		if got, _ := p.Diagnose(now); got != c.want {
			t.Errorf("with %+v, the trouble is %v", c, got)
		}
	}
}
