//go:build !js

package pictures

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// Origin is the nodes of an origin. It roots the small picture's tree for as long as it roots the full one's.
type Origin struct {
	nodes
	Full *failover.Broadcaster

	cfg     tree.OriginConfig // the small root's, with the last rate that was not zero
	rate    unit.Rate         // at which the small picture is offered
	follows *tree.Origin
	root    *tree.SmallRoot

	onAir     bool         // at the last Advance, it acted and the show had not ended
	endSentAt unit.Instant // when the last end will have reached its children, in both pictures
	willQuit  bool         // once that is so
}

// endTakes is how long an end needs to reach an origin's children. The small picture's waits up to 1.5 s for its last chunk.
const endTakes = 2500 * time.Millisecond

// NewOrigin returns an origin that also sends the small picture, if cfg has one.
func NewOrigin(now unit.Instant, cfg failover.BroadcasterConfig, env tree.Env) *Origin {
	o := &Origin{rate: cfg.SmallRate, cfg: tree.OriginConfig{Key: cfg.Key, Rate: cfg.SmallRate, Restarted: cfg.Restarted}}
	o.Full = failover.NewBroadcaster(now, cfg, env)
	o.nodes = nodes{Node: o.Full, network: env, config: cfg.Config}
	return o
}

// SetSmallRate changes the small picture's rate. With zero there is none, but its root stays, because a new one would sign the same positions again.
func (o *Origin) SetSmallRate(rate unit.Rate) {
	o.rate, o.cfg.Rate = rate, cmp.Or(rate, o.cfg.Rate)
	if o.small != nil {
		o.root.SetRate(rate)
	}
}

// AddSmall takes the small chunk for a full one that this origin has signed, and keeps data.
func (o *Origin) AddSmall(h chunk.Header, data []byte) {
	if o.small != nil {
		o.root.Mirror.Add(h, data)
	}
}

// Receive implements tree.Node. An origin that stands by has no node in the small tree, but that tree's viewers may be
// the only ones who can confirm that the other origin is silent.
func (o *Origin) Receive(now unit.Instant, p *wire.Packet) {
	if m, asks := p.Msg.(*wire.Ask); asks && p.Picture == chunk.Small {
		o.Full.WitnessOfSmall(now, p.Addr, m)
	}
	o.nodes.Receive(now, p)
}

// Advance implements tree.Node.
func (o *Origin) Advance(now unit.Instant) unit.Instant {
	next := o.Full.Advance(now)
	if acting := o.Full.Acting(); acting != o.follows && o.cfg.Rate != 0 && !o.quitting {
		o.follow(now, acting)
	}
	return min(next, o.advanceSmall(now), o.quitIfDue(now))
}

// Quit implements tree.Node. Just after an end it waits for that to go out, or viewers would say "behind" for good.
func (o *Origin) Quit(now unit.Instant) {
	o.willQuit = true
	o.quitIfDue(now)
}

// quitIfDue returns when to call Advance next.
func (o *Origin) quitIfDue(now unit.Instant) unit.Instant {
	acting := o.Full.Acting()
	ended := acting != nil && acting.Slicer.Ended()
	if o.onAir && ended {
		o.endSentAt = now.Add(endTakes)
	}
	o.onAir = acting != nil && !ended
	switch {
	case !o.willQuit || o.quitting:
		return unit.Never
	case ended && now < o.endSentAt:
		return o.endSentAt
	}
	o.nodes.Quit(now)
	return now
}

// follow ends the small root, and makes another if the origin acts.
func (o *Origin) follow(now unit.Instant, acting *tree.Origin) {
	if o.small != nil {
		o.small.Quit(now)
		o.advanceSmall(now)
	}
	o.follows = acting
	if acting == nil {
		return
	}
	o.fullIntroduces = acting.Introduces
	broadcastNow := o.Full.Status(now).OriginNow
	o.cfg.Config = o.smallConfig(nil)
	o.root = acting.NewSmallRoot(broadcastNow, o.cfg, smallEnv{Network: o.network})
	o.root.SetRate(o.rate)
	o.small, o.cfg.Restarted = onClock{o.root, broadcastNow.Sub(now)}, true
}

// onClock gives a root the broadcast's time, which after a takeover is not the driver's.
type onClock struct {
	tree.Node
	ahead time.Duration
}

func (c onClock) Receive(now unit.Instant, p *wire.Packet) { c.Node.Receive(now.Add(c.ahead), p) }
func (c onClock) Quit(now unit.Instant)                    { c.Node.Quit(now.Add(c.ahead)) }
func (c onClock) Woke(now unit.Instant)                    { c.Node.Woke(now.Add(c.ahead)) }
func (c onClock) Status(now unit.Instant) tree.Status      { return c.Node.Status(now.Add(c.ahead)) }

func (c onClock) Advance(now unit.Instant) unit.Instant {
	next := c.Node.Advance(now.Add(c.ahead))
	if next == unit.Never {
		return next
	}
	return next.Add(-c.ahead)
}
