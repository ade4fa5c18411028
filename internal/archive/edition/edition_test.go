package edition

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/net/invite"
)

var (
	key  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	link = invite.Link{Key: key.Public().(ed25519.PublicKey), Keepers: []invite.Address{invite.AddressOf(netip.MustParseAddrPort("192.0.2.1:7400"))}}
)

func TestAnEditionsLinkMayBeBrokenAnywhere(t *testing.T) {
	want := ID(sha256.Sum256(nil))
	text := LinkTo(link, want)
	for at := range text {
		for _, gap := range []string{"", "\n", " \r\n  ", "\u00ad"} {
			pasted := "See " + text[:at] + gap + strings.ToUpper(text[at:]) + " before dawn"
			if _, id, err := CutLink(pasted); err != nil || id == nil || *id != want {
				t.Fatalf("%q names the edition %v: %v", pasted, id, err)
			}
			if got, err := invite.Parse(pasted); err != nil || got.String() != link.String() {
				t.Fatalf("%q leads to %v: %v", pasted, got, err)
			}
		}
	}
	for _, wrong := range []string{text[:len(text)-1], text + "0", text[:len(text)-64]} {
		if _, _, err := CutLink(wrong); err == nil {
			t.Errorf("%q is taken", wrong)
		}
	}
}

func TestOnlyTheBytesThatWereSignedOpen(t *testing.T) {
	entry := catalogue.Entry{Telescope: "east", Files: []catalogue.File{{Name: "a.fits"}}}
	file, err := Sign(key, link, About{"Corona", []string{"East"}, "CC0"}, time.Now(), entry.Items())
	if _, opening := Open(file); err != nil || opening != nil {
		t.Fatal(err, opening)
	}
	for _, end := range []string{"}", "}\r\n", " }\n", `,"x":1}` + "\n"} {
		if _, err := Open(bytes.Join([][]byte{file[:len(file)-2], []byte(end)}, nil)); err != ErrInvalid {
			t.Errorf("ending in %q: %v", end, err)
		}
	}
}
