package tree_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

func TestAHarmlessTakeoverLetsNoMoreInThanOneOriginCarries(t *testing.T) {
	t.Parallel()
	for _, backup := range []unit.Rate{10 * streamRate, 6 * streamRate} {
		w := newTwins(t)
		w.first.config.Upload, w.backup.config.Upload = 10*streamRate, backup
		w.start(w.first)
		w.start(w.backup)
		viewers := w.watch(16)
		w.run(8 * time.Second)
		w.setSource(w.first, false)
		w.run(4 * time.Second)
		w.setSource(w.first, true)
		w.run(30 * time.Second)
		watching := slices.DeleteFunc(viewers, func(m *machine) bool { return m.Status(w.now).State != playout.Live })
		if slots := w.first.Status(w.now).Slots; len(w.backup.causes) != 1 || len(watching) < 6 || len(watching) > 7 {
			t.Errorf("with a backup of %v, %d watch after the takeovers %q, and the first origin has %d slots", backup, len(watching), w.backup.causes, slots)
		}
	}
}

func TestARestartedOriginRelaysUntilItHasTheChunksThatViewersLack(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(11)
	w.run(4 * time.Second)
	w.first.node.Quit(w.now)
	w.run(1200 * time.Millisecond)
	w.start(w.first)
	w.run(4 * time.Second)
	w.expectActing("while its source is new", w.backup, tree.OriginLeft)
	w.run(12 * time.Second)
	w.expect("in the end", playout.Live, viewers)
	if len(w.first.causes) != 1 {
		t.Errorf("it took the show back because %q", w.first.causes)
	}
}
