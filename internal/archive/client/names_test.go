package client

import (
	"path/filepath"
	"testing"

	"umbra/internal/archive/catalogue"
)

func TestEveryItemGetsANameOfItsOwnThatTheSystemTakes(t *testing.T) {
	cases := []struct{ item, linux, darwin, windows string }{
		{"A.fits", "A.fits", "A.fits", "A.fits"},
		{"A.fits", "A.fits.~01000000~", "A.fits.~01000000~", "A.fits.~01000000~"},
		{"a.fits", "a.fits", "a.fits.~02000000~", "a.fits.~02000000~"},
		{"10%3A05", "10%3A05", "10%3A05", "10%3A05"},
		{"10:05", "10:05", "10:05", "10%3A05.~04000000~"},
		{`aux/Con.txt`, `aux/Con.txt`, `aux/Con.txt`, `%61ux/%43on.txt`},
		{"dot./console é ", "dot./console é ", "dot./console é ", "dot%2E/console é%20"},
		{`..\up`, `..\up`, `..\up`, `..%5Cup`},
	}
	entry := &catalogue.Entry{Telescope: "east"}
	for i, c := range cases {
		entry.Files = append(entry.Files, catalogue.File{Name: c.item, Hash: [32]byte{byte(i)}})
	}
	for i, c := range cases {
		for system, want := range map[string]string{"linux": c.linux, "darwin": c.darwin, "windows": c.windows} {
			if got := namesOn(system, entry.Items())[i]; got != filepath.FromSlash("east/"+want) {
				t.Errorf("on %s, %q is named %q, want %q", system, c.item, got, want)
			}
		}
	}
}

// A span of time can pick a version and leave out the one that replaced it.
func TestAVersionThatMayHaveBeenReplacedNeverGetsThePlainName(t *testing.T) {
	for _, standing := range []catalogue.Standing{catalogue.Older, catalogue.Unordered} {
		items := itemsNamed("f")
		items[0].Standing = standing
		if name := namesOn("linux", items)[0]; name != filepath.FromSlash(markedName("east/f", items[0])) {
			t.Errorf("a version that is %q is named %q", standing, name)
		}
	}
}
