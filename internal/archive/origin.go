package archive

import (
	"context"
	"encoding/hex"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/drive"
	"umbra/internal/base/machine"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Event says that an item has become archived.
type Event struct {
	Event   string     `json:"event"` // always "archived"
	Item    string     `json:"item"`
	SHA256  string     `json:"sha256"`
	Size    int64      `json:"size"`
	Seq     *uint64    `json:"seq,omitempty"`
	Holders []Holder   `json:"holders"` // of any of its shelves
	Shelves []store.ID `json:"shelves"`
	// ShelfHolders has each shelf's own holders, if there are several shelves.
	ShelfHolders [][]Holder `json:"shelf_holders,omitempty"`
}

// Holder is a keeper in JSON.
type Holder struct {
	Peer string `json:"peer"`
	Host string `json:"host"`
}

// Holders names keepers, each once.
func Holders(keepers []*placement.Keeper) []Holder {
	holders := []Holder{}
	for _, k := range keepers {
		if h := (Holder{k.Key.String(), k.Host()}); !slices.Contains(holders, h) {
			holders = append(holders, h)
		}
	}
	return holders
}

// Origin is the archive as the origin's process uses it.
type Origin struct {
	// TurnedAway, if set before Run, is told of each keeper or station that calls while the origin stands by.
	TurnedAway func(caller netip.AddrPort)

	cfg       Config
	folder    *drive.Folder
	handler   http.Handler
	feed      *registrar.Feed
	registrar atomic.Pointer[registrar.Registrar]
	own       atomic.Pointer[httpSource]
	records   recordQueue
	small     madeSmall
	curating  sync.Mutex
	losses    atomic.Pointer[Losses] // those that the registrar does not count
	repeats   atomic.Int64           // see countRepeats
	sealedFor atomic.Int64           // the revocations that the folder's seal allows for

	dutyMu  sync.Mutex
	standby bool
	opened  *registrar.Registrar // before it runs
}

// NewOrigin lists one folder. It does no other I/O.
func NewOrigin(cfg Config) *Origin {
	rpc.Prepare(cfg.Transport, cfg.Key)
	folder := drive.Follow(string(folderIn(cfg.Dir)))
	folder.Vet = func() error {
		if BelongsElsewhere(cfg.Dir, cfg.Link.Key, true) {
			return ErrOtherBroadcast
		}
		return cfg.checkDir()
	}
	if cfg.Disk == nil {
		cfg.Disk = drive.Guard(folderIn(cfg.Dir), folder.Check) // the registrar makes the folder, once the disk lets it
	}
	o := &Origin{cfg: cfg, folder: folder, feed: registrar.NewFeed(), standby: cfg.Standby}
	o.records.waiting = make(chan []catalogue.File, maxWaitingRecords)
	o.feed.BootNote, o.feed.Broadcast = bootNoteOf(cfg), identity.KeyOf(cfg.Key)
	o.feed.AwakeNote, o.feed.Uptime, o.feed.BriefBreak = awakeNoteOf(cfg), machine.Uptime, cfg.BriefBreak
	if cfg.Uptime != nil {
		o.feed.Uptime = cfg.Uptime
	}
	o.feed.Folder, _ = filepath.Abs(cfg.Dir) // this fails only if the folder cannot be opened either
	o.feed.NoteStations(folderIn(cfg.Dir))
	o.handler = browseHandler(func(context.Context) (httpSource, error) {
		if own := o.own.Load(); own != nil {
			return *own, nil
		}
		return httpSource{}, errStarting
	})
	return o
}

// Handler serves /archive/.
func (o *Origin) Handler() http.Handler { return o.handler }

// Save puts a chunk on the disk before viewers can play it. It waits a tenth of a second at most.
func (o *Origin) Save(c *chunk.Chunk) { o.feed.Save(c) }

// Chunk takes each chunk that the origin signs. It never blocks.
func (o *Origin) Chunk(c *chunk.Chunk) { o.feed.Chunk(c) }

// Unshown takes a chunk that no keeper gets from the tree. It never blocks.
func (o *Origin) Unshown(c *chunk.Chunk) { o.feed.Unshown(c) }

// Follow takes each chunk of the other origin, while this one stands by. It never blocks.
func (o *Origin) Follow(c *chunk.Chunk) { o.feed.Follow(c) }

// SetAside keeps video that may be part of the show, and is neither shown nor archived. Close waits until the operator has dealt with it. It never blocks.
func (o *Origin) SetAside(data []byte) { o.feed.SetAside(data, true) }

// SetAsideUnowed is SetAside for video that the show does not want, such as the second that an end falls into. Close does not wait for it.
func (o *Origin) SetAsideUnowed(data []byte) { o.feed.SetAside(data, false) }

// Flush writes what has been set aside since Run returned. It fails if any video is still only in memory.
func (o *Origin) Flush() error { return o.feed.Close() }

// Played takes the verified header of the newest slice of an earlier run that a viewer has. It never blocks.
func (o *Origin) Played(h chunk.SliceHeader) { o.feed.Played(h) }

// Uploading is that of registrar.Feed. It never blocks.
func (o *Origin) Uploading() bool { return o.feed.Uploading() }

// KeepsUp is that of registrar.Feed. It never blocks.
func (o *Origin) KeepsUp() bool { return o.feed.KeepsUp() }

// SetActing says whether the origin acts, or stands by for another. It never blocks.
func (o *Origin) SetActing(acting bool) {
	o.dutyMu.Lock()
	defer o.dutyMu.Unlock()
	if o.standby = !acting; o.opened != nil {
		o.opened.SetActing(acting)
	}
}

// Run works until ctx ends.
func (o *Origin) Run(ctx context.Context) error {
	defer o.feed.Close()
	r := open(ctx, o.cfg, func(node membership.Config) (*registrar.Registrar, error) {
		if err := ifRestored(o.cfg.Dir, func() error { return o.feed.MarkRestored(ctx, node.FS) }); err != nil {
			return nil, err
		}
		return registrar.Open(ctx, node, o.feed, o.announce)
	})
	if r == nil {
		return nil
	}
	r.Trusted, r.Decisions = o.cfg.Trusted, o.cfg.Decisions
	o.serveSmall(r.Node)
	r.RoomShort, r.Losses, r.Mux.TurnedAway = o.cfg.RoomShort, o.uncounted, o.TurnedAway
	o.dutyMu.Lock()
	o.opened = r
	r.SetActing(!o.standby)
	o.dutyMu.Unlock()
	revocations := r.Catalogue.Revocations()
	return r.Run(ctx, func(ctx context.Context) { o.keepSealed(ctx, r, revocations) }, func(ctx context.Context) { o.serveAdmin(ctx, r) }, func(ctx context.Context) { o.signRecords(ctx, r) }, func(ctx context.Context) { collectEditions(ctx, r) }, func(ctx context.Context) { o.countRepeats(ctx, r) }, func(ctx context.Context) {
		o.own.Store(new(ownSource(r.Node, nil)))
		for o.registrar.Store(r); wait.For(ctx, r.Tick/3); {
			o.warn(o.Status())
		}
	})
}

func (o *Origin) announce(a registrar.Archived) {
	event := Event{Event: "archived", Holders: Holders(slices.Concat(a.Holders...))}
	for i, s := range a.Entry.Shelves {
		event.Shelves = append(event.Shelves, s.ID)
		if len(a.Entry.Shelves) > 1 {
			event.ShelfHolders = append(event.ShelfHolders, Holders(a.Holders[i]))
		}
	}
	for _, it := range a.Entry.Items() {
		event.Item, event.SHA256, event.Size = it.Path(), hex.EncodeToString(it.Hash[:]), it.Size
		if a.Entry.Telescope == catalogue.Stream {
			event.Seq = &it.Seq
		}
		o.cfg.Archived(event)
	}
}
