package check

import (
	"testing"

	"umbra/lab/report"
)

// line starts queued viewers that share one line, and returns its first host.
func (r run) line(viewers int, downloadMbps float64) HostID {
	first := HostID(len(r.hosts))
	for range viewers {
		p := r.start(0, 1)
		r.Connect(r.procs[p].host, first, Connection{DownloadMbps: downloadMbps})
		r.state(p, 0, stateQueued)
	}
	return first
}

func TestWideFiguresLeaveOutLinesThatCannotCarryTheirViewers(t *testing.T) {
	r := newRun() // a stream of 0.8 Mbps, so 1 Mbps for each viewer
	r.line(1, 0.99)
	r.line(3, 2.99)
	r.line(2, 2)
	loser := r.watcher(19)
	r.Connect(r.procs[loser].host, r.procs[loser].host, Connection{DownloadMbps: 1})
	r.outage(loser)
	got := r.finish()
	want := report.Wide{Owed: 2*48 + 53, Lost: 2*48 + 20, LostShare: 116.0 / 149, LostAdmitted: 20, LostAdmittedShare: 20.0 / 149, WronglyQueued: 2}
	if got.Wide != want || got.WronglyQueued != 6 {
		t.Errorf("got %+v, of %d wrongly queued", got.Wide, got.WronglyQueued)
	}
}

func TestCopiesCountWhatComesFromOutsideWhileTenRun(t *testing.T) {
	const second = 100_000 // bytes of the stream
	r := newRun()
	home, school, emptying := r.line(9, 20), r.line(10, 20), r.line(10, 20)
	r.Stop(at(30), ProcID(emptying))
	for i := range 60 {
		r.SawDownload(OriginHost, home, Due(i), 9*second)
		r.SawDownload(OriginHost, school+3, Due(i), second)
		r.SawDownload(school+3, school, Due(i), second)
		if i < 30 {
			r.SawDownload(OriginHost, emptying, Due(i), 3*second)
		}
	}
	if got := r.finish().CopiesPerBuilding; *got != (report.Copies{Buildings: 2, Mean: 2, Max: 3}) {
		t.Errorf("got %+v", got)
	}
	if got := newRun().finish().CopiesPerBuilding; got != nil {
		t.Errorf("a run with no building has %+v", got)
	}
}
