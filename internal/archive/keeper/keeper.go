// Package keeper is a peer that has pledged disk. It stores what the origin and
// its stations give it, serves anybody, and with the other keepers makes sure
// that every shelf stays on enough hosts, whether or not the origin lives.
package keeper

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/disk"

	"umbra/internal/archive/client"
	"umbra/internal/archive/keeper/deletion"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/stream/chunk"
)

const (
	// Shelves leave a part of the quota, up to maxHeadroom, for the catalogue to grow into.
	headroomShare = 32
	maxHeadroom   = 256 << 20
	// connectionsPerSec bounds the CPU that strangers can take from a viewer.
	connectionsPerSec = 100
	// backoffTicks is how long a keeper that failed a transfer is passed over.
	backoffTicks = 7
	// smallFiles are the folder, its seven subfolders, and its three small files with a temporary one.
	smallFiles = 12
)

// Config adds a pledge to what every gossiping peer needs.
type Config struct {
	membership.Config
	// Strangers and WroteTo are those of archive.Config.
	Strangers func() []netip.Addr
	WroteTo   func(netip.Addr) bool
	Pledge    *Pledge
	// Drive, if set, tells when FS hangs.
	Drive *disk.Watch
	// Spare gives the Mbps that the stream leaves over, or 0 if that is unknown.
	Spare func() float64
	// AlwaysOn says that the computer has been staying on at night.
	AlwaysOn bool
	// BlockBytes, if set, is the unit in which the drive gives room to files.
	BlockBytes int64
	// FilesBeside are the small files outside FS that count towards the pledge.
	FilesBeside int
}

// Pledge carries the owner's settings and the live stream's chunks to the keeper. It exists before the
// disk has been read, so that neither has to wait for that.
type Pledge struct {
	Quota    atomic.Int64 // bytes
	Retiring atomic.Bool
	Conduct
	Env    task.Env // the keeper's
	chunks recent
	limits atomic.Pointer[Limits]
}

// Chunk offers a chunk that the tree brought. It never blocks.
func (p *Pledge) Chunk(c *chunk.Chunk) { p.chunks.add(p.Env.Now(), c) }

// Keeper is safe for concurrent use.
type Keeper struct {
	*membership.Node
	fetcher    *client.Fetcher
	pledge     *Pledge
	drive      *disk.Watch
	spare      func() float64
	store      *store.Store
	halves     *store.HalfIndex
	guard      *deletion.Guard
	uploader   *upload.Uploader
	demand     *demand
	need       streamNeed
	waiting    waitingChunks
	warrants   warrants
	self       self
	uploaders  sync.Map     // the rpc.Contact that sent each shelf with no entry
	retired    atomic.Bool  // it holds nothing, has passed its catalogue on, and has told the others so
	unlisted   atomic.Int64 // shelves that must go, and have no entry here
	stuck      atomic.Bool  // the last hand-over failed
	shrinking  atomic.Bool  // its pledge was lowered, and it still has too much
	roomWanted chan roomRequest
	cutting    atomic.Bool // a half is being made, in memory

	blockBytes  int64 // or 0
	slackBytes  int64 // what the shelves took at the start beyond their bytes
	smallFiles  int
	listedBytes atomic.Int64 // of the shelves and halves that had an entry at the last survey

	diskFailed                atomic.Int64 // node time of the last failure to write, plus one
	diskWasFull               atomic.Bool  // that failure was for lack of space
	served, repaired, damaged atomic.Int64

	mu    sync.Mutex
	queue placement.RepairQueue
}

// Open reads what is on disk.
func Open(ctx context.Context, cfg Config) (*Keeper, error) {
	k := &Keeper{pledge: cfg.Pledge, drive: cfg.Drive, spare: cfg.Spare, demand: newDemand(), roomWanted: make(chan roomRequest, maxRoomRequests)}
	var err error
	if k.store, err = store.Open(cfg.FS, k.shelfLimit); err != nil {
		return nil, err
	}
	k.store.Env = task.Of(ctx)
	k.slackBytes = k.store.CountBlocks(max(cfg.BlockBytes, 1))
	k.blockBytes, k.smallFiles = cfg.BlockBytes, smallFiles+cfg.FilesBeside
	k.halves = store.OpenHalfIndex(k.store)
	if k.Node, err = membership.Open(ctx, cfg.Config, k.roomForLists); err != nil {
		return nil, err
	}
	k.CountShelves = func() int { sound, _ := k.store.Count(); return sound }
	k.guard, err = deletion.Open(deletion.Config{
		Self: k.Self, FS: cfg.FS, Store: k.store, Halves: k.halves, Listed: k.listed, Retiring: k.pledge.Retiring.Load, Now: k.Now,
		Named: func(id store.ID) bool { return k.Catalogue.Acknowledgers(id.Short()).Include(k.Self) }, Released: k.released,
		Holds: k.confirms, AckTerm: rpc.AckTicks * k.Tick,
	})
	if err != nil {
		return nil, err
	}
	if err = k.waiting.load(cfg.FS); err != nil {
		return nil, err
	}
	k.warrants.load(cfg.FS)
	k.recallRetired()
	k.Added = k.added
	k.noteOriginMachine()
	k.uploader = upload.NewUploader(k.Endpoint, nil, backoffTicks*cfg.Tick)
	k.fetcher = &client.Fetcher{Endpoint: k.Endpoint, Index: k.Node, Local: k.store, Background: true}
	k.self.restore(k.Node, cfg.AlwaysOn)
	k.self.proof.restore(k.Node, cfg)
	k.WantsKnock = k.wantsKnock
	serve(k)
	k.failWhileHung()
	return k, nil
}

func (k *Keeper) shelfLimit() int64 {
	return k.pledge.Quota.Load() - k.listBytes() - k.headroom()
}

func (k *Keeper) headroom() int64 { return min(k.pledge.Quota.Load()/headroomShare, maxHeadroom) }

// room is what is left of the whole quota.
func (k *Keeper) room() int64 {
	used, _ := k.store.Usage()
	return k.pledge.Quota.Load() - used - k.listBytes()
}

// roomForLists allows for the block that a new file takes. A pledge that was filled by counting bytes, as earlier
// releases did or on another drive, can be overdrawn, and there may be nobody to take the excess. The lists then keep
// the room that they had, so that the keeper still learns of revocations and withdrawals.
func (k *Keeper) roomForLists() int64 {
	room := k.room()
	if room < 0 {
		return room + k.slackBytes + int64(k.smallFiles)*k.blockBytes
	}
	return room - k.blockBytes
}

// listBytes is what the keeper stores beside its shelves. Each of those files may leave most of a block unused.
func (k *Keeper) listBytes() int64 {
	files := k.smallFiles + k.Catalogue.Totals().Logs + int(k.waiting.files.Load()+k.warrants.files.Load())
	return k.DiskBytes() + k.waiting.bytes.Load() + k.warrants.files.Load()*maxWarrantBytes + int64(files)*k.blockBytes
}

// Run runs the keeper and the caller's tasks until ctx ends.
func (k *Keeper) Run(ctx context.Context, tasks ...func(context.Context)) error {
	defer k.store.Sweep(0)
	repairs := &repairer{Keeper: k}
	tasks = append(tasks, k.announce, k.testReachability, repairs.maintain, repairs.answerRoomRequests, k.scrub, k.audit, k.meetDemand, k.recordWaitingChunks, k.recordWarrants)
	return k.Node.Run(ctx, rpc.NewConnectionRate(connectionsPerSec, 2*connectionsPerSec), tasks...)
}

// Store is for reading what the keeper holds.
func (k *Keeper) Store() *store.Store { return k.store }

// unwritable reports whether a write failed within the last backoffTicks. After that, the next upload
// tries the disk again.
func (k *Keeper) unwritable() bool {
	failed := k.diskFailed.Load()
	return failed != 0 && k.Now()-time.Duration(failed) < k.Ticks(backoffTicks)
}

// Status is a keeper's figures.
type Status struct {
	// PublicKey is what an operator who trusts this keeper names it by.
	PublicKey string `json:"public_key,omitempty"`

	QuotaBytes    int64 `json:"quota_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	Shelves       int   `json:"shelves"`
	ServedBytes   int64 `json:"served_bytes"`   // since it started
	RepairedBytes int64 `json:"repaired_bytes"` // copies that it arranged
	Damaged       int64 `json:"damaged"`        // shelves found damaged since it started
	Unmended      int   `json:"unmended"`       // those of them that are still damaged
	Reachable     bool  `json:"reachable"`
	Unreachable   bool  `json:"unreachable"` // tested, and found so
	Filtered      bool  `json:"filtered"`    // that is because its router may let in only addresses that it has written to
	DiskFull      bool  `json:"disk_full"`
	DiskFailing   bool  `json:"disk_failing"` // a write failed for another reason
	Outgrown      bool  `json:"outgrown"`     // the pledge has no room for the news of the catalogue
	Outdated      bool  `json:"outdated"`     // other peers run a later umbra
	Retiring      bool  `json:"retiring"`
	Retired       bool  `json:"retired"`
	Stuck         bool  `json:"stuck"`      // it wants to hand over, and finds too few takers
	Unlisted      int64 `json:"unlisted"`   // shelves that it is to hand over, and has no entry for
	Unreadable    int   `json:"unreadable"` // shelves and logs whose last reading failed
	Paused        bool  `json:"paused"`     // the month's traffic is used up, so it serves and hands over nothing
	Unmeasured    bool  `json:"unmeasured"` // its folder has not been read, so what it holds is unknown

	// Replay is filled in by whoever serves browsers.
	Replay *replays.Status `json:"replay,omitempty"`
}

// Status is cheap enough to call every second.
func (k *Keeper) Status() Status {
	used, _ := k.store.Usage()
	sound, unmended := k.store.Count()
	open, tested := k.self.reach()
	filtered := open && k.filtered()
	unwritable, full := k.unwritable(), k.diskWasFull.Load()
	return Status{
		QuotaBytes: k.pledge.Quota.Load(), UsedBytes: used + k.listBytes(), Shelves: sound,
		ServedBytes: k.served.Load(), RepairedBytes: k.repaired.Load(), Damaged: k.damage(), Unmended: unmended,
		Reachable: open && !filtered, Unreachable: tested && !open || filtered, Filtered: filtered,
		DiskFull: unwritable && full, DiskFailing: unwritable && !full, Retiring: k.pledge.Retiring.Load(),
		Outdated: k.MustUpgrade(), Outgrown: k.Gossip.Outgrown() && !k.released(), Retired: k.retired.Load(), Stuck: k.stuck.Load(), Unlisted: k.unlisted.Load(), Unreadable: len(k.store.Unreadable()) + k.Catalogue.Unreadable(),
	}
}

// noteDisk remembers a failure to write, and returns err.
func (k *Keeper) noteDisk(err error) error {
	if errors.Is(err, store.ErrDisk) {
		if !k.unwritable() {
			k.Log.Warn("the archive cannot be written", "err", err)
		}
		k.diskWasFull.Store(disk.Full(err))
		k.diskFailed.Store(int64(k.Now()) + 1)
	}
	return err
}

// accepting returns an error if the keeper takes no new shelves now.
func (k *Keeper) accepting() error {
	if !k.canStore() || k.filtered() {
		return store.ErrFull
	}
	return nil
}

func (k *Keeper) canStore() bool {
	return !k.pledge.Retiring.Load() && !k.unwritable() && !k.hung() && !k.pledge.Limits().NoNewCopies
}
