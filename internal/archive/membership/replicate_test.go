package membership

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

var originKey = keyOf(100)

// startKeeper returns a node that answers calls but does not gossip, so it knows only what a test tells it.
func startKeeper(t *testing.T, number int, adjust ...func(*Node)) (*Node, rpc.Contact) {
	socket, closeSocket, err := rpc.OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(closeSocket)
	n, err := Open(t.Context(), Config{
		FS: disk.Dir(t.TempDir()), Socket: socket, Key: keyOf(number), Tick: DefaultTick, Log: slog.Default(),
		Link: invite.Link{Key: originKey.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "127.0.0.1", Port: 1}}},
	}, func() int64 { return math.MaxInt64 })
	must(t, err)
	rpc.Replicate.Handle(n.Mux, n.AnswerReplicate)
	for _, change := range adjust {
		change(n)
	}
	serve, err := n.Endpoint.Listen(n.Mux, nil)
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { serve(ctx); close(stopped) }()
	t.Cleanup(func() { stop(); <-stopped; n.Endpoint.Close() })
	addr := socket.(rpc.QUIC).Transport.Conn.LocalAddr().(*net.UDPAddr).AddrPort()
	n.Publish(keeperRecord(number, addr))
	return n, rpc.Contact{Key: n.Self, Addr: addr}
}

func keeperRecord(number int, addr netip.AddrPort) *Record {
	return SignRecord(keyOf(number), identity.KeyOf(originKey), 1, placement.Keeper{Addr: addr, Open: true}, nil)
}

func signedLog(key ed25519.PrivateKey, count int) (log []catalogue.Signed) {
	for i := range count {
		name := fmt.Sprint("frame-", i)
		sum := sha256.Sum256([]byte(name))
		log = append(log, catalogue.Sign(key, catalogue.Position{Run: 1, Index: uint32(i)}, &catalogue.Entry{
			Telescope: "east", Shelves: []catalogue.Shelf{{ID: sum, Size: 1}}, Files: []catalogue.File{{Name: name, Size: 1, Hash: sum}},
		}))
	}
	return log
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A repair brings a keeper only the start of a log. If the keeper then knew nobody who has the rest, a search
// that asked all known keepers would miss the later entries, and see no reason for doubt.
func TestAKeeperThatIsSentPartOfALogLearnsWhoMayHaveTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		has, sent   int
		knowsSender bool
	}{
		"on an empty disk":                {has: 0, sent: 3},
		"the first entry alone":           {has: 0, sent: 1},
		"on an old disk":                  {has: 2, sent: 3},
		"having met only the sender":      {has: 0, sent: 3, knowsSender: true},
		"more entries than a small batch": {has: 0, sent: 90},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, third := signedLog(originKey, 100), keeperRecord(3, netip.MustParseAddrPort("127.0.0.1:3"))
			sender, _ := startKeeper(t, 1)
			receiver, to := startKeeper(t, 2)
			must(t, sender.Append(log))
			must(t, receiver.Append(log[:c.has]))
			sender.Roster.Add(0, third, 0)
			if c.knowsSender {
				receiver.Roster.Add(0, sender.record.Load(), 0)
			}

			must(t, sender.Replicate(t.Context(), to, log[c.sent-1], ReplicationPath{Small: sender.Endpoint}))
			if has := receiver.Catalogue.Heads()[1]; int(has) != c.sent {
				t.Errorf("it has %d entries, not %d", has, c.sent)
			}
			if receiver.Roster.Record(sender.Self) == nil || receiver.Roster.Record(third.Key) == nil {
				t.Errorf("it knows %d of the 3 keepers", receiver.Roster.Len())
			}
		})
	}
}

func TestARosterIsTakenOnlyWithANewEntryThatTheOriginSigned(t *testing.T) {
	receiver, _ := startKeeper(t, 1)
	log, stranger := signedLog(originKey, 3), keeperRecord(2, netip.MustParseAddrPort("127.0.0.1:2"))
	must(t, receiver.Append(log[:1]))
	for name, entries := range map[string][]catalogue.Signed{"none": nil, "known": log[:1], "after a gap": log[2:], "forged": signedLog(keyOf(2), 2)} {
		has, _ := receiver.AnswerReplicate(t.Context(), rpc.To(&stranger.Keeper), rpc.ReplicateRequest{Run: 1, Entries: entries, Roster: []rpc.News{{Record: stranger.Raw}}})
		if has != 1 || receiver.Roster.Record(stranger.Key) != nil {
			t.Errorf("%s: it has %d entries and knows %d keepers", name, has, receiver.Roster.Len())
		}
	}
}

func TestAKeeperThatTheOriginSendsToAnotherLearnsItsRoster(t *testing.T) {
	ahead, from := startKeeper(t, 1)
	receiver, _ := startKeeper(t, 2)
	third := keeperRecord(3, netip.MustParseAddrPort("127.0.0.1:3"))
	must(t, ahead.Append(signedLog(originKey, 3)))
	ahead.Roster.Add(0, third, 0)
	has, err := receiver.AnswerReplicate(t.Context(), rpc.Contact{Key: identity.KeyOf(originKey)}, rpc.ReplicateRequest{Run: 1, From: &from})
	if must(t, err); has != 3 || receiver.Roster.Record(third.Key) == nil {
		t.Errorf("it has %d of 3 entries, and knows %d of 3 keepers", has, receiver.Roster.Len())
	}
}
