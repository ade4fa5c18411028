package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
)

func TestAStreamThatViewersCannotHearIsReported(t *testing.T) {
	const rest = x264 + keys + "-t 7"
	for name, tc := range map[string]struct{ args, words string }{
		"no sound track":  {picture + rest, ""},
		"muted":           {picture + "-f lavfi -i anullsrc=r=48000:cl=stereo " + rest, "completely silent"},
		"a quiet room":    {picture + "-f lavfi -i anoisesrc=r=48000:a=0.0001 " + rest, ""},
		"another warning": {picture + sound + rest + " -c:a mp2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := mustPipeIn(t, encode(t, tc.args)); tc.words == "" {
				r.wantNoWarning(codeSilent)
			} else {
				r.wantWarning(codeSilent, tc.words)
			}
		})
	}
}

func TestAdviceOnTheRateGoesWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		send := func(count, size int) {
			for range count {
				time.Sleep(time.Second)
				r.meter.chunk(chunkFacts{length: media.Second, interval: frame, gop: media.Second, size: size})
			}
		}
		advised := func() (codes []string) {
			for _, w := range r.health.List() {
				if w.Code != codeSilent {
					codes = append(codes, w.Code)
				}
			}
			return codes
		}
		const fits = 240_000
		send(meterWindow, fits)
		send(1, 5*fits)
		r.wantWarning(codeBurst)
		if send(meterWindow, fits); advised() != nil {
			t.Errorf("%d chunks after a burst: %v", meterWindow, advised())
		}

		time.Sleep(4 * time.Second)
		r.meter.stalled()
		send(2*meterWindow, fits)
		r.wantNoWarning(codeSlow)

		send(1, 5*fits)
		if r.meter.end(); advised() != nil {
			t.Errorf("after the encoder left: %v", advised())
		}
	})
}
