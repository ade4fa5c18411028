package peer

import (
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startAlarm(t testing.TB) (*alarm, <-chan time.Time) {
	a, err := newAlarm()
	if err != nil {
		t.Fatal(err)
	}
	rings := make(chan time.Time, 1)
	go a.serve(func() { rings <- time.Now() })
	t.Cleanup(a.close)
	<-rings
	return a, rings
}

func TestAlarmRingsAfterEachSetAndNeverEarly(t *testing.T) {
	a, rings := startAlarm(t)
	for i := range 300 {
		wait := time.Duration(i%4-1) * 200 * time.Microsecond
		a.set(time.Hour)
		start := time.Now()
		a.set(wait)
		if took := (<-rings).Sub(start); took < wait {
			t.Fatalf("set for %v, rang after %v", wait, took)
		}
	}
}

// BenchmarkAlarmLateness sets waits such as pacing asks for.
func BenchmarkAlarmLateness(b *testing.B) {
	a, rings := startAlarm(b)
	var late []time.Duration
	for b.Loop() {
		wait, start := time.Duration(1+len(late)%20)*250*time.Microsecond, time.Now()
		a.set(wait)
		late = append(late, (<-rings).Sub(start)-wait)
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
}
