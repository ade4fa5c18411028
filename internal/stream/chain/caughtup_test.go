package chain

import (
	"slices"
	"testing"
	"time"
)

// The backup had B on air when its line failed. Its viewers then came to the first origin, which had restarted and had had nobody.
func TestARunThatBeginsUnseenKeepsWhatItsFirstViewersFetched(t *testing.T) {
	backup, first := tapeRun(2, false, "B1 B2 B3 B4"), tapeRun(3, false, "A3 A4 A5 A6 A7")
	for i := range first {
		record := RecordOf(first[i].Link)
		record.Meet(Meeting{7, 72 * time.Hour})
		first[i].Run, first[i].Time, first[i].Link, first[i].Unseen = "8", first[i].Time.Add(-72*time.Hour), record.Link(), i < 4
	}
	show, notes := Show(slices.Concat(backup, first))
	if len(show) != len(backup)+len(first) {
		t.Errorf("the show has %d chunks, with %v", len(show), notes)
	}
}

func TestViewersWhoComeDuringALongExposurePlayIt(t *testing.T) {
	places := chunksOf([]stretch{{7, 1, 1, 0, "abcdefghijklmnopqrst"}, {7, 2, 900, 2, "x"}, {7, 2, 901, 3, "Y"}, {7, 2, 902, 13, "z"}})
	if show, notes := Show(places); len(show) != len(places) {
		t.Errorf("the show has %s, with %v", lettersOf(show), notes)
	}
}

func TestAPartOfTheShowKeepsWhatViewersCaughtUpOnAfterIt(t *testing.T) {
	whole := chunksOf([]stretch{{7, 1, 1, 0, "abcdefghi"}, {7, 2, 3, 2, "cdvWXYz"}})
	for i, caught := range CaughtUp(whole) {
		whole[i].CaughtUp = caught
	}
	expect(t, whole[:len(whole)-1], "abcdefghvwxyi", "fork efgh")
}

func TestOnlyChunksThatViewersCouldFetchCountAsCaughtUp(t *testing.T) {
	for name, c := range map[string]struct {
		stretches []stretch
		want      string
	}{
		"a run that begins unseen":         {[]stretch{{7, 1, 1, 0, "ABCd"}}, "abc"},
		"a long wait for viewers":          {[]stretch{{7, 1, 1, 0, "ABCDEFGHIJKl"}}, "cdefghijk"},
		"the first seen chunks are lost":   {[]stretch{{7, 1, 1, 0, "aBC.........m"}}, "bc"},
		"a takeover's copies":              {[]stretch{{7, 1, 1, 0, "abc"}, {7, 2, 2, 1, "BCdEf"}}, "e"},
		"nobody comes":                     {[]stretch{{7, 1, 1, 0, "abCDE"}}, ""},
		"they come to the other origin":    {[]stretch{{7, 1, 1, 0, "abCDE"}, {7, 2, 6, 5, "fg"}}, ""},
		"they come to its next run":        {[]stretch{{7, 1, 1, 0, "abCDE"}, {8, 3, 900, 6, "Fg"}}, "f"},
		"they leave, come and leave again": {[]stretch{{7, 1, 1, 0, "aBcDE"}}, "b"},
	} {
		places := chunksOf(c.stretches)
		var caught []Place
		for i, is := range CaughtUp(places) {
			if is {
				caught = append(caught, places[i])
			}
		}
		if got := lettersOf(caught); got != c.want {
			t.Errorf("%s: viewers may have caught up on %q, want %q", name, got, c.want)
		}
	}
}
