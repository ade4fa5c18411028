package origin

import (
	"testing"
	"time"

	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// The picture stops at 10 s, and comes back to this origin at 44 s.
func TestAStandbyJudgesSoundByItsRoleAtThatTime(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	of := ingest.SoundSource{Since: at(10), Until: at(44)}
	for name, c := range map[string]struct {
		gaveWay time.Time
		later   time.Duration
		want    sent.Fate
	}{
		"it acted until the earlier feed had the picture again": {at(40), 5 * time.Second, sent.Wanted},
		"the same, but the other has another encoder":           {at(40), 0, sent.Doubtful},
		"the same, but the other's feed is the later":           {at(40), -5 * time.Second, sent.Unwanted},
		"it gave way when the picture stopped":                  {at(11), 0, sent.Unwanted},
		"it has never acted":                                    {time.Time{}, 5 * time.Second, sent.Unwanted},
	} {
		if got := airingAtStandby(of, c.gaveWay, at(44), c.later); got != c.want {
			t.Errorf("%s: the fate is %d, not %d", name, got, c.want)
		}
	}
}
