package archive

// A keeper serves the replay to browsers, over a reliable data channel. docs/archive-format.md gives the protocol.
// The browser trusts none of it: it compares several keepers' lists, and checks each chunk against the origin's signed entry.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
)

const (
	// Each browser makes the keeper hold one chunk. Others are told to ask elsewhere.
	maxTabs, maxTabsOfHost = 32, 8
	// tabPatience is how long a browser may take to ask, or to take an answer.
	tabPatience = 30 * time.Second
	// tabFetchLimit bounds the fetch of a chunk that this keeper does not hold.
	tabFetchLimit = 8 * time.Second
	// tabKeepers is how many keepers an answer names, drawn at random, so that browsers spread over all of them.
	tabKeepers = 8
	// pacedBytes is how much is sent at once.
	pacedBytes    = 4 << 10
	maxTabRequest = 64
)

// The first byte of an answer.
const (
	tabAnswered    = 0
	tabUnavailable = 1 // another keeper may have it
	tabBusy        = 2
)

var errNoSuchChunk = errors.New("this keeper lists no such chunk")

// tabReplay is what a keeper remembers for browsers.
type tabReplay struct {
	shown        recent[ownShow]
	availability availability

	tabsMu sync.Mutex
	tabs   []netip.Addr

	list, headings recent[[]byte]
}

// ownShow is the chunks in a keeper's own catalogue, in order, with what that catalogue is complete for.
type ownShow struct {
	chunks []catalogue.Item
	doubts client.Doubts
	state  rpc.SyncState
	heads  catalogue.Heads
}

func newTabReplay() *tabReplay {
	return &tabReplay{availability: availability{answers: map[store.ID]answer{}}}
}

// Pacer waits until so many bytes may be sent, and returns false if they may not yet.
type Pacer func(bytes int) bool

// ServeTab answers one browser until it hangs up. A peer that keeps nothing, or is busy, only names keepers.
func (p *Peer) ServeTab(channel io.ReadWriteCloser, from netip.AddrPort, pace Pacer) {
	k, archive := p.keeper.Load(), p.own.Load()
	if k == nil {
		serveTab(channel, pace, p.KnownKeepers, nil)
		return
	}
	keepers := func() []netip.AddrPort { return openKeepers(k) }
	admitted, leave := p.tabs.admit(from.Addr())
	defer leave()
	if !admitted {
		serveTab(channel, pace, keepers, nil)
		return
	}
	serveTab(channel, pace, keepers, func(ctx context.Context, request string) ([]byte, error) {
		switch request {
		case "list":
			return p.tabs.wholeList(ctx, *archive, k.Node)
		case "headings":
			return p.tabs.headings.get(listingLife, func() ([]byte, error) { return signedHeadings(ctx, k.Node) })
		}
		return p.tabs.chunk(ctx, *archive, k.Node, request)
	})
}

// ServeTab names keepers to a browser whose page was written before there were any.
func (o *Origin) ServeTab(channel io.ReadWriteCloser, pace Pacer) {
	serveTab(channel, pace, o.SomeKeepers, nil)
}

// serveTab answers each request in turn. If fetch is nil, it is busy for all but "keepers", and soon hangs up.
func serveTab(channel io.ReadWriteCloser, pace Pacer, keepers func() []netip.AddrPort, fetch func(context.Context, string) ([]byte, error)) {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	context.AfterFunc(ctx, func() { channel.Close() })
	late := time.AfterFunc(tabPatience/10, hangUp)
	defer late.Stop()

	requests := bufio.NewScanner(channel)
	requests.Buffer(nil, maxTabRequest)
	for requests.Scan() {
		if fetch != nil {
			late.Reset(tabPatience)
		}
		kind, body, err := byte(tabAnswered), []byte(nil), error(nil)
		switch request := requests.Text(); {
		case request == "keepers":
			body = someOf(keepers())
		case fetch == nil:
			kind = tabBusy
		default:
			if body, err = fetch(ctx, request); err != nil {
				kind, body = tabUnavailable, nil
			}
		}
		head := append(binary.BigEndian.AppendUint32(nil, uint32(1+len(body))), kind)
		for part := range slices.Chunk(append(head, body...), pacedBytes) {
			for !pace(len(part)) && ctx.Err() == nil {
			}
			if _, err := channel.Write(part); err != nil || ctx.Err() != nil {
				return
			}
		}
	}
}

func (r *tabReplay) admit(from netip.Addr) (admitted bool, leave func()) {
	r.tabsMu.Lock()
	defer r.tabsMu.Unlock()
	ofHost := 0
	for _, other := range r.tabs {
		if placement.SameNetwork(other, from) {
			ofHost++
		}
	}
	if len(r.tabs) == maxTabs || ofHost == maxTabsOfHost {
		return false, func() {}
	}
	r.tabs = append(r.tabs, from)
	return true, func() {
		r.tabsMu.Lock()
		defer r.tabsMu.Unlock()
		i := slices.Index(r.tabs, from)
		r.tabs = slices.Delete(r.tabs, i, i+1)
	}
}

func openKeepers(k *keeper.Keeper) (addrs []netip.AddrPort) {
	present, _ := k.View(nil)
	for _, other := range present {
		if other.Open {
			addrs = append(addrs, other.Addr)
		}
	}
	return addrs
}

// someOf returns up to tabKeepers of the addresses, with spaces between them.
func someOf(addrs []netip.AddrPort) []byte {
	var some []string
	for _, i := range rand.Perm(len(addrs))[:min(len(addrs), tabKeepers)] {
		some = append(some, addrs[i].String())
	}
	return []byte(strings.Join(some, " "))
}

// show reads only the keeper's own catalogue. The browser compares several keepers itself.
func (r *tabReplay) show(ctx context.Context, node *membership.Node, life time.Duration) (ownShow, error) {
	return r.shown.get(life, func() (s ownShow, err error) {
		s.state, s.heads = node.Freshness.SyncState(nil), node.Catalogue.Heads() // first, so that the chunks include all that these claim
		found, err := client.Select(ctx, node, catalogue.Filter{Telescope: catalogue.Stream}, nil)
		s.chunks, s.doubts = found.Items, found.Doubts
		return s, err
	})
}

// wholeList returns an archived.List in CBOR.
func (r *tabReplay) wholeList(ctx context.Context, archive httpSource, node *membership.Node) ([]byte, error) {
	return r.list.get(listingLife, func() ([]byte, error) {
		s, err := r.show(ctx, node, listingLife)
		if err != nil {
			return nil, err
		}
		checked := r.availability.check(ctx, archive, s.chunks)
		rows := make([]archived.Row, len(s.chunks))
		inDoubt := map[string]bool{}
		for _, it := range s.doubts.Kept {
			inDoubt[it.Name] = true
		}
		for i, it := range s.chunks {
			available, known := checked.Of(it)
			rows[i] = archived.Row{At: it.Place(), Available: available || !known, Break: it.Facts.Start == catalogue.Break, MaybeOffAir: inDoubt[it.Name]}
		}
		list := archived.List{Informed: s.state.Informed, Heads: s.heads, Checkpoints: s.state.Checkpoints}
		list.Stretches, err = archived.Stretches(rows, func(i int) ([]byte, error) { return signedEntry(ctx, node, s.chunks[i]) })
		return codec.Encode(list), errors.Join(err, ctx.Err())
	})
}

// signedHeadings returns, in CBOR, the records with the decisions that stand about the title and each moment.
func signedHeadings(ctx context.Context, node *membership.Node) ([]byte, error) {
	var standing catalogue.Records
	type record struct {
		signed []byte
		files  []catalogue.File
	}
	var all []record
	_, err := node.Search(ctx, catalogue.Filter{Telescope: catalogue.Stream, NoStream: true, Records: true}, func(s catalogue.Signed, items []catalogue.Item) {
		if e := items[0].Entry; e.IsRecord() {
			standing.Note(e)
			all = append(all, record{slices.Clone(s), e.Files})
		}
	})
	entries := [][]byte{}
	for _, r := range all {
		if slices.ContainsFunc(r.files, standing.IsHeading) {
			entries = append(entries, r.signed)
		}
	}
	return codec.Encode(entries), err
}

// signedEntry returns a chunk's own entry. That is the latest for its shelf, unless a later item has the same bytes.
func signedEntry(ctx context.Context, node *membership.Node, chunk catalogue.Item) ([]byte, error) {
	signed, latest := node.Catalogue.Find(chunk.Entry.Shelves[0].ID)
	if latest != nil && latest.Telescope == catalogue.Stream && latest.Files[0].Name == chunk.Name {
		return signed, nil
	}
	signed = nil
	named := catalogue.Filter{Wanted: []string{catalogue.Stream + "/" + chunk.Name}}
	_, err := node.Search(ctx, named, func(s catalogue.Signed, _ []catalogue.Item) { signed = slices.Clone(s) })
	if err == nil && signed == nil {
		err = errNoSuchChunk
	}
	return signed, err
}

// chunk returns the length of a chunk's signed entry, that entry, and the chunk.
func (r *tabReplay) chunk(ctx context.Context, archive httpSource, node *membership.Node, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, tabFetchLimit)
	defer cancel()
	// The browser's list may be from another keeper, and newer than this one's.
	for _, life := range []time.Duration{replayLife, listingLife} {
		s, err := r.show(ctx, node, life)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(s.chunks, func(it catalogue.Item) bool { return it.Name == name }); i >= 0 {
			signed, err := signedEntry(ctx, node, s.chunks[i])
			if err != nil {
				return nil, err
			}
			answer := bytes.NewBuffer(archived.Head(signed))
			err = archive.Fetcher.Copy(ctx, answer, s.chunks[i], nil)
			return answer.Bytes(), err
		}
	}
	return nil, errNoSuchChunk
}
