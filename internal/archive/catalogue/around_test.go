package catalogue

import (
	"testing"
	"time"
)

func TestWithinTakesUnitsInWords(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"5 seconds": 5 * time.Second, "2 Minutes": 2 * time.Minute, "1 min 30 secs": 90 * time.Second, "1 hour": time.Hour, "250 milliseconds": time.Second / 4,
	} {
		var f Filter
		if err := f.Around("2027-08-02T10:05:07", text, nil); err != nil || time.Duration(f.To-f.From) != 2*want {
			t.Errorf("%q gives %v in all (%v)", text, time.Duration(f.To-f.From), err)
		}
	}
}
