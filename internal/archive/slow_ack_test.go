package archive_test

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
)

// ackingDisk calls before when a keeper first acknowledges an upload.
type ackingDisk struct {
	disk.FS
	before func()
}

func (d ackingDisk) Remove(name string) error {
	if strings.HasPrefix(name, "unacknowledged/") {
		d.before()
	}
	return d.FS.Remove(name)
}

// One holder's disk stalls for as long as the others' acks bind them.
func TestTheOriginAsksAgainForAcksThatHaveRunOut(t *testing.T) {
	s := newSwarm(t, 2)
	s.addKeeper(func(h *host) {
		folder, err := disk.Make(filepath.Join(h.cfg.Dir, archive.Folder))
		must(t, err)
		h.cfg.Disk = ackingDisk{folder, sync.OnceFunc(func() { time.Sleep(rpc.AckTicks * tick) })}
	})
	s.awaitKeepers(3)
	s.awaitAdmin(s.origin)
	var refused atomic.Bool
	job := station.AddJob{Telescope: "east", Paths: []string{frames(t, map[string][]byte{"frame.fits": noise(1000)})}, Receipt: t.TempDir() + "/receipt"}
	must(t, archive.AddAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(e station.AddEvent) {
		if e.Event == "waiting" && strings.Contains(e.Error, "took so long to answer") {
			refused.Store(true)
		}
	}))
	if !refused.Load() {
		t.Error("the origin signed an entry on acks that no longer bound their keepers")
	}
}
