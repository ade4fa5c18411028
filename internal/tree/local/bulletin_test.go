package local

import (
	"crypto/ed25519"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

func TestAViewerNeverGoesBackToAnOlderBulletin(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	verifier := chunk.NewVerifier(key.Public().(ed25519.PublicKey))
	var b Bulletins
	for _, step := range []struct {
		name                    string
		run, streamRun          uint64
		time                    unit.Instant
		answer, forged, believe bool
	}{
		{name: "the first answer", run: 1, time: 100, answer: true, believe: true},
		{name: "one from before that answer", run: 1, time: 99},
		{name: "a newer one", run: 1, time: 101, believe: true},
		{name: "a replay", run: 1, time: 101},
		{name: "a forgery", run: 1, time: 102, forged: true},
		{name: "a slow answer", run: 1, time: 100, answer: true},
		{name: "a run that is not feeding the stream", run: 7, streamRun: 1, time: 500},
		{name: "the stream's new run, with its clock set back", run: 2, streamRun: 2, time: 10, believe: true},
		{name: "the old run, with its later clock", run: 1, streamRun: 2, time: 103},
		{name: "an answer from a third run", run: 3, time: 5, answer: true, believe: true},
		{name: "the second run, still in the stream", run: 2, streamRun: 2, time: 11},
	} {
		m := &wire.SignedBulletin{Bulletin: wire.Bulletin{Run: step.run, Time: step.time}}
		m.Sig = chunk.Signer{Key: key}.Statement(wire.BulletinDomain, m.Signed())
		m.Ended = step.forged
		var believed bool
		if step.answer {
			believed = b.Answered(&m.Bulletin)
		} else {
			believed = b.Relayed(m, &chunk.Slice{SliceHeader: chunk.SliceHeader{Run: step.streamRun}}, verifier)
		}
		if believed != step.believe || b.Newest.Ended || b.Signed != nil && b.Signed.Ended {
			t.Errorf("%s: believed is %v, and the newest is %+v", step.name, believed, b.Newest)
		}
	}
}
