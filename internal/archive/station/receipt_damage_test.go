package station

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// receiptOf returns the lines of a receipt that has one for each name.
func receiptOf(t *testing.T, names ...string) [][]byte {
	path := filepath.Join(t.TempDir(), "receipt")
	_, w, err := OpenReceipt(path, identity.KeyOf(origin))
	if err != nil {
		t.Fatal(err)
	}
	link := invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "example.org", Port: 1}}}
	for i, name := range names {
		e := &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: name}}}
		w.Add(link, catalogue.Sign(origin, catalogue.Position{Index: uint32(i)}, e), e.Items())
	}
	w.Close()
	text, _ := os.ReadFile(path)
	return slices.Collect(bytes.Lines(text))
}

func listReceipt(t *testing.T, lines ...[]byte) (int, error) {
	r, err := ReadReceipt(bytes.NewReader(slices.Concat(lines...)))
	if err != nil {
		return 0, err
	}
	items, err := client.List(t.Context(), r, catalogue.Filter{})
	return len(items), err
}

func TestADamagedLineOfAReceiptCostsOnlyItsItemsAndIsNamed(t *testing.T) {
	lines := receiptOf(t, "a", "b", "c")
	for damaged, line := range lines {
		for at := 1; at < len(line)-1; at++ {
			flipped := slices.Clone(line)
			flipped[at] ^= 1
			for _, instead := range [][]byte{flipped, append(line[:at:at], '\n')} {
				listed, err := listReceipt(t, slices.Replace(slices.Clone(lines), damaged, damaged+1, instead)...)
				named := errors.Is(err, client.ErrMayBeShort) && strings.Contains(err.Error(), "line "+string(rune('1'+damaged)))
				if !(listed == 3 && err == nil || listed == 2 && named) {
					t.Fatalf("with line %d as %s it lists %d items, and says %v", damaged+1, instead, listed, err)
				}
			}
		}
	}
}

func TestALineThatACrashCutShortIsMadeGoodByAddingAgain(t *testing.T) {
	lines := receiptOf(t, "a", "b", "b")
	if listed, err := listReceipt(t, lines[0], lines[1][:100], []byte("\n"), lines[2]); listed != 2 || err != nil {
		t.Errorf("it lists %d items, and says %v", listed, err)
	}
}
