package chain

import (
	"errors"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
	"umbra/lab/recut"
)

// listed is a Place in a list.
type listed Place

func (l listed) Place() Place { return Place(l) }

// The second telescope's keyframe is older than the first one's last picture.
func TestTheReplayNamesAStepBackAtACut(t *testing.T) {
	var chunks []listed
	for i, at := range []unit.Instant{10e9, 11e9, 10.5e9, 11.5e9} {
		pictures := media.Pictures{Print: uint32(1 + i), Opening: uint16(1 + i), Count: 30}
		chunks = append(chunks, listed{Moment: chunk.Moment{Seq: chunk.Number(1, uint32(1+i)), Time: at}, Run: "7", Keyframe: true, Break: i == 2, Pictures: pictures})
	}
	var seen error
	if show, notes := Show(chunks); len(show) == len(chunks) && len(notes) == 0 {
		seen = errors.New("it has both sides of the step, and no note")
	}
	knownbug.Open(t, "At a cut to a telescope whose keyframe is older, the replay steps back by a second or so, and does not say so.", seen)
}

// The card's pictures repeat every 8 s, under a commentary. The origin restarts, and is back after 3 s.
func TestAViewerPlaysATitleCardAtOnceAfterARestart(t *testing.T) {
	card := func(seq uint64, second int) *chunk.Chunk {
		picture, sound := media.Frame{Length: media.Second, Data: []byte{byte(second % 8)}}, media.Frame{Length: media.Second, Data: []byte{byte(second)}}
		header := chunk.Header{Run: 7, Seq: seq, Time: unit.Instant(time.Duration(second) * time.Second), Flags: chunk.Keyframe}
		return &chunk.Chunk{Header: header, Parts: [][]byte{media.Head(nil, false), media.Fragment(1, []media.Frame{picture}, []media.Frame{sound})}}
	}
	var played Played
	for second := range 10 {
		played.Add(card(chunk.Number(1, uint32(100+second)), second))
	}
	var seen error
	if played.Covers(card(chunk.Number(3, 5000), 13), 4*time.Second) {
		seen = errors.New("second 13 is taken for second 5")
	}
	knownbug.Open(t, "On a title card, viewers can miss up to 7 s after a restart or a takeover that is not in step, since they take the pictures for ones that they have played.", seen)
}

// One encoder feeds both sides of a split. The keyframe names the full picture's frames, which the viewer has not had.
func TestTheSmallPictureHasNoGapWhereASplitWithOneSourceHeals(t *testing.T) {
	content, errParse := media.Parse(recut.Cut{From: 10, To: 20}.Chunk(t))
	content.Preceded = 1
	data, err := content.Bytes()
	if err := errors.Join(errParse, err); err != nil {
		t.Fatal(err)
	}
	last := &chunk.Chunk{Header: chunk.Header{Run: 7, Seq: chunk.Number(1, 100)}, Parts: [][]byte{recut.Cut{To: 10}.Chunk(t)}}
	next := &chunk.Chunk{Header: chunk.Header{Run: 7, Seq: chunk.Number(2, 101), Time: 1e9, Link: Record{After: chunk.Number(1, 94)}.Link()}, Parts: [][]byte{data}}
	var seen error
	if !Seamless(last, next) {
		seen = errors.New("it is a gap")
	}
	knownbug.Open(t, "A viewer of the small picture can be told of a gap at a change of origin, though no picture is missing.", seen)
}
