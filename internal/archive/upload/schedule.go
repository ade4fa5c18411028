package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// maxArriving is the pieces on their way to one keeper.
	maxArriving = 12
	// A keeper is first given only firstPushWindow pieces that other keepers are waiting to pull from it,
	// and one more for each that it passes on. So a keeper with a slow uplink gets few, and delays nobody.
	firstPushWindow = 3
	maxPushWindow   = 6
	// A keeper stops pulling from another after maxPullFailures failed pulls, or after one that took
	// slowFailure to fail or was given up.
	maxPullFailures = 2
	slowFailure     = 15 * time.Second
	// A keeper is assumed to need usualPace to pass on a piece, until that has been measured. It counts as
	// slow if it needs slowFactor times that, and also slowFactor times what another keeper needs.
	usualPace  = time.Second
	slowFactor = 4
)

// uploadTarget is a seed, or a keeper that is getting the shelf.
type uploadTarget struct {
	keeper                       *placement.Keeper
	seed, preferred              bool
	begun, committing, committed bool
	lateAt                       time.Time // when to dial another keeper as well; zero once this one has answered

	have, coming []bool // by piece
	arriving     []*delivery
	pushed       int // those of them from this peer
	giving       int // pulls from it
	given        int
	took         time.Duration         // by its pulls, smoothed
	failing      bool                  // the last pull from it failed
	pullFailures map[*uploadTarget]int // by source
}

func (m *uploadTarget) has(piece int) bool    { return piece < len(m.have) && m.have[piece] }
func (m *uploadTarget) awaits(piece int) bool { return piece < len(m.coming) && m.coming[piece] }
func (m *uploadTarget) window() int           { return min(firstPushWindow+m.given, maxPushWindow) }
func (m *uploadTarget) uses(from *uploadTarget) bool {
	return from != m && m.pullFailures[from] < maxPullFailures
}

func (m *uploadTarget) pace() time.Duration  { return cmp.Or(m.took, usualPace) }
func (m *uploadTarget) delay() time.Duration { return m.pace() * time.Duration(maxPushWindow+m.giving) }

// schedule starts whatever can start: one piece for each keeper in turn.
func (r *uploadRun) schedule() {
	r.report()
	r.line.sample(r.env.Now(), r.endpoint.Pushed(), len(r.pushes))
	for moved := true; moved; {
		moved = false
		for _, m := range r.targets {
			if m.begun && !m.committing && len(m.arriving) < maxArriving && r.advance(m) {
				moved = true
			}
		}
	}
}

func (r *uploadRun) advance(m *uploadTarget) bool {
	fresh := -1 // a piece that m can get from no keeper, now or soon
	for piece := range m.have {
		if m.have[piece] || m.coming[piece] {
			continue
		}
		source, soon := r.sourceOf(m, piece)
		if source != nil && r.helps(source) && m.pushed < maxPushWindow {
			r.bring(m, piece, nil)
			return true
		}
		if source != nil && source.giving < source.window() {
			r.bring(m, piece, source)
			return true
		}
		if source == nil && !soon && fresh < 0 {
			fresh = piece
		}
	}
	switch {
	case fresh >= 0 && r.backlog(m) < r.forwardingLimit(m):
		r.bring(m, fresh, nil)
		return true
	case r.race(m):
		return true
	case !slices.Contains(m.have, false):
		m.committing = true
		r.start(func() error { return r.commit(m.keeper) }, func(err error) { m.committed = r.dropIfFailed(m, err) })
	}
	return false
}

// sourceOf returns the keeper that would give m a piece soonest. With none, soon
// says whether one is about to have it. A piece that is already on its way to a
// keeper is left to come from there, unless a faster one has it: so a weak
// uplink sends each piece once.
func (r *uploadRun) sourceOf(m *uploadTarget, piece int) (source *uploadTarget, soon bool) {
	var awaited *uploadTarget
	for _, from := range r.targets {
		switch {
		case !m.uses(from), r.passesOver(from):
		case from.has(piece) && (source == nil || from.delay() < source.delay()):
			source = from
		case from.awaits(piece) && !r.isOverdue(from, piece):
			awaited = from
		case from.preferred && !from.begun:
			soon = true
		}
	}
	if source != nil && awaited != nil && source.pace() >= awaited.pace() {
		source = nil
	}
	return source, soon || awaited != nil
}

// passesOver reports whether nobody pulls from a keeper, because the pull would be given up.
func (r *uploadRun) passesOver(from *uploadTarget) bool {
	return from.pace() >= slowFailure && r.hasSpareUpload()
}

// helps reports whether this peer sends pieces that a keeper could give, because they would be late. It is quicker to help a seed:
// a deposit that replaces a holder has nothing else to send, while the other two pass the shelf on over narrow lines.
func (r *uploadRun) helps(source *uploadTarget) bool {
	return r.Displace && source.seed && source.took > usualPace && r.hasSpareUpload() || source.took > r.patience() && r.mayRace()
}

// forwardingLimit is how many pieces may wait on m to be passed on. A keeper that is far slower than
// another gets no more. If this peer has upload to spare, keepers that have proved fast get more.
func (r *uploadRun) forwardingLimit(m *uploadTarget) int {
	if slices.ContainsFunc(r.targets, func(other *uploadTarget) bool {
		return other.begun && other.given > 0 && m.uses(other) && m.pace() > max(slowFactor*other.pace(), slowFactor*usualPace)
	}) {
		return 0
	}
	if r.hasSpareUpload() {
		return firstPushWindow + 2*m.given
	}
	return m.window()
}

// backlog counts the pieces that only m has or awaits, while others look to it for them.
func (r *uploadRun) backlog(m *uploadTarget) (count int) {
	if r.passesOver(m) || !slices.ContainsFunc(r.targets, func(other *uploadTarget) bool { return !other.seed && other.uses(m) }) {
		return len(m.arriving)
	}
	for piece := range m.have {
		if (m.have[piece] || m.coming[piece]) && !slices.ContainsFunc(r.targets, func(other *uploadTarget) bool { return other != m && other.has(piece) }) {
			count++
		}
	}
	return count
}

// bring tells m to pull a piece from source. If source is nil, this peer sends the piece itself.
func (r *uploadRun) bring(m *uploadTarget, piece int, source *uploadTarget) {
	ctx, cancel := context.WithCancel(r.ctx)
	d := &delivery{piece: piece, source: source, began: r.env.Now(), cancel: cancel}
	m.arriving, m.coming[piece] = append(m.arriving, d), true
	call := func() error { return r.push(ctx, m.keeper, piece) }
	if source != nil {
		source.giving++
		call = func() error { return r.pull(ctx, m.keeper, source.keeper, piece) }
	} else {
		m.pushed++
	}
	r.start(call, func(err error) { r.delivered(m, d, err) })
}

// delivered takes the result of a push or a pull.
func (r *uploadRun) delivered(m *uploadTarget, d *delivery, err error) {
	d.cancel()
	m.arriving = slices.DeleteFunc(m.arriving, func(other *delivery) bool { return other == d })
	rival := cmp.Or(m.waysOf(d.piece))
	m.coming[d.piece] = rival != nil
	source, took := d.source, r.env.Since(d.began)
	if source == nil {
		m.pushed--
	} else {
		source.giving--
	}
	switch {
	case m.have[d.piece]: // it has lost a race
		if source != nil {
			source.took = max(source.took, took)
		}
		return
	case source != nil && errors.Is(err, rpc.ErrSource):
		source.failing = true
		if m.pullFailures[source]++; took >= slowFailure {
			m.pullFailures[source], source.took = maxPullFailures, took
		}
		return
	case source != nil && err == nil:
		source.given, source.took, source.failing = source.given+1, (cmp.Or(source.took, took)+took)/2, false
	}
	if m.have[d.piece] = r.dropIfFailed(m, err); rival != nil {
		rival.cancel()
	}
}

// pull has one keeper fetch a piece from another. A source whose line is taken by the stream may need minutes.
// So a pull that has taken slowFailure counts as failed once this peer has upload to spare, and could send the piece itself.
func (r *uploadRun) pull(ctx context.Context, to, from *placement.Keeper, piece int) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	r.calls.Go(func() {
		for wait := slowFailure; task.Sleep(ctx, wait); wait = usualPace {
			if r.hasSpareUpload() {
				giveUp()
			}
		}
	})
	order := rpc.PullRequest{Piece: rpc.PieceRef{Shelf: r.id, Index: piece}, From: rpc.To(from), Grant: r.grant}
	_, err := rpc.Pull.Call(ctx, r.endpoint, rpc.To(to), order)
	if err != nil && ctx.Err() != nil && r.ctx.Err() == nil {
		return rpc.ErrSource
	}
	return err
}

func (r *uploadRun) hasSpareUpload() bool { return len(r.pushes) < maxPushes/2 }

func (r *uploadRun) report() {
	if r.Progress == nil {
		return
	}
	var placed int64
	for piece := range r.Manifest.Pieces() {
		if slices.ContainsFunc(r.targets, func(m *uploadTarget) bool { return m.has(piece) }) {
			_, length := r.Manifest.Span(piece)
			placed += int64(length)
		}
	}
	if placed != r.placed {
		r.placed = placed
		r.Progress(placed)
	}
}
