package e2e

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/app/recap"
	"umbra/internal/play/record"
)

// feedOrFlood is like feed, but while tooLarge is set, each chunk is more than the origin may send.
func feedOrFlood(t *testing.T, origin *node, tooLarge *atomic.Bool) {
	body, w := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, origin.HTTP+"/source", body)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	go func() {
		defer body.Close()
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	go func() {
		for tick := time.Tick(time.Second); ; <-tick {
			content := testChunk(1, time.Now())
			if tooLarge.Load() {
				content = make([]byte, 2_000_000)
			}
			record.WriteSourceLine(w, len(content))
			if _, err := w.Write(content); err != nil {
				return
			}
		}
	}()
}

// expectReportAgrees waits until the viewer plays again and the report covers that, and compares their seconds.
func expectReportAgrees(t *testing.T, origin *node, played *recording) recap.Report {
	t.Helper()
	const toldWithin, rounding = 12, 2
	back := played.waitFor(2).at.Unix()
	r := origin.waitReport("the time after the fault", func(r recap.Report) bool { return r.To > back+toldWithin })
	chunks := played.all()
	missed := int64(chunks[len(chunks)-1].made.Sub(chunks[0].made).Round(time.Second)/time.Second) + 1 - int64(len(chunks))
	for _, in := range r.Incidents {
		if in.Kind == recap.OffAir {
			missed -= in.To - in.From
		}
	}
	if r.DarkS > max(missed, 0)+rounding || r.DarkS+r.UnknownS < missed-rounding {
		t.Errorf("the viewer missed %d s, and the report is %+v", missed, r)
	}
	t.Logf("missed %d s; dark %d s, unknown %d s", missed, r.DarkS, r.UnknownS)
	return r
}

func TestTheReportsSecondsAgreeWithWhatAViewerPlayed(t *testing.T) {
	t.Parallel()
	watch := func(t *testing.T, origin *node, link string) (*node, *recording) {
		viewer := startViewer(t, link)
		played := recordPlayed(t, viewer)
		origin.waitReport("the viewer", func(r recap.Report) bool { return r.Peak.Full == 1 })
		return viewer, played
	}
	t.Run("through a blackout", func(t *testing.T) {
		t.Parallel()
		origin, tooLarge := startOrigin(t), new(atomic.Bool)
		feedOrFlood(t, origin, tooLarge)
		_, played := watch(t, origin, origin.Link)
		tooLarge.Store(true)
		origin.waitReport("the blackout, while it lasts", func(r recap.Report) bool { return r.DarkS > 2 })
		tooLarge.Store(false)
		expectReportAgrees(t, origin, played)
	})
	t.Run("through an outage of the origin's line", func(t *testing.T) {
		t.Parallel()
		origin := startOrigin(t)
		feed(t, origin, 1)
		line := newDroppingLine(t, origin)
		_, played := watch(t, origin, line.link)
		line.down.Store(true)
		origin.waitReport("the outage, while it lasts", func(r recap.Report) bool { return r.UnknownS >= 20 })
		line.down.Store(false)
		if r := expectReportAgrees(t, origin, played); r.DarkS < 15 {
			t.Errorf("it has told of only %d s", r.DarkS)
		}
	})
	t.Run("through a reopening", func(t *testing.T) {
		t.Parallel()
		origin := startOrigin(t)
		feed(t, origin, 1)
		viewer, played := watch(t, origin, origin.Link)
		origin.control("end", "", http.StatusNoContent)
		viewer.waitState("ended")
		before := origin.waitReport("the end", func(r recap.Report) bool { return !r.OpenEnded })
		origin.control("reopen", "", http.StatusNoContent)
		feed(t, origin, 2)
		if r := expectReportAgrees(t, origin, played); r.DarkS != before.DarkS {
			t.Errorf("the dark seconds rose from %d to %d", before.DarkS, r.DarkS)
		}
	})
	t.Run("through a takeover", func(t *testing.T) {
		t.Parallel()
		first, backup := startPair(t)
		feed(t, first, 1)
		feed(t, backup, 2)
		_, played := watch(t, backup, first.Link)
		first.kill()
		expectReportAgrees(t, backup, played)
	})
}

func TestARehearsalsViewerIsNotCountedInTheShow(t *testing.T) {
	t.Parallel()
	port := ownPort(t)
	rehearsal := startOrigin(t, "--listen", port)
	feed(t, rehearsal, 1)
	startViewer(t, rehearsal.Link).waitState("live")
	rehearsal.stop()

	origin := startOrigin(t, "--listen", port)
	feed(t, origin, 2)
	startViewer(t, origin.Link)
	r := origin.waitReport("the viewer's first seconds", func(r recap.Report) bool { return r.Program >= 5 })
	if p := r.Peak; p.Full+p.Small+p.Behind+p.Queued != 1 {
		t.Errorf("one viewer is counted as %+v", p)
	}
}
