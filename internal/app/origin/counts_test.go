package origin

import (
	"encoding/json"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

func TestSegmentNumbersRiseAcrossARestartWithTheClockSetBack(t *testing.T) {
	start, noon := media.WithCounts(media.Head(nil, false), 1, 0), time.Date(2027, 8, 2, 12, 0, 0, 0, time.UTC)
	var last media.Counts
	disk := []byte("{}")
	for run := range uint32(3) {
		r := new(record)
		if err := json.Unmarshal(disk, &r.state); err != nil {
			t.Fatal(err)
		}
		counts := newHLSCounts(r)
		for place := range uint32(100) {
			at := noon.Add(time.Duration(place)*time.Second - time.Duration(run)*time.Hour)
			counts.label(start, &chunk.Header{Seq: chunk.Number(1+run, 1+place), Time: unit.Instant(at.UnixNano())})
			newest := counts.numbering.Newest
			if newest.Sequence <= last.Sequence || newest.Stretch < last.Stretch {
				t.Fatalf("in run %d, %+v follows %+v", run, newest, last)
			}
			last = newest
		}
		disk, _ = json.Marshal(r.current())
	}
}
