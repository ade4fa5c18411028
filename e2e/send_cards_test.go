package e2e

import (
	"os"
	"path/filepath"
	"testing"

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
