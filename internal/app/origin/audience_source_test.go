package origin

import (
	"log/slog"
	"strings"
	"testing"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
)

func TestTheOriginsLineIsBlamedOnlyForSecondsThatItHadToSend(t *testing.T) {
	for name, trouble := range map[string]func(*audienceWatch){
		"the source is silent": func(w *audienceWatch) { w.noteSource(false, 0) },
		"chunks are dropped":   func(w *audienceWatch) { w.noteSource(true, 1) },
	} {
		w := audienceWatch{health: health.NewSet(slog.New(slog.DiscardHandler))}
		blamesLine := func() bool {
			w.look(httpapi.Audience{Watching: 4, GapShare: 0.5}, 1)
			return strings.Contains(w.health.List()[0].Advice, "internet connection")
		}
		w.noteSource(true, 0)
		if trouble(&w); blamesLine() {
			t.Errorf("while %s, it says %v", name, w.health.List())
		}
		for range unsentShowsFor {
			w.noteSource(true, w.dropped)
		}
		if !blamesLine() {
			t.Errorf("long after %s, it says %v", name, w.health.List())
		}
	}
}
