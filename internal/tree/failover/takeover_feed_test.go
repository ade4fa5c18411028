package failover

import (
	"strings"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
)

// follow gives the backup the letters of its own source, and has the first origin sign the others, from place 101 on. The backup's feed is later by so many seconds.
func (b *loneBackup) follow(own, others string, later int) {
	for i := min(0, later); i < len(others); i++ {
		if j := i - later; j >= 0 && j < len(own) {
			b.feed(own[j : j+1])
		} else {
			b.now = b.now.Add(time.Second)
		}
		if i >= 0 {
			b.hear(others[i], uint32(101+i), time.Second)
			b.partner.heardAt, b.partner.last = b.now, wire.Beacon{Run: 7, Duty: wire.Acting, Epoch: 1, Print: uint64(others[i]), Began: b.now.Add(-time.Second)}
			b.Feed.Write(b.now, nil)
		}
	}
}

func TestATakeoverArchivesOnlyWhatTheOtherOriginShowed(t *testing.T) {
	b := newLoneBackup()
	b.follow("abxyefg", "abcdefg", 0) // it followed a cut two seconds late
	b.takeOver(b.now, OriginSilent)
	if b.feed("h"); b.signed != "EFGh" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestTheOriginWithTheLaterFeedDatesItsChunksAsTheOtherDoes(t *testing.T) {
	b := newLoneBackup()
	began := b.now
	b.follow("abcdef", "abcdefgh", 2)
	b.takeOver(b.now, OriginSilent)
	if b.feed("ghij"); b.signed != "ij" {
		t.Fatalf("it signed %q", b.signed)
	}
	for _, c := range b.chunks {
		if off := c.Time.Sub(began) - time.Duration(chunk.PlaceOf(c.Seq)-101)*time.Second; off.Abs() > 100*time.Millisecond {
			t.Errorf("%s is dated %v after the first origin would have", c.Bytes(), off)
		}
	}
}

func TestTheOriginWithTheEarlierFeedShowsAllThatViewersLack(t *testing.T) {
	b := newLoneBackup()
	b.follow("abcdefghijk", "abcdefgh", -3)
	b.feed("lm")
	if b.takeOver(b.now, HandBack); b.signed != "ijklm" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestASourceThatReconnectsAtOnceLetsTheOtherOriginFillTheHole(t *testing.T) {
	// The other origin's newest chunk is either one from before, or the same short one.
	for others, want := range map[byte][2]string{'a': {"a", "abde"}, 'b': {"abd", "abde"}} {
		b := newLoneBackup()
		b.takeOver(b.now, OriginSilent)
		b.feed("a")
		b.partner.heardAt, b.partner.last.Print = b.now, 'a'
		b.Feed.BeginChunk(b.now, true)
		b.Feed.Write(b.now, []byte("b"))
		b.Feed.BreakOff()
		b.Feed.EndChunk(b.now)
		b.now, b.partner.last.Print = b.now.Add(200*time.Millisecond), uint64(others)
		b.Feed.Connected()
		b.feed("d")
		if silence := b.describe(b.now).Silence; b.signed != want[0] || (silence > time.Second) != (others == 'a') {
			t.Errorf("with %c at the other origin, it signed %q, and says that its source has been silent for %v", others, b.signed, silence)
		}
		if b.feed("e"); b.signed != want[1] {
			t.Errorf("with %c at the other origin and no takeover, it signed %q", others, b.signed)
		}
	}
}

func TestAChunkThatNobodyIsGivenSaysSo(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	if b.feed("abcd"); b.chunks[0].Flags&chunk.Unseen != 0 || b.chunks[3].Flags&chunk.Unseen == 0 {
		t.Errorf("the first has the flags %b, and the last %b", b.chunks[0].Flags, b.chunks[3].Flags)
	}
}

func TestATakeoverSuppliesTheChunkThatTheOthersSourceBrokeOffIn(t *testing.T) {
	b := newLoneBackup()
	b.follow("abc", "abc", 0)
	b.feed("de")
	b.evidence.noteSlice(b.now, chunk.SliceHeader{Pos: chunk.FirstPos(1) + 50, Run: 7, Seq: chunk.Number(1, 105), Time: b.now})
	if b.takeOver(b.now, SourceLost); b.signed != "de" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestTheOriginThatKnowsOfMoreLatenessSetsTheDates(t *testing.T) {
	const late = 15 * time.Second
	b := newLoneBackup()
	for i, letter := range []byte("abcd") {
		b.feed(string(letter))
		b.hear(letter, uint32(101+i), time.Second+late)
		b.partner.heardAt, b.partner.last = b.now, wire.Beacon{Run: 7, Duty: wire.Acting, Epoch: 1, Print: uint64(letter), Began: b.now.Add(-time.Second - late)}
		b.Feed.Write(b.now, nil)
	}
	b.takeOver(b.now, HandBack)
	began := b.now
	if b.feed("e"); b.signed != "e" || (began.Sub(b.chunks[0].Time)-late).Abs() > 100*time.Millisecond {
		t.Errorf("it signed %q, dated %v back", b.signed, began.Sub(b.chunks[0].Time))
	}
}

// The origin that acts dates its chunks back, so their dates do not show that its feed is the later one.
func TestViewersOfALaterFeedLoseNothingAtATakeover(t *testing.T) {
	const letters = "abcdefghijklmnop"
	for later := 1; later <= 7; later++ {
		b := newLoneBackup()
		for i := range letters {
			if b.feed(letters[i : i+1]); i >= later && i < len(letters)-2 {
				b.hear(letters[i-later], uint32(101+i-later), time.Duration(1+later)*time.Second)
			}
		}
		if b.takeOver(b.now, HandBack); b.signed != letters[len(letters)-2-later:] {
			t.Errorf("with the other feed %d s later, it signed %q", later, b.signed)
		}
	}
}

func TestAnOriginThatDiesBeforeItsFirstChunkCostsNoSecond(t *testing.T) {
	b := newLoneBackup()
	b.follow("abc", "abc", 0)
	b.takeOver(b.now, SourceLost)
	b.feed("de")
	epoch := b.origin.Slicer.Epoch() + 1
	b.evidence.noteEpoch(epoch)
	b.standBy(b.now)
	b.feed("fg") // the other has taken the show back, and waits for its own feed to get this far
	b.evidence.noteSlice(b.now, chunk.SliceHeader{Pos: chunk.FirstPos(epoch) + 20, Run: 7, Seq: chunk.Number(epoch, 106), Time: b.now})
	b.feed("h")
	if b.takeOver(b.now, OriginSilent); !strings.HasSuffix(b.signed, "fgh") || chunk.PlaceOf(b.chunks[len(b.chunks)-1].Seq) != 108 {
		t.Errorf("it signed %q", b.signed)
	}
}

// A cut ends a chunk short, and the two origins end it some frames apart. One of them may have no such chunk at all.
func TestATakeoverJustAfterACutShowsTheNewTelescopesFirstChunk(t *testing.T) {
	for short, want := range map[string]string{"s": "ABCSde", "": "de"} {
		b := newLoneBackup()
		b.follow("abc", "abc", 0)
		for _, letter := range []byte(short) {
			b.Feed.BeginChunk(b.now, true)
			b.Feed.Write(b.now, []byte{letter})
			b.Feed.EndChunk(b.now)
		}
		b.now = b.now.Add(200 * time.Millisecond)
		b.hear('x', 104, 200*time.Millisecond)
		b.Feed.Connected()
		b.feed("de")
		if b.takeOver(b.now, OriginSilent); b.signed != want || chunk.PlaceOf(b.chunks[0].Seq) != 105 {
			t.Errorf("with the short chunk %q, it signed %q", short, b.signed)
		}
	}
}

// The source paused just after it had begun a chunk, and its timestamps with it.
func TestATakeoverGoesOnAfterAShortChunkThatAPauseHasEnded(t *testing.T) {
	b := newLoneBackup()
	b.follow("abc", "abc", 0)
	paused := b.now
	for _, letter := range []byte("sd") {
		b.Feed.BeginTimed(b.now, slicer.Start{Keyframe: letter == 's', Made: paused})
		b.Feed.Write(b.now, []byte{letter})
		b.Feed.EndChunk(b.now)
		for end := paused.Add(2 * time.Second); b.now < end; b.now = b.now.Add(time.Second / 10) {
			b.Advance(b.now)
		}
		b.hear('s', 104, 2*time.Second)
		paused = paused.Add(300 * time.Millisecond)
	}
	if b.takeOver(b.now, SourceLost); b.signed != "d" || chunk.PlaceOf(b.chunks[0].Seq) != 105 {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestATakeoverThatFindsNoPlaceArchivesTheSecondBeforeItsFirst(t *testing.T) {
	b := newLoneBackup()
	b.follow("abc", "xyz", 0)
	b.feed("d")
	b.takeOver(b.now, OriginLeft)
	if b.signed != "Cd" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestViewersWhoWaitedAtAPauseGetAllThatFollowedIt(t *testing.T) {
	b := newLoneBackup()
	b.follow("abc", "abc", 0)
	for range 20 {
		b.now = b.now.Add(time.Second / 10)
		b.Advance(b.now)
	}
	b.feed("defghi")
	if b.takeOver(b.now, SourceLost); b.signed != "defghi" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestAnEndDoesNotMakeAnOriginWithALaterFeedSignChunksAgain(t *testing.T) {
	b := newLoneBackup()
	b.follow("abcdef", "abcdefghijk", 5)
	b.takeOver(b.now, SourceLost)
	b.feed("g")
	b.SetEnded(b.now, true)
	if b.feed("hijk"); b.signed != "" {
		t.Errorf("it signed %q", b.signed)
	}
}

func TestALaterFeedBringsNothingFromOffAirIntoATakeover(t *testing.T) {
	b := newLoneBackup()
	b.follow("abcdef", "abcdefghij", 4)
	b.SetEnded(b.now, true)
	b.feed("ghijklmn")
	b.SetEnded(b.now, false)
	b.feed("op") // these and the next two were made off air
	b.takeOver(b.now, OriginSilent)
	if b.feed("qrstu"); strings.ContainsAny(strings.ToLower(b.signed), "opq") || !strings.HasSuffix(b.signed, "tu") {
		t.Errorf("it signed %q", b.signed)
	}
}

// The source's clock has lost time, so its chunks belong to the broadcast by when they came, which is to the other origin.
func TestALaterFeedsChunksComeOnAirWhenTheOthersDo(t *testing.T) {
	b := newLoneBackup()
	b.follow("abcdef", "abcdefghij", 4)
	b.takeOver(b.now, SourceLost)
	b.feed("ghijk")
	b.SetEnded(b.now, true)
	for _, letter := range []byte("lmnopq") {
		b.Feed.BeginTimed(b.now, slicer.Start{Keyframe: true, Made: b.now, Delay: slicer.AtSource, After: time.Second})
		b.Feed.Write(b.now, []byte{letter})
		b.Feed.EndChunk(b.now)
		for range 10 {
			b.now = b.now.Add(time.Second / 10)
			b.Advance(b.now)
		}
	}
	if b.signed != "kLMNO" {
		t.Errorf("it signed %q", b.signed)
	}
}

// Readers take the unseen chunks before it for copies that went only to the archive.
func TestTheFirstChunkThatATakeoverShowsIsNotMarkedAsUnseen(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	b.evidence.since = b.now.Add(-2 * watchedFor) // its source was paused for so long
	if b.feed("abc"); b.chunks[0].Flags&chunk.Unseen != 0 || b.chunks[1].Flags&chunk.Unseen == 0 {
		t.Errorf("the first has the flags %b, and the next %b", b.chunks[0].Flags, b.chunks[1].Flags)
	}
}
