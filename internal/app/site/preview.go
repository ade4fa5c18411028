package site

import (
	"cmp"
	"fmt"
	"html"
	"strings"
)

// previewTags returns the Open Graph tags, from which chats and social networks make a link's preview. They run no script, so the title must be in the page.
func previewTags(title string) []byte {
	title = cmp.Or(strings.Join(strings.Fields(title), " "), "A live broadcast")
	return fmt.Appendf(nil, `<meta property="og:title" content="%s">
  <meta property="og:type" content="video.other">
  <meta name="twitter:card" content="summary">
  `, html.EscapeString(title))
}
