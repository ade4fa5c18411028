package tree

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/admission"
	"umbra/internal/tree/building"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tree/notes"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// relay is what a Viewer and an Origin have in common.
type relay struct {
	node           local.Node
	down           downstream.Downstream
	admitter       admission.Admitter
	notesResponder notes.Responder
	directory      building.Directory
	feeder         *building.Feeder // nil unless the node has been a viewer
	// source is down's, and is replaced when a Broadcaster changes roles.
	source struct{ downstream.Source }

	unpaired func() // if it is set, a small node calls it when it has quit

	quitBy unit.Instant // zero unless it is quitting
	done   bool
}

func (r *relay) init(now unit.Instant, cfg Config, env Env, limits *local.Limits, reach wire.Reach, closed func(unit.Instant, *conn.Conn)) {
	n := &r.node
	if n.Rand != nil {
		r.changeRole(now, cfg, limits, reach, closed)
		return
	}
	*n = local.Node{ID: cfg.Self, Broadcast: cfg.Broadcast, Tuning: cfg.Tuning, Limits: limits, Permits: permit.NewIssuer(cfg.Seed), Rand: rand.New(rand.NewChaCha8(cfg.Seed))}
	n.Shelter, n.Shelters = cfg.Shelter, cfg.Shelters
	if n.Tuning == nil {
		n.Tuning = &tuning.Default
	}
	n.Account, n.Uplink = new(ledger.Ledger).Open(), &lane.Uplink{Limit: cfg.MaxUpload}
	n.Uplink.Declare(cfg.Upload)
	n.Conns = conn.Table{
		Config: conn.Config{Network: env, Picture: cfg.Picture, Rand: n.Rand, Uplink: n.Uplink, Closed: closed, AtHome: cfg.AtHome},
		NAT:    nat.New(cfg.Self, reach), Origins: cfg.Origins,
	}
	r.directory = building.NewDirectory(n, cfg.Seed)
	r.admitter = admission.Admitter{Node: n, Subtree: &r.down.Subtree}
	n.Conns.SetCarrier(cfg.Carrier, cfg.Entries)
}

// changeRole keeps the connections that others have dialled, and with them the children.
func (r *relay) changeRole(now unit.Instant, cfg Config, limits *local.Limits, reach wire.Reach, closed func(unit.Instant, *conn.Conn)) {
	n := &r.node
	for c := range n.Conns.All() {
		if c.Outgoing() {
			n.Conns.Close(now, c)
		}
	}
	n.Limits, n.MostChildren, n.Bulletins, r.admitter.Gate = limits, nil, local.Bulletins{}, nil
	n.Conns.Closed, n.Conns.NAT, n.Conns.Origins, n.Conns.OriginID = closed, nat.New(cfg.Self, reach), cfg.Origins, identity.ID{}
	n.Conns.SetCarrier(cfg.Carrier, nil)
	n.Conns.SparesStrangers, n.Position.OnTrial = false, false
	n.Position.Outside.Clear()
	n.Position.Queue = 0
}

// serve gives the node its store and its source. After a change of roles, the new store starts with the old one's slices.
func (r *relay) serve(store *playout.Store, source downstream.Source) {
	if r.source.Source = source; r.node.Store != nil {
		*store, r.node.Store = *r.node.Store, store
		return
	}
	r.node.Store = store
	r.down.Init(&r.node, &r.source)
}

// beginRound does the periodic work that is common to all nodes.
func (r *relay) beginRound(now unit.Instant) {
	r.node.Store.Trim()
	r.node.Conns.Expire(now)
	r.node.NoteOriginsCall()
	r.down.Round(now)
}

// quit makes the node take on nothing new, and close all its connections by the given time.
func (r *relay) quit(by unit.Instant) {
	r.quitBy, r.node.Quitting = by, true
	r.node.Conns.RefuseDials()
}

// leavesNow reports whether the node is quitting, and its children have gone or have had their time.
func (r *relay) leavesNow(now unit.Instant) bool {
	return r.node.Quitting && (r.down.Children.Len()+r.feeder.Len() == 0 || now >= r.quitBy)
}

// advanceQuit closes every connection once the node leaves.
func (r *relay) advanceQuit(now unit.Instant) unit.Instant {
	if !r.node.Quitting {
		return unit.Never
	}
	if !r.leavesNow(now) {
		return r.quitBy
	}
	for c := range r.node.Conns.All() {
		r.node.Conns.Close(now, c)
	}
	if r.node.Small() {
		r.unpair()
	}
	r.done = true
	return unit.Never
}

// Done implements Node.
func (r *relay) Done() bool { return r.done }

// HandshakeRate implements Node.
func (r *relay) HandshakeRate() unit.Rate { return r.node.HandshakeRate(r.down.Subtree.SpareUpload()) }

// Worked implements Node.
func (r *relay) Worked(busy, span time.Duration) {
	// anyComputerFeeds is the number of children that a busy processor never takes a node below.
	const anyComputerFeeds = 64
	n := &r.node
	slot := tuning.Feed(n.Rate, n.Tuning.SafeCost).Times(1 / (1 - n.Limits.Reserve))
	beside, _ := n.Account.Beside()
	n.Uplink.Worked(lane.Work{Busy: busy, Span: span, Booked: slot*unit.Rate(r.down.Children.Len()) + beside, Slot: slot, Least: slot * anyComputerFeeds, Late: r.down.Late})
}

// HeldUp implements Node.
func (r *relay) HeldUp(pause time.Duration) { r.node.Uplink.HeldUp(pause) }

// Charge implements Node.
func (r *relay) Charge(now unit.Instant, bytes int) {
	r.node.Uplink.Spend(now, lane.Bulk, bytes)
	if u := r.node.Uplink; r.down.Feeds() && (!u.Ample || u.Limit != 0) {
		u.Charge(now, bytes)
	}
}

// SetOrigins changes Config.Origins, after a name has resolved anew.
func (r *relay) SetOrigins(addrs []netip.AddrPort) { r.node.Conns.Origins = addrs }
