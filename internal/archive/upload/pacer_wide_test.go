package upload

import (
	"bytes"
	"io"
	"testing"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
)

// A piece that can be sought may go over TCP, where the pacer sees neither its round trips nor its losses.
func TestPiecesLeaveQUICOnlyJustAfterTheLineWasWideAndLostNothing(t *testing.T) {
	for name, c := range map[string]struct {
		used       unit.Rate
		lost, want bool
		in         time.Duration // from now, when the line is measured
	}{
		"wide":     {used: 2 * wideRate, in: time.Hour, want: true},
		"narrow":   {used: wideRate / 2, in: time.Hour},
		"lossy":    {used: 2 * wideRate, in: time.Hour, lost: true},
		"long ago": {used: 2 * wideRate, in: -time.Hour},
	} {
		p, at := NewPacer(new(rpc.Endpoint), 0, true), time.Now().Add(c.in)
		p.reported, p.samples, p.bytes, p.report.lost = at.Add(-time.Second), leastSamples, c.used.Bytes(time.Second), c.lost
		p.sample(at)
		if _, got := p.pace(t.Context(), bytes.NewReader(nil)).(io.Seeker); got != c.want {
			t.Errorf("%s: it is %v that a piece may go over TCP", name, got)
		}
	}
}
