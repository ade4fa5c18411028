package census

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
)

func TestOneLiarCannotRaiseTheCountBesideTheLargestBranch(t *testing.T) {
	const honest = 30 + 20 + 10
	for _, claimed := range []uint32{0, 25, 1_000_000, wire.MaxCount, 1<<32 - 1} {
		total := new(Total)
		for _, people := range []uint32{30, claimed, 20, 10} {
			total.Receive(start, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(start), People: wire.People{Watching: people}}}})
		}
		shown := Read(start.Add(time.Second), total, nil)
		if shown.BesideLargest > honest || claimed <= 1_000_000 && shown.BesideLargest != honest+claimed-max(claimed, 30) {
			t.Errorf("beside %d honest people and a claim of %d, the origin shows %+v", honest, claimed, shown)
		}
	}
}
