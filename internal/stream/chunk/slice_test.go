package chunk

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestASliceNamesItsEndCloselyAndNeverTooEarly(t *testing.T) {
	const version, week = unit.Instant(1_800_000_000 * time.Second), 7 * 24 * time.Hour
	for age := time.Millisecond; age < 100*week; age += age / 50 {
		h := SliceHeader{Marks: Ended, Time: version.Add(age)}
		h.NameEnd(version)
		h = parseHeader(h.appendTo(nil))
		if late := h.EndedBy().Sub(version); h.Index != 0 || late < 0 || age < week && late > endStep+age/2048 {
			t.Fatalf("an end that has stood for %v is named %v too late, by %+v", age, late, h)
		}
	}
}
