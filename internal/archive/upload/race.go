package upload

import (
	"slices"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

// A piece comes to a keeper in two ways: this peer pushes it, or the keeper pulls it from another. One way is enough
// while it is prompt. When it is late and this peer's line has room, the other way races it, and the loser is cancelled.
// So no slow path, slow source or source that has gone holds an upload up.

const (
	// A piece is late after leastPatience, or after patienceFactor times what this peer's line needs for it and all other pushes.
	// So a sender whose own line is the narrow one sends nothing twice.
	leastPatience, patienceFactor = 3 * time.Second, 2
	// lookEvery is how often an upload looks for late pieces.
	lookEvery = 500 * time.Millisecond
)

// delivery is a piece on its way to a keeper.
type delivery struct {
	piece  int
	source *uploadTarget // nil for a push
	began  time.Time
	cancel func()
}

// waysOf returns the push and the pull of a piece to m. Either may be nil.
func (m *uploadTarget) waysOf(piece int) (push, pull *delivery) {
	for _, d := range m.arriving {
		if d.piece == piece && d.source == nil {
			push = d
		} else if d.piece == piece {
			pull = d
		}
	}
	return push, pull
}

// mayRace reports whether a further push could start at once.
func (r *uploadRun) mayRace() bool {
	return !r.Patient && len(r.pushes) < maxPushes && !r.endpoint.Up.Full(r.env.Now())
}

// patience is how long a piece may take before it is late.
func (r *uploadRun) patience() time.Duration {
	rate, _ := r.line.state()
	if rate == 0 {
		return leastPatience
	}
	return max(leastPatience, patienceFactor*rate.Time((len(r.pushes)+1)*int(min(r.Manifest.Size(), store.PieceBytes))))
}

// isLate reports whether a delivery is worth racing. A push is not while the line is in use, which may be all that holds it up.
func (r *uploadRun) isLate(d *delivery) bool {
	if d.source == nil {
		_, idle := r.line.state()
		return idle && r.env.Since(d.began) > r.patience()
	}
	return d.source.failing || max(r.env.Since(d.began), d.source.took) > r.patience()
}

// isOverdue reports whether others should stop waiting for a piece to reach m.
func (r *uploadRun) isOverdue(m *uploadTarget, piece int) bool {
	return !slices.ContainsFunc(m.arriving, func(d *delivery) bool { return d.piece == piece && !r.isLate(d) }) && r.mayRace()
}

// race starts a second way for one of m's late pieces, and reports whether there was any.
func (r *uploadRun) race(m *uploadTarget) bool {
	if !r.mayRace() {
		return false
	}
	for _, d := range m.arriving {
		if push, pull := m.waysOf(d.piece); push != nil && pull != nil || m.have[d.piece] || !r.isLate(d) {
			continue
		}
		if d.source != nil && m.pushed < rpc.BulkConns {
			r.bring(m, d.piece, nil)
			return true
		}
		if source, _ := r.sourceOf(m, d.piece); d.source == nil && source != nil && source.giving < source.window() {
			r.bring(m, d.piece, source)
			return true
		}
	}
	return false
}

// nextLook returns when the upload must act though no call has ended, or zero for never.
func (r *uploadRun) nextLook() time.Time {
	late, look := r.nextLate(), r.env.Now().Add(lookEvery)
	if r.Patient || !late.IsZero() && late.Before(look) {
		return late
	}
	return look
}
