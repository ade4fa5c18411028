package archive

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"

	"umbra/internal/archive/browse"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/disk"
	"umbra/internal/archive/gossip"
	"umbra/internal/archive/place"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/shelf"
	"umbra/internal/chunk"
	"umbra/internal/health"
	"umbra/internal/wait"
)

// fewWaiting chunks in the spool are no cause for a warning.
const fewWaiting = 5

// Event says that an item has become archived.
type Event struct {
	Event   string     `json:"event"` // always "archived"
	Item    string     `json:"item"`
	SHA256  string     `json:"sha256"`
	Size    int64      `json:"size"`
	Seq     *uint64    `json:"seq,omitempty"`
	Holders []Holder   `json:"holders"` // of any of its shelves
	Shelves []shelf.ID `json:"shelves"`
	// ShelfHolders has each shelf's own holders, if there are several shelves.
	ShelfHolders [][]Holder `json:"shelf_holders,omitempty"`
}

// Holder is a keeper in JSON.
type Holder struct {
	Peer string `json:"peer"`
	Host string `json:"host"`
}

// Holders names keepers, each once.
func Holders(keepers []*place.Keeper) []Holder {
	holders := []Holder{}
	for _, k := range keepers {
		if h := (Holder{k.Key.String(), k.Host()}); !slices.Contains(holders, h) {
			holders = append(holders, h)
		}
	}
	return holders
}

// Origin is the origin's part.
type Origin struct {
	cfg       Config
	handler   http.Handler
	feed      *registrar.Feed
	registrar atomic.Pointer[registrar.Registrar]
	own       atomic.Pointer[browse.Archive]
}

// NewOrigin does no I/O.
func NewOrigin(cfg Config) *Origin {
	rpc.Prepare(cfg.Transport, cfg.Key)
	if cfg.Disk == nil {
		cfg.Disk = disk.Dir(filepath.Join(cfg.Dir, Folder)) // the registrar makes the folder, once the disk lets it
	}
	o := &Origin{cfg: cfg, feed: registrar.NewFeed()}
	o.handler = browse.Handler(func(context.Context) (browse.Archive, error) {
		if own := o.own.Load(); own != nil {
			return *own, nil
		}
		return browse.Archive{}, errStarting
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

// Run works until ctx ends.
func (o *Origin) Run(ctx context.Context) error {
	defer o.feed.Close()
	r := open(ctx, o.cfg, func(node gossip.Config) (*registrar.Registrar, error) {
		return registrar.Open(ctx, node, o.feed, o.announce)
	})
	if r == nil {
		return nil
	}
	return r.Run(ctx, func(ctx context.Context) { o.serveDesk(ctx, r) }, func(ctx context.Context) {
		o.own.Store(new(browsing(r.Node, nil)))
		for o.registrar.Store(r); wait.For(ctx, r.Tick/3); {
			o.warn(r.Status())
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

func (o *Origin) warn(s registrar.Status) {
	const recruit = "Start keepers on at least three other hosts, each with room and an open UDP port."
	where := "on this disk"
	if s.WriteError != nil {
		where = "in memory"
	}
	o.cfg.Health.RaiseIf(s.WriteError != nil, health.Warning{
		Code: "archive-unwritten", Severity: health.Degraded,
		Text: fmt.Sprintf("The origin cannot write its own copy of the catalogue and the stream (%v). Keepers still archive both. "+
			"What they have not yet taken is in memory, and a restart may lose it.", s.WriteError),
		Advice: "Free some space on the data folder's disk, or check that it works and is writable. No restart is needed.",
	})
	o.cfg.Health.RaiseIf(s.ReadError != nil, health.Warning{
		Code: "archive-unreadable", Severity: health.Degraded,
		Text:   fmt.Sprintf("A second of the stream waits on this disk, and cannot be read (%v).", s.ReadError),
		Advice: "Check the data folder's disk. The file is left as it is, and tried again.",
	})
	o.cfg.Health.RaiseIf(s.ChunksWaiting > fewWaiting, health.Warning{
		Code: "archive-waiting", Severity: health.Degraded, Advice: recruit,
		Text: fmt.Sprintf("%d seconds of the stream are not archived. They wait %s for keepers.", s.ChunksWaiting, where),
	})
	o.cfg.Health.RaiseIf(s.AtRisk > 0, health.Warning{
		Code: "archive-at-risk", Severity: health.Degraded, Advice: recruit,
		Text: fmt.Sprintf("Part of the archive is on fewer than three hosts that are up (shelves: %d).", s.AtRisk),
	})
	o.cfg.Health.RaiseIf(s.ChunksLost > 0, health.Warning{
		Code: "archive-lost", Severity: health.Critical, Advice: "Check the origin's disk, and start more keepers.",
		Text: fmt.Sprintf("%d seconds of the stream reached no keepers, and the origin could not keep them.", s.ChunksLost),
	})
}

// Status is cheap enough to call every second.
func (o *Origin) Status() Status {
	s := Status{Role: "origin", Origin: new(registrar.Status)}
	if r := o.registrar.Load(); r != nil {
		*s.Origin = r.Status()
		s.fill(r.Node)
	}
	return s
}
