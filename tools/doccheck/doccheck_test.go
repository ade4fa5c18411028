// Package doccheck checks that everything the documentation points to exists.
package doccheck

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	repository = os.DirFS("../..")

	// A path counts as the repository's if it starts with one of the top-level folders.
	repositoryPath  = regexp.MustCompile(`(?:^|[\s(])(?:\./)?((?:cmd|docs|e2e|internal|journal|lab|scenarios|scripts|tools)/[\w./*-]*)`)
	placeholder     = regexp.MustCompile(`\bNAME\b`)
	testName        = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w+`)
	testDeclaration = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	notInAnchor     = regexp.MustCompile(`[^\pL\pN _-]`)
)

// page is what one Markdown file offers and refers to.
type page struct {
	anchors []string // of its headings
	links   []string // the targets of its links and images
	paths   []string // the repository paths in its code spans and code blocks
	tests   []string // the names of Go tests that it mentions
}

func readPage(t *testing.T, root fs.FS, name string) page {
	t.Helper()
	source, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	p := page{tests: testName.FindAllString(string(source), -1)}
	addPaths := func(code string) {
		for _, match := range repositoryPath.FindAllStringSubmatch(code, -1) {
			if !placeholder.MatchString(match[1]) {
				p.paths = append(p.paths, strings.TrimRight(match[1], "./"))
			}
		}
	}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visit(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Heading:
			title := notInAnchor.ReplaceAllString(strings.ToLower(textOf(node, source)), "")
			p.anchors = append(p.anchors, strings.ReplaceAll(title, " ", "-"))
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.CodeSpan:
			addPaths(textOf(node, source))
		case *ast.FencedCodeBlock:
			addPaths(string(node.Lines().Value(source)))
		}
	})
	return p
}

func visit(node ast.Node, f func(ast.Node)) {
	f(node)
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		visit(child, f)
	}
}

func textOf(node ast.Node, source []byte) string {
	var all []byte
	visit(node, func(node ast.Node) {
		if part, ok := node.(*ast.Text); ok {
			all = append(all, part.Value(source)...)
		}
	})
	return string(all)
}

// glob returns the files and folders that match any of the patterns.
func glob(t *testing.T, root fs.FS, patterns ...string) []string {
	t.Helper()
	var all []string
	for _, pattern := range patterns {
		names, err := fs.Glob(root, pattern)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, names...)
	}
	return all
}

// inTests returns the first group of each match of a pattern in the Go tests.
func inTests(t *testing.T, root fs.FS, pattern *regexp.Regexp) (found []string) {
	t.Helper()
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(root, name)
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			found = append(found, string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func linkWorks(t *testing.T, root fs.FS, from, link string) bool {
	if strings.Contains(link, "://") {
		return true
	}
	file, anchor, _ := strings.Cut(link, "#")
	target := from
	if file != "" {
		target = path.Join(path.Dir(from), file)
	}
	if _, err := fs.Stat(root, target); err != nil {
		return false
	}
	return anchor == "" || slices.Contains(readPage(t, root, target).anchors, anchor)
}

// brokenReferences returns "PAGE: REFERENCE" for each link, path or test name that leads nowhere.
func brokenReferences(t *testing.T, root fs.FS) []string {
	var broken []string
	declared := inTests(t, root, testDeclaration)
	for _, name := range glob(t, root, "*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md") {
		p := readPage(t, root, name)
		report := func(references []string, exists func(string) bool) {
			for _, reference := range slices.DeleteFunc(references, exists) {
				broken = append(broken, name+": "+reference)
			}
		}
		report(p.links, func(link string) bool { return linkWorks(t, root, name, link) })
		// The journal and the changelog describe the past, so they may name code that has gone.
		if !strings.HasPrefix(name, "journal/") && name != "CHANGELOG.md" {
			report(p.paths, func(pattern string) bool { return len(glob(t, root, pattern)) > 0 })
			report(p.tests, func(test string) bool { return slices.Contains(declared, test) })
		}
	}
	return broken
}

func TestEveryLinkPathAndTestInTheDocsExists(t *testing.T) {
	for _, reference := range brokenReferences(t, repository) {
		t.Errorf("%s does not exist", reference)
	}
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	for _, folder := range []string{"journal", "journal/bugs"} {
		links := readPage(t, repository, folder+"/README.md").links
		for _, name := range glob(t, repository, folder+"/*.md") {
			if entry := path.Base(name); entry != "README.md" && !slices.Contains(links, entry) {
				t.Errorf("%s/README.md does not list %s", folder, entry)
			}
		}
	}
}

func TestEachKindOfBrokenReferenceIsFound(t *testing.T) {
	root := fstest.MapFS{
		"docs/a.md":     {Data: []byte("# The `/status` page\n")},
		"lab/a_test.go": {Data: []byte("func TestPresent(t *testing.T) {}\n")},
		"README.md": {Data: []byte("[a](docs/a.md#the-status-page) [b](docs/a.md#gone) ![c](docs/gone.png)\n\n" +
			"`lab/a_test.go` `lab/gone.go` TestPresent TestGone\n\n```sh\ngo test ./lab/... ./cmd/gone\n```\n")},
	}
	want := []string{
		"README.md: docs/a.md#gone", "README.md: docs/gone.png",
		"README.md: lab/gone.go", "README.md: cmd/gone", "README.md: TestGone",
	}
	if got := brokenReferences(t, root); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
