//go:build unix

package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/recap"
	"umbra/lab/knownbug"
)

func TestTheSilenceOfADirectEncoderThatWasCutOffIsDark(t *testing.T) {
	t.Parallel()
	const cutS = 20
	origin := startOrigin(t)
	encoder := publishClock(t, origin.RTMPURL)
	startViewer(t, origin.Link)
	before := origin.waitReport("the viewer", func(r recap.Report) bool { return r.Peak.Full == 1 })

	encoder.signal(syscall.SIGSTOP) // to the origin, this looks like a failed line
	time.Sleep(cutS * time.Second)
	encoder.kill()
	publishClock(t, origin.RTMPURL)
	origin.waitState("live")
	back := time.Now().Unix()
	r := origin.waitReport("the time after the cut", func(r recap.Report) bool { return r.To > back })

	var seen error
	if told := r.DarkS + r.UnknownS - before.DarkS - before.UnknownS; told < cutS*3/4 {
		seen = fmt.Errorf("of %d s with no picture, %d s are dark or unknown: %+v", cutS, told, r.Incidents)
	}
	knownbug.Open(t, "If the line of an encoder that sends straight to the origin fails, the report calls the time off air and not dark.", seen)
}
