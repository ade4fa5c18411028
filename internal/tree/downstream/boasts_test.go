package downstream

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

func TestOnlyManyUnprovedSlotsThatNobodyTakesAreDoubted(t *testing.T) {
	for name, test := range map[string]struct {
		first, later          uint16
		tight, shown, doubted bool
	}{
		"a boast":             {32, 32, true, false, true},
		"one was taken":       {32, 31, true, false, false},
		"they are few":        {4, 4, true, false, false},
		"room is ample":       {32, 32, false, false, false},
		"the upload is shown": {32, 32, true, true, false},
	} {
		v, began := vacancy{}, unit.Instant(1)
		atOnce := v.doubts(began, test.first, test.tight, test.shown)
		later := v.doubts(began.Add(untakenFor), test.later, test.tight, test.shown)
		if atOnce || later != test.doubted {
			t.Errorf("%s: doubted at once: %v, and later: %v", name, atOnce, later)
		}
	}
}

func TestADoubtedRelayKeepsOnePermit(t *testing.T) {
	self := wire.Offer{Free: 32, Room: 32}
	said := &wire.Summary{Self: self, Fallbacks: []wire.Offer{self}, Free: []wire.Offer{self, self}}
	kept := withoutBoast(said)
	if kept.Self.Room != 0 || len(kept.Fallbacks) != 0 || len(kept.Free) != 1 || kept.Free[0].Free != 1 || said.Free[0].Free != 32 {
		t.Errorf("of %+v it kept %+v", said, kept)
	}
}
