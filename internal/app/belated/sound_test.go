package belated

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
	"umbra/internal/tree/decision"
)

func TestSoundIsWantedOnlyIfAllOfItWasOnAir(t *testing.T) {
	choices := choicesOf(cut{telescope: "east", version: 10e9}, cut{telescope: "west", version: 100e9})
	off := offair.Stretches{{From: 50e9, To: 50.01e9}, {From: 200e9, To: unit.Never}}
	for name, c := range map[string]struct {
		telescope string
		from      unit.Instant
		want      sent.Fate
	}{
		"on air":               {"east", 15e9, sent.Wanted},
		"of another telescope": {"west", 15e9, sent.Unwanted},
		"across a brief break": {"east", 40e9, sent.Doubtful},
		"across a cut away":    {"east", 90e9, sent.Doubtful},
		"across a cut to it":   {"west", 90e9, sent.Doubtful},
		"across the end":       {"west", 190e9, sent.Doubtful},
		"after the end":        {"west", 210e9, sent.Unwanted},
	} {
		if got := airtimeOf(c.telescope, c.from, 30*time.Second, choices, off); got != c.want {
			t.Errorf("%s: the fate is %d, not %d", name, got, c.want)
		}
	}
}

func TestSoundIsNotWantedFromWhileAnotherTelescopeStoodIn(t *testing.T) {
	var log []decision.Decision
	for at, choice := range map[unit.Instant]string{10e9: "cut:east", 11e9: "on-air:east", 50e9: "on-air:west", 150e9: "on-air:east"} {
		log = append(log, decision.Decision{Key: decision.KeyOf(decision.ChosenKind, fmt.Sprint(at)), Value: choice, Basis: decision.Decided, At: at})
	}
	for from, want := range map[unit.Instant]sent.Fate{10e9: sent.Wanted, 48e9: sent.Doubtful, 100e9: sent.Doubtful, 151e9: sent.Wanted} {
		if got := airtimeOf("east", from, 30*time.Second, director.ChoicesAmong(log), nil); got != want {
			t.Errorf("from %v the fate is %d, not %d", from.Sub(0), got, want)
		}
	}
}
