package play

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/play/record"
	"umbra/internal/stream/playout"
)

func TestASlowReaderIsToldThatItIsBehind(t *testing.T) {
	state := func(s playout.State) event { return event{kind: record.State, state: s} }
	late := func(d time.Duration) event { return event{kind: record.Chunk, at: epoch.Add(-d)} }
	var pace readerPace
	for i, step := range []struct {
		event event
		want  []string
	}{
		{state(playout.Live), []string{"live"}},
		{late(time.Second), []string{"chunk"}},
		{late(3 * time.Second), []string{"behind", "chunk"}},
		{state(playout.Behind), nil},
		{state(playout.Live), nil},
		{late(0), []string{"chunk"}},
		{late(time.Second), []string{"chunk"}},
		{late(0), []string{"chunk"}},
		{late(0), []string{"chunk"}},
		{late(0), []string{"live", "chunk"}},
		{event{kind: record.Gap, at: epoch}, []string{"gap"}},
		{event{kind: record.Gap}, []string{"behind", "gap"}},
		{state(playout.Ended), []string{"ended"}},
	} {
		var got []string
		for _, e := range pace.recordsFor(step.event, epoch) {
			if e.kind == record.State {
				e.kind = string(e.state)
			}
			got = append(got, e.kind)
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("step %d gave %q, want %q", i, got, step.want)
		}
	}
}
