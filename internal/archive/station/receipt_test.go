package station

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

var origin = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// extend adds one entry to a receipt file, and returns the file's bytes.
func extend(t testing.TB, path string, signer ed25519.PrivateKey) []byte {
	before, w, err := OpenReceipt(path, identity.KeyOf(origin))
	if err != nil {
		t.Fatal(err)
	}
	e := &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "a"}}}
	link := invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "example.org", Port: 1}}}
	w.Add(link, catalogue.Sign(signer, catalogue.Position{Index: uint32(len(before.Entries))}, e), e.Items())
	w.Close()
	data, _ := os.ReadFile(path)
	return data
}

func TestReceiptCutAnywhereCanBeContinued(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	first := len(extend(t, path, origin))
	whole := extend(t, path, origin)
	for cut := range len(whole) {
		os.WriteFile(path, whole[:cut], 0o600)
		r, err := ReadReceipt(bytes.NewReader(extend(t, path, origin)))
		if want := 1 + (cut+1)/first; err != nil || len(r.Entries) != want {
			t.Fatalf("cut at %d: %+v, %v", cut, r, err)
		}
	}
}

func TestAReceiptThatAWindowsEditorSavedCanBeContinued(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	saved := "\ufeff" + string(bytes.ReplaceAll(extend(t, path, origin), []byte("\n"), []byte(" \r\n")))
	os.WriteFile(path, []byte(saved), 0o600)
	if r, err := ReadReceipt(bytes.NewReader(extend(t, path, origin))); err != nil || len(r.Entries) != 2 {
		t.Fatalf("%+v, %v", r, err)
	}
}

func TestOtherFilesAndForgedEntriesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	_, stranger, _ := ed25519.GenerateKey(nil)
	if _, err := ReadReceipt(bytes.NewReader(extend(t, path, stranger))); err == nil {
		t.Error("a forged entry passed")
	}
	os.WriteFile(path, []byte("SIMPLE = T"), 0o600)
	if _, _, err := OpenReceipt(path, identity.KeyOf(origin)); err == nil {
		t.Error("a frame would have been appended to")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(extend(f, filepath.Join(f.TempDir(), "receipt"), origin))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := ReadReceipt(bytes.NewReader(data)); err == nil && len(r.Entries) != len(r.Signed) {
			t.Fatal("an entry was not verified")
		}
	})
}
