package station

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

const frameBytes = 40_000

// writeAt puts noise into a file, and dates the file by the test's clock.
func writeAt(path string, offset int64, length int) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	noise := make([]byte, length)
	rand.Read(noise)
	_, err = out.WriteAt(noise, offset)
	return errors.Join(err, out.Close(), os.Chtimes(path, time.Time{}, time.Now()))
}

func TestAWatchAccountsForEachFrameWhileItsLineIsDown(t *testing.T) {
	write := func(path string) error { return writeAt(path, 0, frameBytes) }
	grow := func(path string) (err error) {
		for part := range int64(20) {
			err = errors.Join(err, writeAt(path, (part+1)*frameBytes, frameBytes))
			time.Sleep(time.Second)
		}
		return err
	}
	moveAway := func(path string) error { return os.Rename(path, filepath.Dir(path)+".moved") }
	for name, c := range map[string]struct {
		happens func(path string) error
		want    string
	}{
		"another takes its name":      {func(path string) error { return errors.Join(moveAway(path), write(path)) }, "failed"},
		"another is written over it":  {write, "failed"},
		"a longer is written over it": {func(path string) error { return writeAt(path, 0, 2*frameBytes) }, "failed"},
		"it grows, and is moved away": {func(path string) error { return errors.Join(grow(path), moveAway(path)) }, "failed"},
		"it grows, and is begun anew": {func(path string) error { return errors.Join(grow(path), os.Truncate(path, 0), write(path)) }, "failed"},
		"it grows":                    {grow, ""},
		"its header grows": {func(path string) error {
			frame, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, append(make([]byte, 2880), frame...), 0o600), writeAt(path, 0, 200))
		}, ""},
		"its header is rewritten":   {func(path string) error { return writeAt(path, 0, 200) }, ""},
		"it makes way for the next": {func(path string) error { return errors.Join(os.Rename(path, path+".1"), write(path)) }, ""},
		"it is renamed, and soon leaves": {func(path string) error {
			err := os.Rename(path, path+".1")
			time.Sleep(time.Second)
			return errors.Join(err, moveAway(path+".1"))
		}, "failed"},
		"it reserves room, and fills it": {func(path string) error {
			err := os.Truncate(path, 30*frameBytes)
			time.Sleep(2 * watchQuiet)
			return errors.Join(err, grow(path), os.Truncate(path, 21*frameBytes))
		}, ""},
	} {
		// The first is being added when the line drops. The second comes later.
		for _, frame := range []string{"first", "second"} {
			t.Run(frame+" frame, "+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					dir, events := t.TempDir(), ""
					s := newAdder(t.Context(), AddJob{Paths: []string{dir}, Watch: true}, new(Receipt), func(e AddEvent) { events += e.Event })
					err := write(filepath.Join(dir, "first"))
					files := s.scan()
					s.sort(files)
					end := s.lookOut(t.Context(), files, rescan)
					err = errors.Join(err, write(filepath.Join(dir, "second")))
					time.Sleep(10*time.Second + rescan/2)
					err = errors.Join(err, c.happens(filepath.Join(dir, frame)))
					time.Sleep(2 * time.Second)
					end()
					files = s.scan()
					s.reportGone(files)
					s.forgetAllBut(files)
					if err != nil || events != c.want || len(s.vanished) > 0 != (c.want == "failed") {
						t.Errorf("the watch said %q, and counts %d as lost: %v", events, len(s.vanished), err)
					}
				})
			})
		}
	}
}

func TestARenamedFrameIsKnownOnACardThatHasNoInodes(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		dir := t.TempDir()
		s := newAdder(t.Context(), AddJob{Paths: []string{dir}}, new(Receipt), func(AddEvent) {})
		scanCard := func() []file {
			files := s.scan()
			files[0].change, files[0].time = change{}, 1
			return files
		}
		before, after := filepath.Join(dir, "new"), filepath.Join(dir, "totality")
		err := writeAt(before, 0, frameBytes)
		s.sort(scanCard())
		if err = errors.Join(err, os.Rename(before, after)); replaced {
			err = errors.Join(err, writeAt(after, 0, frameBytes))
		}
		if s.reportGone(scanCard()); err != nil || len(s.vanished) > 0 != replaced {
			t.Errorf("with other bytes: %v; %d count as lost: %v", replaced, len(s.vanished), err)
		}
	}
}

func TestTwoPicturesOfTheSunOnABlackSkyAreToldApart(t *testing.T) {
	const rowBytes, rows = 3 * 1920, 1080
	path := filepath.Join(t.TempDir(), "sun")
	err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, rowBytes*rows))
	take := func() file {
		for row := int64(400); row < 680; row++ {
			err = errors.Join(err, writeAt(path, row*rowBytes+rowBytes/2, 800))
		}
		return file{path: path, size: rowBytes * rows}
	}
	if first := sight(take(), time.Now(), time.Now()); first.bytesRemainIn(take()) || err != nil {
		t.Errorf("the second passes for the first: %v", err)
	}
}

func TestACaptureThatIsRenamedAsItEndsIsKnownOnACard(t *testing.T) {
	dir := t.TempDir()
	s := newAdder(t.Context(), AddJob{Paths: []string{dir}}, new(Receipt), func(AddEvent) {})
	path := filepath.Join(dir, "capture.tmp")
	for part := range int64(3) {
		err := writeAt(path, part*frameBytes, frameBytes)
		if part == 2 {
			err = errors.Join(err, os.Rename(path, filepath.Join(dir, "capture.ser")))
		}
		files := s.scan()
		files[0].change = change{}
		if s.reportGone(files); err != nil || len(s.vanished) > 0 {
			t.Fatalf("after part %d, %d count as lost: %v", part, len(s.vanished), err)
		}
		s.sort(files)
	}
}
