package check

import (
	"math"
	"testing"

	"umbra/internal/stream/chunk"
)

func (r run) smallState(p ProcID, when float64, state string) {
	r.Observe(Observation{Kind: SawState, Picture: chunk.Small, Proc: p, At: at(when), State: state})
}

func (r run) smallChunk(p ProcID, when float64, seq, index int) {
	r.Observe(Observation{Kind: SawChunk, Picture: chunk.Small, Proc: p, At: at(when), Seq: uint64(seq), Index: index, Size: 100})
}

func (r run) playSmall(p ProcID, from, to int) {
	for i := from; i <= to; i++ {
		r.smallChunk(p, float64(i)+2, firstSeq+i, i)
	}
}

func (r run) smallGap(p ProcID, from, to int) {
	r.Observe(Observation{Kind: SawGap, Picture: chunk.Small, Proc: p, At: at(float64(to + 2)), Seq: uint64(firstSeq + from), To: uint64(firstSeq + to)})
}

// smallWatcher starts a queued viewer that plays the small picture from one chunk to another, under the origin.
func (r run) smallWatcher(from, to int) ProcID {
	p := r.start(float64(from), 0.05)
	r.Connect(r.procs[p].host, r.procs[p].host, Connection{DownloadMbps: 0.5})
	r.state(p, float64(from), stateQueued)
	r.Observe(Observation{Kind: SawParent, Picture: chunk.Small, Proc: p, At: at(float64(from)), Parent: 0})
	r.smallState(p, float64(from), stateLive)
	r.playSmall(p, from, to)
	return p
}

// smallOutage has a viewer of the small picture lose chunks 20 to 39, and say that it is behind between two times.
func (r run) smallOutage(says, takesBack float64) {
	p := r.smallWatcher(0, 19)
	r.smallState(p, says, stateBehind)
	r.smallState(p, takesBack, stateLive)
	r.smallGap(p, 20, 39)
	r.playSmall(p, 40, 58)
}

// upAndDown has a viewer play the small picture to chunk 19 and the full one from 19 to 39, and then lose its place.
func (r run) upAndDown() ProcID {
	p := r.smallWatcher(0, 19)
	r.state(p, 21, stateLive)
	r.smallState(p, 21, stateJoining)
	r.play(p, 19, 39, 2.1)
	r.smallState(p, 42, stateLive)
	r.state(p, 47, stateBehind)
	return p
}

func TestThePromisesAreCheckedOnTheSmallPicture(t *testing.T) {
	withSmall := func(r run) run {
		r.scenario.Stream.SmallMbps, r.scenario.CheckJoiners = 0.1, true
		return r
	}
	for _, record := range []recordCase{
		{"flawless", "", func(r run) { r.smallWatcher(0, 58) }},
		{"bytes that are not the small source's", WrongBytes, func(r run) { r.smallChunk(r.smallWatcher(0, 56), 59, 157, NotSource) }},
		{"the same number twice", NotRising, func(r run) { r.smallChunk(r.smallWatcher(0, 56), 59, 156, 57) }},
		{"a second that the full picture has shown", NotRising, func(r run) { r.playSmall(r.watcher(57), 57, 57) }},
		{"a skip with no gap", SilentSkip, func(r run) { r.playSmall(r.smallWatcher(0, 19), 21, 58) }},
		{"a skip with a gap only in the full picture", SilentSkip, func(r run) {
			p := r.smallWatcher(0, 19)
			r.gap(p, 20, 20)
			r.playSmall(p, 21, 58)
		}},
		{"a number that means another second in the full picture", TwoContents, func(r run) {
			r.watcher(58)
			r.smallChunk(r.start(56, 1), 58, 155, 56)
		}},
		{"behind, said in time", "", func(r run) { r.smallOutage(27, 42) }},
		{"behind, said late", SilentBehind, func(r run) { r.smallOutage(28.1, 42) }},
		{"behind, taken back late", StaleReport, func(r run) { r.smallOutage(27, 45.1) }},
		{"a late full chunk after a newer small one", "", func(r run) {
			p := r.watcher(19)
			r.state(p, 27, stateBehind)
			r.playSmall(p, 40, 40)
			r.smallState(p, 42, stateLive)
			r.gap(p, 20, 38)
			r.state(p, 42.5, stateLive)
			r.play(p, 39, 56, 3.5)
		}},
		{"a second from off air", OffAir, func(r run) {
			r.SetEnded(at(30), OriginPeer, true)
			r.smallState(r.smallWatcher(0, 33), 35, stateEnded)
		}},
		{"its last second after the full picture's first", "", func(r run) {
			p := r.smallWatcher(0, 18)
			r.state(p, 21, stateLive)
			r.play(p, 20, 20, 1.1)
			r.smallChunk(p, 21.2, firstSeq+19, 19)
			r.play(p, 21, 58, 1.1)
		}},
		{"still ended in the full picture after a reopening", StaleReport, func(r run) {
			r.SetEnded(at(20.1), OriginPeer, true)
			r.SetEnded(at(20.2), OriginPeer, false)
			p := r.smallWatcher(0, 58)
			r.state(p, 20.1, stateEnded)
			r.state(p, 30, stateQueued)
		}},
		{"up and down", "", func(r run) { r.playSmall(r.upAndDown(), 40, 58) }},
		{"a second dropped on the way down", SilentSkip, func(r run) { r.playSmall(r.upAndDown(), 41, 58) }},
		{"down to a picture that is called live and never comes", SilentBehind, func(r run) { r.upAndDown() }},
		{"a missing full chunk is a gap though the small one played", SilentSkip, func(r run) {
			p := r.watcher(19)
			r.playSmall(p, 20, 21)
			r.play(p, 22, 58, 1.5)
		}},
		{"a joiner costs a viewer the small picture", LostToJoiner, func(r run) {
			r.smallOutage(27, 42)
			r.smallWatcher(18, 58)
		}},
		{"a viewer is moved down for a joiner on the small picture", LostToJoiner, func(r run) {
			p := r.watcher(19)
			r.Connect(1, 1, Connection{DownloadMbps: 50})
			r.attach(p, 0, 0)
			r.state(p, 27, stateBehind)
			r.playSmall(p, 20, 58)
			r.smallWatcher(18, 58)
		}},
	} {
		t.Run(record.name, func(t *testing.T) { record.judge(t, withSmall(newRun())) })
	}
}

func TestASecondOnTheSmallPictureIsLostButNotDark(t *testing.T) {
	r := newRun()
	p := r.upAndDown()
	r.smallGap(p, 40, 43)
	r.playSmall(p, 44, 58)
	got := r.finish()
	// Chunks 5 to 52 are owed, and 19 to 39 were played in full. It watched from 2 s, and changed picture twice.
	if got.Owed != 48 || got.Lost != 27 || got.Dark != 4 || got.DarkShare != 4.0/48 || got.DarkShareWorst10s != 0.4 {
		t.Errorf("owed %d, lost %d, dark %d (%g, worst %g)", got.Owed, got.Lost, got.Dark, got.DarkShare, got.DarkShareWorst10s)
	}
	if got.FirstPictureS.Max != 2 || got.JoinS.Max != 21.1 || math.Abs(got.SwitchesPerViewerMin-2*60.0/58) > 1e-9 {
		t.Errorf("first picture %v, join %v, %g switches a minute", got.FirstPictureS, got.JoinS, got.SwitchesPerViewerMin)
	}
}
