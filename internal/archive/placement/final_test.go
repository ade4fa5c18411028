package placement

import (
	"testing"

	"umbra/internal/archive/store"
)

func TestAnUploadThatCameAfterTheClosingDoesNotHoldUpRetiring(t *testing.T) {
	for _, final := range []bool{false, true} {
		input := RepairInput{Excess: 1 << 62, Released: true, Final: final, Sound: []HeldShelf{{ID: store.ID{1}, Bytes: 900, Unacknowledged: true}}}
		jobs := new(RepairQueue).Due(0, pace, input.Needs())
		if atOnce := len(jobs) == 1; atOnce != final {
			t.Errorf("with the list final: %v, the jobs are %+v", final, jobs)
		}
	}
}
