package unit

import (
	"testing"
	"time"
)

func TestALimiterAllowsItsBurstAndThenItsRate(t *testing.T) {
	l, now := NewLimiter(4, 3), time.Unix(100, 0)
	for i := range 4 {
		if l.Allow(now) != (i < 3) {
			t.Errorf("event %d of a burst of 3", i+1)
		}
	}
	if _, ok := l.Reserve(now, 2, 499*time.Millisecond); ok {
		t.Error("two more need half a second")
	}
	if wait, ok := l.Reserve(now, 2, time.Second); !ok || wait != 500*time.Millisecond {
		t.Errorf("two more wait %v, so the refusals took something", wait)
	}
	l.Refund(2)
	if !l.Allow(now.Add(250 * time.Millisecond)) {
		t.Error("the refund gave nothing back")
	}
	if _, ok := l.Reserve(now.Add(time.Hour), 4, time.Hour); ok {
		t.Error("more than the burst was allowed")
	}
	if NewLimiter(0, 0).Allow(now) || !(*Limiter)(nil).Allow(now) {
		t.Error("no burst must allow nothing, and no limiter everything")
	}
}
