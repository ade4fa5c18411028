package director

import (
	"testing"
	"time"
)

func TestParseViewers(t *testing.T) {
	const refused = -1
	for text, want := range map[string]int{
		"12000": 12000, " 12,000 ": 12000, "12.000": 12000, "12 000": 12000, "1_000_000": 1e6, "12k": 12000, "1.5 Million": 1.5e6, "2M": 2e6, "": 0, "0": 0,
		"-5": refused, "1.5": refused, "12,00": refused, "1,000.000": refused, "lots": refused, "101m": refused, "99999999999999999999999": refused,
	} {
		if got, err := ParseViewers(text); (err != nil) != (want == refused) || err == nil && got != want {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
}

func TestParseTimeNear(t *testing.T) {
	now := time.Date(2027, 8, 2, 9, 45, 0, 0, time.UTC)
	for text, ahead := range map[string]string{
		"10:05": "20m", "10:05:30 utc": "20m30s", "10:05Z": "20m", "12:05+02:00": "20m", "12:05 UTC+2": "20m", "6:35 -0330": "20m", "10:05 am": "20m", "1pm": "3h15m", "12:10 AM": "14h25m",
		"9:43": "-2m", "8:00": "22h15m", "now": "0s", "in 20 min": "20m", "+20m": "20m", "1h30m": "90m", "in 1.5 hours": "90m", "in 55 s": "55s",
		"2027-08-02 10:05": "20m", "2027/8/2 10:05": "20m", "2027-08-02T12:05:00.000+02:00": "20m",
	} {
		want, _ := time.ParseDuration(ahead)
		if ms, err := ParseTimeNear(text, now); err != nil || time.UnixMilli(ms).Sub(now) != want {
			t.Errorf("%q gives %v, %v", text, time.UnixMilli(ms).UTC(), err)
		}
	}
	for _, text := range []string{"10", "25:00", "10:65", "13 pm", "in", "in 5", "in 5 days", "in 9999999999999 h", "2027-02-30 10:05", "10:05 CEST"} {
		if ms, err := ParseTimeNear(text, now); err == nil {
			t.Errorf("%q gives %v", text, time.UnixMilli(ms).UTC())
		}
	}
}

func TestWithoutATimeViewersAreExpectedWhenTheCountdownEnds(t *testing.T) {
	now := time.UnixMilli(5000)
	for startsMS, want := range map[int64]int64{9000: 9000, 1000: 5000, 0: 5000} {
		if e, err := expectationOf("300", "", now, startsMS); err != nil || e.AtMS != want {
			t.Errorf("with a countdown to %d: %+v, %v", startsMS, e, err)
		}
	}
}
