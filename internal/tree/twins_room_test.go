package tree_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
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
	w.expectActing("while its source is new", w.backup, failover.OriginLeft)
	w.run(12 * time.Second)
	w.expect("in the end", playout.Live, viewers)
	if len(w.first.causes) != 1 {
		t.Errorf("it took the show back because %q", w.first.causes)
	}
}

func TestSlotsThatTheBackupLendsGoToNoJoiner(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.first.config.Upload, w.backup.config.Upload = 10*streamRate, 10*streamRate
	w.start(w.first)
	w.start(w.backup)
	relay := w.add(hasIPv4, 6*streamRate)
	relay.config.Origins = w.link()
	relay.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: relay.config}, relay)
	w.run(4 * time.Second)
	viewers := w.watch(20)
	w.run(15 * time.Second)
	watching := func() []*machine {
		return slices.DeleteFunc(slices.Clone(viewers), func(m *machine) bool { return m.Status(w.now).State != playout.Live })
	}
	before := watching()
	relay.Node = nil
	w.run(30 * time.Second)
	if after, lent := watching(), len(w.backup.Status(w.now).Children); !slices.Equal(after, before) || lent == 0 {
		t.Errorf("%d watched before the relay failed, and %d after, of whom the backup feeds %d", len(before), len(after), lent)
	}
}
