package rpc

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"

	"umbra/internal/net/identity"
)

// gossiper answers gossip, in all versions but the latest skipped ones. It reports outdated keepers on the channel.
func gossiper(t *testing.T, skipped int) (*Endpoint, Contact, chan Contact) {
	_, key, _ := ed25519.GenerateKey(nil)
	socket, closeSocket, err := OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(closeSocket)
	named := make(chan Contact, 8)
	e, err := NewEndpoint(Config{Socket: socket, Key: key, Allowed: func(netip.AddrPort) bool { return true }, Outdated: func(c Contact) { named <- c }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	e.self.tls.NextProtos = e.self.tls.NextProtos[skipped:]
	mux := NewMux()
	Gossip.Handle(mux, func(context.Context, Contact, GossipRequest) (GossipReply, error) { return GossipReply{}, nil })
	serve, err := e.Listen(mux, nil)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return e, Contact{Key: identity.KeyOf(key), Addr: addrOf(socket.(QUIC).Transport.Conn.LocalAddr())}, named
}

func TestAKeeperOfAnEarlierVersionIsNamedAndToldToUpgrade(t *testing.T) {
	older, olderAt, _ := gossiper(t, 1)
	newer, newerAt, named := gossiper(t, 0)
	if _, err := Gossip.Call(t.Context(), older, newerAt, GossipRequest{}); err != ErrUpgrade {
		t.Errorf("the older end was told: %v", err)
	}
	if _, err := Gossip.Call(t.Context(), newer, olderAt, GossipRequest{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the newer end got: %v", err)
	}
	if len(named) != 2 || <-named != olderAt || <-named != olderAt {
		t.Error("the newer end did not name the older one both times")
	}
}
