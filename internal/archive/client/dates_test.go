package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
)

// signedEntries is a Searcher that goes by the signed dates, as a keeper does.
type signedEntries []*catalogue.Entry

func (es signedEntries) Search(_ context.Context, f catalogue.Filter, found func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := f.Matcher()
	for _, e := range es {
		if err == nil && (f.Records && e.IsRecord() || matcher.Matches(e.Items()[0])) {
			found(nil, e.Items())
		}
	}
	return catalogue.Coverage{}, err
}

func TestASpanOfTheShowGoesByTheCorrectedClock(t *testing.T) {
	noon := time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)
	second := func(n uint64) int64 { return noon.Add(time.Duration(n) * time.Second).UnixNano() }
	var show signedEntries
	for seq := uint64(1); seq < 10; seq++ { // the clock is an hour behind, and the last chunk says so
		facts := catalogue.ChunkFacts{Link: chain.Record{Corrected: seq == 9, Correction: time.Hour}.Link()}
		file := catalogue.File{Name: catalogue.ChunkName(7, seq), Seq: seq, Time: second(seq) - int64(time.Hour), Facts: facts}
		show = append(show, &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}})
	}
	items, err := List(t.Context(), show, catalogue.Filter{From: second(3), To: second(4)})
	if err != nil || len(items) != 2 || items[0].Seq != 3 || items[1].Time != second(4) {
		t.Errorf("got %v (%v)", items, err)
	}
}

// The clock is set forward by an hour, and the origin may have been paused before its sixth chunk.
func TestASpanThatRestsOnUnsureDatesHasACaveat(t *testing.T) {
	const hour = 3600
	noon := time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)
	second := func(n uint64) int64 { return noon.Add(time.Duration(n) * time.Second).UnixNano() }
	caveat := func(correctedFrom, from, to int64) string {
		var show signedEntries
		for seq := uint64(1); seq < 10; seq++ {
			var record chain.Record
			if seq == 9 {
				record = chain.Record{Corrected: true, Correction: time.Hour, CorrectedFrom: unit.Instant(correctedFrom)}
			}
			file := catalogue.File{Name: catalogue.ChunkName(7, seq), Seq: seq, Time: second(seq), Facts: catalogue.ChunkFacts{Link: record.Link()}}
			show = append(show, &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}})
		}
		found, err := Select(t.Context(), show, catalogue.Filter{From: from, To: to}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return found.UnsureDates.Caveat(from, to)
	}
	for name, c := range map[string]struct {
		from, to int64
		want     string
	}{
		"it has them by their signed dates": {second(2), second(3), "chunks 2 to 3, so their dates are up to 1h0m0s off"},
		"it may lack them":                  {second(hour + 4), second(hour + 8), "chunks 4 to 5,"},
		"it has no end":                     {second(hour), 0, "chunks 1 to 5,"},
		"it has only corrected chunks":      {second(hour + 6), second(hour + 8), ""},
		"it has them by either date":        {second(0), second(2 * hour), ""},
		"it is the whole show":              {},
	} {
		if got := caveat(second(6), c.from, c.to); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s, and the caveat is %q", name, got)
		}
		if got := caveat(0, c.from, c.to); got != "" {
			t.Errorf("%s, and a correction of all dates leaves the caveat %q", name, got)
		}
	}
}
