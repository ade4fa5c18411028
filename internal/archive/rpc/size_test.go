package rpc

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

func TestNoQUICDatagramIsOverTheLimit(t *testing.T) {
	data := bytes.Repeat([]byte{7}, store.PieceBytes)
	mux := NewMux()
	Get.Handle(mux, func(context.Context, Contact, PieceRef) (PieceStream, error) { return Piece{Data: data}.Stream(), nil })
	_, server := endpoint(t, identity.Key{1}, mux)
	client, _ := endpoint(t, identity.Key{1}, nil)

	relay, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	var largest atomic.Int64
	go func() {
		var caller netip.AddrPort
		buf := make([]byte, 1<<16)
		for n, from, err := relay.ReadFromUDPAddrPort(buf); err == nil; n, from, err = relay.ReadFromUDPAddrPort(buf) {
			largest.Store(max(largest.Load(), int64(n)))
			to := caller
			if from != server.Addr {
				caller, to = from, server.Addr
			}
			relay.WriteToUDPAddrPort(buf[:n], to)
		}
	}()
	for range 4 {
		if err := Get.Use(t.Context(), client, Contact{Addr: addrOf(relay.LocalAddr())}, PieceRef{}, func(f PieceStream) error {
			_, err := f.Whole()
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	if got := largest.Load(); got != wire.MaxDatagram {
		t.Errorf("the largest datagram had %d bytes", got)
	}
}
