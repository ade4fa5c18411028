package offair

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

func TestAVerdictIsSureOnlyIfEachReadingThatMayBeTrueGivesIt(t *testing.T) {
	off := Stretches{{From: 20e9, To: 40e9}, {From: 50e9, To: 50e9}}
	late := func(dated, came unit.Instant, why sent.Delay) Timing {
		return Timing{Dated: Reading{dated, time.Second}, Came: Reading{came, time.Second}, Delay: why}
	}
	for name, c := range map[string]struct {
		Timing
		want Verdict
	}{
		"up to the end":                    {At(19e9, time.Second), OnAir},
		"just into the end":                {At(19e9+1, time.Second), OffAir},
		"just before the reopening":        {At(40e9-1, time.Second), OffAir},
		"from the reopening":               {At(40e9, time.Second), OnAir},
		"across an end that was withdrawn": {At(49.5e9, time.Second), OnAir},
		"held up across the end":           {late(10e9, 25e9, sent.InTransit), OnAir},
		"paused across the end":            {late(10e9, 25e9, sent.AtSource), OffAir},
		"unexplained across the end":       {late(10e9, 25e9, sent.Unexplained), SeemsOffAir},
		"unexplained across the reopening": {late(30e9, 45e9, sent.Unexplained), SeemsOnAir},
		"unexplained within the break":     {late(25e9, 35e9, sent.Unexplained), OffAir},
		"guessed on air":                   {GuessedAt(10e9, time.Second), SeemsOnAir},
		"guessed off air":                  {GuessedAt(30e9, time.Second), SeemsOffAir},
	} {
		if got := off.Judge(c.Timing); got != c.want {
			t.Errorf("%s: the verdict is %d, not %d", name, got, c.want)
		}
		if got := (Stretches{}).Judge(c.Timing); got != OnAir {
			t.Errorf("%s: in a show that was never ended, the verdict is %d", name, got)
		}
	}
}
