package director

// How the operator may write a time.

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// The start of 1970 stands for no time, and the archive's nanoseconds run out in 2262.
const firstYear, lastYear = 1971, 2261

var (
	// A time has a date or none, a time of day, and a zone or none.
	timePattern = regexp.MustCompile(`^(?:(\d{4})[-/](\d\d?)[-/](\d\d?)(?:T|,? ))?(\d\d?)(?::(\d\d)(:\d\d(?:\.\d+)?)?)? ?(AM|PM)? ?(?:Z|UTC|GMT)? ?(?:([-+]\d\d?):?(\d\d)?)?$`)
	spanPattern = regexp.MustCompile(`(\d+(?:\.\d+)?) ?(HOURS?|HRS?|H|MINUTES?|MINS?|M|SECONDS?|SECS?|S) ?`)

	errNoTime = errors.New("that is not a time such as 2027-08-02 10:05, in UTC, or 2027-08-02T12:05+02:00")
)

func upperCaseLine(text string) string {
	return strings.ToUpper(strings.Join(strings.Fields(text), " "))
}

// ParseTime reads a date and time, in UTC unless it names a zone, as Unix milliseconds. Nothing gives zero.
func ParseTime(text string) (int64, error) {
	if text = upperCaseLine(text); text == "" {
		return 0, nil
	}
	parts := timePattern.FindStringSubmatch(text)
	if parts == nil || parts[1] == "" {
		return 0, errNoTime
	}
	t, err := timeOf(parts)
	if err != nil {
		return 0, err
	}
	if t.Year() < firstYear || t.Year() > lastYear {
		return 0, fmt.Errorf("the year must be from %d to %d", firstYear, lastYear)
	}
	return t.UnixMilli(), nil
}

// ParseTimeNear also reads "now", a span such as "in 10 min", and a time of day. That is the next such time, unless the last was within the hour.
func ParseTimeNear(text string, now time.Time) (int64, error) {
	text = upperCaseLine(text)
	if span, ok := spanOf(text); ok {
		return now.Add(span).UnixMilli(), nil
	}
	if parts := timePattern.FindStringSubmatch(text); parts != nil && parts[1] == "" {
		parts[1], parts[2], parts[3] = "2000", "1", "1"
		if t, err := timeOf(parts); err == nil {
			const day = 24 * time.Hour
			earliest := now.Add(-time.Hour)
			return earliest.Add((t.Sub(earliest)%day + day) % day).UnixMilli(), nil
		}
	}
	ms, err := ParseTime(text)
	if errors.Is(err, errNoTime) {
		err = errors.New("that is not a time such as 10:05 or 2027-08-02 10:05, in UTC, 12:05+02:00, or in 10 min")
	}
	return ms, err
}

// timeOf takes the parts of a timePattern that has a date.
func timeOf(parts []string) (time.Time, error) {
	number := func(i int) int {
		n, _ := strconv.Atoi(parts[i]) // a part that is left out is zero
		return n
	}
	hour, half := number(4), parts[7]
	if half == "" && parts[5] == "" || half != "" && (hour < 1 || hour > 12) {
		return time.Time{}, errNoTime
	}
	if half != "" {
		hour = hour%12 + map[string]int{"PM": 12}[half]
	}
	seconds, sign := parts[6], "+"
	if seconds == "" {
		seconds = ":00"
	}
	if strings.HasPrefix(parts[8], "-") {
		sign = "-"
	}
	t, err := time.Parse(time.RFC3339, fmt.Sprintf("%s-%02d-%02dT%02d:%02d%s%s%02d:%02d",
		parts[1], number(2), number(3), hour, number(5), seconds, sign, max(number(8), -number(8)), number(9)))
	if err != nil {
		return t, errNoTime
	}
	return t, nil
}

// spanOf reads a time from now, of up to a month.
func spanOf(text string) (span time.Duration, ok bool) {
	if text == "NOW" {
		return 0, true
	}
	text = strings.TrimPrefix(strings.TrimPrefix(text, "IN "), "+")
	var seconds float64
	for _, part := range spanPattern.FindAllStringSubmatch(text, -1) {
		number, _ := strconv.ParseFloat(part[1], 64)
		seconds += number * map[byte]float64{'H': 3600, 'M': 60, 'S': 1}[part[2][0]]
	}
	const month = 31 * 24 * 3600
	return time.Duration(seconds * float64(time.Second)), text != "" && spanPattern.ReplaceAllString(text, "") == "" && seconds <= month
}
