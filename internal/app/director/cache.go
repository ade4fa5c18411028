package director

// The data folder's copy of the decisions, with which an origin starts before any keeper has answered.

import (
	"context"
	"errors"
	"sync"
	"time"

	"umbra/internal/base/wait"
)

const (
	// saveWithin is how long a control waits for the disk.
	saveWithin = 3 * time.Second
	// saveAgainAfter is the pause after a write that has failed.
	saveAgainAfter = time.Second
)

type cache struct {
	unsaved chan struct{} // holds a value while a change waits to be written
	saving  sync.Mutex    // held across a write
	saved   uint64        // the digest of what was last written
}

func (d *Director) save() error {
	d.cache.saving.Lock()
	defer d.cache.saving.Unlock()
	set := d.Decisions()
	if set.Digest() == d.cache.saved {
		return nil
	}
	err := d.cfg.Dir.Save(programmeFile, stored{DecidesTrust: true, Flags: d.cfg.Flags, Decisions: set.All()})
	if err == nil {
		d.cache.saved = set.Digest()
	}
	return err
}

// keepSaving writes each change, and tries again until the disk takes it.
func (d *Director) keepSaving(ctx context.Context) {
	for {
		select {
		case <-d.cache.unsaved:
			for d.save() != nil && wait.For(ctx, saveAgainAfter) {
			}
		case <-ctx.Done():
			d.saveSoon()
			return
		}
	}
}

// saveSoon is save, but waits no longer than saveWithin.
func (d *Director) saveSoon() error {
	result := make(chan error, 1)
	go func() { result <- d.save() }()
	select {
	case err := <-result:
		return err
	case <-time.After(saveWithin):
		return errors.New("the disk does not answer")
	}
}
