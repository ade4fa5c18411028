package archived

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

func (p Place) Place() Place { return p }

// A stretch is what one epoch signed, one a second. Each letter is a picture, which is a capital if nobody was given it. A dot is a missing chunk.
type stretch struct {
	run, epoch, place int
	at                float64 // seconds
	letters           string
}

func placesOf(stretches []stretch) (places []Place) {
	for _, s := range stretches {
		for i, letter := range s.letters {
			at := chunk.Moment{Seq: chunk.Number(uint32(s.epoch), uint32(s.place+i)), Time: unit.Instant((s.at + float64(i)) * float64(time.Second))}
			if letter != '.' {
				places = append(places, Place{Moment: at, Run: fmt.Sprint(s.run), Keyframe: true, Unseen: unicode.IsUpper(letter), Print: uint32(unicode.ToLower(letter))})
			}
		}
	}
	return places
}

func TestTheShowIsWhatWasOnAir(t *testing.T) {
	for name, c := range map[string]struct {
		stretches []stretch
		want      string
		leftOut   int
	}{
		"a cut-off origin signs more than the backup": {[]stretch{{7, 1, 1, 0, "abcDEFGHIJ"}, {7, 2, 3, 2, "Cdwxy"}}, "abcdwxy", 0},
		"both sides of a split have viewers":          {[]stretch{{7, 1, 1, 0, "abcdefg"}, {7, 2, 3, 2, "cdwxyz"}}, "abcdwxyz", 3},
		"the audience moves over late":                {[]stretch{{7, 1, 1, 0, "abcdefgHIJKL"}, {7, 2, 3, 2, "CQRSTuvwxyz"}}, "abcdefguvwxyz", 0},
		"the backup dies, and the other has more":     {[]stretch{{7, 1, 1, 0, "abCDEFG"}, {7, 2, 3, 2, "cd"}, {7, 3, 900, 7, "hi"}}, "abcdefghi", 0},
		"the backup archives a picture nobody saw":    {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BXDEFgh"}}, "abcdefgh", 0},
		"the backup's feed cut a chunk in two":        {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 1, 0.4, "BXYDEFgh"}}, "abcdefgh", 0},
		"the first origin's last chunks are lost":     {[]stretch{{7, 1, 1, 0, "abc.e"}, {7, 2, 2, 1, "BCDEFgh"}}, "abcdefgh", 0},
		"the backup's feed is earlier":                {[]stretch{{7, 1, 1, 5, "abcdef"}, {7, 2, 4, 5.6, "DEFgh"}}, "abcdefgh", 0},
		"the backup's feed is later":                  {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 4, 5.4, "DEFgh"}}, "abcdefgh", 0},
		"an earlier feed takes the show back":         {[]stretch{{7, 2, 1, 2, "abcdef"}, {7, 3, 7, 6, "ghi"}}, "abcdefghi", 0},
		"a takeover that found no place":              {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 900, 6.5, "efgh"}}, "abcdefgh", 0},
		"the first origin stops within a chunk":       {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 3, 2, "CDefg"}}, "abcdefg", 0},
		"the same, and the backup begins there":       {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 5, 4, "efg"}}, "abcdefg", 0},
		"the same, and viewers skip that second":      {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 3, 2, "CDEfg"}}, "abcdefg", 0},
		"the backup's feed missed one whole second":   {[]stretch{{7, 1, 1, 0, "abcde"}, {7, 2, 5, 5, "fgh"}}, "abcdefgh", 0},
		"a reopening moves one origin's places on":    {[]stretch{{7, 1, 1, 0, "abCDEF"}, {7, 2, 6, 4, "efgh"}}, "abcdefgh", 0},
		"two encoders":                                     {[]stretch{{7, 1, 1, 0, "abcdEF"}, {7, 2, 900, 4.2, "wxyz"}}, "abcdwxyz", 0},
		"a still picture":                                  {[]stretch{{7, 1, 1, 0, "aaaaaa"}, {7, 2, 4, 3.3, "AAAaa"}}, "aaaaaaaa", 0},
		"a restart beside the backup":                      {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "cdefghi"}}, "abcdefghi", 0},
		"the same with a clock that is a day ahead":        {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 86400, "cdefghi"}}, "abcdefghi", 0},
		"a short overlap on another clock":                 {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 5, "fghi"}}, "abcdefghi", 0},
		"a run of one chunk on another clock":              {[]stretch{{7, 1, 1, 0, "ABCDEFGHIJKL"}, {8, 2, 900, 3, "d"}}, "abcdefghijkl", 0},
		"the same with another telescope and no viewer":    {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "STUVWxy"}}, "abcdefgxy", 0},
		"a restart with the clock set back":                {[]stretch{{7, 2, 1, 100, "abcd"}, {8, 3, 900, 0, "wxyz"}}, "abcdwxyz", 0},
		"a title card goes on after the backup starts":     {[]stretch{{7, 1, 1, 0, "xabcdab"}, {8, 2, 900, 9, "abcdabc"}}, "xabcdababcdabc", 0},
		"the same with a part that each has once":          {[]stretch{{7, 1, 1, 0, "abcdefabcd"}, {8, 2, 900, 11, "fabcde"}}, "abcdefabcdfabcde", 0},
		"the same on one clock":                            {[]stretch{{7, 1, 1, 0, "abababab"}, {7, 2, 900, 10, "abab"}}, "abababababab", 0},
		"a title card that both had on air":                {[]stretch{{7, 1, 1, 0, "abababab"}, {7, 2, 900, 6.1, "abab"}}, "ababababab", 0},
		"the encoder starts again with the same card":      {[]stretch{{7, 1, 1, 0, "xyzababababa"}, {8, 2, 900, 15, "xyzababababab"}}, "xyzababababaxyzababababab", 0},
		"one origin plays a file again":                    {[]stretch{{7, 1, 1, 0, "abcd"}, {8, 3, 900, 6, "abcd"}}, "abcdabcd", 0},
		"each origin plays one recording":                  {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 60, "Abcdefgh"}}, "abcdefgabcdefgh", 0},
		"a clip loops once the backup has started":         {[]stretch{{7, 1, 1, 0, "abcdefghij"}, {8, 2, 900, 12, "mnabcdefgh"}}, "abcdefghijmnabcdefgh", 0},
		"the same, and the backup begins within it":        {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 12, "defghiab"}}, "abcdefgdefghiab", 0},
		"a lone backup's clock is a day ahead":             {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 86400, "ABCDEFGH"}}, "abcdefgh", 0},
		"parted from the start, with a clock behind":       {[]stretch{{7, 1, 1, 900, "abcdefg"}, {8, 2, 900, 0, "abcdefgh"}}, "abcdefgh", 0},
		"a restart beside a takeover, with a clock behind": {[]stretch{{7, 1, 1, 900, "abc"}, {8, 3, 900, 0, "defg"}, {7, 4, 4, 903, "defgh"}}, "abcdefgh", 0},
		"the other origin plays the opening again":         {[]stretch{{7, 1, 1, 0, "abcdefghij"}, {8, 2, 900, 12, "abcwxyz"}}, "abcdefghijabcwxyz", 0},
	} {
		show, leftOut := Show(placesOf(c.stretches))
		var got strings.Builder
		for _, p := range show {
			got.WriteRune(rune(p.Print))
		}
		if got.String() != c.want || leftOut != c.leftOut {
			t.Errorf("%s: got %s with %d left out, want %s with %d", name, &got, leftOut, c.want, c.leftOut)
		}
	}
}

// The entries of these runs are like those of two origins that were on air together, one of them with its clock ahead.
func TestTheShowKeepsAClipThatTheOtherOriginPlaysAgain(t *testing.T) {
	var seen error
	if show, _ := Show(placesOf([]stretch{{7, 1, 1, 0, "xyzabcd"}, {8, 2, 900, 60, "abcdef"}})); len(show) != 13 {
		seen = fmt.Errorf("it has %d of 13 seconds", len(show))
	}
	knownbug.Open(t, "If one origin's run ends with a recording or a long loop, and the other starts later and plays that part again, the replay and export can have those seconds only once.", seen)
}

func TestTheShowFillsAHoleInTheLaterRunFromTheEarlier(t *testing.T) {
	show, _ := Show(placesOf([]stretch{{7, 1, 1, 0, "a.cd..g"}, {7, 2, 3, 2, "c..f....k"}}))
	var seen error
	if !slices.ContainsFunc(show, func(p Place) bool { return p.Print == 'g' }) {
		seen = fmt.Errorf("it has %d of the 6 seconds", len(show))
	}
	knownbug.Open(t, "If the archive has holes in both origins' runs around a takeover, the replay and export can leave out a second that only the earlier run has.", seen)
}

// The entries of these runs are like those of one recording that is played on each origin in turn.
func TestTheShowHasEachSecondOnceIfTheOriginsNeverMet(t *testing.T) {
	var seen error
	if show, _ := Show(placesOf([]stretch{{7, 1, 1, 0, "abcdef"}, {8, 2, 900, 3600, "abcdef"}})); len(show) != 6 {
		seen = fmt.Errorf("it has %d seconds for 6", len(show))
	}
	knownbug.Open(t, "If two origins start parted, both have viewers, and their clocks differ by more than the split lasts, the replay and export can have that stretch twice.", seen)
}

// The backup's copies of its first seconds may lack sound.
func TestTheShowKeepsTheTwinsThatViewersWereGiven(t *testing.T) {
	for _, stretches := range [][]stretch{
		{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BCDEFgh"}},
		{{7, 1, 1, 0, "abcdEF"}, {7, 2, 2, 1, "BCDefgh"}},
	} {
		if show, _ := Show(placesOf(stretches)); len(show) != 8 || slices.ContainsFunc(show, func(p Place) bool { return p.Unseen }) {
			t.Errorf("got %+v", show)
		}
	}
}

func TestTheShowChangesOriginsAtAKeyframe(t *testing.T) {
	places := placesOf([]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BCDEFgh"}})
	for i := range places {
		places[i].Keyframe = chunk.PlaceOf(places[i].Seq)%4 == 0
	}
	if show, _ := Show(places); len(show) != 8 || show[2].epoch() != 1 || show[3].epoch() != 2 {
		t.Errorf("got %+v", show)
	}
}

func TestTheShowTakesTheWholeChunkForAShortOneEvenWithNoKeyframe(t *testing.T) {
	for _, first := range []string{"abcdx", "abcdX"} {
		places := placesOf([]stretch{{7, 1, 1, 0, first}, {7, 2, 5, 4, "efg"}})
		for i := range places {
			places[i].Keyframe = chunk.PlaceOf(places[i].Seq)%2 == 0
		}
		if show, leftOut := Show(places); len(show) != 7 || show[4].Print != 'e' || leftOut != 0 {
			t.Errorf("after %s: got %+v with %d left out", first, show, leftOut)
		}
	}
}
