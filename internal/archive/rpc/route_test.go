package rpc

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

func TestTheOtherAddressIsDialledOnlyForWantOfARoute(t *testing.T) {
	mux := NewMux()
	Commit.Handle(mux, func(context.Context, Contact, store.ID) (None, error) { return None{}, nil })
	_, server := endpoint(t, identity.Key{1}, mux)
	call := func(to Contact, change func(*Endpoint) *Endpoint) error {
		client, _ := endpoint(t, identity.Key{1}, nil) // it has only IPv4
		client.OtherAddr = func(Contact) netip.AddrPort { return server.Addr }
		_, err := Commit.Call(t.Context(), change(client), to, store.ID{})
		return err
	}
	same := func(e *Endpoint) *Endpoint { return e }
	inIPv6 := Contact{Key: server.Key, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), server.Addr.Port())}
	if err := call(inIPv6, same); err != nil {
		t.Errorf("with a route only to the other address: %v", err)
	}
	_, stranger := endpoint(t, identity.Key{1}, mux)
	for name, err := range map[string]error{
		"with a route to the first": call(Contact{Key: server.Key, Addr: stranger.Addr}, same),
		"for another key":           call(Contact{Key: stranger.Key, Addr: inIPv6.Addr}, same),
		"though it is not allowed": call(inIPv6, func(e *Endpoint) *Endpoint {
			e.Allowed = func(a netip.AddrPort) bool { return a != server.Addr }
			return e
		}),
		"from a port that tests reach": call(inIPv6, func(e *Endpoint) *Endpoint {
			beside, closeBeside, err := e.OnNewPort(0)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(closeBeside)
			return beside
		}),
	} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s, the other address gave %v", name, err)
		}
	}
}

// deadIPv4 has a route in both families, but only IPv6 leads anywhere: to one server.
type deadIPv4 struct {
	Socket
	server netip.AddrPort
}

func (s deadIPv4) Dial(ctx context.Context, self Identity, to Contact) (Conn, error) {
	if to.Addr.Addr().Is4() {
		return nil, context.DeadlineExceeded
	}
	to.Addr = s.server
	return s.Socket.Dial(ctx, self, to)
}

func TestTheOtherAddressIsDialledIfARouteCarriesNothing(t *testing.T) {
	mux := NewMux()
	Commit.Handle(mux, func(context.Context, Contact, store.ID) (None, error) { return None{}, nil })
	_, server := endpoint(t, identity.Key{1}, mux)
	client, _ := endpoint(t, identity.Key{1}, nil)
	inIPv6 := Contact{Key: server.Key, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), server.Addr.Port())}
	client.Socket, client.Introduced = deadIPv4{client.Socket, server.Addr}, true
	client.OtherAddr = func(Contact) netip.AddrPort { return inIPv6.Addr }
	_, err := Commit.Call(t.Context(), client, server, store.ID{})
	if err != nil {
		t.Errorf("a call to the IPv4 address gave: %v", err)
	}
	_, err = Commit.Call(t.Context(), client, inIPv6, store.ID{})
	if err != nil {
		t.Errorf("the IPv6 address does not work either: %v", err)
	}
}
