package rpc

import (
	"net/netip"
	"slices"
	"testing"

	"umbra/internal/net/identity"
)

func TestBridgesAreOfferedForAFamilyThatWasReachedOnceAndMayBeLost(t *testing.T) {
	at := func(key byte, addr string) Contact {
		return Contact{Key: identity.Key{key}, Addr: netip.MustParseAddrPort(addr)}
	}
	bridge, holder := at(1, "192.0.2.1:1"), at(2, "[2001:db8::2]:1")
	var e Endpoint
	e.noteReached(holder)
	if got := e.Bridges(holder); len(got) > 0 {
		t.Errorf("with nobody in the other family, the bridges are %v", got)
	}
	e.noteReached(bridge)
	if got := e.Bridges(holder); !slices.Equal(got, []Contact{bridge}) {
		t.Errorf("the bridges are %v", got)
	}
}
