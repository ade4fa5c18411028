package play

import (
	"time"

	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// SendBuffer is the most that the system should queue for one client. Its
	// default of several megabytes would hide a slow reader for half a minute.
	SendBuffer = 128 << 10
	// A reader is behind once a chunk has waited this long for it.
	lateAfter = 2 * time.Second
	// It is live again after catchUpChunks in a row have each waited less than
	// promptWithin. One is too few, since the system's buffers may still be full.
	promptWithin  = 500 * time.Millisecond
	catchUpChunks = 3
	// treeLateAfter is how long a reader leaves it to the tree to say that the viewer is behind.
	treeLateAfter = 100 * time.Millisecond
	// endCheckEvery is how often a reader that was told of an end learns whether that is still sure.
	endCheckEvery = 500 * time.Millisecond
)

// readerPace turns the viewer's state into that of one reader of /played, which
// is behind also when the viewer is live and the reader takes its chunks late.
type readerPace struct {
	viewer    playout.State
	told      playout.State
	endUnsure bool      // as last told
	toCatch   int       // prompt chunks still needed to count as live
	liveUntil time.Time // of the last event
}

// overdueAt returns when the reader is behind if nothing more comes, and false if that is unknown or the viewer is not live.
func (p *readerPace) overdueAt() (time.Time, bool) {
	return p.liveUntil.Add(treeLateAfter), p.viewer == playout.Live && !p.liveUntil.IsZero()
}

// firstOverdue returns when the state of either picture must next be looked at.
func firstOverdue(paces *[chunk.Pictures]readerPace) time.Time {
	first := time.Now().Add(time.Hour)
	for _, p := range paces {
		if at, known := p.overdueAt(); known && p.told == playout.Live && at.Before(first) {
			first = at
		}
		if at := time.Now().Add(endCheckEvery); p.told == playout.Ended && at.Before(first) {
			first = at
		}
	}
	return first
}

// recordsFor returns the records to send for an event.
func (p *readerPace) recordsFor(e event, now time.Time) (records []event) {
	switch waited := now.Sub(e.at); {
	case e.kind == record.State:
		p.viewer = e.state
	case e.at.IsZero(), waited > lateAfter: // a gap without a time stands for what this reader missed
		p.toCatch = catchUpChunks
	case e.kind != record.Chunk || p.toCatch == 0:
	case waited < promptWithin:
		p.toCatch--
	default:
		p.toCatch = catchUpChunks
	}
	if e.kind != record.Gap { // the chunk after it tells
		p.liveUntil = e.liveUntil
	}
	state := p.viewer
	if at, known := p.overdueAt(); state == playout.Live && p.toCatch > 0 || known && !now.Before(at) {
		state = playout.Behind
	}
	if state != p.told || e.kind == record.State && e.endUnsure != p.endUnsure {
		p.told, p.endUnsure = state, e.endUnsure
		records = append(records, event{kind: record.State, picture: e.picture, state: state, endUnsure: e.endUnsure})
	}
	if e.kind != record.State {
		records = append(records, e)
	}
	return records
}
