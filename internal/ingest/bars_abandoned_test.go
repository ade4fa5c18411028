package ingest

import (
	"strings"
	"sync/atomic"
	"testing"

	"umbra/internal/stream/media/mediatest"
)

func TestAnEncoderThatGivesUpWhileItIsKeptWaitingDisplacesNobody(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"RTMP", "SRT"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var calls atomic.Int32
			release := make(chan struct{})
			r.bars = func() bool {
				if calls.Add(1) == 1 {
					select {
					case <-release:
					case <-t.Context().Done():
					}
				}
				return false
			}
			byRTMP := "-f flv " + r.RTMPURL(r.listenRTMP())
			output := map[string]string{"RTMP": byRTMP, "SRT": "-f mpegts " + r.SRTURL(r.listenSRT())}[protocol]
			start := func(output string) (kill func()) {
				encoder := mediatest.Command(t, "-re "+good+output)
				if err := encoder.Start(); err != nil {
					t.Fatal(err)
				}
				kill = func() { encoder.Process.Kill(); encoder.Wait() }
				t.Cleanup(kill)
				return kill
			}
			giveUp := start(output)
			r.until("the first encoder to wait", func() bool { return calls.Load() > 0 })
			giveUp()
			start(byRTMP)
			r.until("a chunk", func() bool { return len(r.made()) > 0 })
			close(release)
			before := len(r.made())
			r.until("more chunks", func() bool { return len(r.made()) > before+2 })
			if connected := strings.Count(r.logged(), "encoder connected"); connected != 1 {
				t.Errorf("%d encoders have been on air, and the chunks are %s", connected, r.shape())
			}
		})
	}
}
