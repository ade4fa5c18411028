package archive_test

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
	"umbra/lab/knownbug"
)

// addressFilter drops what comes from an address that it has not written to, and lets in every port of the others.
type addressFilter struct {
	net.PacketConn
	written sync.Map
}

func (f *addressFilter) WriteTo(p []byte, to net.Addr) (int, error) {
	f.written.Store(to.(*net.UDPAddr).IP.String(), true)
	return f.PacketConn.WriteTo(p, to)
}

func (f *addressFilter) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := f.PacketConn.ReadFrom(p)
		if err != nil {
			return n, from, err
		}
		if _, known := f.written.Load(from.(*net.UDPAddr).IP.String()); known {
			return n, from, nil
		}
	}
}

func TestAKeeperThatStrangersCannotReachIsNoneOfTheThree(t *testing.T) {
	s := newSwarm(t, 2)
	hidden := s.addKeeper(func(h *host) {
		h.wrap = func(c net.PacketConn) net.PacketConn { return &addressFilter{PacketConn: c} }
	})
	s.await("it has been tested", func() bool { k := hidden.peer.Status().Keeper; return k != nil && (k.Reachable || k.Unreachable) })
	var seen error
	if hidden.peer.Status().Keeper.Reachable {
		s.awaitKeepers(3)
		id, _ := s.addFrame(1000)
		stranger, err := archive.Dial(t.Context(), s.link, nil, "127.0.0.2:0")
		must(t, err)
		defer stranger.Close()
		fetchFrom := func(h *host) error {
			_, err := rpc.Manifest.Call(t.Context(), stranger.Endpoint, rpc.Contact{Addr: h.addr.AddrPort()}, id)
			return err
		}
		must(t, fetchFrom(s.keepers[0]))
		if err := fetchFrom(hidden); errors.Is(err, rpc.ErrUnreachable) {
			seen = fmt.Errorf("the file is called archived, and one of its three holders gives a stranger this: %w", err)
		}
	}
	knownbug.Open(t, "A keeper behind a router that filters only by address counts as one of the three hosts, though strangers cannot fetch from it.", seen)
}
