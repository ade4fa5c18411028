package sim

import (
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/lab/check"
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
	s.observe(check.Observation{Kind: check.SawChunk, Seq: c.Seq, Size: size, Index: index})
	s.p.disk.played = c.Seq
}

func (s smallPlayer) followParent() {
	if parent := s.p.viewer.SmallParent(); parent != s.p.smallParent {
		s.p.smallParent = parent
		s.observe(check.Observation{Kind: check.SawParent, Parent: s.p.host.sim.processOf(parent)})
	}
}
