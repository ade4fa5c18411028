package failover

import (
	"strings"
	"testing"
	"time"

	"umbra/internal/net/wire"
)

// onAirWithALaterFeed returns a backup whose feed is 6 s later, and that has signed up to o. The first origin has had all of u.
func onAirWithALaterFeed() *loneBackup {
	b := newLoneBackup()
	b.cfg.Span = func(whole []byte) (time.Duration, bool) { return 300 * time.Millisecond, whole[0] == 'v' }
	b.follow("abcdefgh", "abcdefghijklmn", 6)
	b.takeOver(b.now, SourceLost)
	b.feed("ijklmno")
	b.signed = ""
	return b
}

func (b *loneBackup) pause(length time.Duration) {
	for end := b.now.Add(length); b.now < end; {
		b.now = b.now.Add(time.Second / 10)
		b.Advance(b.now)
	}
}

// The short chunk v is the encoder's last.
func TestALaterFeedsLastChunkIsArchivedIfItWasWholeBeforeTheEnd(t *testing.T) {
	for after, want := range map[time.Duration]string{100 * time.Millisecond: "PQRSTU", 400 * time.Millisecond: "PQRSTUV"} {
		b := onAirWithALaterFeed()
		b.SetEnded(b.now.Add(after), true)
		if b.feed("pqrstuv"); b.signed != want {
			t.Errorf("with an end %v after v began, it signed %q", after, b.signed)
		}
	}
}

func TestAnEndReleasesChunksThatWereHeldForTheOtherOrigin(t *testing.T) {
	for _, reconnected := range []string{"", "d"} {
		b := newLoneBackup()
		b.takeOver(b.now, OriginSilent)
		b.feed("a")
		b.partner.heardAt, b.partner.last.Print = b.now, 'a'
		b.Feed.BeginChunk(b.now, true)
		b.Feed.Write(b.now, []byte("b"))
		b.Feed.BreakOff()
		b.Feed.EndChunk(b.now)
		b.Feed.Connected()
		if b.feed(reconnected); b.signed != "a" {
			t.Fatalf("before the end, it signed %q", b.signed)
		}
		b.SetEnded(b.now, true)
		if b.feed("efg"); b.signed != "ab"+reconnected {
			t.Errorf("it signed %q", b.signed)
		}
	}
}

// The encoder restarts, and the end comes 4 s later. The new connection may be 6 s late like the last, or on time.
func TestChunksOfANewConnectionThatMayBeFromBeforeTheEndAreCounted(t *testing.T) {
	b := onAirWithALaterFeed()
	b.feed("p")
	b.pause(4 * time.Second)
	b.SetEnded(b.now, true)
	b.pause(2 * time.Second)
	b.Feed.Connected()
	b.feed("ABCDEFGHIJ")
	if lost, _ := b.origin.Slicer.TakeLost(); lost != 4 || b.signed != "p" {
		t.Errorf("it signed %q, and counted %d as lost", b.signed, lost)
	}
}

// The encoder restarts while the broadcast is ended. The first origin has had up to R by the reopening.
func TestALaterFeedThatConnectsOffAirBringsNothingFromThen(t *testing.T) {
	b := onAirWithALaterFeed()
	b.SetEnded(b.now, true)
	b.pause(time.Minute)
	b.Feed.Connected()
	const source = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for i := range 12 {
		b.partner.heardAt, b.partner.last = b.now, wire.Beacon{Run: 7, Print: uint64(source[i+5]), Began: b.now.Add(-time.Second)}
		b.feed(source[i : i+1])
	}
	b.SetEnded(b.now, false)
	if b.feed(source[12:]); strings.ContainsAny(b.signed, "MNOPQR") || !strings.HasSuffix(b.signed, "TUVWXYZ") {
		t.Errorf("it signed %q", b.signed)
	}
}
