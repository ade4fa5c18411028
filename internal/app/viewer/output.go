package viewer

import (
	"encoding/json"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/play"
	"umbra/internal/play/past"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// outputQueue holds many seconds of events, and the queue's reader never
	// waits longer than markTimeout, so the node is never held up.
	outputQueue = 256
	markTimeout = 250 * time.Millisecond
)

// output is the node's playout.Sink. It notes each chunk's number on disk
// before the player gets the chunk, so that a restarted viewer never plays a
// number twice. It has a goroutine so that a slow disk cannot stall the relay.
type output struct {
	events  chan func()
	stopped chan struct{}

	last    played // as marked
	witness func() *chunk.Proof
	mark    *datadir.Mark
	marking chan struct{} // holds a token while the mark is being written
	hub     *play.Hub
	past    *past.Store // nil with no player
	keep    func(*chunk.Chunk)
	health  *health.Set
}

// played is the last chunk played, in either picture. A restarted viewer refuses lower numbers. It shows
// the proof to an origin that has lost its record, which then skips past that number.
type played struct {
	Seq   uint64 `json:"seq"`
	Proof []byte `json:"proof"`
	// Ended says that the broadcast had ended. Proof is then the origin's word for that, if the viewer got it.
	Ended bool `json:"ended,omitzero"`
}

// UnmarshalJSON also takes a bare number.
func (p *played) UnmarshalJSON(text []byte) error {
	type fields played
	if json.Unmarshal(text, &p.Seq) == nil {
		return nil
	}
	return json.Unmarshal(text, (*fields)(p))
}

func (p *played) proof() *chunk.Proof {
	if len(p.Proof) != chunk.ProofSize {
		return nil
	}
	return (*chunk.Proof)(p.Proof)
}

func startOutput(mark *datadir.Mark, hub *play.Hub, keep func(*chunk.Chunk), warnings *health.Set) *output {
	o := &output{
		events: make(chan func(), outputQueue), stopped: make(chan struct{}),
		mark: mark, marking: make(chan struct{}, 1), hub: hub, keep: keep, health: warnings,
	}
	go func() {
		defer close(o.stopped)
		for event := <-o.events; event != nil; event = <-o.events {
			event()
		}
	}()
	return o
}

func (o *output) State(s playout.State) {
	o.events <- func() {
		o.hub.State(s)
		o.past.State(chunk.Full, s)
		// Joining and Refused are no word from the origin on whether the broadcast is open.
		if ended := s == playout.Ended; ended != o.last.Ended && s != playout.Joining && s != playout.Refused {
			o.noteEnded(ended)
		}
	}
}

// noteEnded saves an end or a reopening, with a proof that agrees. After a reopening, no chunk may come to replace that of the end.
func (o *output) noteEnded(ended bool) {
	now := played{Seq: o.last.Seq, Ended: ended}
	if proof := o.witness(); proof != nil && proof.SaysEnded() == ended {
		now.Proof = proof[:]
	} else if saved := o.last.proof(); saved != nil && !saved.SaysEnded() {
		now.Proof = saved[:] // it still tells which numbers are taken
	}
	o.note(now)
}

func (o *output) Gap(from, to uint64) { o.events <- func() { o.hub.Gap(from, to) } }

// liveFor comes before each chunk, in either picture.
func (o *output) liveFor(d time.Duration) {
	until := time.Now().Add(d)
	o.events <- func() { o.hub.LiveUntil(until) }
}

func (o *output) Play(c *chunk.Chunk) {
	o.events <- func() {
		o.note(played{Seq: max(c.Seq, o.last.Seq), Proof: c.Proof[:]})
		o.past.Chunk(chunk.Full, c)
		o.hub.Chunk(c)
		o.keep(c)
	}
}

// smallOutput is the same for the small picture, which is not archived.
type smallOutput struct{ *output }

func (o smallOutput) State(s playout.State) {
	o.events <- func() {
		o.hub.Small().State(s)
		o.past.State(chunk.Small, s)
	}
}

func (o smallOutput) Gap(from, to uint64) { o.events <- func() { o.hub.Small().Gap(from, to) } }

// Play keeps the proof of an end, because the small picture's last chunks may come after the full picture has ended.
func (o smallOutput) Play(c *chunk.Chunk) {
	o.events <- func() {
		now := o.last
		if c.Seq > now.Seq && !now.Ended {
			now.Proof = c.Proof[:]
		}
		now.Seq = max(c.Seq, now.Seq)
		o.note(now)
		o.past.Chunk(chunk.Small, c)
		o.hub.Small().Play(c)
	}
}

// note writes the mark, but does not hold up the picture for a disk that hangs or is full.
// That is safe, because a restarted viewer starts at live, which is past all that it played.
func (o *output) note(last played) {
	select {
	case o.marking <- struct{}{}:
	default:
		return
	}
	o.last = last
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		if err := o.mark.Set(last); err != nil {
			o.health.RaiseFor(unwritable(err), 10*time.Second)
		}
		<-o.marking
	}()
	timeout := time.NewTimer(markTimeout)
	defer timeout.Stop() // or it would wake the process for nothing
	select {
	case <-noted:
	case <-timeout.C:
	}
}

func (o *output) stop() {
	o.events <- nil
	<-o.stopped
	o.marking <- struct{}{}
	o.mark.Close()
}

func unwritable(err error) health.Warning {
	return health.Warning{
		Code: "data-folder", Severity: health.Notice,
		Text:   "The data folder cannot be written to. Watching and relaying go on.",
		Advice: err.Error(),
	}
}
