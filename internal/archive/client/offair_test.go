package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
	"umbra/lab/knownbug"
)

func TestListsLeaveOutWhatWasDepositedOffAirAndNotSeen(t *testing.T) {
	ended := decision.Set{}.WithEnd(showSecond(3), true)
	// heardLate adds the word of an origin whose clock was an hour behind the one that dated the end.
	heardLate := func(clock, last uint64) decision.Set {
		set := decision.Set{}.WithEndOn(9, showSecond(3603), true).WithEndOn(9, showSecond(3606), false)
		return set.WithMissed(showSecond(8), set.OffAir()[0], set.OffAir()[0].On(clock, -time.Hour), last)
	}
	for name, c := range map[string]struct {
		decided decision.Set
		more    signedEntries
		filter  catalogue.Filter
		want    []uint64
	}{
		"with no end":               {want: []uint64{1, 2, 3, 4, 5, 6, 7}},
		"after an end":              {decided: ended, want: []uint64{1, 2, 4}},
		"after reopening":           {decided: ended.WithEnd(showSecond(6), false), want: []uint64{1, 2, 4, 6, 7}},
		"named by its origin":       {decided: heardLate(7, 7), want: []uint64{1, 2, 6, 7}},
		"named up to a chunk":       {decided: heardLate(7, 4), want: []uint64{1, 2, 5, 6, 7}},
		"named on another clock":    {decided: heardLate(8, 7), want: []uint64{1, 2, 3, 4, 5, 6, 7}},
		"named by the other origin": {decided: heardLate(7, chunk.Number(2, 7)), want: []uint64{1, 2, 3, 4, 5, 6, 7}},
		"within a span":             {decided: ended, filter: catalogue.Filter{From: int64(showSecond(4))}, want: []uint64{4}},
		"asked for by name":         {decided: ended, filter: catalogue.Filter{Wanted: []string{catalogue.Stream + "/" + catalogue.ChunkName(7, 3)}}, want: []uint64{3}},
		"ended by a later run, whose clock was set back": {decided: ended, more: signedEntries{chunkDeposit(8, 9, 2)}, want: []uint64{1, 2, 3, 4, 5, 6, 7, 9}},
	} {
		got, err := listOffAir(t, c.more, c.decided, c.filter)
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s, it lists %v (%v), want %v", name, got, err, c.want)
		}
	}
}

func TestListsKeepAnUnseenSecondWhoseLastPictureCameBeforeTheEnd(t *testing.T) {
	for end, kept := range map[time.Duration]bool{960 * time.Millisecond: false, 966 * time.Millisecond: true, 990 * time.Millisecond: true} {
		e := chunkDeposit(7, 20, 20)
		e.Files[0].Facts.Unseen, e.Files[0].Facts.Count = true, 30
		got, err := listOffAir(t, signedEntries{e}, decision.Set{}.WithEndOn(7, showSecond(20).Add(end), true), catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || slices.Contains(got, 20) != kept {
			t.Errorf("with an end %v into it, it lists %v (%v)", end, got, err)
		}
	}
}

func TestListsLeaveOutWhatAnOriginThatNeverHearsHasShownOffAir(t *testing.T) {
	for name, c := range map[string]struct {
		clock  uint64
		ahead  uint64 // seconds
		record chain.Record
		want   []uint64
	}{
		"on the end's clock":           {clock: 9, want: []uint64{20, 24}},
		"on a clock that has met it":   {clock: 8, ahead: 3600, record: chain.Record{Met: []chain.Meeting{{Run: 9, Ahead: -time.Hour}}}, want: []uint64{20, 24}},
		"knowing of an earlier end":    {clock: 9, record: chain.Record{KnownEnd: showSecond(10)}, want: []uint64{20, 24}},
		"knowing it, of a slow camera": {clock: 9, record: chain.Record{KnownEnd: showSecond(24)}, want: []uint64{20, 21, 22, 23, 24}},
		"on a clock that is not known": {clock: 8, want: []uint64{20, 21, 22, 23, 24}},
	} {
		var watched signedEntries
		for seq := uint64(20); seq <= 24; seq++ {
			e := chunkDeposit(c.clock, seq, seq+c.ahead)
			e.Files[0].Facts = catalogue.ChunkFacts{Link: c.record.Link()}
			watched = append(watched, e)
		}
		got, err := listOffAir(t, watched, decision.Set{}.WithEndOn(9, showSecond(21), true).WithEndOn(9, showSecond(24), false), catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s, it lists %v (%v), want %v", name, got, err, c.want)
		}
	}
}

// An origin that starts on an older copy of its folder takes its own end for news, and names every number that it had reserved.
func TestListsKeepTheLastSecondBeforeAnEndThatARestoredOriginHadMadeItself(t *testing.T) {
	ended := decision.Set{}.WithEndOn(9, showSecond(21)+5e8, true)
	restored := ended.WithMissed(showSecond(30), ended.OffAir()[0], ended.OffAir()[0], chunk.Number(1, chunk.Places-1))
	for name, c := range map[string]struct {
		pictures []uint8
		listed   int
	}{
		"it was over by then":          {[]uint8{30, 10}, 2},
		"it came whole":                {[]uint8{1, 1}, 2},
		"it has pictures from off air": {[]uint8{30, 30}, 1},
		"its origin went on signing":   {[]uint8{1, 1, 1}, 1},
	} {
		var watched signedEntries
		for i, count := range c.pictures {
			e := chunkDeposit(9, chunk.Number(1, uint32(20+i)), uint64(20+i))
			e.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{}.Link(), Pictures: media.Pictures{Count: count}}
			watched = append(watched, e)
		}
		got, err := listOffAir(t, watched, restored, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got) != c.listed {
			t.Errorf("if %s, it lists %v (%v)", name, got, err)
		}
	}
}

func TestListsLeaveOutTheChunkInWhichAnEndFellAtAnOriginThatWasNotTold(t *testing.T) {
	ended := decision.Set{}.WithEndOn(9, showSecond(21)+5e8, true)
	untold := func(epoch uint32) decision.Set {
		return ended.WithMissed(showSecond(30), ended.OffAir()[0], ended.OffAir()[0], chunk.Number(epoch, 0))
	}
	for name, c := range map[string]struct {
		decided  decision.Set
		pictures uint8
		listed   int
	}{
		"it was not told":               {untold(1), 30, 1},
		"the chunk was over by then":    {untold(1), 10, 2},
		"it made the end itself":        {untold(2), 30, 2},
		"the two origins were in touch": {ended, 30, 2},
	} {
		var watched signedEntries
		for i, count := range []uint8{30, c.pictures} {
			e := chunkDeposit(9, chunk.Number(1, uint32(20+i)), uint64(20+i))
			e.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{}.Link(), Pictures: media.Pictures{Count: count}}
			watched = append(watched, e)
		}
		got, err := listOffAir(t, watched, c.decided, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got) != c.listed {
			t.Errorf("if %s, it lists %v (%v)", name, got, err)
		}
	}
}

// The first origin has signed seconds 20 to 24 on clock 8. The backup has ended the show on clock 9, and could not tell it.
func TestListsNameWhatMayBeFromOffAirIfTwoClocksNeverMet(t *testing.T) {
	untold := func(second, before uint64) decision.Set {
		set := decision.Set{}.WithEndOn(9, showSecond(second), true)
		end := set.OffAir()[0]
		return set.WithReport(end.From, offair.Report{Missed: offair.Missed{Stretch: end}, End: end, Before: before})
	}
	placed := func(assumed bool) decision.Set {
		set := untold(3623, 0)
		end := set.OffAir()[0]
		return set.WithReport(end.From, offair.Report{Missed: offair.Missed{Stretch: end.On(8, -time.Hour), Last: 24, Assumed: assumed}, End: end})
	}
	kept := func(from, to uint64) chain.Note { return chain.Note{Kind: chain.MaybeOffAir, From: from, To: to} }
	leftOut := func(from, to uint64) chain.Note { return chain.Note{Kind: chain.MaybeOnAir, From: from, To: to} }
	backups := chunk.Number(2, 22)
	for name, c := range map[string]struct {
		decided decision.Set
		record  chain.Record
		more    []uint64
		listed  int
		notes   []chain.Note
	}{
		"the clocks agree":                 {decided: untold(22, 0), listed: 2, notes: []chain.Note{kept(20, 21), leftOut(22, 24)}},
		"they may be an hour apart":        {decided: untold(3622, 0), listed: 5, notes: []chain.Note{kept(20, 24)}},
		"viewers had shown it the chunks":  {decided: untold(22, 25), listed: 5},
		"it had been on air after some":    {decided: untold(3622, 0), more: []uint64{backups}, listed: 6, notes: []chain.Note{kept(23, 24)}},
		"they met later":                   {decided: placed(false), listed: 3},
		"they met after a restart":         {decided: placed(true), listed: 3, notes: []chain.Note{kept(20, 22), leftOut(23, 24)}},
		"a record shows that one was set":  {decided: placed(true), record: chain.Record{Met: []chain.Meeting{{Run: 9}}}, listed: 5},
		"one origin restarted, then ended": {decided: decision.Set{}.WithEndOn(9, showSecond(22), true), listed: 5},
	} {
		var watched signedEntries
		for _, seq := range append([]uint64{20, 21, 22, 23, 24}, c.more...) {
			e := chunkDeposit(8, seq, uint64(chunk.PlaceOf(seq)))
			e.Files[0].Facts = catalogue.ChunkFacts{Link: c.record.Link()}
			watched = append(watched, e)
		}
		got, err := selectOffAir(t, watched, c.decided, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got.Items) != c.listed || !slices.Equal(got.Doubts.Notes(), c.notes) {
			t.Errorf("if %s, it lists %d chunks with the notes %v (%v)", name, len(got.Items), got.Doubts.Notes(), err)
		}
	}
}

// The backup ends the show at second 21 on clock 9, and it is reopened at second 23 on clock 8. The first origin has signed seconds 20 to 24.
func TestListsNameWhatHangsOnAReopeningWhoseClockMetNoOther(t *testing.T) {
	ended := decision.Set{}.WithEndOn(9, showSecond(21), true)
	named := ended.WithMissed(showSecond(25), ended.OffAir()[0], ended.OffAir()[0], 24)
	heard := named.Merge(named.Next(showSecond(25), decision.EndHeard, ""))
	kept := func(from uint64) chain.Note { return chain.Note{Kind: chain.MaybeOffAir, From: from, To: 24} }
	leftOut := func(to uint64) chain.Note { return chain.Note{Kind: chain.MaybeOnAir, From: 21, To: to} }
	for name, c := range map[string]struct {
		decided decision.Set
		listed  int
		notes   []chain.Note
	}{
		"that clock is right":             {named.WithEndOn(8, showSecond(23), false), 3, []chain.Note{kept(23), leftOut(22)}},
		"it is ahead":                     {named.WithEndOn(8, showSecond(3623), false), 1, []chain.Note{leftOut(24)}},
		"it is behind":                    {named.WithEndOn(8, showSecond(3), false), 5, []chain.Note{kept(21)}},
		"it is behind, with --reopen":     {named.WithoutKnownEnd(showSecond(3)), 5, []chain.Note{kept(21)}},
		"it was set at a restart":         {named.WithEndAbove(decision.Date{Clock: 9, At: showSecond(3623), Assumed: true}, 0, false), 1, []chain.Note{leftOut(24)}},
		"the first origin never hears":    {ended.WithEndOn(8, showSecond(23), false), 3, []chain.Note{kept(23), leftOut(22)}},
		"it heard before a later opening": {heard.WithEndOn(8, showSecond(3), false), 1, nil},
	} {
		var watched signedEntries
		for seq := uint64(20); seq <= 24; seq++ {
			e := chunkDeposit(9, seq, seq)
			e.Files[0].Time += int64(seq-20) * 1e6
			e.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{}.Link()}
			watched = append(watched, e)
		}
		got, err := selectOffAir(t, watched, c.decided, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got.Items) != c.listed || !slices.Equal(got.Doubts.Notes(), c.notes) {
			t.Errorf("if %s, it lists %d chunks with the notes %v (%v)", name, len(got.Items), got.Doubts.Notes(), err)
		}
	}
}

// The first origin's clock is an hour behind, and so its chunk is from off air. Had the clocks agreed, the archive would be the same.
func TestListsLeaveOutWhatWasShownOffAirByAClockThatMetNoOther(t *testing.T) {
	set := decision.Set{}.WithEndOn(9, showSecond(3610), true)
	shown := chunkDeposit(8, 20, 20)
	shown.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{}.Link()}
	got, err := listOffAir(t, signedEntries{shown}, set.WithMissed(showSecond(3610), set.OffAir()[0], set.OffAir()[0], 0), catalogue.Filter{From: int64(showSecond(20))})
	if err != nil {
		t.Fatal(err)
	}
	if len(got) > 0 {
		err = fmt.Errorf("it lists %v", got)
	}
	knownbug.Open(t, "If the two origins' clocks were never compared around an end, or only across a restart, nobody can know which seconds were off air.", err)
}

func TestListsKeepWhatWasSignedAfterAReopeningThatTheLogLacks(t *testing.T) {
	reopened := chunkDeposit(7, 21, 21)
	reopened.Files[0].Facts.Link = chain.Record{KnownEnd: showSecond(20)}.Link()
	got, err := listOffAir(t, signedEntries{reopened}, decision.Set{}.WithEndOn(7, showSecond(8), true), catalogue.Filter{From: int64(showSecond(8))})
	if err != nil || len(got) != 1 {
		t.Errorf("it lists %v (%v)", got, err)
	}
}

func TestListsLeaveOutAChunkThatKnewOnlyAnEarlierReopeningWithALaterDate(t *testing.T) {
	reopened := decision.Set{}.WithEndOn(9, showSecond(3600), false)
	unaware := chunkDeposit(7, 21, 21)
	unaware.Files[0].Facts.Link = chain.Record{KnownEnd: reopened.Get(decision.End).At}.Link()
	ended := reopened.WithEndOn(7, showSecond(20), true)
	for _, set := range []decision.Set{ended, ended.WithEndOn(7, showSecond(25), false)} {
		got, err := listOffAir(t, signedEntries{unaware}, set, catalogue.Filter{From: int64(showSecond(8))})
		if err != nil || len(got) != 0 {
			t.Errorf("with %v, it lists %v (%v)", set.OffAir(), got, err)
		}
	}
}

// The backup ends the show at second 21. The first origin has missed that, ends it at second 24, and then takes a sender's seconds.
func TestListsLeaveOutASendersSecondsFromBetweenTwoEnds(t *testing.T) {
	first := decision.Set{}.WithEndOn(9, showSecond(21), true)
	both := first.Merge(decision.Set{}.WithEndOn(8, showSecond(24), true).All()...).KeepingEndOf(first, showSecond(30))
	for clock, notes := range map[uint64][]chain.Note{9: nil, 8: {{Kind: chain.MaybeOnAir, From: 21, To: 22}}} {
		var late signedEntries
		for seq := uint64(20); seq <= 22; seq++ {
			e := chunkDeposit(clock, seq, seq)
			e.Files[0].Facts.Link = chain.Record{Late: true, KnownEnd: showSecond(24), Tape: chain.Tape{ID: 1}}.Link()
			late = append(late, e)
		}
		got, err := selectOffAir(t, late, both, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got.Items) != 1 || !slices.Equal(got.Doubts.Notes(), notes) {
			t.Errorf("on clock %d, it lists %d chunks with the notes %v (%v)", clock, len(got.Items), got.Doubts.Notes(), err)
		}
	}
}

// The origin has restarted with its clock set back, so the dates of a break come again while it is on air.
func TestListsKeepWhatAnotherClockDatesIntoABreakThatWasOver(t *testing.T) {
	over := decision.Set{}.WithEndOn(9, showSecond(20), true).WithEndOn(9, showSecond(30), false)
	for name, record := range map[string]chain.Record{"with no viewer": {}, "from a sender": {Late: true, Tape: chain.Tape{ID: 1}}} {
		record.KnownEnd = showSecond(30)
		e := chunkDeposit(7, 25, 25)
		e.Files[0].Facts.Link = record.Link()
		got, err := selectOffAir(t, signedEntries{e}, over, catalogue.Filter{From: int64(showSecond(20))})
		if err != nil || len(got.Items) != 1 || got.Doubts.Notes() != nil {
			t.Errorf("%s, it lists %d chunks with the notes %v (%v)", name, len(got.Items), got.Doubts.Notes(), err)
		}
	}
}

// Only a later chunk says that the clock of chunk 20 was an hour behind the one that dated the end.
func TestAListByNameJudgesAChunkAsTheWholeShowDoes(t *testing.T) {
	set := decision.Set{}.WithEndOn(9, showSecond(3610), true).WithEndOn(9, showSecond(3630), false)
	offAir, later := chunkDeposit(8, 20, 20), chunkDeposit(8, 40, 40)
	offAir.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{}.Link()}
	later.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{Met: []chain.Meeting{{Run: 9, Ahead: time.Hour}}, KnownEnd: showSecond(3630)}.Link()}
	for _, filter := range []catalogue.Filter{{}, {Name: "20-"}, {Name: "20-", From: 1}} {
		if got, err := listOffAir(t, signedEntries{offAir, later}, set, filter); err != nil || slices.Contains(got, 20) {
			t.Errorf("with %+v, it lists %v (%v)", filter, got, err)
		}
	}
}

func TestTheCaveatCountsTheChunksInDoubtThatAFilterPicks(t *testing.T) {
	d := Doubts{Kept: chunkDeposit(8, 20, 20).Items(), LeftOut: chunkDeposit(8, 30, 30).Items()}
	for from, want := range map[uint64]string{10: "1 of them are included and 1 are", 25: "0 of them are included and 1 are", 35: ""} {
		if got := d.Caveat(catalogue.Filter{From: int64(showSecond(from))}); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("from second %d on, it says %q", from, got)
		}
	}
}

// The origin has restarted during the break, with clock 7. A sender has compared that with clock 9, which dated the end.
func TestASendersSecondsFromBeforeAnEndDoNotHangOnTheBreaksLength(t *testing.T) {
	for _, step := range []uint64{0, 15} {
		set := decision.Set{}.WithEndOn(9, showSecond(30), true).WithEndOn(7, showSecond(40+step), false)
		var late signedEntries
		for _, seq := range []uint64{25, 35} {
			e := chunkDeposit(7, seq, seq+step)
			met := []chain.Meeting{{Run: 9, Ahead: -time.Duration(step) * time.Second}}
			e.Files[0].Facts.Link = chain.Record{Late: true, Met: met, KnownEnd: showSecond(40 + step), Tape: chain.Tape{ID: 1}}.Link()
			late = append(late, e)
		}
		got, err := selectOffAir(t, late, set, catalogue.Filter{From: int64(showSecond(20))})
		if want := []chain.Note{{Kind: chain.MaybeOnAir, From: 35, To: 35}}; err != nil || len(got.Items) != 1 || !slices.Equal(got.Doubts.Notes(), want) {
			t.Errorf("with a step of %d s, it lists %d chunks with the notes %v (%v)", step, len(got.Items), got.Doubts.Notes(), err)
		}
	}
}

func showSecond(n uint64) unit.Instant { return unit.Instant(1e18 + n*1e9) }

// chunkDeposit returns the entry of a chunk. Only chunk 4 had an audience.
func chunkDeposit(run, seq, at uint64) *catalogue.Entry {
	file := catalogue.File{Name: catalogue.ChunkName(run, seq), Seq: seq, Time: int64(showSecond(at)), Facts: catalogue.ChunkFacts{Unseen: seq != 4}}
	return &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}}
}

// selectOffAir adds chunks 1 to 7 and the decisions to an archive, and searches it.
func selectOffAir(t *testing.T, archive signedEntries, decided decision.Set, filter catalogue.Filter) (Selection, error) {
	for seq := uint64(1); seq <= 7; seq++ {
		archive = append(archive, chunkDeposit(7, seq, seq))
	}
	for _, d := range decided.All() {
		record, err := catalogue.SettingOf(d).Decision()
		if err != nil {
			t.Fatal(err)
		}
		archive = append(archive, catalogue.Record(record))
	}
	return Select(t.Context(), archive, filter, nil)
}

// listOffAir returns the numbers that selectOffAir lists.
func listOffAir(t *testing.T, archive signedEntries, decided decision.Set, filter catalogue.Filter) ([]uint64, error) {
	found, err := selectOffAir(t, archive, decided, filter)
	var got []uint64
	for _, it := range found.Items {
		got = append(got, it.Seq)
	}
	return got, err
}

// The first origin ends the show and dies. The backup has not heard of that, is told to reopen, and takes over with seconds that it had kept.
func TestListsLeaveOutWhatAnOriginSignedFromABreakThatItReopenedUnaware(t *testing.T) {
	ended := decision.Set{}.WithEndOn(9, showSecond(21), true)
	ended = ended.WithMissed(showSecond(21), ended.OffAir()[0], ended.OffAir()[0], chunk.Number(2, 0))
	met := ended.Merge(decision.Set{}.WithEndOn(8, showSecond(23), false).All()...).KeepingEndOf(ended, showSecond(25))
	for name, meetings := range map[string][]chain.Meeting{"that never met": nil, "that have met": {{Run: 9}}} {
		var watched signedEntries
		for second := uint64(21); second <= 24; second++ {
			e := chunkDeposit(8, chunk.Number(2, uint32(second)), second)
			e.Files[0].Facts = catalogue.ChunkFacts{Link: chain.Record{Met: meetings, KnownEnd: showSecond(23)}.Link()}
			watched = append(watched, e)
		}
		got, err := listOffAir(t, watched, met, catalogue.Filter{From: int64(showSecond(20))})
		if want := []uint64{chunk.Number(2, 23), chunk.Number(2, 24)}; err != nil || !slices.Equal(got, want) {
			t.Errorf("with clocks %s, it lists %v (%v), want %v", name, got, err, want)
		}
	}
}
