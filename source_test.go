package umbra

import (
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestSourceHoldsEveryFileOfTheBrowserNodeAndNoTest(t *testing.T) {
	list := exec.Command("go", "list", "-deps", "-f", `{{range .GoFiles}}{{$.ImportPath}}/{{.}} {{end}}{{range .EmbedFiles}}{{$.ImportPath}}/{{.}} {{end}}`, "./internal/app/tab")
	list.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	files, err := list.Output()
	if err != nil || !strings.Contains(string(files), "umbra/internal/tree/viewer.go") {
		t.Fatalf("listing the node's files: %v", err)
	}
	for file := range strings.FieldsSeq(string(files)) {
		if name, ours := strings.CutPrefix(file, "umbra/"); ours {
			if _, err := fs.Stat(Source, name); err != nil {
				t.Errorf("no pattern in source.go matches %s", name)
			}
		}
	}
	fs.WalkDir(Source, ".", func(name string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(name, "_test.go") {
			t.Errorf("the program carries %s", name)
		}
		return nil
	})
}
