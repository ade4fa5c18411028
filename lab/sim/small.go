package sim

import (
	"cmp"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tuning"
	"umbra/lab/check"
	"umbra/lab/invariant"
)

// encodeTime is how long after a full chunk's end the origin has its small one, as measured with ffmpeg.
const encodeTime = 400 * time.Millisecond

// shrink stands for package small at an origin.
func (p *process) shrink(full *chunk.Chunk) {
	s := p.host.sim
	if s.scenario.Stream.SmallMbps == 0 {
		return
	}
	index, _ := s.memo.identify(full)
	p.after(encodeTime, func() {
		p.origin.AddSmall(full.Header, s.smallMemo.source.Chunk(index))
		p.advance()
	})
}

// smallPlayer tells the checker what a viewer plays of the small picture.
type smallPlayer struct{ p *process }

func (s smallPlayer) observe(o check.Observation) {
	o.Picture = chunk.Small
	s.p.observe(o)
}

func (s smallPlayer) State(state playout.State) {
	s.observe(check.Observation{Kind: check.SawState, State: string(state)})
}

func (s smallPlayer) Gap(from, to uint64) {
	s.observe(check.Observation{Kind: check.SawGap, Seq: from, To: to})
}

func (s smallPlayer) Play(c *chunk.Chunk) {
	index, size := s.p.host.sim.smallMemo.identify(c)
	s.p.countWatched(chunk.Small, size)
	s.p.past.notePlayed(chunk.Small, c, index)
	s.observe(check.Observation{Kind: check.SawChunk, Seq: c.Seq, Size: size, Index: index})
	s.p.disk.played = max(s.p.disk.played, c.Seq)
}

func (s smallPlayer) followParent() {
	if parent := s.p.viewer.SmallParent(); parent != s.p.smallParent {
		s.p.smallParent = parent
		s.p.watchStream(&s.p.inSmall().stream, parent)
		s.observe(check.Observation{Kind: check.SawParent, Parent: s.p.host.sim.processOf(parent)})
	}
}

// smallNode is what the simulator keeps of a process's node in the small picture's tree.
type smallNode struct {
	node   tree.Node // nil while there is none
	watch  invariant.Watch
	stream streamSecond
}

func (p *process) inSmall() *smallNode {
	if p.small == nil {
		p.small = &smallNode{watch: invariant.New(cmp.Or(p.host.sim.Tuning, &tuning.Default))}
		p.small.watch.Is(p.identity)
		p.small.watch.Pair(&p.watch)
	}
	return p.small
}

func (p *process) watchOf(picture chunk.Picture) *invariant.Watch {
	if picture == chunk.Small {
		return &p.inSmall().watch
	}
	return &p.watch
}

// followSmall returns the present node in the small tree, or nil. Each gets a watch of its own.
func (p *process) followSmall() tree.Node {
	var node tree.Node
	if p.isOrigin {
		node = p.origin.SmallNode()
	} else {
		node = p.viewer.SmallNode()
	}
	if p.small != nil && p.small.node != nil && p.small.node != node {
		p.countSmall()
		p.observe(check.Observation{Kind: check.SawRoom, Picture: chunk.Small})
		p.small, p.room[chunk.Small] = nil, false
		p.inSmall()
	}
	if node != nil {
		p.inSmall().node = node
	}
	if node != nil && p.quitting {
		p.small.watch.Quit()
	}
	return node
}

// countSmall takes the counters of a small node that is ending.
func (p *process) countSmall() {
	if p.small != nil && p.small.node != nil {
		addFields(&p.host.shard.worker.counters, p.small.node.Status(p.now()).Counters)
	}
}
