package socket

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALimitIsAmpleThroughABriefDropButNotALastingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gigabit, homeLine = 125e6, 2e6
		l := newLimiter()
		for _, step := range []struct {
			limit float64
			lasts time.Duration
			want  bool
		}{{gigabit, time.Second, true}, {homeLine, ampleDip / 2, true}, {homeLine / 2, ampleDip, false}, {gigabit, 0, true}} {
			l.set(step.limit)
			if time.Sleep(step.lasts); l.ample() != step.want {
				t.Errorf("after %v at %v bytes a second, ample is %v", step.lasts, step.limit, !step.want)
			}
		}
	})
}
