package catalogue

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// usualWithin is the span on each side of a moment, unless one is given.
const usualWithin = 10 * time.Second

// unitNames shortens the units of time as people write them to those that time.ParseDuration takes.
var unitNames = strings.NewReplacer("milli", "m", "seconds", "s", "second", "s", "secs", "s", "sec", "s",
	"minutes", "m", "minute", "m", "mins", "m", "min", "m", "hours", "h", "hour", "h")

// Around sets the filter's span to a while before and after a time, or a moment's name, as a person types
// them. It calls moments only for a name. With no text for either, it changes nothing.
func (f *Filter) Around(at, within string, moments func() ([]Moment, error)) error {
	at, within = strings.TrimSpace(at), strings.ToLower(strings.Join(strings.Fields(within), ""))
	switch {
	case at == "" && within == "":
		return nil
	case at == "":
		return errors.New("\"within\" needs a time or a moment to count from")
	case f.From != 0 || f.To != 0:
		return errors.New("give either a moment, or a start and an end")
	}
	if _, err := strconv.ParseFloat(within, 64); err == nil {
		within += "s"
	}
	reach, err := time.ParseDuration(unitNames.Replace(cmp.Or(within, usualWithin.String())))
	if err != nil || reach < 0 {
		return fmt.Errorf("%q is not a length of time like 10s, 500ms or 2m", within)
	}
	centre, err := parseTime(at)
	if err != nil {
		if centre, err = findMoment(at, moments); err != nil {
			return err
		}
	}
	f.From, f.To = Nanos(time.Unix(0, centre).Add(-reach)), Nanos(time.Unix(0, centre).Add(reach))
	return nil
}

func findMoment(name string, moments func() ([]Moment, error)) (int64, error) {
	all, err := moments()
	var names []string
	for _, m := range all {
		if names = append(names, strconv.Quote(m.Name)); momentKey(m.Name) == momentKey(name) {
			return Nanos(m.Time), nil
		}
	}
	if err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%q is neither a time like 2027-08-02T10:05:07 (UTC) nor a moment that the operator has marked: %s",
		name, cmp.Or(strings.Join(names, ", "), "there are none"))
}
