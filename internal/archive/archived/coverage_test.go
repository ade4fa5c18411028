package archived

import (
	"strings"
	"testing"
	"time"
)

func covering(readAt int64, spans ...[2]int64) Coverage {
	var points []Checkpoint
	for i, s := range spans {
		points = append(points, Checkpoint{Run: RunID(i+1) * MaxRuns, From: s[0] * 1e9, To: s[1] * 1e9})
	}
	c := Cover(nil, points)
	c.ReadAt = time.Unix(readAt, 0)
	return c
}

func TestAVersionIsTheNewestOnlyUntilItsOwnSpanEnds(t *testing.T) {
	const none = -1
	for name, c := range map[string]struct {
		coverage     Coverage
		newest, asOf int64 // for an entry of the first run, and for the list
	}{
		"one run":                    {covering(70, [2]int64{0, 62}), 62, 62},
		"a restart":                  {covering(70, [2]int64{0, 40}, [2]int64{55, 62}), 40, 62},
		"two origins at once":        {covering(70, [2]int64{0, 62}, [2]int64{10, 20}), none, 62},
		"an earlier clock was ahead": {covering(70, [2]int64{3600, 3640}, [2]int64{55, 62}), none, 62},
		"the only clock is ahead":    {covering(70, [2]int64{3600, 3640}), none, none},
	} {
		seconds := func(at *time.Time) int64 {
			if at == nil {
				return none
			}
			return at.Unix()
		}
		if newest, asOf := seconds(c.coverage.NewestUntil(MaxRuns)), seconds(c.coverage.AsOf()); newest != c.newest || asOf != c.asOf {
			t.Errorf("%s: newest until %d, and complete as of %d", name, newest, asOf)
		}
		if text := c.coverage.String() + c.coverage.NoSuch("item").Error(); strings.Contains(text, "as of 1970-01-01T01") {
			t.Errorf("%s: %s", name, text)
		}
	}
}
