package umbra

import (
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// listNode returns the words that a template gives for all the packages of the browser node.
func listNode(t *testing.T, template string) []string {
	list := exec.Command("go", "list", "-deps", "-f", template, "./internal/app/tab")
	list.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	words, err := list.Output()
	if err != nil || !strings.Contains(string(words), "umbra/internal/tree") {
		t.Fatalf("listing the node's packages: %v", err)
	}
	return strings.Fields(string(words))
}

// Package site clears that curve's table. Go's own packages read it only in FIPS mode, or when asked for the curve.
func TestTheBrowserNodeHasNoUseForP256(t *testing.T) {
	for _, file := range listNode(t, `{{if not .Standard}}{{.ImportPath}} {{range .GoFiles}}{{$.Dir}}/{{.}} {{end}}{{end}}`) {
		if text, _ := os.ReadFile(file); regexp.MustCompile(`P256|"crypto/(ecdsa|elliptic|tls|x509)"`).Match(text) {
			t.Errorf("%s may use P-256", file)
		}
	}
}

func TestSourceHoldsEveryFileOfTheBrowserNodeAndNoTest(t *testing.T) {
	for _, file := range listNode(t, `{{range .GoFiles}}{{$.ImportPath}}/{{.}} {{end}}{{range .EmbedFiles}}{{$.ImportPath}}/{{.}} {{end}}`) {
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
