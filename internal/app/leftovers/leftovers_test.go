package leftovers

import (
	"log/slog"
	"syscall"
	"testing"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/health"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

func open(fsys disk.FS) (*Folder, *health.Set) {
	warnings := health.NewSet(slog.New(slog.DiscardHandler))
	return Open(fsys, "data", func() uint64 { return 0 }, warnings), warnings
}

func TestAKeptFileOutlastsAPowerCutAndTheNextStartTellsOfIt(t *testing.T) {
	fsys := fakedisk.New()
	f, _ := open(fsys)
	f.Keep("a.aac", []byte("sound"))
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	after := fsys.PowerLoss(nil)
	if data, err := disk.ReadFile(after, Name+"/a.aac", 100); string(data) != "sound" {
		t.Errorf("it has %q: %v", data, err)
	}
	f, warnings := open(after)
	if f.Close(); len(warnings.List()) != 1 {
		t.Errorf("it says %v", warnings.List())
	}
}

func TestAStashLeavesNoTraceOnceItIsGivenUp(t *testing.T) {
	fsys := disk.Dir(t.TempDir())
	f, warnings := open(fsys)
	f.Stash("a.h264", []byte("one "))
	f.Stash("a.h264", []byte("two"))
	f.Close()
	if data, err := disk.ReadFile(fsys, Name+"/a.h264", 100); string(data) != "one two" {
		t.Errorf("it has %q: %v", data, err)
	}
	f.Unstash("a.h264")
	f.Close()
	if names, _ := fsys.ReadDir("."); len(names)+len(warnings.List()) > 0 {
		t.Errorf("it has left %q, and says %v", names, warnings.List())
	}
}

func TestAFileThatTheDiskRefusesFailsTheExit(t *testing.T) {
	fsys := fakedisk.New()
	fsys.SetFull(true)
	f, _ := open(fsys)
	if f.Keep("a.aac", []byte("sound")); f.Close() == nil {
		t.Error("it says that all is saved")
	}
}

func TestOnlyFilesThatMayBePartOfTheShowWait(t *testing.T) {
	fsys := fakedisk.New()
	f, _ := open(fsys)
	expect := func(when string, want bool) {
		t.Helper()
		f.Close()
		if f.Look(); f.Close() != nil || f.Waiting(0) != want {
			t.Errorf("%s, something waits: %v", when, f.Waiting(0))
		}
	}
	f.Keep(OffAirPrefix+"a.aac", []byte("sound"))
	f.Keep("a"+ingest.BriefSound, []byte("sound"))
	f.Stash("b.h264", []byte("picture"))
	expect("with a stash, a crumb and sound from off air", false)
	f, _ = open(fsys)
	expect("after a crash", true)
	fsys.Remove(Name + "/b.h264")
	expect("once the user has deleted it", false)
	if f.Keep("c.aac", []byte("sound")); !f.Waiting(0) {
		t.Error("a file that is on its way does not wait")
	}
	expect("once that is saved", true)
}

func TestSoundIsOfferedAgainAfterAReadError(t *testing.T) {
	fsys := fakedisk.New()
	f, warnings := open(fsys)
	f.KeepSound(Sound{Name: "a.aac"}, []byte("sound"))
	f.Close()
	var archived []byte
	offer := func(_ Sound, read func() []byte) sent.Fate {
		if archived = read(); archived == nil {
			return sent.Unknown
		}
		return sent.Archived
	}
	fsys.FailOnce(0, syscall.EIO)
	f.Deliver(offer)
	if f.Look(); f.Close() != nil || archived != nil || len(warnings.List()) != 1 {
		t.Fatalf("after the error the archive has %q, and it says %v", archived, warnings.List())
	}
	f.Deliver(offer)
	if f.Close(); string(archived) != "sound" || f.Waiting(0) || len(warnings.List()) != 0 {
		t.Errorf("the archive has %q, and it says %v", archived, warnings.List())
	}
}
