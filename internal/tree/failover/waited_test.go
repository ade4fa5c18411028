package failover

import (
	"strings"
	"testing"
	"time"
)

func TestAConnectionThatWaitedForAFrozenOriginIsNotOnTime(t *testing.T) {
	b := newLoneBackup()
	b.now = b.now.Add(8 * time.Second)
	b.Feed.Connected()
	for _, letter := range []byte("abcdefgh") {
		b.Feed.BeginChunk(b.now, true)
		b.Feed.Write(b.now, []byte{letter})
		b.Feed.EndChunk(b.now)
	}
	for i, take := range b.Feed.buffer.Takes() {
		if age := b.now.Sub(take.Made); age != time.Duration(8-i)*time.Second {
			t.Errorf("%s is %v old", take.Bytes, age)
		}
	}
}

// The slicer's own tests tell their Cadence of a freeze. Here the node must notice it.
func TestWhatAFrozenOriginCannotShowIsArchivedWithItsDate(t *testing.T) {
	b := newLoneBackup()
	b.takeOver(b.now, OriginSilent)
	b.feed("ab")
	froze := b.now
	b.now = b.now.Add(5 * time.Second)
	for _, letter := range []byte("cdefg") {
		b.Feed.BeginChunk(b.now, true)
		b.Feed.Write(b.now, []byte{letter})
		b.Feed.EndChunk(b.now)
	}
	for i, take := range b.Feed.buffer.Takes()[2:] {
		if want := froze.Add(time.Duration(i) * time.Second); take.Made != want {
			t.Errorf("%s is dated %v too late", take.Bytes, take.Made.Sub(want))
		}
	}
	if b.feed("hij"); strings.ToLower(b.signed) != "abcdefghij" || !strings.HasPrefix(b.signed, "abCDEFG") || !strings.HasSuffix(b.signed, "ij") {
		t.Errorf("it signed %q", b.signed)
	}
}
