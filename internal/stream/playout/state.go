// Package playout holds a viewer's recent slices, and turns them into what the
// player gets: verified chunks in rising order, gaps, and a truthful state.
package playout

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// State is what a viewer says of itself. The values are those of /played.
type State string

// States. A viewer starts as Joining, and once it has been Live never goes back to the first three.
const (
	Joining    State = "joining"
	Queued     State = "queued"
	Refused    State = "refused"
	Live       State = "live"
	Behind     State = "behind"
	SourceIdle State = "source-idle"
	Ended      State = "ended"
)

// Sink takes a viewer's output.
type Sink interface {
	// State reports a change of state.
	State(State)
	// Gap reports that chunks from..to, both included, will never be played. The next Play follows it.
	// There is none where the numbers jump to another run, and chain.Seamless proves that no picture is missing.
	Gap(from, to uint64)
	// Play hands over a verified chunk. Numbers rise strictly.
	Play(*chunk.Chunk)
}

// Aged brings a reported state and lag up to date, given the age of the newest chunk.
// A process that is short of processor time may be asked for them before its player has had its turn.
func Aged(state State, lag, age time.Duration) (State, time.Duration) {
	if state == Live && age > MaxLag {
		return Behind, age
	}
	return state, lag
}

// StateAt returns State and Lag, aged.
func (p *Player) StateAt(now unit.Instant) (State, time.Duration) {
	return Aged(p.state, p.Lag(now), now.Sub(p.began))
}
