package origin

import (
	"encoding/json"
	"testing"
	"testing/synctest"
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
			newest := counts.Numbering.Newest
			if newest.Sequence <= last.Sequence || newest.Stretch < last.Stretch {
				t.Fatalf("in run %d, %+v follows %+v", run, newest, last)
			}
			last = newest
		}
		disk, _ = json.Marshal(r.current())
	}
}

// An encoder that connects with a queue puts the timestamps ahead of the clock, from which a restarted origin takes its offset.
func TestTimestampsRiseAcrossARestartAfterAnEncodersQueue(t *testing.T) {
	for _, queue := range []media.Ticks{0, 9 * media.Second} {
		synctest.Test(t, func(t *testing.T) {
			write := func(counts *hlsCounts, ahead media.Ticks) (own, signed media.Ticks) {
				own = media.TicksOf(time.Duration(time.Now().UnixNano())) + ahead
				data := append(media.WithCounts(media.Head(nil, false), 1, 0), media.Fragment(1, []media.Frame{{DTS: own, Data: []byte{1}}}, nil)...)
				c, err := media.Parse(counts.retime(data, true, new(chunk.Header)))
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
				return own, c.Video[0].DTS
			}
			before, after := new(record), new(record)
			counts := newHLSCounts(before)
			write(counts, 0)
			write(counts, queue)
			_, last := write(counts, queue)
			disk, _ := json.Marshal(before.current())
			if err := json.Unmarshal(disk, &after.state); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			if own, first := write(newHLSCounts(after), 0); first != last+3*media.Second || first != own+queue {
				t.Errorf("with a queue of %v, a pause of 3 s became one of %v", queue.Duration(), (first - last).Duration())
			}
		})
	}
}
