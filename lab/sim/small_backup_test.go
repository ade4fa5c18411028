package sim

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// smallBackup has twelve viewers that relay nothing, and a backup that can feed three of them.
const smallBackup = `
name = "small-backup"
seed = %d
duration_s = 34
measure_from_s = 8
stream = { mbps = 2.0, size_jitter = 0.05 }
origin = { upload_mbps = 40 }
backup = { upload_mbps = 8 }
network = { rtt_ms = [10, 60], loss = 0.001 }
crowd = [{ name = "phones", count = 12, arrive_s = [2, 4], upload = [{ share = 1.0, mbps = [0.3, 0.3] }] }]
fault = [{ at_s = %.2f, who = "origin", do = %q, for_s = %v }]
`

// lostWithSmallBackup returns the chunks that viewers lose to a fault of the first origin, at several moments of a chunk.
func lostWithSmallBackup(t *testing.T, fault string, seconds float64, seeds int) (lost int64) {
	for seed := 1; seed <= seeds; seed++ {
		s, err := scenario.Parse(fmt.Appendf(nil, smallBackup, seed, 12+0.13*float64(seed), fault, seconds))
		if err != nil {
			t.Fatal(err)
		}
		lost += play(t, s, Options{Workers: 1}).LostAdmitted
	}
	return lost
}

func TestANeedlessTakeoverByASmallBackupCostsNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for _, fault := range []string{"pause", "partition"} {
		if lost := lostWithSmallBackup(t, fault, 1.7, 4); lost > 0 {
			t.Errorf("a %s of 1.7 s cost %d chunks", fault, lost)
		}
	}
}

// With no backup, the same faults cost nothing.
func TestALongerFaultWithASmallBackupCostsNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for _, fault := range []string{"pause", "partition"} {
		if lost := lostWithSmallBackup(t, fault, 3, 12); lost > 0 {
			t.Errorf("twelve times a %s of 3 s cost %d chunks", fault, lost)
		}
	}
}

func TestARestartWithASmallBackupCostsNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	var seen error
	if lost := lostWithSmallBackup(t, "quit", 1.2, 6); lost > 0 {
		seen = fmt.Errorf("six restarts cost %d chunks", lost)
	}
	knownbug.Open(t, "If the first origin restarts beside a backup that is too small for the audience, some viewers lose a second or two.", seen)
}
