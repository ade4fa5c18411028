package ingest

// Input that is damaged, or made to do harm.

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"umbra/internal/stream/media"
)

// Anybody can send an address, since it is what carries the key.
func TestAnAddressOfNestedEscapesCostsLittle(t *testing.T) {
	r, address := newRig(t), "%"+strings.Repeat("25", greetingBytes/2)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found := r.hasKey(address)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; found || used > 16<<20 {
		t.Errorf("found is %v, and it took %d MB", found, used>>20)
	}
}

func TestAnOversizedSoundFrameIsLeftOutAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 2})
		c.shoot(true, frame)
		c.sound(stampAt(0), make([]byte, 1<<20))
		c.shoot(false, frame)
		c.in.finish(c.session, io.EOF)
		if slices.ContainsFunc(r.made(), func(m made) bool { return len(m.data) > 1<<20 }) {
			t.Error("it was passed on")
		}
		r.wantWarning(codeBadSound, "too large")
	})
}
