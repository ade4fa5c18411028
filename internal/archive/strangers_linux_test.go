package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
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

// withFilteredHolder archives a file on three keepers, and stops the two that have no filter.
// The third cannot find its filter out, since its spare ports are open to all who could test them.
func withFilteredHolder(t *testing.T) (s *swarm, data []byte) {
	s = newSwarm(t, 2)
	s.addKeeper(func(h *host) {
		h.wrap = func(c net.PacketConn) net.PacketConn { return &addressFilter{PacketConn: c} }
	})
	s.awaitKeepers(3)
	_, data = s.addFrame(1000)
	s.keepers[0].stop()
	s.keepers[1].stop()
	return s, data
}

func TestAStrangerIsIntroducedToAHolderWhoseRouterFiltersByAddress(t *testing.T) {
	s, data := withFilteredHolder(t)
	stranger, err := archive.Dial(t.Context(), s.link, nil, "127.0.0.2:0")
	must(t, err)
	defer stranger.Close()
	s.await("the stranger has the file", func() bool {
		var got bytes.Buffer
		items, _ := client.List(t.Context(), stranger, catalogue.Filter{Wanted: []string{frame}})
		return len(items) == 1 && stranger.Fetcher.Copy(t.Context(), &got, items[0], nil) == nil && bytes.Equal(got.Bytes(), data)
	})
}

func TestAStrangerReachesTheLastHolderWithNobodyToIntroduceIt(t *testing.T) {
	s, _ := withFilteredHolder(t)
	s.origin.stop()
	stranger, err := archive.Dial(t.Context(), s.link, nil, "127.0.0.2:0")
	must(t, err)
	defer stranger.Close()
	var seen error
	if _, err := rpc.Held.Call(t.Context(), stranger.Endpoint, rpc.Contact{Addr: s.keepers[2].addr.AddrPort()}, nil); errors.Is(err, rpc.ErrUnreachable) {
		seen = fmt.Errorf("the file is called archived, and the last of its three holders gives a stranger this: %w", err)
	}
	knownbug.Open(t, "While the origin and all other keepers are off, strangers cannot fetch from a keeper whose firewall opens all ports to each address that its computer has written to, though it counts as a host.", seen)
}
