package web

import (
	"html"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	imported   = regexp.MustCompile(`(?:from |import |import\()"(\.[^"]+)"`)
	comment    = regexp.MustCompile(`(?s:/\*.*?\*/)|(?m:(?:^|\s)//.*$)`)
	literal    = regexp.MustCompile("\"((?:[^\"\\\\\n]|\\\\.)*)\"|`([^`]*)`")
	varying    = regexp.MustCompile(`\$\{[^{}?]*\}|%[.\d]*[a-z]|\{name\}`)
	shownText  = regexp.MustCompile(`>([^<>]+)<|(?:aria-label|alt|placeholder)="([^"]+)"`)
	warningOf  = regexp.MustCompile(`(?m)^.*(?:Text|Advice)(?::| =).*$`)
	sentence   = regexp.MustCompile(`\S.*?(?:[.?] |$)`)
	isSentence = regexp.MustCompile(`^[A-Z][a-z]*(?:[ ,].*[a-z]|[.…]?$)|^(?:\{\}|umbra) [a-z]+ [a-z]`)
)

// notShown are the words in the scripts and pages that look like English, and that no reader gets.
var notShown = []string{"Authorization", "Bearer {}", "Windows", "B", "T", "Mbps", "Notes", "umbra archive get {}{} --out frames"}

// shownSentences returns what the pages for viewers and volunteers can say, with {} for each part that varies.
func shownSentences(t *testing.T) (all []string) {
	add := func(matches [][]string) {
		for _, m := range matches {
			for _, s := range sentence.FindAllString(varying.ReplaceAllString(html.UnescapeString(m[1]+m[2]), "{}"), -1) {
				if s = strings.TrimSpace(s); isSentence.MatchString(s) && !strings.Contains(s, "${") && !slices.Contains(notShown, s) {
					all = append(all, s)
				}
			}
		}
	}
	for _, page := range []Page{Viewer, Keeper, Relay, browse} {
		add(shownText.FindAllStringSubmatch(regexp.MustCompile(`<noscript>.*</noscript>`).ReplaceAllString(string(assemble(string(page))), ""), -1))
	}
	scripts := []string{"assets/viewer.js", "assets/keeper.js", "assets/relay.js", "assets/browse.js", "assets/tab/main.js"}
	for i := 0; i < len(scripts); i++ {
		text, _ := files.ReadFile(scripts[i]) // the site adds some from other packages
		for _, m := range imported.FindAllSubmatch(text, -1) {
			name := filepath.ToSlash(filepath.Join(filepath.Dir(scripts[i]), string(m[1])))
			if !slices.Contains(scripts, name) && !strings.Contains(name, "language-") && !strings.Contains(name, "vendor") {
				scripts = append(scripts, name)
			}
		}
		add(literal.FindAllStringSubmatch(comment.ReplaceAllString(string(text), ""), -1))
	}
	sources, _ := filepath.Glob("../viewer/*.go")
	for _, name := range append(sources, "../daemon/key.go", "../daemon/folder.go", "../../archive/peer.go") {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(name, "_test.go") {
			add(literal.FindAllStringSubmatch(strings.Join(warningOf.FindAllString(string(text), -1), "\n"), -1))
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// A sentence that is new or reworded would otherwise show in English without anybody noticing.
func TestEverySentenceOfThePagesAndWarningsIsTranslated(t *testing.T) {
	shown := shownSentences(t)
	languages, _ := fs.Glob(files, "assets/language-*.js")
	if len(shown) < 300 || len(languages) == 0 {
		t.Errorf("found %d sentences and %d languages", len(shown), len(languages))
	}
	for _, name := range languages {
		language := varying.ReplaceAllString(string(assemble(name)), "{}")
		for _, s := range shown {
			if !strings.Contains(language, `"`+s+`":`) {
				t.Errorf("%s lacks %q", name, s)
			}
		}
	}
}
