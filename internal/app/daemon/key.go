package daemon

import (
	"errors"
	"fmt"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/health"
)

// noticeTime is how long the page tells of something that was done to the data folder at the start.
const noticeTime = 24 * time.Hour

// loadKey reads the key, or makes one. A peer's damaged key is replaced, because it only
// names the peer. An origin's is an error, because the broadcast's link depends on it.
func (d *Daemon) loadKey() (err error) {
	now := d.Hooks.Wall(time.Now())
	d.Key, d.FreshKey, err = d.Dir.Key(d.role.KeyFile, now)
	if err == nil && d.role.KeyFile == datadir.OriginKey {
		return d.openForOrigin()
	}
	if !errors.Is(err, datadir.ErrDamaged) {
		return err
	}
	if d.role.KeyFile == datadir.OriginKey {
		return fmt.Errorf("%w. Put it back from a backup. Without one, start a new broadcast, which gets a new link, in another folder", err)
	}
	d.Key, d.FreshKey = datadir.NewKey(now), true
	d.Health.RaiseFor(health.Warning{
		Code: "new-key", Severity: health.Notice,
		Text:   fmt.Sprintf("%s was damaged, so this peer has a new key. It keeps all that it held.", d.role.KeyFile),
		Advice: "Check the disk. If it holds part of the archive, run 'umbra archive verify --data DIR'.",
	}, noticeTime)
	return nil
}

// SaveKey makes a fresh key durable.
func (d *Daemon) SaveKey() error {
	if !d.FreshKey {
		return nil
	}
	if d.role.KeyFile == datadir.OriginKey {
		if err := archive.BeginFor(d.Dir.Path, d.Key.Public()); err != nil {
			return err
		}
	}
	return d.Dir.Save(string(d.role.KeyFile), d.Key)
}
