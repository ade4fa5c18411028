package spool

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/stream/sent"
)

// unlistable is a card whose folders cannot be read, once it has been mounted.
type unlistable struct {
	disk.FS
	mounts atomic.Int64
}

func (u *unlistable) ReadDir(name string) ([]string, error) {
	if u.mounts.Load() > 0 {
		return nil, errors.New("input/output error")
	}
	return u.FS.ReadDir(name)
}

func TestACardThatCannotBeReadMayOweSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := &unlistable{FS: fakedisk.New()}
		cfg := configFor(card)
		cfg.Folder = func() (int, error) { return int(card.mounts.Load()), nil }
		s := openAs(t, cfg)
		for _, want := range []bool{false, true} {
			time.Sleep(2 * retryAfter)
			if got := s.Status(); got.MayOweMore() != want {
				t.Errorf("after %d mounts it says %+v", card.mounts.Load(), got)
			}
			card.mounts.Add(1)
		}
	})
}

func TestADiskThatHangsIsReportedThoughTheArchiveKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := configFor(fakedisk.New())
		var hung atomic.Bool
		cfg.Folder = func() (int, error) {
			for hung.Load() {
				time.Sleep(time.Second / 10)
			}
			return 0, nil
		}
		s := openAs(t, cfg)
		for _, hangs := range []bool{true, false} {
			hung.Store(hangs)
			for range 8 {
				record(s, 1)
				settleAll(s, sent.Archived)
			}
			if got := s.Status(); got.Hangs != hangs {
				t.Errorf("it says %+v", got)
			}
		}
	})
}
