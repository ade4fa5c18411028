package upload

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/lab/memnet"
)

func endpointOn(t *testing.T, host *memnet.Host) *rpc.Endpoint {
	_, key, _ := ed25519.GenerateKey(nil)
	transport := &quic.Transport{Conn: host}
	e, err := rpc.NewEndpoint(rpc.Config{Socket: rpc.QUIC{Transport: transport}, Key: key, Linger: 8 * time.Second, Allowed: func(netip.AddrPort) bool { return true }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { e.Close(); transport.Close() })
	return e
}

// standIn starts a keeper that takes one shelf, and pulls each piece at once.
func standIn(t *testing.T, host *memnet.Host, data []byte) *placement.Keeper {
	return slowStandIn(t, host, data, 0)
}

// slowStandIn starts one whose sources take so long to give each piece.
func slowStandIn(t *testing.T, host *memnet.Host, data []byte, pull time.Duration) *placement.Keeper {
	return standInThatPulls(t, host, data, func() error { time.Sleep(pull); return nil })
}

func standInThatPulls(t *testing.T, host *memnet.Host, data []byte, pull func() error) *placement.Keeper {
	e, mux := endpointOn(t, host), rpc.NewMux()
	k := &placement.Keeper{Key: identity.KeyOf(e.Key), Addr: host.Addr}
	copy(k.Machine[:], k.Key[:])
	var mu sync.Mutex
	have := make([]bool, store.Pieces(int64(len(data))))
	note := func(piece int, err error) (rpc.None, error) {
		mu.Lock()
		defer mu.Unlock()
		have[piece] = have[piece] || err == nil
		return rpc.None{}, err
	}
	rpc.Held.Handle(mux, func(context.Context, rpc.Contact, []store.ID) (rpc.HeldReply, error) { return rpc.HeldReply{}, nil })
	rpc.Begin.Handle(mux, func(context.Context, rpc.Contact, rpc.BeginRequest) ([]bool, error) {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(have), nil
	})
	rpc.Put.Handle(mux, func(_ context.Context, _ rpc.Contact, f rpc.PieceStream) (rpc.None, error) {
		_, err := f.Whole()
		return note(f.Index, err)
	})
	rpc.Pull.Handle(mux, func(_ context.Context, _ rpc.Contact, order rpc.PullRequest) (rpc.None, error) {
		return note(order.Piece.Index, pull())
	})
	rpc.Commit.Handle(mux, func(context.Context, rpc.Contact, store.ID) (rpc.None, error) { return rpc.None{}, nil })
	rpc.Prove.Handle(mux, func(_ context.Context, _ rpc.Contact, c rpc.Challenge) ([32]byte, error) {
		piece, _ := BytesSource(data)(c.Piece.Index, nil)
		return store.Proof(c.Nonce, k.Key, piece), nil
	})
	serve, err := e.Listen(mux, nil)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return k
}

type noGossip struct{ client.Searcher }

func (noGossip) Locate(_ context.Context, ids []store.ShortID, _ int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	return nil, make([][]*placement.Keeper, len(ids)), nil
}

// narrowUpload returns a shelf of so many pieces, three keepers for it, and an Uploader behind a line.
func narrowUpload(t *testing.T, rate unit.Rate, pieces int) (*PendingShelf, *Uploader, *memnet.Host) {
	network, data := new(memnet.Network), make([]byte, pieces*store.PieceBytes)
	rand.Read(data)
	shelf := &PendingShelf{Manifest: store.Describe(data), Read: BytesSource(data)}
	for range placement.Quorum {
		shelf.Prefer = append(shelf.Prefer, standIn(t, network.Add(0, 0), data))
	}
	line := network.Add(0, rate)
	return shelf, NewUploader(endpointOn(t, line), catalogue.Grant{}, time.Second), line
}

func TestAKeeperOnANarrowUplinkMakesSeveralCopiesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, pieces, jobs = 100 * unit.Kbps, 2, 8
		shelf, uploader, _ := narrowUpload(t, rate, pieces)
		ctx, cancel := context.WithTimeout(t.Context(), 2*rate.Time(jobs*pieces*store.PieceBytes))
		defer cancel()
		var running sync.WaitGroup
		for range jobs {
			running.Go(func() {
				dropped := func(_ *placement.Keeper, err error) { t.Log(err) }
				if _, err := uploader.Run(ctx, Upload{Manifest: shelf.Manifest, Read: shelf.Read, Want: 1, Prefer: shelf.Prefer[:1], Dropped: dropped}); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
	})
}

func TestASlowDepositThatHasMadeProgressOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf, uploader, line := narrowUpload(t, unit.Mbps, 80)
		depositor := &Depositor{Uploader: uploader, Index: noGossip{}, Pause: 2 * time.Second, Timeout: time.Minute}
		time.AfterFunc(90*time.Second, func() { line.Cut.Store(true) })
		time.AfterFunc(110*time.Second, func() { line.Cut.Store(false) })
		if err := depositor.Place(t.Context(), shelf); err != nil {
			t.Error(err)
		}
	})
}

func TestADepositSendsPiecesItselfWhileTheOtherHoldersAreSlowToGiveThem(t *testing.T) {
	for pull, wantSent := range map[time.Duration]bool{usualPace / 2: false, slowFailure - time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			const pieces = 96
			network, data := new(memnet.Network), make([]byte, pieces*store.PieceBytes)
			var read atomic.Int64
			shelf := &PendingShelf{Manifest: store.Describe(data), Read: func(piece int, buf []byte) ([]byte, error) {
				read.Add(1)
				return BytesSource(data)(piece, buf)
			}}
			shelf.holders = []*placement.Keeper{standIn(t, network.Add(0, 0), data), standIn(t, network.Add(0, 0), data)}
			shelf.Prefer = []*placement.Keeper{slowStandIn(t, network.Add(0, 0), data, pull)}
			depositor := &Depositor{Uploader: NewUploader(endpointOn(t, network.Add(0, 20*unit.Mbps)), catalogue.Grant{}, time.Second), Index: noGossip{}, Pause: time.Second, Timeout: time.Minute}
			began := time.Now()
			if err := depositor.Place(t.Context(), shelf); err != nil {
				t.Fatal(err)
			}
			// The audit reads one piece.
			if took, sent := time.Since(began), read.Load()-1; took > 3*slowFailure || sent > 0 != wantSent {
				t.Errorf("with pulls of %v, it took %v and sent %d pieces", pull, took, sent)
			}
		})
	}
}
