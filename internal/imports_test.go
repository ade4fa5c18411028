package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

// layers lists the folders under internal from the lowest to the highest.
var layers = []string{"base", "tuning", "stream", "net", "ingest", "play", "tree", "archive", "app"}

// A file may import its own folder and those below it, and nothing of this module
// outside internal. The files are parsed, so the rule holds under every build tag.
// Tests are exempt: they may use the lab's models.
func TestImportsPointOneWay(t *testing.T) {
	layerOf := func(path string) int {
		folder, _, _ := strings.Cut(path, "/")
		return slices.Index(layers, folder)
	}
	checked := 0
	err := fs.WalkDir(os.DirFS("."), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		if layerOf(path) < 0 {
			t.Errorf("%s: add its folder to layers", path)
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "umbra/")
			if !ours {
				continue
			}
			checked++
			if inner, ok := strings.CutPrefix(imported, "internal/"); !ok || layerOf(inner) > layerOf(path) {
				t.Errorf("internal/%s imports %s, which is above it", path, imported)
			}
		}
		return nil
	})
	if err != nil || checked == 0 {
		t.Fatalf("checked %d imports: %v", checked, err)
	}
}
