package archive

import (
	"context"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/registrar"
	"umbra/internal/base/wait"
	"umbra/internal/stream/chain"
)

// repeatsRestFactor is the rest after counting the repeats, as a multiple of the time that it took.
const repeatsRestFactor = 100

// countRepeats keeps count of the archived chunks that add no second to the show. Two origins, or two telescopes, can each bring the same one.
func (o *Origin) countRepeats(ctx context.Context, r *registrar.Registrar) {
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	var counted int64
	for rest := r.Tick; wait.For(ctx, rest); {
		began, total := time.Now(), r.Catalogue.Totals().Chunks
		if rest = r.Tick; total == counted {
			continue
		}
		var all []catalogue.Item
		err := r.Catalogue.Search(nil, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool { all = append(all, items...); return true })
		if all = catalogue.Order(all); err == nil {
			listed := len(all)
			show, _ := chain.Show(all)
			o.repeats.Store(int64(listed - len(show)))
			counted = total
		}
		rest = min(max(r.Tick, repeatsRestFactor*time.Since(began)), time.Minute)
	}
}
