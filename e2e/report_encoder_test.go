//go:build unix

package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/recap"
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

	if told := r.DarkS + r.UnknownS - before.DarkS - before.UnknownS; told < cutS*3/4 {
		t.Errorf("of %d s with no picture, %d s are dark or unknown: %+v", cutS, told, r.Incidents)
	}
}

func TestABlackoutStaysDarkAcrossARestartOfTheOrigin(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	encoder := publishClock(t, origin.RTMPURL)
	defer encoder.kill()
	startViewer(t, origin.Link)
	origin.waitReport("the viewer", func(r recap.Report) bool { return r.Peak.Full == 1 })
	encoder.signal(syscall.SIGSTOP)
	origin.waitReport("the blackout", func(r recap.Report) bool {
		return slices.ContainsFunc(r.Incidents, func(in recap.Incident) bool { return slices.Contains(in.Warnings, "encoder-cut-off") })
	})
	origin.stop()
	origin = origin.startAgain()
	eventually(t, "the console to call most seconds dark", func() bool {
		var status struct {
			Origin struct {
				DarkShare float64 `json:"dark_share"`
				OwedS     int     `json:"owed_s"`
			}
		}
		origin.getJSON("/status", &status)
		return status.Origin.OwedS >= 3 && status.Origin.DarkShare > 0.5
	})
}
