// Package misbehave wraps an unchanged tree.Node to make it act dishonestly, by
// rewriting its packets and by running more nodes beside it. The simulator and
// the lab build of umbra use it; the released binary does not link it.
package misbehave

import (
	"math/rand/v2"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
)

// Switches are the ways to misbehave. They combine, and the zero value is honest.
type Switches struct {
	Tamper   bool // alter, replay and reorder the slices that it relays
	Withhold bool // stay responsive and advertise room, but pass on no data
	Boast    bool // overstate its upload, its free room and its subtree
	Squat    bool // take every slot that it can get
	Relabel  bool // pass each picture off as the other
	// These are an entry peer's. With any of them it draws all the joiners that it can.
	Mislead bool // give joiners false answers
	Ignore  bool // give them none
	Delay   bool // hold proofs of the time back, and relay the stream as late
}

// Rogue stands between a viewer's Node and its driver. The driver gives it to
// the Node as its Env, offers each packet to Receive first, and calls Advance
// along with the Node's. Like a Node it is pure, and not safe for concurrent use.
type Rogue struct {
	tree.Env // the driver's
	config   tree.ViewerConfig
	on       Switches
	rng      *rand.Rand

	relayed []wire.Data // lately, for replaying
	held    *wire.Packet
	heldAt  unit.Instant

	self   wire.Offer // as the Node last described itself
	shifts [chunk.Pictures]timeShift

	liar      *double
	squatters []*double
	nextSquat unit.Instant
}

// New returns an honest Rogue for the viewer that config describes.
func New(config tree.ViewerConfig, env tree.Env) *Rogue {
	seed := config.Seed
	seed[0]++ // not the Node's own draws
	r := &Rogue{Env: env, config: config, rng: rand.New(rand.NewChaCha8(seed))}
	for i := range r.shifts {
		r.shifts[i].cursors = map[wire.ConnID]cursor{}
	}
	return r
}

// Set replaces the switches. They take full effect at the next Advance.
func (r *Rogue) Set(on Switches) { r.on = on }

// Send passes one of the Node's packets on, for better or worse.
func (r *Rogue) Send(p *wire.Packet) {
	if r.on.Mislead || r.on.Ignore || r.on.Delay {
		bait := *p
		bait.Msg, p = lure(p.Msg), &bait
	}
	switch {
	case r.answerJoiner(p), r.on.Delay && r.delay(p), p.Msg == nil && r.on.Relabel && r.relabel(p):
	case p.Msg != nil && r.on.Boast:
		lie := *p
		lie.Msg = inflate(p.Msg)
		r.Env.Send(&lie)
	case p.Msg == nil && r.on.Withhold:
		r.withhold(p)
	case p.Msg == nil && r.on.Tamper:
		r.tamper(p)
	default:
		r.Env.Send(p)
	}
}

// Advance does what is due, and returns when to call it next.
func (r *Rogue) Advance(now unit.Instant) unit.Instant {
	return min(r.advanceDoubles(now), r.advanceHeld(now), r.advanceProofs(now, chunk.Full), r.advanceProofs(now, chunk.Small))
}
