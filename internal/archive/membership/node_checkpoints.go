package membership

import (
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/net/identity"
)

// The file is checkpointsMagic, then the signed checkpoints as a CBOR list.
// Losing it loses no item: peers supply them again.
const (
	checkpointsFile     = "checkpoints"
	checkpointsMagic    = "UMBK\x00\x00\x00\x01"
	checkpointSaveTicks = 5
)

func (n *Node) loadCheckpoints(data []byte) error {
	var signed []catalogue.SignedCheckpoint
	if err := codec.DecodeFile(data, checkpointsMagic, &signed); err != nil {
		return err
	}
	_, err := n.Checkpoints.Add(identity.Key(n.Link.Key), signed...)
	return err
}

// SaveCheckpoints writes the checkpoints if there is room. They are signed and
// gossiped from memory, so a failure only matters after a restart.
func (n *Node) SaveCheckpoints() {
	if signed := n.Checkpoints.Newer(nil); len(signed) > 0 {
		n.saveFile(checkpointsFile, codec.EncodeFile(checkpointsMagic, signed), &n.checkpointBytes)
	}
}

// PublishCheckpoint signs a checkpoint of the origin's present run, and gossips it.
func (n *Node) PublishCheckpoint(c catalogue.Checkpoint) {
	signed := c.Sign(n.Key, codec.Encode)
	n.Checkpoints.Add(n.Self, signed)
	n.checkpoint.Store(&signed)
}

func (n *Node) learnCheckpoints(signed []catalogue.SignedCheckpoint) error {
	added, err := n.Checkpoints.Add(n.Endpoint.Broadcast, signed...)
	if added {
		n.lastNews.Store(int64(n.Now()))
	}
	return err
}

// SyncState tells a client how up to date this peer's catalogue is. Call it before reading the catalogue,
// so that the checkpoints are no newer than the entries.
func (n *Node) SyncState(known catalogue.Serials) rpc.SyncState {
	return rpc.SyncState{Checkpoints: n.Checkpoints.Newer(known), Informed: n.informed() && !n.Catalogue.LostEntries(), Quiet: n.quiet()}
}

// informed reports whether this peer has synced with another since it started. An origin may have no
// keepers at all, so it counts as informed once any keeper would have had time to call.
func (n *Node) informed() bool { return n.Synced() || n.IsOrigin() && n.quiet() }

// quiet reports whether gossip has brought nothing new for as long as news takes to reach every keeper. It
// is false for a keeper that has not synced recently, which cannot know.
func (n *Node) quiet() bool {
	now := n.Now()
	inTouch := n.IsOrigin() || now-time.Duration(n.lastSync.Load()) < n.Ticks(inTouchTicks)
	return inTouch && now-time.Duration(n.lastNews.Load()) > n.Ticks(SettleTicks)
}

// CaughtUp reports whether, at some time since this peer started, it had heard
// from another and held every entry that it knew of. It is for status pages.
// It does not show that the catalogue is whole, so nothing may be deleted on it.
func (n *Node) CaughtUp() bool {
	if n.IsOrigin() && n.quiet() {
		n.noteCaughtUp()
	}
	return n.caughtUp.Load() && !n.Catalogue.LostEntries()
}

// FallBehind says that another origin may have signed entries since this one last heard. It must catch up again, as after a restart.
func (n *Node) FallBehind() {
	n.lastNews.Store(int64(n.Now()))
	n.caughtUp.Store(false)
}

func (n *Node) noteCaughtUp() {
	if n.caughtUp.Load() {
		return
	}
	checkpoints, heads := n.Checkpoints.All(), n.Catalogue.Heads()
	if !archived.Lacks(heads, checkpoints) && !archived.HistoryLost(heads, checkpoints) {
		n.caughtUp.Store(true)
	}
}
