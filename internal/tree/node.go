package tree

import (
	"math/rand/v2"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/admission"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// unlimited stands for an upload whose top is not known.
const unlimited = 100_000 * unit.Mbps

// relay is what a Viewer and an Origin have in common.
type relay struct {
	node local.Node
	down downstream.Downstream
	desk admission.Desk

	quitBy unit.Instant // zero unless it is quitting
	done   bool
}

func (r *relay) init(cfg Config, env Env, limits *local.Limits, reach wire.Reach, closed func(unit.Instant, *conn.Conn)) {
	n := &r.node
	*n = local.Node{ID: cfg.Self, Tuning: cfg.Tuning, Limits: limits, Permits: permit.NewIssuer(cfg.Seed), Rand: rand.New(rand.NewChaCha8(cfg.Seed))}
	if n.Tuning == nil {
		n.Tuning = &tuning.Default
	}
	n.Uplink.Limit = cfg.MaxUpload
	n.Uplink.Declare(cfg.Upload)
	n.Conns = conn.Table{
		Config: conn.Config{Network: env, Rand: n.Rand, Uplink: &n.Uplink, Closed: closed},
		NAT:    nat.New(cfg.Self, reach), Origins: cfg.Origins,
	}
	r.desk = admission.Desk{Node: n, Subtree: &r.down.Subtree}
	n.Conns.SetCarrier(cfg.Carrier)
}

// beginRound does the periodic work that is common to all nodes.
func (r *relay) beginRound(now unit.Instant) {
	r.node.Store.Trim()
	r.node.Conns.Expire(now)
	r.down.Round(now)
}

// quit makes the node take on nothing new, and close all its connections by the given time.
func (r *relay) quit(by unit.Instant) {
	r.quitBy, r.node.Quitting = by, true
	r.node.Conns.RefuseDials()
}

// advanceQuit closes every connection once the children have gone, or have had their time.
func (r *relay) advanceQuit(now unit.Instant) unit.Instant {
	if !r.node.Quitting {
		return unit.Never
	}
	if r.down.Children.Len() > 0 && now < r.quitBy {
		return r.quitBy
	}
	for c := range r.node.Conns.All() {
		r.node.Conns.Close(now, c)
	}
	r.done = true
	return unit.Never
}

// Done implements Node.
func (r *relay) Done() bool { return r.done }

// Charge implements Node.
func (r *relay) Charge(now unit.Instant, bytes int) {
	if u := &r.node.Uplink; r.down.Children.Len() > 0 && (!u.Ample || u.Limit != 0) {
		u.Charge(now, bytes)
	}
}

// SetOrigins changes Config.Origins, after a name has resolved anew.
func (r *relay) SetOrigins(addrs []netip.AddrPort) { r.node.Conns.Origins = addrs }
