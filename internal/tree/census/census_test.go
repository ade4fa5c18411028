package census

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const start = unit.Instant(1e18)

func noChildren(func(*Link) bool) {}

func TestLostAndRepeatedMessagesAndAMoveCountOnce(t *testing.T) {
	var relay Relay
	var oldParent, newParent, fromOld, fromNew, child Link
	total := new(Total)
	relay.CountSelf(start, wire.People{Watching: 1})
	relay.Send(&oldParent, noChildren, false) // lost
	again := relay.Send(&oldParent, noChildren, true)
	total.Receive(start, &fromOld, again)
	total.Receive(start, &fromOld, again)

	relay.Receive(&child, &wire.Count{Tallies: []wire.Tally{{Second: secondOf(start), People: wire.People{Watching: 5, Behind: 2}}}})
	total.Receive(start, &fromNew, relay.Send(&newParent, noChildren, false))
	if got, want := *total.People(start.Add(time.Second)), (wire.People{Watching: 6, Behind: 2}); got != want {
		t.Errorf("counted %+v, not %+v", got, want)
	}
}

func TestALargeCrowdOutsideTheTreeIsCountedToOnePercent(t *testing.T) {
	const crowd = 200_000
	total, random := new(Total), rand.New(rand.NewPCG(1, 2))
	for range crowd {
		batch := []wire.Batch{{ID: random.Uint32(), Tally: wire.Tally{Second: secondOf(start), People: wire.People{Behind: 1}}}}
		waiter := &wire.Waiter{ID: random.Uint32(), Waited: time.Minute}
		for range 2 {
			total.ReceiveAsk(start, &wire.Ask{Batches: batch})
			total.ReceiveAsk(start, &wire.Ask{Waiter: waiter})
		}
	}
	p := total.People(start)
	if math.Abs(float64(p.Behind)/crowd-1) > 0.01 || math.Abs(float64(p.Queued)/crowd-1) > 0.01 {
		t.Errorf("counted %+v, with %d behind and as many queued", p, crowd)
	}
	if left := total.People(start.Add(5 * time.Second)); *left != (wire.People{}) {
		t.Errorf("5 s after all have gone, the origin counts %+v", left)
	}
}

func TestLargeSubtreesAreCountedExactlyAmongManySmallOnes(t *testing.T) {
	const small, large, size = 20_000, 8, 20_000
	total, random := new(Total), rand.New(rand.NewPCG(1, 2))
	for i := range small + large {
		people := wire.People{Queued: 1}
		if i >= small {
			people = wire.People{Behind: size}
		}
		m := &wire.Ask{Batches: []wire.Batch{{ID: random.Uint32(), Tally: wire.Tally{Second: secondOf(start), People: people}}}}
		total.ReceiveAsk(start, m)
		total.ReceiveAsk(start, m)
	}
	if got := total.People(start).Behind; got != large*size {
		t.Errorf("counted %d of %d", got, large*size)
	}
}
