package client

import (
	"context"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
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
