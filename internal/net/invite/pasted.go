package invite

import (
	"regexp"
	"strings"
	"unicode"
)

var (
	// words finds each word with the spaces before it.
	words = regexp.MustCompile(`([\s\pZ]*)([^\s\pZ]+)`)
	// linkText is the characters that a link can hold. A closing bracket belongs to it only before a port.
	linkText = regexp.MustCompile(`^(?:[a-z0-9.:,/@_%\[-]|\]:)*`)
)

// parsePasted reads the first link in text. Spaces and line breaks may fall inside a link, so it is
// put together word by word until it is whole and the next word does not continue it.
func parsePasted(text string) (Link, error) {
	text = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
	link, err := Link{}, errNotALink
	var joined string
	for _, match := range words.FindAllStringSubmatch(text, -1) {
		space, word := match[1], match[2]
		if err == errNotALink {
			var found bool
			if _, word, found = strings.Cut(joined+word, scheme); !found {
				joined += match[2]
				joined = joined[max(0, len(joined)-len(scheme)):]
				continue
			}
			joined = ""
		}
		part := linkText.FindString(word)
		longer, longerErr := parseBare(strings.TrimRight(joined+part, ".,:_-["))
		if err == nil && !continuesLink(joined, part, strings.ContainsAny(space, "\r\n"), longerErr == nil) {
			break
		}
		if link, err, joined = longer, longerErr, joined+part; part != word {
			break
		}
	}
	return link, err
}

// continuesLink reports whether the word after a whole link is more of it. parses says that the two
// together are a link too.
func continuesLink(link, word string, onNextLine, parses bool) bool {
	startsList := strings.HasSuffix(link, ",") || strings.HasSuffix(link, "/")
	switch {
	case len(word) > 1 && (word[0] == ',' || word[0] == '/'):
		return true
	case startsList:
		return parses && strings.Contains(word, ":") || onNextLine && strings.Contains(word, ":") && strings.Contains(word, ",")
	default: // the line may have been broken inside the port
		return onNextLine && word != "" && unicode.IsDigit(rune(word[0])) && (parses || strings.ContainsAny(word, ",/") && strings.Contains(word, ":"))
	}
}
