package membership

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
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

// Freshness knows how up to date a node's catalogue is, from the origin's checkpoints and from when gossip last worked.
type Freshness struct {
	node *Node
	// Current, which an origin sets before the node runs, reports whether the catalogue has all that has been archived.
	Current func() bool
	// Confirm is Current that may first ask others, for up to patience.
	Confirm func(ctx context.Context, patience time.Duration) bool

	lastSync        atomic.Int64 // when it last synced with another peer, in node time, or never
	firstSync       atomic.Int64 // of those since the last break
	lastNews        atomic.Int64 // when gossip last brought an entry or a checkpoint, in node time
	caughtUp        atomic.Bool
	checkpoint      atomic.Pointer[catalogue.SignedCheckpoint]   // the origin's own
	amended         atomic.Pointer[[]catalogue.SignedCheckpoint] // of its earlier runs
	checkpointBytes atomic.Int64                                 // of their file

	saving       sync.Mutex  // so that no older checkpoints replace the file
	closingSaved atomic.Bool // the file says that the archive is closed
}

func (f *Freshness) loadCheckpoints(data []byte) error {
	var signed []catalogue.SignedCheckpoint
	if err := codec.DecodeFile(data, checkpointsMagic, &signed); err != nil {
		return err
	}
	_, err := f.node.Checkpoints.Add(identity.Key(f.node.Link.Key), signed...)
	f.closingSaved.Store(f.Closed())
	return err
}

// SaveCheckpoints writes the checkpoints if there is room. They are signed and
// gossiped from memory, so a failure only matters after a restart.
func (f *Freshness) SaveCheckpoints() {
	f.saving.Lock()
	defer f.saving.Unlock()
	closed, signed := f.Closed(), f.node.Checkpoints.Newer(nil)
	if len(signed) > 0 && f.node.saveFile(checkpointsFile, codec.EncodeFile(checkpointsMagic, signed), &f.checkpointBytes) {
		f.closingSaved.Store(closed)
	}
}

// saveClosing fails if the archive is closed, and this peer would not know that after a restart.
func (f *Freshness) saveClosing() error {
	if f.closingSaved.Load() || !f.Closed() {
		return nil
	}
	if f.SaveCheckpoints(); !f.closingSaved.Load() {
		return store.ErrDisk
	}
	return nil
}

// PublishCheckpoint signs a checkpoint of the origin's present run, and gossips it.
func (f *Freshness) PublishCheckpoint(c catalogue.Checkpoint) {
	f.checkpoint.Store(new(f.signCheckpoint(c)))
}

// AmendCheckpoints has an origin sign checkpoints of its earlier runs again. They go out with its own.
func (f *Freshness) AmendCheckpoints(points []catalogue.Checkpoint) {
	var signed []catalogue.SignedCheckpoint
	for _, c := range points {
		signed = append(signed, f.signCheckpoint(c))
	}
	f.amended.Store(&signed)
}

func (f *Freshness) signCheckpoint(c catalogue.Checkpoint) catalogue.SignedCheckpoint {
	signed := c.Sign(f.node.Key, codec.Encode)
	f.node.Checkpoints.Add(f.node.Self, signed)
	return signed
}

func (f *Freshness) learnCheckpoints(signed []catalogue.SignedCheckpoint) error {
	if len(signed) == 0 {
		return nil
	}
	doubts := len(archived.Doubting(f.node.Checkpoints.All()))
	added, err := f.node.Checkpoints.Add(f.node.Endpoint.Broadcast, signed...)
	if added && doubts > 0 && len(archived.Doubting(f.node.Checkpoints.All())) < doubts {
		f.SaveCheckpoints() // or after a crash the doubt would be back, with perhaps no origin left to end it
	}
	if added {
		f.lastNews.Store(int64(f.node.Now()))
		f.saveClosing() // if this fails, the node tries again as it stops
	}
	return err
}

// Closed reports whether the operator is known to have closed the archive.
func (f *Freshness) Closed() bool { return archived.LastHeads(f.node.Checkpoints.All()) != nil }

// SyncState tells a client how up to date this peer's catalogue is. Call it before reading the catalogue,
// so that the checkpoints are no newer than the entries.
func (f *Freshness) SyncState(known catalogue.Serials) rpc.SyncState {
	current := f.Current != nil && f.Current()
	sound := !f.node.Catalogue.LostEntries()
	return rpc.SyncState{Checkpoints: f.node.Checkpoints.Newer(known), Informed: f.informed() && sound, Quiet: f.quiet(), Current: current && sound}
}

// informed reports whether this peer has synced with another since it started. An origin may have no
// keepers at all, so it counts as informed once any keeper would have had time to call.
func (f *Freshness) informed() bool { return f.Synced() || f.node.IsOrigin() && f.quiet() }

// quiet reports whether gossip has brought nothing new for as long as news takes to reach every keeper. It
// is false for a keeper that has not synced recently, which cannot know.
func (f *Freshness) quiet() bool {
	return (f.node.IsOrigin() || f.InTouch()) && f.node.Now()-time.Duration(f.lastNews.Load()) > f.node.Ticks(SettleTicks)
}

// InTouch reports whether this peer has synced with another just now, so that an entry which reaches it is a new one.
func (f *Freshness) InTouch() bool {
	return f.node.Now()-time.Duration(f.lastSync.Load()) < f.node.Ticks(inTouchTicks)
}

// CaughtUp reports whether, at some time since this peer started, it had heard
// from another and held every entry that it knew of. It is for status pages.
// It does not show that the catalogue is whole, so nothing may be deleted on it.
func (f *Freshness) CaughtUp() bool {
	if f.node.IsOrigin() && f.quiet() {
		f.noteCaughtUp()
	}
	return f.caughtUp.Load() && !f.node.Catalogue.LostEntries()
}

// FallBehind says that another origin may have signed entries since this one last heard. It must catch up again, as after a restart.
func (f *Freshness) FallBehind() {
	f.lastNews.Store(int64(f.node.Now()))
	f.caughtUp.Store(false)
}

func (f *Freshness) noteCaughtUp() {
	if f.caughtUp.Load() {
		return
	}
	checkpoints, heads := f.node.Checkpoints.All(), f.node.Catalogue.Heads()
	if !archived.Lacks(heads, checkpoints) && !archived.HistoryLost(heads, checkpoints) {
		f.caughtUp.Store(true)
	}
}

// Synced reports whether the catalogue has been synced with another peer's since the start.
func (f *Freshness) Synced() bool { return f.lastSync.Load() != never }

func (f *Freshness) noteSync(at time.Duration) {
	if f.inBreak() {
		f.firstSync.Store(int64(at))
	}
	f.lastSync.Store(int64(at))
}

// answerGossiping says for how long this peer has synced without a break.
func (f *Freshness) answerGossiping(context.Context, rpc.Contact, rpc.None) (time.Duration, error) {
	if f.inBreak() {
		return 0, nil
	}
	return f.node.Now() - time.Duration(f.firstSync.Load()), nil
}

// inBreak reports whether this peer has been alone for longer than a few calls to dead keepers explain.
func (f *Freshness) inBreak() bool {
	return f.alone() && f.node.Now()-time.Duration(f.lastSync.Load()) > 6*rpc.HandshakeTimeout
}

// alone reports whether no peer has answered lately.
func (f *Freshness) alone() bool {
	return int64(f.node.Now()-f.node.Ticks(absentTicks)) > f.lastSync.Load()
}

// closes reports whether one of an origin's checkpoints says that the archive is closed.
func closes(origin identity.Key, signed []catalogue.SignedCheckpoint) bool {
	var points catalogue.Checkpoints
	points.Add(origin, signed...) // one that does not verify is passed over
	return archived.LastHeads(points.All()) != nil
}
