package station

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"umbra/internal/archive/catalogue"
	"umbra/internal/net/invite"
)

func FuzzParseAuthority(f *testing.F) {
	origin := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	link := invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "example.org", Port: 1}}}
	file, err := Authorise(origin, link, "east")
	if _, parseErr := ParseCredentials(file); err != nil || parseErr != nil {
		f.Fatal(err, parseErr)
	}
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := ParseCredentials(data); err == nil && a.Telescope != "east" {
			t.Fatalf("a grant for %q was forged", a.Telescope)
		}
	})
}

func TestAStationFileOpensAsWindowsEditorsSaveIt(t *testing.T) {
	origin := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	file, _ := Authorise(origin, invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "example.org", Port: 1}}}, "east")
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saved, _ := form.NewEncoder().Bytes(bytes.ReplaceAll(file, []byte("\n"), []byte(" \r\n")))
		if _, err := ParseCredentials(saved); err != nil {
			t.Errorf("%v: %v", form, err)
		}
	}
}

func FuzzArchiveName(f *testing.F) {
	f.Add("caf\xe9 \uFFFD.fits")
	f.Fuzz(func(t *testing.T, name string) {
		if got := catalogue.EscapeName(name); !utf8.ValidString(got) || utf8.ValidString(name) && len(got) != len(name) {
			t.Fatalf("%q became %q", name, got)
		}
	})
}
