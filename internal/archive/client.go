package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"time"

	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/internal/net/socket"
)

// clientLinger is how long an idle connection stays open, so that the next shelf does not start slowly on
// a new one.
const clientLinger = 8 * time.Second

// Client reaches the archive by asking keepers, and keeps nothing.
type Client struct {
	*client.Remote
	Fetcher *client.Fetcher
	Close   func()
	// Limit, which Dial sets, caps all that the client sends.
	Limit func(unit.Rate)
}

func resolve(ctx context.Context, socket rpc.Socket, network *rpc.Network) error {
	if network.Resolve(ctx, socket); len(network.Origins())+len(network.Keepers()) == 0 {
		return errors.New("no host name in the link can be found: check the network")
	}
	return nil
}

func newClient(socket rpc.Socket, network *rpc.Network, link invite.Link, key ed25519.PrivateKey) (*Client, error) {
	endpoint, err := rpc.NewEndpoint(rpc.Config{Socket: socket, Key: key, Broadcast: identity.Key(link.Key), Allowed: network.Allowed, Linger: clientLinger, Introduced: true})
	if err != nil {
		return nil, err
	}
	remote := &client.Remote{Endpoint: endpoint, Network: network}
	endpoint.OtherAddr = remote.OtherAddr
	return &Client{Remote: remote, Fetcher: &client.Fetcher{Endpoint: endpoint, Index: remote}, Close: endpoint.Close}, nil
}

// DialFrom is Dial on a socket that the caller has, and closes.
func DialFrom(ctx context.Context, socket rpc.Socket, link invite.Link, key ed25519.PrivateKey) (*Client, error) {
	network := rpc.NewNetwork(link)
	if err := resolve(ctx, socket, network); err != nil {
		return nil, err
	}
	return newClient(socket, network, link, key)
}

// Dial opens a socket, and sends nothing yet. With no key it makes one. With no
// address to listen on it takes any, or loopback for a broadcast that is there.
func Dial(ctx context.Context, link invite.Link, key ed25519.PrivateKey, listen string) (*Client, error) {
	network := rpc.NewNetwork(link)
	err := resolve(ctx, rpc.QUIC{}, network)
	if err != nil {
		return nil, err
	}
	local := &net.UDPAddr{IP: link.Loopback().AsSlice()}
	if listen != "" {
		local, err = net.ResolveUDPAddr("udp", listen)
	}
	if key == nil && err == nil {
		_, key, err = ed25519.GenerateKey(nil)
	}
	if err != nil {
		return nil, err
	}
	own, err := socket.ListenQUIC(local.String())
	if err != nil {
		return nil, err
	}
	client, err := newClient(rpc.QUIC{Transport: own.QUIC(), TCP: own}, network, link, key)
	if err != nil {
		own.Close()
		return nil, err
	}
	client.Limit = func(rate unit.Rate) { own.LimitQUIC(float64(rate) / 8) }
	client.Close = func() {
		client.Endpoint.Close()
		own.Close()
	}
	return client, nil
}
