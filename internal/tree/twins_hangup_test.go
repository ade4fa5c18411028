package tree_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"umbra/lab/knownbug"
)

// The first origin holds the short chunk, and the next telescope's behind it, in case the backup has it whole. Its source seems silent meanwhile.
func TestATelescopeThatHangsUpAtBothOriginsMovesNothing(t *testing.T) {
	t.Parallel()
	var seen error
	for into := 100 * time.Millisecond; into < time.Second; into += 100 * time.Millisecond {
		w := newTwins(t)
		w.watch(3)
		w.run(4*time.Second + into)
		for _, o := range []*twin{w.first, w.backup} {
			feed := &o.node.Feed
			feed.BreakOff()
			feed.Connected()
			for picture := range uint64(2) { // the next telescope starts from a keyframe that it sent over a second ago
				feed.EndChunk(w.now)
				feed.BeginChunk(w.now, true)
				feed.Write(w.now, binary.BigEndian.AppendUint64(nil, picture+1))
			}
		}
		if w.run(4 * time.Second); len(w.backup.causes) > 0 {
			seen = fmt.Errorf("after a hang-up %v into a chunk, the backup took over because %q", into, w.backup.causes)
		}
	}
	knownbug.Open(t, "When the telescope on air hangs up at both origins, the weaker backup can take the show for a while, though the first origin has other pictures.", seen)
}
