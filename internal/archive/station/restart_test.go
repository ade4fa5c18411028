package station

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/upload"
)

// silentIndex is an archive behind a line that is down.
type silentIndex struct{ client.Index }

func (silentIndex) Search(context.Context, catalogue.Filter, func(catalogue.Signed, []catalogue.Item)) (none catalogue.Coverage, _ error) {
	return none, errors.New("no keeper answers")
}

func TestAWatchLooksAtItsFoldersWhileItWaitsForTheArchivesList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frame := filepath.Join(t.TempDir(), "frame")
		if err := writeAt(frame, 0, frameBytes); err != nil {
			t.Fatal(err)
		}
		earlier := &Receipt{Entries: []*catalogue.Entry{{Files: []catalogue.File{{Name: "dark"}}}}}
		s := newAdder(t.Context(), AddJob{Paths: []string{filepath.Dir(frame)}, Watch: true}, earlier, func(AddEvent) {})
		s.depositor = &upload.Depositor{Index: silentIndex{}, Pause: time.Second}
		time.AfterFunc(20*time.Second, func() { os.Remove(frame) })
		ctx, stop := context.WithCancel(t.Context())
		time.AfterFunc(30*time.Second, stop)
		if s.finish(ctx, s.passes(ctx, s.newDebtReport())) == nil {
			t.Error("the watch succeeded, though the frame was never archived")
		}
	})
}
