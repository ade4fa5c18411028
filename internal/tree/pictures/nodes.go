// Package pictures makes one tree.Node of a process's nodes in the two pictures' trees, so that every
// driver holds them in the same way: on one socket, under one lock, with one timer.
//
// Like the tree, it has no I/O and no clock. journal/small-picture.md has the design.
package pictures

import (
	"cmp"
	"crypto/sha256"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// nodes is what a Viewer and an Origin have in common. Whatever it does not pass to both nodes is answered by the full picture's.
type nodes struct {
	tree.Node
	small tree.Node // nil while the process is not in that tree

	fullIntroduces func(from netip.AddrPort, m wire.Message) bool
	network        conn.Network
	config         tree.Config // of the last node that was made
	quitting       bool
}

// smallEnv is the small node's tree.Env.
type smallEnv struct {
	playout.Sink
	conn.Network
}

// smallConfig returns that of a new node in the small tree. Its seed differs from every earlier node's, and so do its permits.
func (n *nodes) smallConfig(verifier chunk.Verifier) tree.Config {
	n.config.Seed = sha256.Sum256(n.config.Seed[:])
	cfg := n.config
	if verifier == nil {
		verifier = chunk.Small.Verifier(cfg.Verifier)
	}
	cfg.Picture, cfg.Verifier = chunk.Small, verifier
	cfg.Tuning = cmp.Or(cfg.Tuning, &tuning.Default).ForSmall()
	return cfg
}

// Receive implements tree.Node.
func (n *nodes) Receive(now unit.Instant, p *wire.Packet) {
	// Carriers make these too, and know of no pictures. Each is for the node that is connected to the peer which it names, or that knows its nonce.
	switch p.Msg.(type) {
	case *wire.Introduce, *wire.Signal, *wire.Punch:
		n.Node.Receive(now, p)
		if n.small != nil && !n.fullIntroduces(p.Addr, p.Msg) {
			n.small.Receive(now, p)
		}
		return
	}
	if p.Picture == chunk.Full {
		n.Node.Receive(now, p)
	} else if n.small != nil {
		n.small.Receive(now, p)
	}
}

// advanceSmall runs the small node, if there is one, and forgets it once it has quit.
func (n *nodes) advanceSmall(now unit.Instant) unit.Instant {
	if n.small == nil {
		return unit.Never
	}
	next := n.small.Advance(now)
	if n.small.Done() {
		n.small = nil
	}
	return next
}

// Quit implements tree.Node.
func (n *nodes) Quit(now unit.Instant) {
	n.quitting = true
	n.each(func(node tree.Node) { node.Quit(now) })
}

// Done implements tree.Node.
func (n *nodes) Done() bool { return n.Node.Done() && n.small == nil }

// Woke implements tree.Node.
func (n *nodes) Woke(now unit.Instant) { n.each(func(node tree.Node) { node.Woke(now) }) }

// SetOrigins implements tree.Node.
func (n *nodes) SetOrigins(addrs []netip.AddrPort) {
	n.config.Origins = addrs
	n.each(func(node tree.Node) { node.SetOrigins(addrs) })
}

// SmallNode returns the process's node in the small tree, or nil. It is only to be looked at.
func (n *nodes) SmallNode() tree.Node { return n.small }

// SmallParent returns the process's parent in the small tree, or zero.
func (n *nodes) SmallParent() identity.ID {
	if n.small == nil {
		return identity.ID{}
	}
	return n.small.Parent()
}

func (n *nodes) each(do func(tree.Node)) {
	do(n.Node)
	if n.small != nil {
		do(n.small)
	}
}
