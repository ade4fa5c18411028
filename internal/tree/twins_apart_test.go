package tree_test

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
)

// bulletinReader is a node that notes the last bulletin that has come to it.
type bulletinReader struct {
	tree.Node
	last *wire.SignedBulletin
}

func (r *bulletinReader) Receive(now unit.Instant, p *wire.Packet) {
	if m, ok := p.Msg.(*wire.Heartbeat); ok && m.Bulletin != nil {
		r.last = m.Bulletin
	}
	r.Node.Receive(now, p)
}

// By that word, holders of the past know which seconds may be from off air.
func TestBulletinsSayJustWhenTheOriginsAreApart(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.backup.config.Upload = 2 * w.first.config.Upload
	w.backup.decisions = w.backup.decisions.Merge(decision.Decision{Key: decision.Backup, Value: "has run", Basis: decision.Decided, At: 1})
	w.start(w.backup)
	viewer := w.watch(1)[0]
	reader := &bulletinReader{Node: viewer.Node}
	viewer.Node = reader
	expect := func(when string, after time.Duration, apart bool) {
		t.Helper()
		since := w.now
		if w.run(after); reader.last.Time < since || reader.last.Apart != apart {
			t.Fatalf("%s, the bulletin is %+v", when, reader.last)
		}
	}
	expect("beside a backup with more upload", 3*time.Second, false)
	w.parted = func(a, _ *machine) bool { return a == w.backup.machine }
	expect("soon after a cut", 2500*time.Millisecond, true)
	w.start(w.first)
	expect("after a restart during the cut", 10*time.Second, true)
	w.parted = nil
	expect("once they have met", 10*time.Second, false)
}
