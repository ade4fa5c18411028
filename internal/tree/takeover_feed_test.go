package tree

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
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
