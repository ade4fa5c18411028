package station

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/frame/frametest"
	"umbra/internal/base/lacking"
)

// capture writes a part of a file every 8 s, and returns how often and when last a watch found it ready.
func capture(t *testing.T, name string, header []byte, keepsOpen bool) (versions int, after time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), name)
		s := newAdder(t.Context(), AddJob{Paths: []string{filepath.Dir(path)}, Watch: true}, new(Receipt), func(AddEvent) {})
		var out *os.File
		var added file
		const lastWrite = 40
		for second := range 100 {
			if second%8 == 0 && second <= lastWrite {
				if out == nil || !keepsOpen {
					out, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
				}
				out.Write(header)
				if header = make([]byte, frametest.SERFrameBytes); !keepsOpen || second == lastWrite {
					out.Close()
				}
			}
			files := s.scan()
			if files[0] == added {
				files = nil
			}
			if quiet, _ := s.sort(files); len(quiet) > 0 {
				added, versions, after = quiet[0], versions+1, time.Duration(second-lastWrite)*time.Second
			}
			time.Sleep(time.Second)
		}
	})
	return versions, after
}

func TestACaptureThatPausesIsAddedWhenItHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		header    []byte
		keepsOpen bool
		versions  int
		within    time.Duration
	}{
		"open.dat":    {[]byte("data"), true, 1, 6 * time.Second},
		"closed.SER":  {[]byte("data"), false, 1, 17 * time.Second},
		"by-its-head": {frametest.SER(0, time.Time{}), false, 1, 17 * time.Second},
		// Nothing shows that this one will grow, until it has.
		"closed.dat": {[]byte("data"), false, 2, 17 * time.Second},
	} {
		if c.keepsOpen && runtime.GOOS != "linux" && runtime.GOOS != "windows" {
			continue
		}
		if versions, after := capture(t, name, c.header, c.keepsOpen); versions != c.versions || after < 0 || after > c.within {
			t.Errorf("%s was added %d times, last %v after its end", name, versions, after)
		}
	}
}

func TestASingleRunFailsAFileThatStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, _ := os.Create(filepath.Join(t.TempDir(), "frame"))
		defer out.Close()
		if !openForWriting(out.Name()) {
			lacking.Skip(t, "this system does not show which files are open")
		}
		s := newAdder(t.Context(), AddJob{Paths: []string{out.Name()}}, new(Receipt), func(AddEvent) {})
		for range 2 * openPatience / time.Second {
			if quiet, _ := s.sort(s.scan()); len(quiet) > 0 {
				t.Fatal("it is added")
			}
			time.Sleep(time.Second)
		}
		if len(s.failed) != 1 || s.finish(t.Context(), nil) == nil {
			t.Error("it has not failed")
		}
	})
}
