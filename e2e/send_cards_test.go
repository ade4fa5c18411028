package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender"
)

// cardSlot is a data folder's path. A link stands for the mount.
type cardSlot struct {
	t    *testing.T
	path string
}

func (s cardSlot) insert(card string) {
	must(s.t, os.Symlink(card, s.path+".new"))
	must(s.t, os.Rename(s.path+".new", s.path))
}

func TestTheOriginWaitsForBothOfASendersCards(t *testing.T) {
	t.Parallel()
	origin, slot := startOrigin(t), cardSlot{t, filepath.Join(t.TempDir(), "data")}
	startKeepers(t, origin, 3)
	line, first, second := newDroppingLine(t, origin), t.TempDir(), t.TempDir()
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", line.link, "--key", keyIn(origin.RTMPURL), "--json", "--data", slot.path, "--rtmp", rtmp))
	}
	holds := func(card string) func() bool {
		return func() bool {
			files, _ := filepath.Glob(filepath.Join(card, "tapes", "*", "0*"))
			return len(files) > 12
		}
	}
	slot.insert(first)
	east := send(anyPort)
	numberedCamera(t, 0, east.RTMPURL)
	awaitSender(east.process, sender.Live)
	line.down.Store(true)
	eventually(t, "a backlog on the first card", holds(first))
	slot.insert(second)
	eventually(t, "a backlog on the second card", holds(second))
	east.kill()
	line.down.Store(false)

	deliver := func(card string) {
		slot.insert(card)
		if p := send("off"); p.wait() != 0 {
			t.Fatalf("the sender failed: %s", p.stderr.String())
		}
	}
	if deliver(second); !origin.isOwed() {
		t.Error("the origin does not wait for the first card")
	}
	deliver(first)
	eventually(t, "the origin to wait for nobody", func() bool { return !origin.isOwed() })
}

func TestTheLeftoversOfACardThatWasTakenOutAreStillOwed(t *testing.T) {
	t.Parallel()
	origin, slot, first := startOrigin(t), cardSlot{t, filepath.Join(t.TempDir(), "data")}, t.TempDir()
	must(t, os.Mkdir(filepath.Join(first, leftovers.Name), 0o700))
	must(t, os.WriteFile(filepath.Join(first, leftovers.Name, "sound.aac"), []byte("sound"), 0o600))
	slot.insert(first)
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", slot.path, "--rtmp", rtmp))
	}
	east, second := send(anyPort), t.TempDir()
	awaitSender(east.process, sender.NoEncoder)
	slot.insert(second)
	eventually(t, "a tape on the second card", func() bool {
		notes, _ := filepath.Glob(filepath.Join(second, "tapes", "*", "note"))
		return len(notes) > 0
	})
	if code := east.stop(); code != 1 {
		t.Errorf("the sender exited with %d", code)
	}
	eventually(t, "the origin to wait for the first card", origin.isOwed)
	slot.insert(first)
	must(t, os.RemoveAll(filepath.Join(first, leftovers.Name)))
	if p := send("off"); p.wait() != 0 {
		t.Errorf("without the file, the sender says: %s", p.stderr.String())
	}
	eventually(t, "the origin to wait for nobody", func() bool { return !origin.isOwed() })
}
