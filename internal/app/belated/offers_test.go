package belated

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/sent"
)

// slowJudge says Unknown for some seconds, and then gives its fate.
type slowJudge struct {
	from time.Time
	fate sent.Fate
}

func (j *slowJudge) Fates([]sent.Second) []sent.Fate {
	if time.Now().Before(j.from) {
		return []sent.Fate{sent.Unknown}
	}
	return []sent.Fate{j.fate}
}

func (j *slowJudge) AddLate(sent.Second, []byte) error {
	j.fate = sent.Held
	return nil
}

func TestAnOfferedSecondIsArchivedOrSetAsideUnlessItIsUnwanted(t *testing.T) {
	for _, tc := range []struct {
		fate      sent.Fate
		stopAfter time.Duration
		want      string
	}{
		{sent.Wanted, time.Hour, "archived"}, {sent.Unwanted, time.Hour, ""}, {sent.Wanted, time.Second, "set aside"},
		{sent.Doubtful, time.Hour, "set aside"}, {sent.Closed, time.Hour, "set aside"}, {sent.Unconfirmed, time.Hour, "set aside"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got string
			offers := &Offers{Archive: &slowJudge{time.Now().Add(5 * time.Second), tc.fate}, SetAside: func([]byte) { got += "set aside" }}
			offers.Add(sent.Second{}, nil, func() { got += "archived" })
			ctx, cancel := context.WithTimeout(t.Context(), tc.stopAfter)
			defer cancel()
			if offers.Run(ctx); got != tc.want {
				t.Errorf("%+v: it was %q", tc, got)
			}
		})
	}
}
