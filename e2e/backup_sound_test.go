//go:build unix

package e2e

import (
	"testing"

	"umbra/internal/app/leftovers"
)

func TestAnOriginThatStandsByArchivesTheSoundThatItHadOnAir(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	commentary(t, first.RTMPURL, 6).wait()
	eventually(t, "the sound to wait for keepers", func() bool { return len(leftoversIn(first.data, leftovers.OnAirPrefix+"*")) == 1 })
	first.stop()
	backup.waitActing(true)
	first = first.restart()
	first.waitActing(false)
	startKeepers(t, backup, 3)
	eventually(t, "the sound to be archived", func() bool { return len(keptSound(first.data)) == 0 })
	if archived := backup.archivedSound(); len(archived) != 1 {
		t.Errorf("the archive has %q", archived)
	}
}
