package tree

import (
	"errors"
	"testing"

	"umbra/lab/knownbug"
)

// The first origin's source is away for 4 s. Only a takeover can supply those seconds.
func TestTheBackupFillsAHoleInTheOtherOriginsFeed(t *testing.T) {
	const letters = "abcdefghijklmnop"
	takesOver := func(later int) bool {
		b := newLoneBackup()
		b.follow(letters, letters[:12], later)
		stopped := b.now
		for _, letter := range letters[12-later:][:4] {
			b.feed(string(letter))
			b.partner.heardAt, b.partner.last.Silence = b.now, b.now.Sub(stopped)
			if b.Feed.Write(b.now, nil); b.origin != nil || b.evidence.outlastsSource(b.now) {
				return true
			}
		}
		return false
	}
	if !takesOver(0) {
		t.Error("with level feeds it did not take over")
	}
	var seen error
	if !takesOver(6) {
		seen = errors.New("with a feed that is 6 s later, it did not take over before the other's source was back")
	}
	knownbug.Open(t, "If the backup gets the stream 3 s or more after the first origin, a shorter break in the first one's feed is not made up.", seen)
}
