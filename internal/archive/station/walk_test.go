package station

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
	"umbra/internal/base/machine"
)

// quietWatch returns a watch of a folder of frames. It has no time for files that have stood, as in a folder of millions.
func quietWatch(t *testing.T, frames int, emit func(AddEvent)) (s *adder, dir string) {
	dir = t.TempDir()
	for n := range frames {
		if err := writeAt(filepath.Join(dir, fmt.Sprint("frame", n)), 0, 100); err != nil {
			t.Fatal(err)
		}
	}
	s = newAdder(t.Context(), AddJob{Paths: []string{dir}, Watch: true, Receipt: t.TempDir() + "/receipt"}, new(Receipt), emit)
	s.revisitFor = 0
	return s, dir
}

func sizes(files []file) (all []int64) {
	for _, f := range files {
		all = append(all, f.size)
	}
	return all
}

func TestAWatchWithNoTimeForOldFilesStillFindsNewOnesAndFollowsThem(t *testing.T) {
	s, dir := quietWatch(t, 3, func(AddEvent) {})
	want := func(when string, files []file, wanted ...int64) {
		t.Helper()
		if !slices.Equal(sizes(files), wanted) {
			t.Errorf("%s, the sizes are %v", when, sizes(files))
		}
	}
	s.scan()
	err := errors.Join(writeAt(dir+"/frame0", 0, 200), writeAt(dir+"/frame1", 0, 201), os.Remove(dir+"/frame2"), writeAt(dir+"/new", 0, 5))
	found := s.walkPaths(false)
	want("once a file has come and one has gone", found, 100, 100, 5)
	err = errors.Join(err, writeAt(dir+"/new", 0, 6))
	s.doubt(found[:1])
	want("once the new one has grown, and a pass has failed on the first", s.walkPaths(false), 200, 100, 6)
	s.revisitFor = time.Hour
	want("with time for the rest", s.walkPaths(false), 200, 201, 6)
	if err != nil {
		t.Fatal(err)
	}
}

func TestAWatchIsDoneWithAnArchivedFileUntilItChanges(t *testing.T) {
	s, dir := quietWatch(t, 2, func(AddEvent) {})
	files := s.scan()
	for _, f := range files {
		s.read[f] = version{name: f.name}
		s.reported[s.read[f]] = true
	}
	if s.noteArchived(files, files[1:]); !slices.Equal(s.scan(), files[1:]) {
		t.Errorf("with one file left, a scan gives %v", s.scan())
	}
	if err := writeAt(dir+"/frame0", 0, 200); err != nil || !slices.Equal(sizes(s.scan()), []int64{200, 100}) {
		t.Errorf("once the other is written over, a scan gives %v: %v", s.scan(), err)
	}
}

func TestANewModeDoesNotMakeAnArchivedFileWaitWhileTheLineIsDown(t *testing.T) {
	s, dir := quietWatch(t, 1, func(AddEvent) {})
	time.Sleep(40 * time.Millisecond) // longer than one step of the clock for change times
	synctest.Test(t, func(t *testing.T) {
		s.revisitFor = revisitBudget
		files := s.scan()
		s.read[files[0]], s.reported[version{}] = version{}, true
		s.noteArchived(files, nil)
		end := s.lookOut(t.Context(), s.scan(), rescan)
		err := os.Chmod(dir+"/frame0", 0o400)
		time.Sleep(time.Minute)
		if end(); err != nil || len(s.left) > 0 {
			t.Errorf("%d files wait: %v", len(s.left), err)
		}
	})
}

func TestASlowScanDoesNotBlindAWatch(t *testing.T) {
	for comes := 10 * time.Second; comes < 30*time.Second; comes += 1100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			outcome := ""
			s, dir := quietWatch(t, 0, func(e AddEvent) { outcome += e.Event })
			s.readDir = func(path string) ([]fs.DirEntry, error) { time.Sleep(2 * time.Second); return os.ReadDir(path) }
			end := s.lookOut(t.Context(), nil, rescan)
			time.Sleep(comes)
			err := writeAt(dir+"/totality", 0, 100)
			time.Sleep(10 * time.Second)
			err = errors.Join(err, os.Remove(dir+"/totality"))
			time.Sleep(time.Minute)
			if end(); err != nil || outcome != "failed" {
				t.Errorf("a frame that came after %v and stayed for 10 s was %q: %v", comes, outcome, err)
			}
		})
	}
}

func TestAFolderThatIsThereAndCannotBeListedFailsAndIsOwed(t *testing.T) {
	for _, watch := range []bool{false, true} {
		var failed []string
		s, dir := quietWatch(t, 0, func(e AddEvent) { failed = append(failed, e.Event+" "+filepath.Base(e.Item)) })
		s.Watch = watch
		if err := errors.Join(os.Mkdir(dir+"/share", 0o700), os.Mkdir(dir+"/temporary", 0o700)); err != nil {
			t.Fatal(err)
		}
		s.readDir = func(path string) ([]fs.DirEntry, error) {
			if filepath.Base(path) == "share" {
				return nil, fs.ErrNotExist
			} else if filepath.Base(path) == "temporary" && watch {
				os.Remove(path)
			}
			return os.ReadDir(path)
		}
		if s.scan(); !slices.Equal(failed, []string{"failed share"}) || s.countOwed() != 1 {
			t.Errorf("with watch %v, it said %q and owes %d", watch, failed, s.countOwed())
		}
	}
}

func TestAWatchAnswersTheOriginsRequestOnlyWithALaterLookAtEveryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, dir := quietWatch(t, 1, func(AddEvent) {})
		ctx, stop := context.WithCancel(t.Context())
		var last rpc.Debt
		s.depositor = &upload.Depositor{Pause: time.Second, ReportDebt: func(_ context.Context, word rpc.Debt) error { last = word; return nil }}
		go s.newDebtReport().run(ctx)
		defer stop()
		said := func() [2]int64 { time.Sleep(time.Second); synctest.Wait(); return [2]int64{int64(last.End), last.Left} }
		s.scan()
		if err := writeAt(dir+"/frame0", 0, 200); err != nil {
			t.Fatal(err)
		}
		early, _ := s.beginLook()
		s.noteRequest(7)
		if s.endLook(early); said() != [2]int64{0, 1} {
			t.Errorf("after a look that began before the request, it said %+v", last)
		}
		request, due := s.beginLook()
		if found := sizes(s.walkPaths(due)); found[0] != 200 {
			t.Errorf("the look missed a frame that was written over")
		}
		if s.endLook(request); said() != [2]int64{7, 0} {
			t.Errorf("after the look it said %+v", last)
		}
	})
}

func TestAJobAnswersForOneFromBeforeItsComputerRestarted(t *testing.T) {
	s, dir := quietWatch(t, 0, func(AddEvent) {})
	before := s.newDebtReport()
	if !slices.Equal(before.job.Paths, []uint64{machine.LastingPathID(dir)}) {
		t.Error("the job is stored under a name that a restart changes")
	}
	before.unsettled.replace(1, unsettledJob{Folder: 1, Paths: before.job.Paths})
	before.unsettled.replace(2, unsettledJob{Folder: 2, Paths: []uint64{machine.PathID(dir)}})
	before.unsettled.replace(3, unsettledJob{Folder: 3, Paths: []uint64{machine.LastingPathID(dir + "/other")}})
	if earlier := s.newDebtReport().earlier; len(earlier) != 2 || earlier[1].Folder != 2 {
		t.Errorf("it answers for %+v", earlier)
	}
}

func TestAJobNamesWhatAnEarlierOneLeftAndItCannotFind(t *testing.T) {
	var said []string
	s, dir := quietWatch(t, 2, func(e AddEvent) { said = append(said, filepath.Base(e.Item)) })
	s.awaitNew(s.scan())
	killed := s.newDebtReport()
	s.Watch = false
	killed.job.Left = killed.owedFiles()
	killed.unsettled.replace(killed.job.Folder, killed.job)
	err := writeAt(dir+"/frame1", 0, 100)
	later := s.newDebtReport()
	later.takeUp(s.scan())
	if later.reportUnfound(); err != nil || !slices.Equal(said, []string{"frame1"}) {
		t.Errorf("it named %q: %v", said, err)
	}
}

func TestAWatchOwesForAsLongAsItsOwnFolderIsOutOfReach(t *testing.T) {
	s, dir := quietWatch(t, 0, func(AddEvent) {})
	s.scan()
	err := os.Remove(dir)
	if s.scan(); s.countOwed() == 0 {
		t.Error("it owes nothing while its share is away")
	}
	err = errors.Join(err, os.Mkdir(dir, 0o700))
	if s.scan(); err != nil || s.countOwed() > 0 {
		t.Errorf("it owes %d once the share is back: %v", s.countOwed(), err)
	}
}

func TestAWatchOwesNothingDuringASlowScanThatNobodyAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := quietWatch(t, 0, func(AddEvent) {})
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		s.depositor = &upload.Depositor{Pause: time.Second, ReportDebt: func(_ context.Context, word rpc.Debt) error {
			if word.Left > 0 {
				t.Errorf("it said %+v", word)
			}
			return nil
		}}
		s.beginLook()
		s.newDebtReport().run(ctx)
	})
}
