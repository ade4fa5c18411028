package doccheck

import (
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`knownbug\.Open\(\w+,\s*("(?:[^"\\]|\\.)*")`)
	knownIssue      = regexp.MustCompile(`(?m)^- \*\*(.+?)\*\*`)
)

func TestEachKnownIssueHasATestThatIsExpectedToFail(t *testing.T) {
	readme, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	others, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, tested []string
	for _, match := range knownIssue.FindAllStringSubmatch(section+"\n"+string(others), -1) {
		listed = append(listed, match[1])
	}
	for _, literal := range inTests(t, repository, expectedFailure) {
		issue, _ := strconv.Unquote(literal)
		if tested = append(tested, issue); !slices.Contains(listed, issue) {
			t.Errorf("the known issues lack: %s", issue)
		}
	}
	for _, issue := range listed {
		if !slices.Contains(tested, issue) {
			t.Errorf("no test shows the known issue: %s", issue)
		}
	}
}
