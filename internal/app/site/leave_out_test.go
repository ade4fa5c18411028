package site

import (
	"strings"
	"testing"

	"umbra/internal/app/web"
	"umbra/internal/net/invite"
)

func TestASiteKeepsItsOwnSentencesAndStylesAndNoOthers(t *testing.T) {
	assets, err := Read(web.Assets(), ".")
	if err != nil {
		t.Fatal(err)
	}
	used := Files{}
	assets.collect(used, anyName, "", web.TabPage())
	used.leaveOutProgramsParts(web.TabPage())
	for _, language := range []string{"language-ar.js", "language-es.js", "language-fr.js"} {
		for sentence, want := range map[string]bool{
			"Live": true, "{} behind live": true, "You pass the stream to {}, and they pass it on.": true, "Play": true, "Return to live": true,
			"{} seconds": true, "{} other viewers": true, "1 other viewer": true, "The origin confirms that the list is current.": true,
			"Retire this keeper?": false, "The archive's disk is full.": false,
		} {
			if !strings.Contains(string(assets[language]), `"`+sentence+`":`) || strings.Contains(string(used[language]), `"`+sentence+`":`) != want {
				t.Errorf("%s should have %q: %v", language, sentence, want)
			}
		}
	}
	if styles := string(used["parts.css"]); strings.Contains(styles, ".telescopes") || !strings.Contains(styles, ".announcement") {
		t.Errorf("the styles are %s", styles)
	}
}

func TestThePreviewHasTheTitleAsText(t *testing.T) {
	link := invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "2001:db8::1", Port: 7400}}}
	files, err := Build(t.Context(), Config{Link: link, Title: " Luxor\n\"<2027>\" "}, Files{})
	if want := `<meta property="og:title" content="Luxor &#34;&lt;2027&gt;&#34;">`; err != nil || !strings.Contains(string(files[Home]), want) {
		t.Errorf("the page lacks %s (%v)", want, err)
	}
}
