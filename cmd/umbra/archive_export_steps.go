package main

// A cut can only go to a keyframe. If the new telescope's last one is older than the pictures before the cut, the show has a moment from both.

import (
	"errors"
	"slices"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/tree/decision"
)

const (
	// leastStepBack is more than the dates of two telescopes differ by chance.
	leastStepBack = 250 * time.Millisecond
	// longestLineDelay is how much later one telescope's pictures may arrive than another's with no fault, as when SRT waits for repairs.
	longestLineDelay = 3 * time.Second
	// longestCutWait is how long the operator's cut may wait for the new telescope's keyframe.
	longestCutWait = 10 * time.Second
)

var errStepsBack = errors.New("the file was written, but it steps back in time, so it shows a moment twice")

// A stepBack is a chunk that begins before the last picture of the one before it in the file.
type stepBack struct {
	seq uint64
	by  time.Duration
	// asDirected says that the operator cut there, to a telescope whose line is that much slower. Any such cut has this step.
	asDirected bool
	// unsure says that two origins gave the dates, and that their lines may account for the step.
	unsure bool
}

// stepFinder takes the chunks in the file's order. It leaves the joins of two origins' live chunks to the notes of package chain,
// unless those say nothing of a long step, or of one to another telescope.
type stepFinder struct {
	clocks chain.Clocks
	cuts   []director.ChoiceDate // the operator's, which the file has not come to yet
	// changes are all those of the telescope on air.
	changes []director.ChoiceDate
	notes   []chain.Note
	last    chain.Place
	span    time.Duration // from the first picture of last to its last
	found   []stepBack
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
	if last.Seq != 0 && isCut {
		directed := !isTakeover && f.passCuts()
		ahead, compared := f.clocks.Ahead(next, last.Clock())
		back := last.Time.Add(f.span).Sub(next.Time) + ahead
		unsure := isTakeover && back <= longestLineDelay
		leftToNotes := unsure && !f.changesTelescope(next) || isTakeover && (f.notesDoubt(last) || f.notesDoubt(next))
		if compared && back >= leastStepBack && !leftToNotes {
			f.found = append(f.found, stepBack{next.Seq, back, directed && back <= longestLineDelay, unsure})
		}
	}
	f.last, f.span = next, (content.Video[len(content.Video)-1].DTS - content.Video[0].DTS).Duration()
}

// changesTelescope reports whether another telescope went on air at about the time of a chunk.
func (f *stepFinder) changesTelescope(p chain.Place) bool {
	return slices.ContainsFunc(f.changes, func(change director.ChoiceDate) bool {
		ahead, compared := f.clocks.Ahead(p, change.Clock)
		return compared && p.Time.Add(-ahead).Sub(change.At).Abs() <= longestCutWait
	})
}

// notesDoubt reports whether a note says that the run of a chunk has no plain place in the show.
func (f *stepFinder) notesDoubt(p chain.Place) bool {
	return slices.ContainsFunc(f.notes, func(n chain.Note) bool {
		isOfOrder := n.Kind == chain.Fork || n.Kind == chain.Repeat || n.Kind == chain.Unordered || n.Kind == chain.Undated
		return isOfOrder && chunk.EpochOf(n.From) == chunk.EpochOf(p.Seq)
	})
}

// passCuts forgets the operator's cuts up to the last picture, and reports whether one was just before it.
// If none was, it takes the next one, which a slow line's last picture can predate. Any cut after that has a join of its own.
func (f *stepFinder) passCuts() (isRecent bool) {
	f.cuts = slices.DeleteFunc(f.cuts, func(cut director.ChoiceDate) bool {
		ahead, compared := f.clocks.Ahead(f.last, cut.Clock)
		since := f.last.Time.Add(f.span - ahead).Sub(cut.At)
		passed := compared && (since >= 0 || !isRecent && since >= -longestLineDelay)
		isRecent = isRecent || passed && since <= longestCutWait
		return passed
	})
	return isRecent
}

func newStepFinder(clocks chain.Clocks, records *catalogue.Records, notes []chain.Note) stepFinder {
	var decided []decision.Decision
	for _, s := range records.Settings() {
		decided = append(decided, s.Decided())
	}
	choices := director.ChoicesAmong(decided)
	return stepFinder{clocks: clocks, cuts: choices.Cuts().Dates(), changes: choices.Changes().Dates(), notes: notes}
}

func (p *picked) reportStepsBack(steps []stepBack) {
	for _, s := range steps {
		if !s.asDirected && !s.unsure {
			p.doubt(errStepsBack)
		}
		by := s.by.Round(100 * time.Millisecond)
		event := map[string]any{"event": "step-back", "from": s.seq, "to": s.seq, "chunks": 1, "seconds": by.Seconds()}
		p.flags.print(p.cmd, event, "chunk %d: the file steps back by %v, where the show cuts to an earlier keyframe of another source", s.seq, by)
	}
}
