package shrinker

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/small"
)

func TestTheTreeAndTheOperatorAreToldWhatIsMade(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		var offers []unit.Rate
		full, warnings := 2*unit.Mbps, health.NewSet(slog.New(slog.DiscardHandler))
		s := New(Config{
			Asked: small.DefaultRate, Upload: 6 * unit.Mbps, Full: func() unit.Rate { return full }, Health: warnings,
			Offer: func(rate unit.Rate) { offers = append(offers, rate/unit.Kbps) }, Send: func(chunk.Header, []byte) {},
		})
		want := func(viewers int, warning string, told ...unit.Rate) {
			t.Helper()
			s.Look(false, viewers)
			var got string
			for _, w := range warnings.List() {
				got += w.Code + " " + string(w.Severity)
			}
			if got != warning || !slices.Equal(offers, told) {
				t.Errorf("it warns %q, and told the tree %v", got, offers)
			}
			offers = nil
		}
		want(0, "small-thinned notice")
		s.made(small.Chunk{Method: small.Thinned})
		want(7, "small-thinned degraded")

		s.made(small.Chunk{Method: small.None})
		want(7, "") // one such chunk is only a gap
		time.Sleep(offeredFor + time.Second)
		want(7, "", 0)
		s.made(small.Chunk{Method: small.Supplied})
		want(7, "", 300)

		full = 500 * unit.Kbps
		want(7, "", 250)
		full = 4800 * unit.Kbps
		want(7, "small-off notice", 0)
	})
}
