package secret

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAClonesOwnPacksNeedNoSearch(t *testing.T) {
	const pack = "PACK\x00\x00\x00\x02"
	for _, c := range []struct {
		name, content string
		cleared       bool
	}{
		{".git/objects/pack/one.pack", pack, true},
		{"objects/pack/one.pack", pack, false},
		{".git/objects/notes", keyLine, false},
	} {
		folder := t.TempDir()
		path := filepath.Join(folder, c.name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(c.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckFolder(t.Context(), folder); (err == nil) != c.cleared {
			t.Errorf("with %s, it gives %v", c.name, err)
		}
	}
}
