package invite

import (
	"regexp"
	"strings"
)

// EditionMarker comes between a link and the SHA-256 of one edition of its archive.
const EditionMarker = "/edition/"

// gap is what mail and typesetting may put between any two characters of a link.
const gap = `[\s\pZ\p{Cf}]*`

var (
	gaps = regexp.MustCompile(gap)
	// A SHA-256 that is whole may have gaps. One that is not ends at the first, since other words may follow.
	editionPart = regexp.MustCompile(`(?i)` + strings.Join(strings.Split(EditionMarker, ""), gap) + `((?:` + gap + `[0-9a-f]){64})?([0-9a-z]*)`)
)

// CutEdition takes the edition's part, if there is one, out of the text of a link. It does not check the edition's ID.
func CutEdition(text string) (link, id string, found bool) {
	match := editionPart.FindStringSubmatch(text)
	if match == nil {
		return text, "", false
	}
	return strings.Replace(text, match[0], "", 1), gaps.ReplaceAllString(match[1], "") + match[2], true
}
