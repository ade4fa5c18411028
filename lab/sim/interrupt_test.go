package sim

import (
	"reflect"
	"testing"
	"time"

	"umbra/lab/check"
)

func TestAnInterruptedRunReportsAsAShorterOneWould(t *testing.T) {
	t.Parallel()
	s, interrupt := load(t, "smoke"), make(chan struct{})
	var seen check.Glance
	cut := play(t, s, Options{Interrupt: interrupt, Progress: func(done time.Duration, glance func() check.Glance) {
		if done == 24*time.Second {
			seen = glance()
			close(interrupt)
		}
	}})
	if seen.Running != cut.Timeline[24].Running || seen.Full == 0 || seen.Small+seen.Dark+seen.Violations > 0 {
		t.Errorf("the progress said %q, and the report %+v", seen, cut.Timeline[24])
	}
	s.Duration = 25
	short := play(t, s, Options{})
	short.Notes = append(short.Notes, "interrupted after 25s of "+load(t, "smoke").Duration.D().String())
	if !reflect.DeepEqual(cut, short) {
		cut.WriteSummary(t.Output())
		short.WriteSummary(t.Output())
		t.Fail()
	}
}
