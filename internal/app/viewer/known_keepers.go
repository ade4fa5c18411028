package viewer

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/wait"
)

// In a large broadcast new keepers are heard of every second. The first are saved
// at once, and the pause between writes then doubles up to this.
const longestSavePause = time.Minute

// rememberKeepers gives the archive the keepers that the tree names, and keeps
// them in the named file, so that the archive can be found with the origin gone.
func (v *viewer) rememberKeepers(file string) error {
	var saved []netip.AddrPort
	if err := v.Dir.Load(file, &saved); errors.Is(err, datadir.ErrDamaged) {
		v.Log.Warn("the keepers' addresses will be learnt anew; with the origin gone, use an archive link", "err", err)
	} else if err != nil {
		return err
	}
	v.keeper.NoteKeepers(saved)

	v.Go(func(ctx context.Context) error {
		var named []netip.AddrPort
		var due time.Time
		for pause, running := time.Second, true; running; {
			running = wait.For(ctx, time.Second)
			if now := v.Peer.Status().Keepers; !slices.Equal(now, named) {
				named = now
				v.keeper.NoteKeepers(named)
			}
			known := v.keeper.KnownKeepers()
			news := slices.ContainsFunc(known, func(a netip.AddrPort) bool { return !slices.Contains(saved, a) })
			if !news || running && time.Now().Before(due) {
				continue
			}
			if err := v.Dir.Save(file, known); err != nil {
				v.Health.RaiseFor(unwritable(err), 2*pause)
			} else {
				saved = known
			}
			due, pause = time.Now().Add(pause), min(2*pause, longestSavePause)
		}
		return nil
	})
	return nil
}
