package site

// The styles and the languages serve all of umbra's pages. A site downloads them before its first picture, so it gets only its own part.

import (
	"bytes"
	"encoding/json"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A part of a sentence that is shorter than this may have been put together, as plurals are, so its absence shows nothing.
const shortestTellingPart = 10

var (
	// programsSection matches the headings in a language's file below which the site needs only the sentences that its own files spell out.
	programsSection = regexp.MustCompile(`^  // (Settings|Warnings |Refusals |The (archive|keeper|relay)'s page)`)
	programsStyles  = regexp.MustCompile(`(?s)/\* Only the program's pages need what follows.*?/\* Here ends what only the program's pages need\. \*/`)
	english         = regexp.MustCompile(`^  ("(?:[^"\\]|\\.)*"):`)
	varyingPart     = regexp.MustCompile(`\{(name)?\}`)
)

func isLanguage(name string) bool { return strings.HasPrefix(name, "language-") }

// leaveOutProgramsParts removes the styles and the sentences that neither the page nor its scripts use.
func (f Files) leaveOutProgramsParts(page []byte) {
	said := slices.Clone(page)
	for name, text := range f {
		if path.Ext(name) == ".js" && !isLanguage(name) && path.Dir(name) != "vendor" {
			said = append(said, text...)
		}
	}
	for name, text := range f {
		if isLanguage(name) {
			f[name] = onlySentencesIn(text, said)
		} else if path.Ext(name) == ".css" {
			f[name] = programsStyles.ReplaceAll(text, nil)
		}
	}
}

func onlySentencesIn(language, said []byte) (kept []byte) {
	keepAll := true
	for line := range bytes.Lines(language) {
		if heading.Match(line) {
			keepAll = !programsSection.Match(line)
		}
		var sentence string
		if key := english.FindSubmatch(line); keepAll || key == nil || json.Unmarshal(key[1], &sentence) != nil || mayBeIn(said, sentence) {
			kept = append(kept, line...)
		}
	}
	return kept
}

func mayBeIn(said []byte, sentence string) bool {
	lacksPart := false
	for _, part := range varyingPart.Split(sentence, -1) {
		if part = strings.Trim(part, " .,:"); len(part) >= shortestTellingPart {
			if bytes.Contains(said, []byte(part)) {
				return true
			}
			lacksPart = true
		}
	}
	return !lacksPart
}
