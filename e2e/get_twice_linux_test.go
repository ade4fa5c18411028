package e2e

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"
)

func TestASlowGetDoesNotReplaceACorrectionThatCameMeanwhile(t *testing.T) {
	o, out := newObservatory(t), t.TempDir()
	const item = "east/lights/v"
	o.add("east", map[string][]byte{"v": {1}})
	signalKeepers := func(signal syscall.Signal) {
		for _, keeper := range o.keepers {
			keeper.signal(signal)
		}
	}
	signalKeepers(syscall.SIGSTOP)
	slow := start(t, umbra(t, "archive", "get", o.origin.Link, item, "--out", out, "--replace"))
	eventually(t, "the slow run to have its list", func() bool {
		begun, _ := filepath.Glob(filepath.Join(out, "east/lights/.umbra-*"))
		return len(begun) > 0
	})
	slow.signal(syscall.SIGSTOP)
	signalKeepers(syscall.SIGCONT)
	o.add("east", map[string][]byte{"v": {2}})
	archiveText(t, "get", o.origin.Link, item, "--out", out)
	slow.signal(syscall.SIGCONT)
	if code, has := slow.wait(), contentsOf(t, out)[item]; code != 1 || !bytes.Equal(has, []byte{2}) {
		t.Errorf("it exits with %d, and leaves version %v", code, has)
	}
}
