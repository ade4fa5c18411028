package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/lab/memnet"
)

// holders are stand-ins for keepers on a network in memory, for tests under synctest. Each has every
// shelf, and they have no gossip, so a fetcher knows only those that an entry names.
type holders struct {
	t       *testing.T
	network memnet.Network
	all     []*standIn
	shelves map[store.ID][]byte
	items   []catalogue.Item
	hidden  []catalogue.Item // by later repeats
}

type standIn struct {
	*memnet.Host
	contact  rpc.Contact
	busy     atomic.Bool
	scrubbed func()
	// crowded leaves room in its queue only for small packets.
	crowded atomic.Bool
}

func (s *standIn) WriteTo(p []byte, to net.Addr) (int, error) {
	if s.crowded.Load() && len(p) > 300 {
		return len(p), nil
	}
	return s.Host.WriteTo(p, to)
}

func newHolders(t *testing.T, count int, upload unit.Rate) *holders {
	h := &holders{t: t, shelves: map[store.ID][]byte{}}
	for range count {
		s := &standIn{Host: h.network.Add(0, upload), scrubbed: func() {}}
		endpoint := h.endpoint(s, false)
		s.contact, h.all = rpc.Contact{Key: identity.KeyOf(endpoint.Key), Addr: s.Addr}, append(h.all, s)
		serve, err := endpoint.Listen(h.mux(s), nil)
		if err != nil {
			t.Fatal(err)
		}
		var serving sync.WaitGroup
		serving.Go(func() { serve(t.Context()) })
		t.Cleanup(serving.Wait)
	}
	return h
}

func (h *holders) mux(s *standIn) *rpc.Mux {
	mux := rpc.NewMux()
	manifest := func(_ context.Context, _ rpc.Contact, id store.ID) ([]byte, error) {
		return store.Describe(h.shelves[id]), nil
	}
	piece := func(_ context.Context, _ rpc.Contact, ref rpc.PieceRef) (rpc.PieceStream, error) {
		if s.busy.Load() {
			return rpc.PieceStream{}, rpc.ErrBusy
		}
		rest := h.shelves[ref.Shelf][ref.Index*store.PieceBytes:]
		return rpc.Piece{PieceRef: ref, Data: rest[:min(len(rest), store.PieceBytes)]}.Stream(), nil
	}
	rpc.Manifest.Handle(mux, manifest)
	rpc.Get.Handle(mux, piece)
	rpc.ForwardManifest.Handle(mux, func(ctx context.Context, from rpc.Contact, request rpc.Forwarded) ([]byte, error) {
		return manifest(ctx, from, request.Piece.Shelf)
	})
	rpc.ForwardGet.Handle(mux, func(ctx context.Context, from rpc.Contact, request rpc.Forwarded) (rpc.PieceStream, error) {
		return piece(ctx, from, request.Piece)
	})
	rpc.Held.Handle(mux, func(_ context.Context, _ rpc.Contact, ids []store.ID) (reply rpc.HeldReply, _ error) {
		for _, id := range ids {
			reply.Shelves = append(reply.Shelves, h.shelves[id] != nil)
		}
		copy(reply.Machine[:], s.contact.Key[:])
		return reply, nil
	})
	rpc.Scrub.Handle(mux, func(context.Context, rpc.Contact, store.ID) (rpc.None, error) {
		s.scrubbed()
		return rpc.None{}, nil
	})
	return mux
}

func (h *holders) endpoint(host net.PacketConn, isClient bool) *rpc.Endpoint {
	_, key, _ := ed25519.GenerateKey(nil)
	transport := &quic.Transport{Conn: host}
	e, err := rpc.NewEndpoint(rpc.Config{Socket: rpc.QUIC{Transport: transport}, Key: key, Linger: 8 * time.Second, Introduced: isClient,
		Allowed: func(netip.AddrPort) bool { return true }})
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { e.Close(); transport.Close() })
	return e
}

// add makes an entry of files of one size on one shelf, and names up to five holders in it.
func (h *holders) add(files, size int) {
	data := make([]byte, files*size)
	rand.Read(data)
	shelf := catalogue.Shelf{ID: store.Describe(data).ID(), Size: int64(len(data))}
	for i := range min(len(h.all), placement.FileCopies) {
		c := h.all[(len(h.items)+i)%len(h.all)].contact
		shelf.Holders = append(shelf.Holders, catalogue.Holder{Key: c.Key, Addr: c.Addr})
	}
	entry := &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{shelf}}
	for i := range files {
		entry.Files = append(entry.Files, catalogue.File{Name: fmt.Sprintf("%04d", len(h.items)+i), Size: int64(size), Hash: sha256.Sum256(data[i*size:][:size])})
	}
	h.shelves[shelf.ID], h.items = data, append(h.items, entry.Items()...)
}

type noGossip struct{ *holders }

func (n noGossip) Search(_ context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := filter.Matcher()
	for _, it := range slices.Concat(n.items, n.hidden) {
		if matcher.Matches(it) {
			use(nil, []catalogue.Item{it})
		}
	}
	return catalogue.Coverage{}, err
}

func (noGossip) Locate(_ context.Context, ids []store.ShortID, _ int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	return nil, make([][]*placement.Keeper, len(ids)), nil
}

// fetcher returns a client behind a line, and that line.
func (h *holders) fetcher(download unit.Rate) (*Fetcher, *memnet.Host) {
	host := h.network.Add(download, 0)
	return &Fetcher{Endpoint: h.endpoint(host, true), Index: noGossip{h}}, host
}

// get downloads all the items for at most so long. It returns how many are on the disk, and the failures before the end.
func (h *holders) get(f *Fetcher, limit time.Duration) (fetched int, failures []error) {
	root, err := os.OpenRoot(h.t.TempDir())
	if err != nil {
		h.t.Fatal(err)
	}
	defer root.Close()
	ctx, cancel := context.WithTimeout(h.t.Context(), limit)
	defer cancel()
	download := Download{Fetcher: f, Root: root, Timeout: DownloadTimeout, Done: func(it catalogue.Item, name string, err error) {
		if ctx.Err() != nil {
			return
		}
		if got, _ := root.ReadFile(name); err != nil {
			failures = append(failures, err)
		} else if bytes.Equal(got, h.shelves[it.Entry.Shelves[0].ID][it.Offset:][:it.Size]) {
			fetched++
		}
	}}
	download.Run(ctx, h.items)
	return fetched, failures
}
