package origin

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
)

func TestTheRecordNeverWaitsForTheDiskAndCatchesUp(t *testing.T) {
	const outage = 5 * time.Minute
	for name, fault := range map[string]func() error{
		"full":    func() error { return syscall.ENOSPC },
		"hanging": func() error { time.Sleep(outage); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, err := datadir.Open(t.TempDir())
				if err != nil {
					t.Fatal(err)
				}
				defer dir.Close()
				warnings := health.NewSet(slog.New(slog.DiscardHandler))
				load := func() *record {
					r, err := loadRecord(dir, warnings)
					if err != nil {
						t.Fatal(err)
					}
					return r
				}
				r, began := load(), time.Now()
				save := r.save
				r.save = func(state recordState) error {
					if time.Since(began) < outage {
						if err := fault(); err != nil {
							return err
						}
					}
					return save(state)
				}
				go r.run(t.Context())
				for seq := uint64(64); seq <= 192; seq += 64 {
					r.reserve(seq, time.Now())
					time.Sleep(time.Minute)
				}
				if r.setEnded(true, 0); time.Since(began) != 3*time.Minute || !r.ended() || len(warnings.List()) != 1 {
					t.Errorf("after %v: ended is %v, and the warnings are %v", time.Since(began), r.ended(), warnings.List())
				}
				time.Sleep(outage)
				if onDisk := load(); onDisk.reserved() != 192 || !onDisk.ended() || len(warnings.List()) != 0 {
					t.Errorf("the disk has %+v, and the warnings are %v", onDisk.state, warnings.List())
				}
			})
		})
	}
}
