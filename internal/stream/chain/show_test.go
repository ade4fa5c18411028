package chain

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

func (p Place) Place() Place { return p }

// A stretch is what one epoch signed, one a second. Each letter is a picture, which is a capital if nobody was given it. A dot is a missing chunk.
type stretch struct {
	run, epoch, place int
	at                float64 // seconds
	letters           string
}

func chunksOf(stretches []stretch) (places []Place) {
	for _, s := range stretches {
		for i, letter := range s.letters {
			at := chunk.Moment{Seq: chunk.Number(uint32(s.epoch), uint32(s.place+i)), Time: unit.Instant((s.at + float64(i)) * float64(time.Second))}
			if letter != '.' {
				places = append(places, Place{Moment: at, Run: fmt.Sprint(s.run), Keyframe: true, Unseen: unicode.IsUpper(letter), Pictures: media.Pictures{Print: uint32(unicode.ToLower(letter))}})
			}
		}
	}
	return places
}

// These chunks are as the fourth release archived them, with no record.
func TestTheShowIsWhatWasOnAir(t *testing.T) {
	for name, c := range map[string]struct {
		stretches []stretch
		want      string
		named     string
	}{
		"a cut-off origin signs more than the backup": {[]stretch{{7, 1, 1, 0, "abcDEFGHIJ"}, {7, 2, 3, 2, "Cdwxy"}}, "abcdefgwxyhij", "fork efg"},
		"it goes on for longer than viewers fetch":    {[]stretch{{7, 1, 1, 0, "abcDEFGHIJKLMNOP"}, {7, 2, 3, 2, "Cdwxy"}}, "abcdwxyhijklmnop", "unaired efg"},
		"both sides of a split have viewers":          {[]stretch{{7, 1, 1, 0, "abcdefg"}, {7, 2, 3, 2, "cdwxyz"}}, "abcdefgwxyz", "fork efg"},
		"one side's viewers stall, and catch up":      {[]stretch{{7, 1, 1, 0, "abcdefghi"}, {7, 2, 3, 2, "cdvWXYz"}}, "abcdefghivwxyz", "fork efghi"},
		"they stall for too long to get it all":       {[]stretch{{7, 1, 1, 0, "abcdefghijklmn"}, {7, 2, 3, 2, "cdoPQRSTUVWXYz"}}, "abcdeofghijklmnqrstuvwxyz", "unaired p fork e fork ghijklmn"},
		"the audience moves over late":                {[]stretch{{7, 1, 1, 0, "abcdefgHIJKL"}, {7, 2, 3, 2, "CQRSTuvwxyz"}}, "abcdefghijkluvwxyz", "unaired qrst fork hijkl"},
		"the backup dies, and the other has more":     {[]stretch{{7, 1, 1, 0, "abCDEFG"}, {7, 2, 3, 2, "cd"}, {7, 3, 900, 7, "hi"}}, "abcdefghi", ""},
		"the backup archives a picture nobody saw":    {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BXDEFgh"}}, "abcdefgh", "unaired x"},
		"the backup's feed cut a chunk in two":        {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 1, 0.4, "BXYDEFgh"}}, "abcdefgh", "unaired xy"},
		"the first origin's last chunks are lost":     {[]stretch{{7, 1, 1, 0, "abc.e"}, {7, 2, 2, 1, "BCDEFgh"}}, "abcdefgh", ""},
		"the backup's feed is earlier":                {[]stretch{{7, 1, 1, 5, "abcdef"}, {7, 2, 4, 5.6, "DEFgh"}}, "abcdefgh", ""},
		"the backup's feed is later":                  {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 4, 5.4, "DEFgh"}}, "abcdefgh", ""},
		"an earlier feed takes the show back":         {[]stretch{{7, 2, 1, 2, "abcdef"}, {7, 3, 7, 6, "ghi"}}, "abcdefghi", ""},
		"a takeover that found no place":              {[]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 900, 6.5, "efgh"}}, "abcdefgh", ""},
		"the first origin stops within a chunk":       {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 3, 2, "CDefg"}}, "abcdefg", ""},
		"the same, and the backup begins there":       {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 5, 4, "efg"}}, "abcdefg", ""},
		"the same, and viewers skip that second":      {[]stretch{{7, 1, 1, 0, "abcdx"}, {7, 2, 3, 2, "CDEfg"}}, "abcdefg", ""},
		"the backup's feed missed one whole second":   {[]stretch{{7, 1, 1, 0, "abcde"}, {7, 2, 5, 5, "fgh"}}, "abcdefgh", ""},
		"a reopening moves one origin's places on":    {[]stretch{{7, 1, 1, 0, "abCDEF"}, {7, 2, 6, 4, "efgh"}}, "abcdefgh", ""},
		"two encoders":                                     {[]stretch{{7, 1, 1, 0, "abcdEF"}, {7, 2, 900, 4.2, "wxyz"}}, "abcdefwxyz", "fork ef"},
		"a still picture":                                  {[]stretch{{7, 1, 1, 0, "aaaaaa"}, {7, 2, 4, 3.3, "AAAaa"}}, "aaaaaaaa", ""},
		"a restart beside the backup":                      {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "cdefghi"}}, "abcdefghi", ""},
		"the same with a clock that is a day ahead":        {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 86400, "cdefghi"}}, "abcdefgcdefghi", "possible-repeat cdefg"},
		"a short overlap on another clock":                 {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 5, "fghi"}}, "abcdefghi", ""},
		"a run of one chunk on another clock":              {[]stretch{{7, 1, 1, 0, "ABCDEFGHIJKL"}, {8, 2, 900, 3, "d"}}, "abcdefghijkl", ""},
		"the same with another telescope and no viewer":    {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "STUVWXY"}}, "abcdefgstuvwxy", "fork cdefg"},
		"the same, and none comes for long":                {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "STUVWHIJKLMNOP"}}, "abcdefghijklmnop", "unaired stuvw"},
		"the same, and viewers come in time to fetch it":   {[]stretch{{7, 2, 1, 0, "abcdefg"}, {8, 3, 900, 2, "STUVWxy"}}, "abcdefgstuvwxy", "fork cdefg"},
		"a restart with the clock set back":                {[]stretch{{7, 2, 1, 100, "abcd"}, {8, 3, 900, 0, "wxyz"}}, "abcdwxyz", "order-unknown wxyz"},
		"a title card goes on after the backup starts":     {[]stretch{{7, 1, 1, 0, "xabcdab"}, {8, 2, 900, 9, "abcdabc"}}, "xabcdababcdabc", "possible-repeat abcd"},
		"the same with a part that each has once":          {[]stretch{{7, 1, 1, 0, "abcdefabcd"}, {8, 2, 900, 11, "fabcde"}}, "abcdefabcdfabcde", "possible-repeat fabcde"},
		"the same on one clock":                            {[]stretch{{7, 1, 1, 0, "abababab"}, {7, 2, 900, 10, "abab"}}, "abababababab", ""},
		"a title card that both had on air":                {[]stretch{{7, 1, 1, 0, "abababab"}, {7, 2, 900, 6.1, "abab"}}, "ababababab", ""},
		"the encoder starts again with the same card":      {[]stretch{{7, 1, 1, 0, "xyzababababa"}, {8, 2, 900, 15, "xyzababababab"}}, "xyzababababaxyzababababab", "possible-repeat xyzab"},
		"one origin plays a file again":                    {[]stretch{{7, 1, 1, 0, "abcd"}, {8, 3, 900, 6, "abcd"}}, "abcdabcd", ""},
		"each origin plays one recording":                  {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 60, "Abcdefgh"}}, "abcdefgabcdefgh", "possible-repeat abcdefg"},
		"a clip loops once the backup has started":         {[]stretch{{7, 1, 1, 0, "abcdefghij"}, {8, 2, 900, 12, "mnabcdefgh"}}, "abcdefghijmnabcdefgh", "possible-repeat abcdefgh"},
		"the same, and the backup begins within it":        {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 12, "defghiab"}}, "abcdefgdefghiab", "possible-repeat defg possible-repeat ab"},
		"a lone backup's clock is a day ahead":             {[]stretch{{7, 1, 1, 0, "abcdefg"}, {8, 2, 900, 86400, "ABCDEFGH"}}, "abcdefgabcdefgh", "possible-repeat abcdefg"},
		"parted from the start, with a clock behind":       {[]stretch{{7, 1, 1, 900, "abcdefg"}, {8, 2, 900, 0, "abcdefgh"}}, "abcdefgabcdefgh", "possible-repeat abcdefg"},
		"a restart beside a takeover, with a clock behind": {[]stretch{{7, 1, 1, 900, "abc"}, {8, 3, 900, 0, "defg"}, {7, 4, 4, 903, "defgh"}}, "abcdefgdefgh", "possible-repeat defg"},
		"the other origin plays the opening again":         {[]stretch{{7, 1, 1, 0, "abcdefghij"}, {8, 2, 900, 12, "abcwxyz"}}, "abcdefghijabcwxyz", "possible-repeat abc"},
	} {
		t.Run(name, func(t *testing.T) { expect(t, chunksOf(c.stretches), c.want, c.named) })
	}
}

// expect compares the show's pictures, and those that its notes name.
func expect(t *testing.T, places []Place, want, wantNamed string) {
	t.Helper()
	show, notes := Show(places)
	var named []string
	for _, n := range notes {
		named = append(named, string(n.Kind), lettersOf(slices.DeleteFunc(slices.Clone(places), func(p Place) bool { return p.Seq < n.From || p.Seq > n.To })))
	}
	if got, gotNamed := lettersOf(show), strings.Join(named, " "); got != want || gotNamed != wantNamed {
		t.Errorf("got %s with %q, want %s with %q", got, gotNamed, want, wantNamed)
	}
}

func lettersOf(places []Place) (letters string) {
	for _, p := range places {
		letters += string(rune(p.Print))
	}
	return letters
}

// The backup's copies of its first seconds may lack sound.
func TestTheShowKeepsTheTwinsThatViewersWereGiven(t *testing.T) {
	for _, stretches := range [][]stretch{
		{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BCDEFgh"}},
		{{7, 1, 1, 0, "abcdEF"}, {7, 2, 2, 1, "BCDefgh"}},
	} {
		if show, _ := Show(chunksOf(stretches)); len(show) != 8 || slices.ContainsFunc(show, func(p Place) bool { return p.Unseen }) {
			t.Errorf("got %+v", show)
		}
	}
}

func TestTheShowChangesOriginsAtAKeyframe(t *testing.T) {
	places := chunksOf([]stretch{{7, 1, 1, 0, "abcdef"}, {7, 2, 2, 1, "BCDEFgh"}})
	for i := range places {
		places[i].Keyframe = chunk.PlaceOf(places[i].Seq)%4 == 0
	}
	if show, _ := Show(places); len(show) != 8 || chunk.EpochOf(show[2].Seq) != 1 || chunk.EpochOf(show[3].Seq) != 2 {
		t.Errorf("got %+v", show)
	}
}

func TestTheShowTakesTheWholeChunkForAShortOneEvenWithNoKeyframe(t *testing.T) {
	for _, first := range []string{"abcdx", "abcdX"} {
		places := chunksOf([]stretch{{7, 1, 1, 0, first}, {7, 2, 5, 4, "efg"}})
		for i := range places {
			places[i].Keyframe = chunk.PlaceOf(places[i].Seq)%2 == 0
		}
		if show, notes := Show(places); len(show) != 7 || show[4].Print != 'e' || notes != nil {
			t.Errorf("after %s: got %+v with %v", first, show, notes)
		}
	}
}
