package archive

// This file gets a keeper the seconds that pages ask for: from its shelves, its folder of seconds, or other keepers.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/drive"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// tabFetchLimit bounds the fetch of a chunk that this keeper does not hold.
	tabFetchLimit = 8 * time.Second
	// usualSmall is the small picture's rate until a keeper has sent some of it.
	usualSmall = 300 * unit.Kbps
	// The folder of seconds leaves a spareShare'th of the pledge free, so that a new shelf never waits for it.
	spareShare = 4
	// It leaves leftOnDrive on the drive, which may have less room than was pledged. A server's store of the past leaves more, and so gives way first.
	leftOnDrive = 250e6
)

// screening is what a running keeper has for the replay.
type screening struct {
	peer   *Peer
	keeper *keeper.Keeper
	source httpSource
	seats  *replays.Seats
	folder *replays.Folder

	shown          ownShows
	availability   availability
	list, headings recent[[]byte]
	blockLists     sync.Map // a *recent[[]byte] for each block's number
	fetching       singleflight.Group
	smallSource    atomic.Pointer[rpc.Contact]  // the last keeper that had some of the small picture
	smallRate      atomic.Int64                 // a moving mean, or zero
	served         atomic.Int64                 // bytes
	held           atomic.Pointer[replays.Held] // nil except at a server
}

func (p *Peer) newScreening(k *keeper.Keeper, source httpSource) *screening {
	r := &screening{peer: p, keeper: k, source: source, seats: p.seats, folder: source.Seconds, availability: availability{answers: map[store.ID]answer{}}}
	rpc.GetSmall.Handle(k.Mux, func(ctx context.Context, _ rpc.Contact, refs []rpc.ChunkRef) ([][]byte, error) {
		s, err := r.show(ctx, listingLife)
		if err != nil {
			return nil, err
		}
		return answerSmall(s, refs, func(name string) []byte { return r.folder.Read(name + archived.SmallSuffix) }), nil
	})
	rpc.AskAsPage.Handle(k.Mux, func(ctx context.Context, _ rpc.Contact, request string) ([]byte, error) { return r.about(ctx, request) })
	return r
}

func (r *screening) status() *replays.Status {
	return &replays.Status{Load: r.seats.Load(time.Now()), Bytes: r.folder.Bytes(), Held: r.held.Load()}
}

// ReplayLoad is nil unless a keeper runs. It is cheaper than Status.
func (p *Peer) ReplayLoad() *replays.Load {
	if p.screens.Load() == nil {
		return nil
	}
	return new(p.seats.Load(time.Now()))
}

func (r *screening) show(ctx context.Context, life time.Duration) (*ownShow, error) {
	return r.shown.get(ctx, r.keeper.Node, life)
}

// about answers a request that is not for a second.
func (r *screening) about(ctx context.Context, request string) ([]byte, error) {
	if digits, isBlock := strings.CutPrefix(request, "list "); isBlock {
		number, err := strconv.ParseInt(digits, 10, 64)
		if err != nil {
			return nil, err
		}
		return r.blockList(ctx, number)
	}
	switch request {
	case "list":
		return r.wholeList(ctx)
	case "headings":
		return r.headings.get(listingLife, func() ([]byte, error) { return signedHeadings(ctx, r.keeper.Node) })
	}
	return nil, errNoSuchChunk
}

// find returns a chunk of the show, and tells the seats what the show takes.
func (r *screening) find(ctx context.Context, name string, picture chunk.Picture) (*catalogue.Item, error) {
	s, item, err := r.shown.find(ctx, r.keeper.Node, name)
	if err == nil && picture == chunk.Small && !s.small[name] {
		return nil, errNoSmall
	}
	if err == nil {
		r.seats.SetRates(replays.Rates{chunk.Full: s.rate, chunk.Small: cmp.Or(unit.Rate(r.smallRate.Load()), usualSmall)})
	}
	return item, err
}

// room is how many bytes the folder of seconds may have.
func (r *screening) room() int64 {
	s := r.keeper.Status()
	if s.Retiring || s.DiskFull {
		return 0
	}
	room := s.QuotaBytes - s.QuotaBytes/spareShare - s.UsedBytes
	driveBytes := r.peer.cfg.DriveBytes
	if driveBytes == nil {
		driveBytes = drive.Bytes
	}
	if _, free, err := driveBytes(r.peer.cfg.Dir); err == nil {
		room = min(room, r.folder.Bytes()+free-leftOnDrive)
	}
	return room
}

func (r *screening) shelved(it catalogue.Item) bool {
	return !slices.ContainsFunc(it.Entry.Shelves, func(s catalogue.Shelf) bool { return r.keeper.Store().Size(s.ID) == 0 })
}

// holds reports whether a full chunk is on this keeper's disk.
func (r *screening) holds(it catalogue.Item) bool { return r.shelved(it) || r.folder.Has(it.Name) }

// second returns the two parts of what archived.Open reads. The data may lie in the buffer.
func (r *screening) second(ctx context.Context, buffer *[]byte, it catalogue.Item, picture chunk.Picture) (head, data []byte, err error) {
	signed, err := signedEntry(ctx, r.keeper.Node, it)
	if err != nil {
		return nil, nil, err
	}
	if picture == chunk.Full {
		data, err = r.read(ctx, buffer, it.Name, func(ctx context.Context) ([]byte, error) { return r.fetchFull(ctx, it) })
	} else if data, err = r.read(ctx, buffer, it.Name+archived.SmallSuffix, func(ctx context.Context) ([]byte, error) { return r.fetchSmall(ctx, it) }); err == nil {
		const weight = 64
		mean := cmp.Or(r.smallRate.Load(), int64(usualSmall))
		r.smallRate.Store(mean + (8*int64(len(data))-mean)/weight)
	}
	return archived.Head(signed), data, err
}

// read returns what the folder has under a name, or else fetches it, once for all who ask meanwhile.
func (r *screening) read(ctx context.Context, buffer *[]byte, name string, fetch func(context.Context) ([]byte, error)) ([]byte, error) {
	if data := r.folder.ReadWith(buffer, name); data != nil {
		return data, nil
	}
	data, err, _ := r.fetching.Do(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tabFetchLimit)
		defer cancel()
		return fetch(ctx)
	})
	return data.([]byte), err
}

// fetchFull keeps what it has had from another keeper, so that a second crosses that one's line only once.
func (r *screening) fetchFull(ctx context.Context, it catalogue.Item) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, it.Size+bytes.MinRead))
	if err := r.source.Fetcher.Copy(ctx, data, it, nil); err != nil {
		return nil, err
	}
	if !r.shelved(it) {
		r.folder.Write(it.Name, data.Bytes(), r.room())
	}
	return data.Bytes(), nil
}
