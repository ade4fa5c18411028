package site

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"umbra/internal/net/invite"
)

func TestANameOfTheInternetMustGiveAnAddressOfTheInternet(t *testing.T) {
	public := netip.MustParseAddrPort("198.51.100.1:7400")
	for _, inside := range []string{"127.0.1.1:7400", "10.0.0.5:7400", "100.64.3.1:7400", "169.254.0.9:7400", "[fd00::1]:7400", "[::1]:7400"} {
		addr := netip.MustParseAddrPort(inside)
		for name, refused := range map[string]bool{
			"eclipse.example.net": true, "local.example.net.": true, "example.plan": true,
			"localhost": false, "laptop": false, "Laptop.LOCAL.": false, "dome.home.arpa": false, "10.0.0.5": false,
		} {
			for _, answer := range [][]netip.AddrPort{{addr}, {public, addr}} {
				if err := checkAnswer(invite.Address{Host: name, Port: 7400}, answer); errors.Is(err, errInsideAddress) != refused {
					t.Errorf("%s gives %v: %v", name, answer, err)
				}
			}
		}
	}
	if err := checkAnswer(invite.Address{Host: "eclipse.example.net", Port: 7400}, []netip.AddrPort{public}); err != nil {
		t.Error(err)
	}
}

func TestAnInsideAddressOfTheLinkIsKeptAndNamed(t *testing.T) {
	var named []netip.AddrPort
	link := invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "10.0.0.5", Port: 7400}}, Entries: []invite.Address{{Host: "192.0.2.1", Port: 7400}}}
	b, err := describe(t.Context(), Config{Link: link, Inside: func(addr netip.AddrPort) { named = append(named, addr) }})
	if err != nil || len(named) != 1 || !slices.Equal(named, b.Origins) {
		t.Errorf("the page has %v, and %v were named: %v", b.Origins, named, err)
	}
}
