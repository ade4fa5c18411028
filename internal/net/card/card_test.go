package card

import (
	"net/netip"
	"regexp"
	"testing"
)

const device = "1f4712db-ea17-4bcf-a596-105139dfd8bf.local"

func TestABrowsersNameSurvivesItsCard(t *testing.T) {
	sent := Card{Name: NameOf(device), Port: 50000, IPv6: netip.MustParseAddrPort("[2001:db8::9c4e:71d3:28b5:1]:50001"), Description: "a b c"}
	got, ok := Decode(sent.Encode())
	if host, _ := got.Host(); !ok || got != sent || host != device {
		t.Errorf("got %+v, whose host is %q", got, host)
	}
}

func TestAProgramsCardCannotNameAKnownDevice(t *testing.T) {
	if host, ok := (Card{Program: true, Name: NameOf(device), Port: 8009}).Host(); !ok || host == device {
		t.Errorf("the host is %q", host)
	}
}

func TestOnlyARandomAddressInTheOwnPrefixIsTried(t *testing.T) {
	own := netip.MustParseAddr("2001:db8:1:2:aaaa:bbbb:cccc:dddd")
	for addr, want := range map[string]bool{
		"[2001:db8:1:2:9c4e:71d3:28b5:7a01]:50000": true,
		"[2001:db8:1:2:9c4e:71d3:28b5:7a01]:631":   false,
		"[2001:db8:1:3:9c4e:71d3:28b5:7a01]:50000": false,
		"[2001:db8:1:2::1]:50000":                  false,
		"[2001:db8:1:2::dead:beef]:50000":          false,
		"[2001:db8:1:2:211:22ff:fe33:4455]:50000":  false,
		"[fd00::9c4e:71d3:28b5:7a01]:50000":        false,
		"[::ffff:192.168.1.9]:50000":               false,
	} {
		theirs, _ := Decode(Card{IPv6: netip.MustParseAddrPort(addr)}.Encode())
		if _, got := theirs.Beside(own); got != want {
			t.Errorf("%s: tried is %v", addr, got)
		}
		if _, got := theirs.Beside(netip.Addr{}); got {
			t.Errorf("%s is tried by a screen without IPv6", addr)
		}
	}
}

func FuzzNoCardNamesAnythingButARandomHostAtAHighPort(f *testing.F) {
	f.Add([]byte(Card{Name: Name([]byte("printer.local\x00\x00\x00")), Port: 9100}.Encode()))
	f.Add([]byte(Card{Name: NameOf(device), Port: 1023}.Encode()))
	f.Add([]byte("192.168.1.1:8080"))
	uuid := regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\.local$`)
	f.Fuzz(func(t *testing.T, b []byte) {
		c, _ := Decode(b)
		if host, ok := c.Host(); ok && (!uuid.MatchString(host) || c.Port < 1024) {
			t.Errorf("it names %q at port %d", host, c.Port)
		}
	})
}
