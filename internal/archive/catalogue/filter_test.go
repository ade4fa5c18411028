package catalogue

import (
	"testing"
	"time"
)

func TestASpanEndsWithAllOfTheDayMinuteOrSecondNamed(t *testing.T) {
	day := time.Date(2027, 8, 2, 0, 0, 0, 0, time.UTC).UnixNano()
	for text, want := range map[string]int64{
		"":                        0,
		" 2027-08-02\r\n":         day + int64(24*time.Hour) - 1,
		"2027-08-02 00:00":        day + int64(time.Minute) - 1,
		"2027-08-02t10:05":        day + int64(10*time.Hour+6*time.Minute) - 1,
		"2027-08-02T02:00+02:00":  day + int64(time.Minute) - 1,
		"2027-08-02 00:00:07 utc": day + int64(8*time.Second) - 1,
		"2027-08-02T00:00:07.25Z": day + int64(7250*time.Millisecond),
	} {
		if got, err := parseEnd(text); got != want || err != nil {
			t.Errorf("ParseEnd(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
}

func TestTypedFilters(t *testing.T) {
	taken := time.Date(2027, 8, 2, 18, 5, 30, 5e8, time.UTC).UnixNano()
	item := Item{Entry: &Entry{Telescope: "East"}, File: &File{Name: "captures/m31.fits", Time: taken}}
	for typed, want := range map[[3]string]bool{
		{"east/captures"}: true, {" /East/captures/ "}: true, {"east/*/*.fits"}: true, {"captures/m3"}: true, {"*.fits"}: true,
		{"west/captures"}: false, {"st/captures"}: false, {"east/cap/"}: false, {"east"}: false,
		{"", "2027-08-02 18:05", "2027-08-02 18:05"}:       true,
		{"", "2027-08-02 18:05:30", "2027-08-02 18:05:30"}: true,
		{"", "2027-08-02", "2027-08-02"}:                   true,
		{"", "2027-08-02 18:05:31"}:                        false,
		{"", "", "2027-08-02 18:05:29"}:                    false,
	} {
		filter, err := ParseFilter("", typed[0], typed[1], typed[2])
		if m, _ := filter.Matcher(); err != nil || m.Matches(item) != want {
			t.Errorf("%q: want a match to be %v; error %v", typed, want, err)
		}
	}
	for _, span := range [][2]string{{"2027-08-03", "2027-08-02"}, {"18:05", ""}, {"", "UTC"}} {
		if _, err := ParseFilter("", "", span[0], span[1]); err == nil {
			t.Errorf("the span %q was accepted", span)
		}
	}
}
