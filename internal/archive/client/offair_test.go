package client

import (
	"slices"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestListsLeaveOutWhatWasDepositedOffAirAndNotSeen(t *testing.T) {
	second := func(n uint64) unit.Instant { return unit.Instant(1e18 + n*1e9) }
	deposit := func(run, seq, at uint64) *catalogue.Entry {
		file := catalogue.File{Name: catalogue.ChunkName(run, seq), Seq: seq, Time: int64(second(at)), Facts: catalogue.ChunkFacts{Unseen: seq != 4}}
		return &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}}
	}
	ended := decision.Set{}.WithEnd(second(3), true)
	for name, c := range map[string]struct {
		decided decision.Set
		more    signedEntries
		filter  catalogue.Filter
		want    []uint64
	}{
		"with no end":       {want: []uint64{1, 2, 3, 4, 5, 6, 7}},
		"after an end":      {decided: ended, want: []uint64{1, 2, 4}},
		"after reopening":   {decided: ended.WithEnd(second(6), false), want: []uint64{1, 2, 4, 6, 7}},
		"within a span":     {decided: ended, filter: catalogue.Filter{From: int64(second(4))}, want: []uint64{4}},
		"asked for by name": {decided: ended, filter: catalogue.Filter{Wanted: []string{catalogue.Stream + "/" + catalogue.ChunkName(7, 3)}}, want: []uint64{3}},
		"ended by a later run, whose clock was set back": {decided: ended, more: signedEntries{deposit(8, 9, 2)}, want: []uint64{1, 2, 3, 4, 5, 6, 7, 9}},
	} {
		archive := c.more
		for seq := uint64(1); seq <= 7; seq++ {
			archive = append(archive, deposit(7, seq, seq))
		}
		for _, d := range c.decided.All() {
			record, err := catalogue.SettingOf(d).Decision()
			if err != nil {
				t.Fatal(err)
			}
			archive = append(archive, catalogue.Record(record))
		}
		items, err := List(t.Context(), archive, c.filter)
		var got []uint64
		for _, it := range items {
			got = append(got, it.Seq)
		}
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s, it lists %v (%v), want %v", name, got, err, c.want)
		}
	}
}
