package director

// The operator's word on how many will watch, and by when. Package reserve keeps room for them.

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/tree/decision"
)

// mostExpected is far beyond what the servers that a link can name could take in.
const mostExpected = 100_000_000

var (
	groupedDigits = regexp.MustCompile(`^\d{1,3}([,. _']\d{3})+$`)
	scaledNumber  = regexp.MustCompile(`^(\d+(?:\.\d+)?) ?(k|thousand|m|million)$`)
)

// ParseViewers reads a number of people, such as 12000, 12,000, 12k or 1.5 million. Nothing gives zero.
func ParseViewers(text string) (int, error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), " "))
	if text == "" {
		return 0, nil
	}
	if groupedDigits.MatchString(text) {
		text = strings.ReplaceAll(text, strings.TrimLeft(text, "0123456789")[:1], "")
	}
	count, err := strconv.Atoi(text)
	if parts := scaledNumber.FindStringSubmatch(text); parts != nil {
		number, _ := strconv.ParseFloat(parts[1], 64)
		scale := map[string]float64{"k": 1e3, "thousand": 1e3, "m": 1e6, "million": 1e6}[parts[2]]
		count, err = int(math.Round(min(number*scale, 2*mostExpected))), nil
	}
	if err != nil || count < 0 || count > mostExpected {
		return 0, errors.New("that is not a number of viewers such as 12000, 12,000 or 12k, up to 100 million")
	}
	return count, nil
}

// expectationOf reads the two fields of the console, or the two flags. Without a time, the viewers are expected when the countdown ends, or else now.
func expectationOf(viewers, at string, now time.Time, startsMS int64) (decision.Expectation, error) {
	count, err := ParseViewers(viewers)
	if err != nil {
		return decision.Expectation{}, err
	}
	atMS, err := ParseTimeNear(at, now)
	if err != nil || count == 0 {
		return decision.Expectation{}, err
	}
	if atMS == 0 {
		atMS = max(startsMS, now.UnixMilli())
	}
	return decision.Expectation{Viewers: count, AtMS: atMS}, nil
}

// readExpectation fills in Expected. Flags that are as they were keep their meaning, so that a restart does not put off a time such as "in 10 min".
func (f *Flags) readExpectation(last Flags, now time.Time) (err error) {
	if f.Expect == last.Expect && f.ExpectAt == last.ExpectAt && (f.ExpectAt != "" || f.StartsMS == last.StartsMS) {
		f.Expected = last.Expected
		return nil
	}
	if f.Expected, err = expectationOf(f.Expect, f.ExpectAt, now, f.StartsMS); err != nil {
		return fmt.Errorf("--expect: %w", err)
	}
	return nil
}

func (d *Director) expect(call httpapi.Call, body struct {
	Viewers numberOrText
	At      string
}) error {
	return d.decide(call, func(dr *draft) error {
		e, err := expectationOf(string(body.Viewers), body.At, time.UnixMilli(dr.nowMS()), dr.programme().StartsMS)
		if err != nil {
			return err
		}
		if e.Viewers != 0 && e.Over(dr.now) {
			return fmt.Errorf("%s UTC has passed", time.UnixMilli(e.AtMS).UTC().Format(time.DateTime))
		}
		dr.put(decision.Expected, e.Value())
		return nil
	})
}

// numberOrText takes either from JSON.
type numberOrText string

func (n *numberOrText) UnmarshalJSON(value []byte) error {
	if *n = numberOrText(strings.Trim(string(value), `"`)); *n == "null" {
		*n = ""
	}
	return nil
}

// expecting returns what the console shows of the word, or nil if there is none.
func expecting(set decision.Set) *httpapi.Expecting {
	e := set.Expectation()
	if e.Viewers == 0 {
		return nil
	}
	from, until := e.RoomKept()
	return &httpapi.Expecting{Viewers: e.Viewers, AtMS: e.AtMS, FromMS: time.Duration(from).Milliseconds(), UntilMS: time.Duration(until).Milliseconds()}
}
