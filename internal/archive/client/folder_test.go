package client

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"umbra/internal/archive/catalogue"
)

// itemsNamed makes one item of each name, added in that order. Its bytes are its number.
func itemsNamed(names ...string) (items []catalogue.Item) {
	for i, name := range names {
		file := catalogue.File{Name: catalogue.EscapeName(name), Size: 1, Hash: sha256.Sum256([]byte{byte(i)})}
		items = append(items, (&catalogue.Entry{Telescope: "east", Added: int64(i + 1), Files: []catalogue.File{file}}).Items()...)
	}
	return catalogue.Order(items)
}

func contentOf(it catalogue.Item) []byte { return []byte{byte(it.Entry.Added - 1)} }

func folderWith(t *testing.T, files map[string][]byte) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { root.Close() })
	for name, content := range files {
		root.MkdirAll(filepath.Dir(name), 0o700)
		if err := root.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestClashingNamesAreWrittenApartAndVerified(t *testing.T) {
	long, longer := strings.Repeat("n", 255), strings.Repeat("é", 200)
	items := itemsNamed("v", "v", "v.~6e340b9c~", long, long, longer+"1.fits", longer+"2.fits", longer+"/x",
		"flats/1", "flats", "Darks", "darks/1", "é", "e\u0301", "É", "10:05", "nul")
	for _, system := range systems {
		names, seen := namesOn(system, items), map[string]bool{}
		files := map[string][]byte{}
		for i, name := range names {
			files[name] = contentOf(items[i])
			if system != "linux" {
				name = catalogue.FoldName(name)
			}
			seen[name] = true
		}
		for name := range seen {
			if seen[filepath.Dir(name)] || len(seen) != len(items) {
				t.Fatalf("on %s, names clash: %q", system, names)
			}
		}
		if system != runtime.GOOS && system != "windows" {
			continue // this disk may not take those names
		}
		root := folderWith(t, files)
		for _, it := range items {
			var alone error // with no other item listed
			if it.Name == long && it.Hash == sha256.Sum256([]byte{3}) {
				alone = ErrSuperseded
			}
			if system == runtime.GOOS && NewFolder(root, items).Verify(it) != nil || it.Name != "v" && NewFolder(root, []catalogue.Item{it}).Verify(it) != alone {
				t.Errorf("%q, written by the rules of %s, is not verified", it.Name, system)
			}
		}
	}
}

func TestVerifyAtAStationAndAfterAFetch(t *testing.T) {
	versions := itemsNamed("f", "f")
	for _, c := range []struct {
		name  string
		items []catalogue.Item
		files map[string][]byte
		want  []bool // whether each item passes
	}{
		{"an edited file", versions, map[string][]byte{"f": {1}}, []bool{true, true}},
		{"a file that lacks the edit", versions, map[string][]byte{"f": {0}}, []bool{false, true}},
		{"a damaged file", versions, map[string][]byte{"f": {9}}, []bool{false, false}},
		{"a fetch that lacks a version", versions, map[string][]byte{"east/f": {1}}, []bool{true, false}},
		{"another normal form", itemsNamed("e\u0301/é"), map[string][]byte{"east/é/e\u0301": {0}}, []bool{true}},
		{"a name in Latin-1", itemsNamed("\xe9/\xe8"), map[string][]byte{"\xe9/\xe8": {0}}, []bool{true}},
	} {
		if c.name == "a name in Latin-1" && runtime.GOOS != "linux" {
			continue // other systems take only Unicode names
		}
		folder := NewFolder(folderWith(t, c.files), c.items)
		for i, it := range c.items {
			if err := folder.Verify(it); (err == nil || err == ErrSuperseded) != c.want[i] {
				t.Errorf("%s, item %d: %v", c.name, i, err)
			}
		}
	}
}

func TestACopyUnderAMarkedNameDoesNotExcuseTheNewestVersion(t *testing.T) {
	it := itemsNamed("f")[0]
	marked := markedName("east/f", it)
	for name, files := range map[string]map[string][]byte{"damaged": {marked: {0}, "east/f": {9}}, "missing": {marked: {0}}} {
		folder := NewFolder(folderWith(t, files), []catalogue.Item{it})
		folder.Current = true
		if err := folder.Verify(it); err == nil || err == ErrSuperseded {
			t.Errorf("with the plain name %s: %v", name, err)
		}
	}
}

func TestAStationsFolderMayBeALinkToAnotherDisk(t *testing.T) {
	items := itemsNamed("captures/frame")
	root, elsewhere := folderWith(t, nil), folderWith(t, map[string][]byte{"frame": contentOf(items[0])})
	if err := root.Symlink(elsewhere.Name(), "captures"); err != nil {
		t.Skip(err)
	}
	if err := NewFolder(root, items).Verify(items[0]); err != nil {
		t.Error(err)
	}
}
