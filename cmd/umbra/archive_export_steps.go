package main

// A cut can only go to a keyframe. If the new telescope's last one is older than the pictures before the cut, the show has a moment from both.

import (
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// leastStepBack is more than the dates of two telescopes differ by chance.
const leastStepBack = 250 * time.Millisecond

// A stepBack is a chunk that begins before the last picture of the one before it in the file.
type stepBack struct {
	seq uint64
	by  time.Duration
}

// stepFinder takes the chunks in the file's order. It leaves the joins of two origins' live chunks to the notes of package chain.
type stepFinder struct {
	clocks chain.Clocks
	last   chain.Place
	span   time.Duration // from the first picture of last to its last
	found  []stepBack
}

// add takes the next chunk. continues is as in chain.Part.
func (f *stepFinder) add(next chain.Place, data []byte, continues bool) {
	content, err := media.Parse(data)
	if err != nil || len(content.Video) == 0 {
		return
	}
	last := f.last
	isCut := content.Settings != nil && !continues && (content.Break || !next.Follows(last))
	isTakeover := chunk.EpochOf(last.Seq) != chunk.EpochOf(next.Seq) && !last.SentLate() && !next.SentLate()
	if last.Seq != 0 && isCut && !isTakeover {
		ahead, compared := f.clocks.Ahead(next, last.Clock())
		if back := last.Time.Add(f.span).Sub(next.Time) + ahead; compared && back >= leastStepBack {
			f.found = append(f.found, stepBack{next.Seq, back})
		}
	}
	f.last, f.span = next, (content.Video[len(content.Video)-1].DTS - content.Video[0].DTS).Duration()
}

func (p *picked) reportStepsBack(steps []stepBack) {
	for _, s := range steps {
		by := s.by.Round(100 * time.Millisecond)
		event := map[string]any{"event": "step-back", "from": s.seq, "to": s.seq, "chunks": 1, "seconds": by.Seconds()}
		p.flags.print(p.cmd, event, "chunk %d: the file steps back by %v, where the show cuts to an earlier keyframe of another source", s.seq, by)
	}
}
