package client

import (
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// withoutOffAir leaves out the chunks that were made off air, and that no audience saw. An origin that is cut off together with
// some keepers deposits those before it can hear of the end, and an entry cannot be taken back. The items must be in order.
func withoutOffAir(items []catalogue.Item, decided offair.Stretches) []catalogue.Item {
	if len(decided) == 0 {
		return items
	}
	stretches := stretchesByClock(items, decided)
	return slices.DeleteFunc(items, func(it catalogue.Item) bool {
		at := it.Place()
		return at.Unseen && stretches[at.Run].Touch(at.Time, time.Second)
	})
}

// stretchesByClock gives each stretch to the last clock that had dated a chunk by its start. A decision does not name its clock,
// and one from a clock that was set back says nothing of what an earlier one has dated.
func stretchesByClock(items []catalogue.Item, decided offair.Stretches) map[string]offair.Stretches {
	var clocks []string
	began := map[string]unit.Instant{}
	for _, it := range items {
		at := it.Place()
		if _, known := began[at.Run]; !known && it.Entry.Telescope == catalogue.Stream {
			clocks, began[at.Run] = append(clocks, at.Run), at.Time
		}
	}
	slices.Reverse(clocks)
	stretches := map[string]offair.Stretches{}
	for _, off := range decided {
		if i := slices.IndexFunc(clocks, func(clock string) bool { return began[clock] <= off.From }); i >= 0 {
			stretches[clocks[i]] = append(stretches[clocks[i]], off)
		}
	}
	return stretches
}
