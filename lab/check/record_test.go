package check

import (
	"time"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// run builds a record by hand: 60 s, an origin with four safe slots, and times in seconds.
type run struct{ *Checker }

func at(seconds float64) time.Duration { return scenario.Seconds(seconds).D() }

func newRun() run {
	r := run{New(&scenario.Scenario{Duration: 60, Stream: scenario.Stream{Mbps: 0.8}})}
	r.start(-2, 10)
	return r
}

func (r run) start(when, uploadMbps float64) ProcID {
	return r.Start(at(when), r.AddPeer(), r.AddHost(uploadMbps), false)
}

func (r run) state(p ProcID, when float64, state string) {
	r.Observe(Observation{Kind: SawState, Proc: p, At: at(when), State: state})
}

// firstSeq is the number of the source's chunk 0.
const firstSeq = 100

func (r run) chunk(p ProcID, when float64, seq, index int) {
	r.Observe(Observation{Kind: SawChunk, Proc: p, At: at(when), Seq: uint64(seq), Index: index, Size: 1000})
}

// play has p play chunks from..to, both included, each with the same lag.
func (r run) play(p ProcID, from, to int, lag float64) {
	for i := from; i <= to; i++ {
		r.chunk(p, float64(i)+lag, firstSeq+i, i)
	}
}

func (r run) gap(p ProcID, from, to int) {
	r.Observe(Observation{Kind: SawGap, Proc: p, At: at(float64(to + 2)), Seq: uint64(firstSeq + from), To: uint64(firstSeq + to)})
}

func (r run) attach(p ProcID, when float64, parent ProcID) {
	r.Observe(Observation{Kind: SawParent, Proc: p, At: at(when), Parent: parent})
}

// watcher starts a viewer at 0 s that is live at once and plays up to a chunk.
func (r run) watcher(last int) ProcID {
	p := r.start(0, 1)
	r.state(p, 0, "live")
	r.play(p, 0, last, 1.5)
	return p
}

// outage has a viewer play nothing from chunk 20 to 39, and then go on.
func (r run) outage(p ProcID) {
	r.gap(p, 20, 39)
	r.play(p, 40, 58, 1.5)
}

// archived adds an item with the given peers as its holders.
func (r run) archived(holders ...PeerID) {
	r.Archive.Added(Item{SHA256: "aa", Size: 10, At: at(10), IsChunk: true, Index: 9})
	r.Archive.Archived(Claim{At: at(12), Name: "item", Seq: firstSeq + 9, SHA256: "aa", Holders: [][]PeerID{holders}})
}

// keepers starts three flawless viewers, which are peers 1 to 3.
func (r run) keepers() {
	for range 3 {
		r.watcher(58)
	}
}

func (r run) finish() *report.Report { return r.Finish(Totals{}) }
