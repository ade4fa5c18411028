package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/lab/memnet"
)

// librarians are peers with real catalogues and no gossip, on a network in memory, for tests under synctest.
type librarians struct {
	t       *testing.T
	network memnet.Network
	key     ed25519.PrivateKey
	link    invite.Link
	origin  *memnet.Host // which answers only once it is opened
	signed  []catalogue.Signed
}

// archiveFiles fill several pages of a search, and of a view.
const archiveFiles = 350

func newLibrarians(t *testing.T) *librarians {
	public, key, _ := ed25519.GenerateKey(nil)
	l := &librarians{t: t, key: key}
	l.origin = l.network.Add(0, 0)
	l.link = invite.Link{Key: public, Origins: []invite.Address{invite.AddressOf(l.origin.Addr)}}
	for i := range archiveFiles {
		l.sign(&catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: fmt.Sprint(strings.Repeat("folder/", 120), 1000+i)}}})
	}
	return l
}

func (l *librarians) sign(e *catalogue.Entry) []catalogue.Signed {
	l.signed = append(l.signed, catalogue.Sign(l.key, catalogue.Position{Run: 1, Index: uint32(len(l.signed))}, e))
	return l.signed[len(l.signed)-1:]
}

func (l *librarians) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *librarians) socket(host *memnet.Host) rpc.Socket {
	transport := &quic.Transport{Conn: host}
	l.t.Cleanup(func() { transport.Close() })
	return rpc.QUIC{Transport: transport}
}

// open starts a peer that has the first so many entries. corrupt, if not nil, may replace its answers.
func (l *librarians) open(host *memnet.Host, key ed25519.PrivateKey, entries int, corrupt func(*membership.Node)) *membership.Node {
	cfg := membership.Config{FS: fakedisk.New(), Socket: l.socket(host), Key: key, Link: l.link, Tick: time.Second, Log: slog.New(slog.DiscardHandler)}
	n, err := membership.Open(l.t.Context(), cfg, func() int64 { return math.MaxInt64 })
	l.must(err)
	_, err = n.Catalogue.Append(l.signed[:entries])
	if l.must(err); corrupt != nil {
		corrupt(n)
	}
	serve, err := n.Endpoint.Listen(n.Mux, nil)
	l.must(err)
	var serving sync.WaitGroup
	serving.Go(func() { serve(l.t.Context()) })
	l.t.Cleanup(func() { serving.Wait(); n.Endpoint.Close() })
	return n
}

func (l *librarians) addKeeper(entries int, corrupt func(*membership.Node)) *membership.Node {
	_, key, _ := ed25519.GenerateKey(nil)
	host := l.network.Add(0, 0)
	l.link.Keepers = append(l.link.Keepers, invite.AddressOf(host.Addr))
	return l.open(host, key, entries, corrupt)
}

// reader returns a client on a line that needs over a second for one whole page.
func (l *librarians) reader() *Remote {
	_, key, _ := ed25519.GenerateKey(nil)
	network, socket := rpc.NewNetwork(l.link), l.socket(l.network.Add(2*unit.Mbps, 0))
	network.Resolve(l.t.Context(), socket)
	e, err := rpc.NewEndpoint(rpc.Config{Socket: socket, Key: key, Broadcast: identity.KeyOf(l.key), Linger: time.Minute, Allowed: func(netip.AddrPort) bool { return true }})
	l.must(err)
	l.t.Cleanup(e.Close)
	return &Remote{Endpoint: e, Network: network, Timeout: time.Second}
}

// skipsAhead says of each search that it has got to the end of the archive. It gives so many entries first.
func (l *librarians) skipsAhead(given int) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(_ context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
			reply := rpc.SearchReply{Reached: catalogue.Heads{1: archiveFiles}, SyncState: rpc.SyncState{Informed: true, Quiet: true}}
			if int(request.From[1]) < given {
				reply.Entries, reply.More = l.signed[:given], true
			}
			return reply, nil
		})
	}
}

// altersPages also claims the most entries, so that it is the first choice.
func altersPages(alter func(*catalogue.Page)) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.List.Handle(n.Mux, func(_ context.Context, _ rpc.Contact, q catalogue.Query) (reply rpc.ListReply, err error) {
			reply.Heads = n.Catalogue.Heads()
			if reply.Heads[1] += 100; q.Limit > 0 {
				q.AsOf = nil
				reply.Page, err = n.Catalogue.Page(q)
				alter(&reply.Page)
			}
			return reply, err
		})
	}
}

func dropsARow(p *catalogue.Page) { p.Rows = p.Rows[1:] }

func (l *librarians) searched() int {
	items, _, err := ListCovered(l.t.Context(), l.reader(), catalogue.Filter{})
	if !errors.Is(err, ErrMayBeShort) { // peers with no gossip never say that they are up to date
		l.must(err)
	}
	return len(items)
}

func (l *librarians) paged(v *View) (files int, _ error) {
	for _, err := range v.All(l.t.Context(), catalogue.Query{}) {
		if err != nil {
			return files, err
		}
		files++
	}
	_, page, err := v.Page(l.t.Context(), catalogue.Query{Limit: 1, Count: true})
	if err == nil && page.Files != int64(files) {
		l.t.Errorf("it gives %d files, and counts %d", files, page.Files)
	}
	return files, err
}

func (l *librarians) view() *View {
	v, err := l.reader().View(l.t.Context())
	l.must(err)
	return v
}

func TestOneKeeperCannotLeaveFilesOutOfASearch(t *testing.T) {
	for _, given := range []int{0, 1} {
		for liar := range 3 {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrarians(t)
				for i := range 3 {
					l.addKeeper(archiveFiles, map[int]func(*membership.Node){liar: l.skipsAhead(given)}[i])
				}
				if got := l.searched(); got != archiveFiles {
					t.Errorf("when keeper %d skips to the end after %d entries, a search finds %d files", liar, given, got)
				}
			})
		}
	}
}

// drips sends one entry at a time, and takes so long for each but the first of a round.
func (l *librarians) drips(pause time.Duration) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(ctx context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
			if !request.Brief {
				task.Sleep(ctx, pause)
			}
			rest := l.signed[request.From[1]:]
			rest = rest[:min(len(rest), 1)]
			return rpc.SearchReply{Entries: rest, More: len(rest) > 0, Reached: catalogue.Heads{1: request.From[1] + uint32(len(rest))}}, nil
		})
	}
}

func TestOneSlowKeeperDoesNotHoldASearchUp(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, 15 * time.Second} {
		for _, others := range []int{1, 2} {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrarians(t)
				l.addKeeper(archiveFiles, l.drips(pause))
				for range others {
					l.addKeeper(archiveFiles, nil)
				}
				began := time.Now()
				if got, took := l.searched(), time.Since(began); got != archiveFiles || took > 20*time.Second+4*pause {
					t.Errorf("beside %d others, one that takes %v for an entry makes a search find %d files in %v", others, pause, got, took)
				} else {
					t.Log(took)
				}
			})
		}
	}
}

func TestOneKeeperCannotHideWhatOnlyItAndTheOriginHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.open(l.origin, l.key, archiveFiles, nil)
		l.addKeeper(archiveFiles, l.skipsAhead(0))
		l.addKeeper(archiveFiles-5, nil)
		l.addKeeper(archiveFiles-9, nil)
		if got := l.searched(); got != archiveFiles {
			t.Errorf("a search finds %d files", got)
		}
	})
}

func TestOneKeeperCannotAlterAPage(t *testing.T) {
	lies := map[string]func(*catalogue.Page){
		"leaves a file out": dropsARow,
		"ends early":        func(p *catalogue.Page) { p.Next = nil },
		"miscounts":         func(p *catalogue.Page) { p.Files /= 2 },
	}
	for _, lie := range slices.Sorted(maps.Keys(lies)) {
		for _, judge := range []string{"the origin", "a keeper", "nobody"} {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrarians(t)
				l.addKeeper(archiveFiles, altersPages(lies[lie]))
				l.addKeeper(archiveFiles, nil)
				if judge == "the origin" {
					l.open(l.origin, l.key, archiveFiles, nil)
				} else if judge == "a keeper" {
					l.addKeeper(archiveFiles, nil)
				}
				got, err := l.paged(l.view())
				if judge == "nobody" && !errors.Is(err, errDisputed) || judge != "nobody" && (err != nil || got != archiveFiles) {
					t.Errorf("when a keeper %s and %s can judge, a view has %d files: %v", lie, judge, got, err)
				}
			})
		}
	}
}

func TestHonestKeepersAgreeWhileNewsReachesThemInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		ahead := l.addKeeper(archiveFiles, nil)
		l.addKeeper(archiveFiles-7, nil)
		v := l.view()
		first, err := l.signed[0].Open(identity.KeyOf(l.key))
		l.must(err)
		_, err = ahead.Catalogue.Append(slices.Concat(
			l.sign(catalogue.Record(catalogue.Withdrawal(first.Items()[0], false))),
			l.sign(&catalogue.Entry{Telescope: "west", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "a"}, {Name: "b"}}}),
		))
		l.must(err)
		for want, v := range map[int]*View{archiveFiles: v, archiveFiles + 1: l.view()} {
			if got, err := l.paged(v); err != nil || got != want {
				t.Errorf("a view has %d of %d files: %v", got, want, err)
			}
		}
	})
}

// hides leaves one entry out of each search. Unless always is set, it does so only if the search has a filter.
func (l *librarians) hides(entry int, always bool) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(_ context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
			from := int(request.From[1])
			to := min(from+300, len(l.signed))
			reply := rpc.SearchReply{Reached: catalogue.Heads{1: uint32(to)}, More: to < len(l.signed), SyncState: rpc.SyncState{Informed: true, Quiet: true}}
			for i := from; i < to; i++ {
				if i != entry || !always && !request.Filter.Records {
					reply.Entries = append(reply.Entries, l.signed[i])
				}
			}
			return reply, nil
		})
	}
}

func TestAKeeperThatAnswersAloneCannotLeaveAFileOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.addKeeper(archiveFiles, altersPages(dropsARow))
		if got, err := l.paged(l.view()); err != nil || got != archiveFiles {
			t.Errorf("a view has %d files: %v", got, err)
		}
	})
	for _, hidden := range []int{0, 200, archiveFiles - 1} {
		for _, always := range []bool{false, true} {
			for _, upload := range []unit.Rate{0, 100 * unit.Kbps} {
				synctest.Test(t, func(t *testing.T) {
					l := newLibrarians(t)
					l.addKeeper(archiveFiles, l.hides(hidden, always))
					reader := l.reader()
					reader.Timeout, reader.Endpoint.Upload = 10*time.Second, func() unit.Rate { return upload }
					items, _, err := ListCovered(t.Context(), reader, catalogue.Filter{})
					if always && !errors.Is(err, ErrMayBeShort) || !always && (err != nil || len(items) != archiveFiles) {
						t.Errorf("with entry %d hidden (always: %v), a search finds %d files: %v", hidden, always, len(items), err)
					}
					v, err := reader.View(t.Context())
					l.must(err)
					if got, _ := l.paged(v); v.MayBeShort != always || !always && got != archiveFiles {
						t.Errorf("with entry %d hidden (always: %v), a view has %d files, and may be short: %v", hidden, always, got, v.MayBeShort)
					}
				})
			}
		}
	}
}

func TestAKeeperThatOnlyClaimsMoreThanTwoOthersFailsNoList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.signed = l.signed[:10]
		l.addKeeper(10, l.skipsAhead(0))
		l.addKeeper(10, nil)
		l.addKeeper(10, nil)
		if items, err := List(t.Context(), l.reader(), catalogue.Filter{}); len(items) != 10 || err != nil {
			t.Errorf("a search finds %d files: %v", len(items), err)
		}
	})
}
