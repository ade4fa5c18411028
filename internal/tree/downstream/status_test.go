package downstream

import (
	"testing"

	"umbra/internal/net/conn"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// The simulator's check of the slots takes a child that is not listed for one that has gone.
func TestEvenAServerListsANewChildAtOnce(t *testing.T) {
	cs := Children{node: new(local.Node)}
	for range tuning.ManyChildren + 10 {
		cs.list = append(cs.list, &child{link: &link{Conn: new(conn.Conn)}})
		if listed := len(cs.Status()); listed != cs.Len() {
			t.Fatalf("%d of %d children are listed", listed, cs.Len())
		}
	}
}
