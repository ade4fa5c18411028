package archive

// A keeper serves the replay to browsers, over a reliable data channel. docs/archive-format.md gives the protocol.
// The browser trusts none of it: it checks each chunk against the origin's signed entry.

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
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
	chunks       listing
	availability availability

	tabsMu sync.Mutex
	tabs   []netip.Addr

	listMu sync.Mutex
	list   []byte
	listed time.Time
}

// tabList is the show as a browser gets it. The lists run in step, and hold the differences from the chunk before, which pack well.
type tabList struct {
	Seqs        []uint64 `json:"seqs"`
	TimesMS     []int64  `json:"times_ms"`
	Keyframes   []bool   `json:"keyframes"`
	Unavailable int      `json:"unavailable"`
	catalogue.CoverageReport
}

func newTabReplay() *tabReplay {
	r := new(tabReplay)
	r.chunks.filter.Telescope, r.availability.answers = catalogue.Stream, map[store.ID]answer{}
	return r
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
		if request == "list" {
			return p.tabs.wholeList(ctx, *archive)
		}
		return p.tabs.chunk(ctx, *archive, k.Catalogue, request)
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

// wholeList returns a gzipped tabList of the chunks that can be fetched.
func (r *tabReplay) wholeList(ctx context.Context, archive httpSource) ([]byte, error) {
	r.listMu.Lock()
	defer r.listMu.Unlock()
	if time.Since(r.listed) < listingLife {
		return r.list, nil
	}
	all, report, err := r.chunks.get(ctx, archive, listingLife)
	if err != nil {
		return nil, err
	}
	show, _ := catalogue.Show(slices.Clone(all))
	playable := r.availability.withoutUnavailable(ctx, archive, show)
	list := tabList{Unavailable: len(show) - len(playable), CoverageReport: report}
	var seq uint64
	var timeMS int64
	for _, it := range playable {
		began := time.Duration(it.Time).Milliseconds()
		list.Seqs, list.TimesMS = append(list.Seqs, it.Seq-seq), append(list.TimesMS, began-timeMS)
		list.Keyframes, seq, timeMS = append(list.Keyframes, it.Start != catalogue.NoKeyframe), it.Seq, began
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(w).Encode(list), w.Close(), ctx.Err()); err != nil {
		return nil, err
	}
	r.list, r.listed = packed.Bytes(), time.Now()
	return r.list, nil
}

// chunk returns the length of a chunk's signed entry, that entry, and the chunk.
func (r *tabReplay) chunk(ctx context.Context, archive httpSource, entries *catalogue.Catalogue, number string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, tabFetchLimit)
	defer cancel()
	seq, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return nil, err
	}
	// The browser's list may be from another keeper, and newer than this one's.
	for _, life := range []time.Duration{replayLife, listingLife} {
		all, _, err := r.chunks.get(ctx, archive, life)
		if err != nil {
			return nil, err
		}
		i, found := slices.BinarySearchFunc(all, seq, func(it catalogue.Item, seq uint64) int { return cmp.Compare(it.Seq, seq) })
		if !found {
			continue
		}
		if i+1 < len(all) && all[i+1].Seq == seq { // two origins with one key both used the number
			all, _ = catalogue.Show(slices.Clone(all))
			i = slices.IndexFunc(all, func(it catalogue.Item) bool { return it.Seq == seq })
		}
		if i < 0 {
			break
		}
		signed, _ := entries.Find(all[i].Entry.Shelves[0].ID)
		if signed == nil {
			break
		}
		answer := bytes.NewBuffer(archived.Head(signed))
		err = archive.Fetcher.Copy(ctx, answer, all[i], nil)
		return answer.Bytes(), err
	}
	return nil, errNoSuchChunk
}
