package frame

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"strings"
	"time"
)

// The cards that give the start of an exposure, the most trusted first.
var (
	dateCards = []string{"DATE-OBS", "DATE_OBS", "DATE-BEG"}
	timeCards = []string{"TIME-OBS", "TIME_OBS", "UT-START", "UTSTART", "UT"}
)

// aheadOfUTC is how far the other time scales have been ahead of UTC since 2017. TDB stays within 2 ms of TT.
var aheadOfUTC = map[string]time.Duration{"TAI": taiAhead, "IAT": taiAhead, "TT": ttAhead, "TDT": ttAhead, "TDB": ttAhead, "ET": ttAhead, "GPS": 18 * time.Second}

const taiAhead, ttAhead = 37 * time.Second, 69184 * time.Millisecond

// A day and a month before a year of four digits can be read in two ways, so that form is not here.
var (
	dateLayouts  = []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "02/01/06", "2-Jan-06", "2-Jan-2006"}
	clockLayouts = []string{"15:04:05", "15:04", "150405"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07"}
)

var (
	// A date, then perhaps a time of day.
	dateAndClock = regexp.MustCompile(`^(\d+-[A-Z]{3}-\d+|[\d./-]+)(?:[T_ ]\s*(.+))?$`)
	// A time of day with its zone, then perhaps its scale, as in 10:05:07.250(TAI).
	clockAndScale = regexp.MustCompile(`^([\d:.,]+)\s*(Z|[+-][\d:]+)?\s*(?:\(?(UTC?|GMT|TAI|TT|TDB|GPS)(?:\(\w+\))?\)?)?$`)
	leapSecond    = regexp.MustCompile(`^(\d+:\d\d):60`)
)

// observedFITS reads the time of a file's first image.
func observedFITS(r io.Reader) Info {
	h, _, err := readHeader(r)
	info := h.observed()
	// A compressed image, and that of many an observatory, follows an empty first unit, whose cards it inherits.
	if info.Observed.IsZero() && err == nil && h.dataBytes() == 0 {
		next, _, _ := readHeader(r)
		maps.DeleteFunc(next, func(_, value string) bool { return value == "" })
		maps.Copy(h, next)
		both := h.observed()
		if info.Observed, info.UnreadTime = both.Observed, cmp.Or(both.UnreadTime, info.UnreadTime); !both.Observed.IsZero() {
			info.UnreadTime = ""
		}
	}
	return info
}

// observed gives no time unless the header has a time of day. A card that cannot be read never hides one that can.
func (h header) observed() Info {
	scale, _, _ := strings.Cut(strings.ToUpper(h["TIMESYS"]), "(")
	if scale = strings.TrimSpace(scale); scale == "LOCAL" {
		return Info{UnreadTime: h.quote("TIMESYS")}
	}
	var unread string
	var days []time.Time // that came with no time of day
	var midnight time.Time
	for _, card := range dateCards {
		day, clock := readDate(h[card])
		at := readClock(day, clock, scale)
		switch {
		case h[card] == "":
		case day.IsZero() || clock != "" && at.IsZero():
			unread = cmp.Or(unread, h.quote(card))
		case strings.Trim(clock, "0:.,Z") != "":
			return Info{Observed: at}
		default: // some programs fill a date up with zeroes, and give the time in a card of its own
			days, midnight = append(days, day), cmp.Or(midnight, at)
		}
	}
	for _, card := range timeCards {
		if h[card] == "" {
			continue
		}
		for _, day := range days {
			if at := readClock(day, h[card], scale); !at.IsZero() {
				return Info{Observed: at}
			}
		}
		unread = cmp.Or(unread, h.quote(card))
	}
	// A whole number was made from a date alone.
	const mjdOf1970, dayMs = 40587, 86_400_000
	if mjd := h.number("MJD-OBS", 0); mjd > 0 && mjd < 1e6 && mjd != math.Floor(mjd) {
		if at := plausible(time.UnixMilli(int64(math.Round((mjd - mjdOf1970) * dayMs))).Add(-aheadOfUTC[scale]).UTC()); !at.IsZero() {
			return Info{Observed: at}
		}
		unread = cmp.Or(unread, h.quote("MJD-OBS"))
	}
	if !midnight.IsZero() {
		return Info{Observed: midnight}
	}
	return Info{UnreadTime: unread}
}

func (h header) quote(card string) string { return fmt.Sprintf("%s is %q", card, h[card]) }

// readDate returns the day with which a text begins, or zero, and the rest of the text.
func readDate(text string) (day time.Time, clock string) {
	if match := dateAndClock.FindStringSubmatch(strings.ToUpper(text)); match != nil {
		for _, layout := range dateLayouts {
			if day, err := time.Parse(layout, match[1]); err == nil {
				return plausible(day), match[2]
			}
		}
	}
	return time.Time{}, ""
}

// readClock returns that time of a day in UTC, or zero. A scale in the text goes before the header's.
func readClock(day time.Time, text, scale string) time.Time {
	match := clockAndScale.FindStringSubmatch(strings.ToUpper(text))
	if match == nil || day.IsZero() {
		return time.Time{}
	}
	clock, ahead := match[1], aheadOfUTC[cmp.Or(match[3], scale)]
	if leapSecond.MatchString(clock) { // also what rounding 59.9996 gives
		clock, ahead = leapSecond.ReplaceAllString(clock, "$1:59"), ahead-time.Second
	}
	for _, layout := range clockLayouts {
		for _, zone := range zoneLayouts {
			if at, err := time.Parse(time.DateOnly+" "+layout+zone, day.Format(time.DateOnly)+" "+clock+match[2]); err == nil {
				return at.Add(-ahead).UTC()
			}
		}
	}
	return time.Time{}
}
