package nat

import (
	"net/netip"
	"testing"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// peerWith returns the contact of a peer whose NAT others have reported, as its carrier corrects that.
func peerWith(reported wire.Reach, traits Traits) wire.Contact {
	r := New(identity.ID{Name: 1}, reported)
	r.Traits = func() Traits { return traits }
	r.main.way.Addr = netip.MustParseAddrPort("203.0.113.9:7400")
	return r.Self()
}

func TestWhoCanDialWhom(t *testing.T) {
	peers := []struct {
		name string
		wire.Contact
		dials string // one character for each peer of this list
	}{
		{"a server", peerWith(wire.Open, Traits{ListensOnTCP: true}), "yyyyyy..."},
		{"an open program without TCP", peerWith(wire.Open, Traits{}), "yyyyyy..."},
		{"a program behind a NAT", peerWith(wire.Cone, Traits{ListensOnTCP: true}), "yyy.y...."},
		{"a program behind a symmetric NAT", peerWith(wire.Symmetric, Traits{}), "yy......."},
		// Others see another port on each of a browser's connections, so they report a symmetric NAT.
		{"a browser", peerWith(wire.Symmetric, Traits{Browser: true}), "yyy.y...."},
		{"a browser behind a symmetric NAT", peerWith(wire.Cone, Traits{Browser: true, Symmetric: true}), "yy......."},
		{"a browser without RTP", peerWith(wire.Cone, Traits{Browser: true, ChannelOnly: true}), "yyy......"},
		{"a browser without UDP", peerWith(wire.Cone, Traits{Browser: true, OverTCP: true}), "y........"},
		{"a program without UDP", peerWith(wire.Cone, Traits{OverTCP: true}), "y........"},
	}
	for _, from := range peers {
		for i, to := range peers {
			if got := Compatible(&from.Contact, &to.Contact); got != (from.dials[i] == 'y') {
				t.Errorf("%s can dial %s: %v", from.name, to.name, got)
			}
			if worst := AtWorst(from.Contact); Compatible(&worst, &to.Contact) && from.dials[i] != 'y' {
				t.Errorf("%s can dial %s at worst, but not otherwise", from.name, to.name)
			}
		}
	}
}

func TestBrowsersPortSaysNothingAboutItsNAT(t *testing.T) {
	for traits, want := range map[Traits]wire.Reach{{}: wire.Symmetric, {Browser: true}: wire.Cone} {
		seen := wire.Contact{Way: wire.Way{Addr: netip.MustParseAddrPort("203.0.113.9:1234")}}
		if Describe(&seen, peerWith(wire.Cone, traits)); seen.Reach != want {
			t.Errorf("%+v at another port has the reach %v", traits, seen.Reach)
		}
	}
}

func TestMappedPortIsNotOfferedForTCP(t *testing.T) {
	r := New(identity.ID{Name: 1}, wire.Open)
	r.Traits = func() Traits { return Traits{ListensOnTCP: true} }
	if r.Mapped(1, netip.MustParseAddrPort("203.0.113.9:7400")); r.Self().Features.Has(wire.AcceptsTCP) {
		t.Error("the router forwards only UDP")
	}
}
