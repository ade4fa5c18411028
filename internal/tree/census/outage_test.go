package census

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// totalAfter has one child give the origin a tally in each second, and returns the sums once they are settled.
func totalAfter(total *Total, onAir bool, tallies ...wire.Tally) Seconds {
	now := start
	for _, t := range append(tallies, make([]wire.Tally, wire.MaxTallies)...) {
		t.Second = secondOf(now)
		total.Settle(now, onAir)
		total.Receive(now, new(Link), &wire.Count{Tallies: []wire.Tally{t}})
		now = now.Add(time.Second)
	}
	return total.Quality(now).Total
}

func TestNobodyWatchesOnAnyDeviceInABlackout(t *testing.T) {
	phone := wire.Tally{People: wire.People{Watching: 1}, Devices: wire.Devices{Phones: 1}}
	if got := totalAfter(&Total{SourceCutOff: true}, false, phone, phone); got != (Seconds{Owed: 2, Lost: 2}) {
		t.Errorf("the origin counted %+v", got)
	}
}

func TestOnePersonRetellsOnlySoMuchInASecond(t *testing.T) {
	liar := wire.Tally{People: wire.People{Watching: 1}, Picture: wire.Picture{Retold: wire.MaxCount}}
	if got := totalAfter(new(Total), true, liar); got.Lost != uint64(MostLostAtOnce) {
		t.Errorf("the origin counted %+v", got)
	}
}

func TestMarksThatARestartBringsCancelNoLaterOutage(t *testing.T) {
	total, one := new(Total), wire.People{Behind: 1}
	total.Restarted(start)
	tallies := make([]wire.Tally, 20)
	tallies[0] = wire.Tally{People: one, Picture: wire.Picture{Lost: 1, Unheard: 1}}
	tallies[19] = wire.Tally{People: one, Picture: wire.Picture{Retold: 3}}
	if got := totalAfter(total, true, tallies...); got.Lost != 4 {
		t.Errorf("the origin counted %+v", got)
	}
}

// A viewer that wakes fetches the last 6 s or so, and may count itself at any point of that.
func TestAFrozenViewerIsUnaccountedHoweverFarItHasCaughtUp(t *testing.T) {
	const frozenFor, last = 16, 10
	for newest := uint64(last + frozenFor - 6); newest <= last+frozenFor; newest++ {
		var o Outage
		var told wire.Picture
		o.Played(start, &chunk.Chunk{Header: chunk.Header{Seq: last}}, time.Second)
		o.Played(start.Add(frozenFor*time.Second), &chunk.Chunk{Header: chunk.Header{Seq: newest}}, time.Duration(last+frozenFor+1-newest)*time.Second)
		if o.Retell(&told); told.Unaccounted != 1 {
			t.Errorf("at chunk %d, it tells %+v", newest, told)
		}
	}
}
