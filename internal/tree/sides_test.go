package tree_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
)

func TestChunksOnTheSideOfASplitWithNobodyCountAsUnseen(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		first, backup int // viewers on each side
		unseen        bool
	}{{3, 0, true}, {12, 1, false}, {3, 1, false}, {0, 0, false}} {
		w := newTwins(t)
		keeper := w.add(hasIPv4, leafUpload)
		keeper.config.Origins = w.link()
		keeper.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: keeper.config, Keeper: true}, keeper), w, keeper}
		viewers := w.watch(c.first + c.backup)
		w.run(15 * time.Second)
		w.isolate(append(viewers[c.first:], keeper, w.backup.machine)...)
		w.run(15 * time.Second)
		if w.backup.node.Acting() == nil {
			t.Fatalf("%+v: the backup has not taken over for its side", c)
		}
		unseen := func(o *twin) bool { return o.node.Feed.SignChunk().Flags&chunk.Unseen != 0 }
		if unseen(w.backup) != c.unseen || c.first > 0 && unseen(w.first) {
			t.Errorf("%+v: the first origin's chunks are unseen: %v; the backup's: %v", c, unseen(w.first), unseen(w.backup))
		}
	}
}

func TestATakeoverThatLosesNothingIsAGapButNoSkip(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	counters := func() tree.Counters { return viewers[0].Node.Status(w.now).Counters }
	w.run(10 * time.Second)
	w.isolate(w.first.machine)
	if w.run(10 * time.Second); counters().Gaps != 1 || counters().Skips != 0 {
		t.Errorf("a takeover gave %d gaps and %d skips", counters().Gaps, counters().Skips)
	}
	w.parted = func(a, b *machine) bool { return a == w.first.machine || a == viewers[0] }
	w.run(15 * time.Second)
	w.isolate(w.first.machine)
	if w.run(15 * time.Second); counters().Skips != 1 {
		t.Errorf("an outage gave %d skips", counters().Skips)
	}
}

func TestAnOriginWhoseFeedIsLateDoesNotTakeTheShowBack(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(3)
	w.run(5 * time.Second)
	w.first.noSource = true
	w.run(8 * time.Second)
	for _, late := range []time.Duration{8 * time.Second, 0} {
		for range 25 {
			feed := &w.first.node.Feed
			feed.BeginTimed(w.now, slicer.Start{Keyframe: true, Made: w.now.Add(-late), After: time.Second})
			for tenth := range 10 {
				feed.Write(w.now, binary.BigEndian.AppendUint64(nil, uint64(w.now.Add(-late))))
				if w.run(time.Second / 10); tenth == 9 {
					feed.EndChunk(w.now)
				}
			}
		}
		if acts := w.first.node.Acting() != nil; acts != (late == 0) {
			t.Errorf("with its feed %v late, the first origin acts: %v", late, acts)
		}
	}
}

// numbersPlayed records which chunks a viewer plays.
type numbersPlayed struct {
	*machine
	seqs []uint64
}

func (p *numbersPlayed) Play(c *chunk.Chunk) { p.seqs = append(p.seqs, c.Seq) }

func (w *twins) watchNumbers() *numbersPlayed {
	v := &numbersPlayed{machine: w.add(hasIPv4, leafUpload)}
	v.config.Origins = w.link()
	v.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: v.config}, v), w, v.machine}
	return v
}

func TestTheReplayHasWhatTheSmallSideOfASplitSaw(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	lone := w.watchNumbers()
	w.watch(12)
	w.run(15 * time.Second)
	w.isolate(lone.machine, w.backup.machine)
	w.backup.cutsApart = true
	w.run(15 * time.Second)
	if w.backup.node.Acting() == nil {
		t.Fatal("the backup has not taken over for its side")
	}
	w.parted, w.backup.cutsApart = nil, false
	w.run(10 * time.Second)
	w.expectAired(lone.seqs)
}

func (w *twins) leftOutOf(played []uint64) error {
	_, notes := w.show()
	for _, n := range notes {
		if n.Kind == chain.Unaired && slices.ContainsFunc(played, func(seq uint64) bool { return n.From <= seq && seq <= n.To }) {
			return fmt.Errorf("of the chunks %v that one viewer played, some are left out as %v", played, n)
		}
	}
	return nil
}

func (w *twins) expectAired(played []uint64) {
	if err := w.leftOutOf(played); err != nil {
		w.t.Error(err)
	}
	if len(played) == 0 {
		w.t.Error("the viewer played nothing")
	}
}

func TestTheReplayHasWhatTheFirstJoinerOnOneSideOfASplitSaw(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	keeper := w.add(hasIPv4, leafUpload)
	keeper.config.Origins = w.link()
	keeper.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: keeper.config, Keeper: true}, keeper), w, keeper}
	lone := &numbersPlayed{machine: w.add(hasIPv4, leafUpload)}
	lone.config.Origins = w.link()
	w.watch(12)
	w.run(15 * time.Second)
	w.isolate(lone.machine, keeper, w.backup.machine)
	w.backup.cutsApart = true
	w.run(15 * time.Second)
	lone.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: lone.config}, lone), w, lone.machine}
	w.run(15 * time.Second)
	w.parted, w.backup.cutsApart = nil, false
	w.run(10 * time.Second)
	w.expectAired(lone.seqs)
}

// Each origin has its own pictures. They are cut off and restarted in turn, so viewers come to runs that have had nobody for a while.
func TestTheReplayHasWhatViewersPlayedWhereverTheyWent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6 * *feedSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, random := newTwins(t), rand.New(rand.NewPCG(seed, 2))
			viewers := []*numbersPlayed{w.watchNumbers(), w.watchNumbers(), w.watchNumbers()}
			w.run(10 * time.Second)
			w.backup.cutsApart = true
			for round := range 4 {
				o := []*twin{w.first, w.backup}[round%2]
				if w.isolate(o.machine); random.IntN(2) == 0 {
					w.start(o)
				}
				w.run(6*time.Second + time.Duration(random.IntN(80))*100*time.Millisecond)
			}
			w.parted = nil
			w.run(10 * time.Second)
			for _, v := range viewers {
				w.expectAired(v.seqs)
			}
		})
	}
}

func TestChunksThatOnlyViewersOfTheSmallPictureGetCountAsSeen(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	cfg := w.nextStart(w.first)
	cfg.SmallRate = streamRate / 2
	both := pictures.NewOrigin(w.now, cfg, signing{w.first.machine, w})
	w.first.node, w.first.Node, w.backup.Node = both.Full, both, nil
	small := &screen{machine: w.add(hasIPv4, leafUpload)}
	small.config.Origins = w.link()
	viewer := pictures.NewViewer(w.now, pictures.ViewerConfig{ViewerConfig: tree.ViewerConfig{Config: small.config}, Small: small}, small.machine)
	viewer.SaveData(w.now, true)
	small.Node = viewer
	for shrunk := 0; shrunk < 20; {
		for w.run(200 * time.Millisecond); shrunk < len(w.archive); shrunk++ {
			both.AddSmall(w.archive[shrunk].Header, w.archive[shrunk].Bytes())
		}
	}
	if last := w.archive[len(w.archive)-1]; last.Flags&chunk.Unseen != 0 {
		t.Error("the chunks are marked as unseen")
	}
}

func TestTheReplayHasWhatViewersFetchedJustBeforeTheirOriginDied(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewer := w.watchNumbers()
	w.run(10 * time.Second)
	w.backup.cutsApart = true
	w.isolate(w.first.machine)
	w.run(10 * time.Second)
	w.start(w.first)
	w.run(10 * time.Second)
	w.isolate(w.backup.machine)
	for played := len(viewer.seqs); len(viewer.seqs) == played && w.now.Sub(1e18) < time.Minute; {
		w.run(100 * time.Millisecond)
	}
	w.first.Node = nil
	w.run(5 * time.Second)
	w.expectAired(viewer.seqs)
}
