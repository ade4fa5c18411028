package origin

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
)

func TestWarningsFollowTheAudience(t *testing.T) {
	warnings := health.NewSet(slog.New(slog.DiscardHandler))
	watch := audienceWatch{health: warnings}
	for _, step := range []struct {
		audience       httpapi.Audience
		spare, seconds int
		want           string
	}{
		{httpapi.Audience{Watching: 4, Behind: 10}, 0, 1, "viewers-behind critical"},
		{httpapi.Audience{Watching: 95, Behind: 5}, 0, 1, "viewers-behind degraded"},
		{httpapi.Audience{Watching: 200_000, Behind: 30}, 0, 1, "viewers-behind notice"},
		{httpapi.Audience{Watching: 31, GapShare: 0.3}, 0, 1, "viewers-losing critical"},
		{httpapi.Audience{Watching: 14, Queue: 3, QueueTooSlow: 3}, 0, 3, ""},
		{httpapi.Audience{Watching: 14, Queue: 1}, 0, 2, "viewers-queued degraded"},
		{httpapi.Audience{Watching: 15}, 0, 1, ""},
		{httpapi.Audience{Watching: 15, Queue: 12}, 77, 7, ""},
		{httpapi.Audience{Watching: 15, Queue: 12}, 77, 2, "viewers-queued degraded"},
		{httpapi.Audience{Watching: 400, Small: 600}, 0, 20, ""},
		{httpapi.Audience{Watching: 400, Small: 600, Queue: 5}, 0, 2, "viewers-queued notice"},
		{httpapi.Audience{Watching: 400, Small: 400, Queue: 200}, 0, 2, "viewers-queued critical"},
		{httpapi.Audience{Watching: 10, Small: 985, Behind: 5}, 0, 1, "viewers-behind notice"},
	} {
		for range step.seconds {
			watch.look(step.audience, step.spare)
		}
		var got string
		for _, w := range warnings.List() {
			got += w.Code + " " + string(w.Severity)
		}
		if got != step.want {
			t.Errorf("%+v: %q, want %q", step.audience, got, step.want)
		}
	}
}

func TestDroppedSecondsAreBlamedOnTheirCause(t *testing.T) {
	const fits, large = 245_000, 330_000
	type chunks struct {
		count, size int
		apart       time.Duration
	}
	steady := chunks{12, fits, time.Second}
	for want, source := range map[string][]chunks{
		"more than the declared":   {{12, large, time.Second}},
		"sends more than the decl": {steady, {1, 3 * fits, time.Second}},
		"paused":                   {steady, {1, fits, 6 * time.Second}, {5, fits, time.Millisecond}},
		"faster than real time":    {{30, fits, time.Second / 4}},
	} {
		j := dropReporter{rate: func() unit.Rate { return 2 * unit.Mbps }, health: health.NewSet(slog.New(slog.DiscardHandler))}
		now := time.Now()
		send := func(c chunks) {
			for range c.count {
				now = now.Add(c.apart)
				j.beginChunk(now)
				j.write(c.size)
			}
		}
		for _, c := range source {
			send(c)
		}
		if j.check(now, 1); len(j.health.List()) != 1 || !strings.Contains(j.health.List()[0].Text, want) {
			t.Errorf("%q: %v", want, j.health.List())
		}
		send(chunks{8, large, time.Second})
		if j.check(now, 1); len(j.health.List()) != 1 {
			t.Errorf("%q: the warning went between two drops of a source that is over its rate", want)
		}
		send(chunks{settledChunks + 1, fits, time.Second})
		if j.check(now, 1); len(j.health.List()) != 0 {
			t.Errorf("%q: the warning outlasts its cause: %v", want, j.health.List())
		}
	}
}
