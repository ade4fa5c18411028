package tree

import (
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
