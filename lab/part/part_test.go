//go:build linux

package part

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (d *disk) put(t *testing.T, name string, content []byte) {
	path := filepath.Join(d.dir, name)
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(t, os.WriteFile(path, content, 0o600))
}

func (d *disk) get(name string) string {
	content, _ := os.ReadFile(filepath.Join(d.dir, name))
	return string(content)
}

func TestRollbackGoesBackThirtySeconds(t *testing.T) {
	d := &disk{peer: 1, dir: t.TempDir()}
	for second := 0; second <= 50; second += copyEvery {
		d.put(t, "a/log", make([]byte, second))
		must(t, d.backUp(check.Due(second)))
	}
	d.put(t, "new", []byte("x"))
	must(t, d.rollBack(51*time.Second))
	if len(d.get("a/log")) != 20 || d.get("new") != "" || len(d.copies) > 17 {
		t.Errorf("the log has %d bytes, the new file %q; %d copies", len(d.get("a/log")), d.get("new"), len(d.copies))
	}
}

func TestWipeSparesOnlyTheOriginsKey(t *testing.T) {
	for peer, want := range []string{"key", ""} {
		d := &disk{peer: check.PeerID(peer), dir: t.TempDir()}
		d.put(t, keyFile, []byte("key"))
		d.put(t, "archive/roster", []byte("data"))
		must(t, d.wipe())
		if got := d.get(keyFile) + d.get("archive/roster"); got != want {
			t.Errorf("peer %d kept %q", peer, got)
		}
	}
}

func TestOnlyIntactCopiesCount(t *testing.T) {
	file := director.File{Size: 100_000, Key: 1}
	content, _ := io.ReadAll(file.Open())
	added, err := describe(file.Open())
	must(t, err)
	finish := Finish{[]Wanted{{Stretch: added.Stretches[0]}}}
	d := &disk{peer: 1, dir: t.TempDir()}
	held := func() bool {
		return len(finish.heldIn(filepath.Join(d.dir, "archive"), map[string][]int{"shelf": {0}})) == 1
	}
	if d.put(t, "archive/shelf", slices.Concat([]byte("header"), content[:len(content)-1])); held() {
		t.Error("a short copy counted")
	}
	if d.put(t, "archive/shelf", slices.Concat([]byte("header"), content, []byte("the next item"))); !held() {
		t.Error("a whole copy did not count")
	}
	if files, err := d.rot(1); files != 1 || err != nil || held() {
		t.Errorf("rot of %d files, %v, left the copy whole", files, err)
	}
}

func TestLargeItemsAreDescribedInStretches(t *testing.T) {
	added, err := describe(bytes.NewReader(make([]byte, maxStretch+5)))
	must(t, err)
	if added.Size != maxStretch+5 || len(added.Stretches) != 2 || added.Stretches[1].Size != 5 {
		t.Errorf("%+v", added)
	}
}

func TestClockFollowsTheQuickestExchange(t *testing.T) {
	c := newClock()
	for _, oneWay := range append([]time.Duration{time.Hour, time.Minute}, slices.Repeat([]time.Duration{2 * time.Hour}, 1000)...) {
		// The question takes no time and the answer all of it: the worst case.
		asked := c.own() - oneWay
		c.adjust(Pong{Asked: asked, Clock: asked + 100*time.Hour})
	}
	if off := (c.shared() - c.own() - 100*time.Hour).Abs(); off > time.Minute {
		t.Errorf("the clock is off by %v", off)
	}
}
