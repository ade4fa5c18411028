//go:build unix

package e2e

// The pages on small screens, on slow lines and in other languages.

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestOnlyTheRightTokenInTheAddressReplacesTheOneThatAPageHas(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link)
	p := openPage(t, viewer.HTTP+"/#token=wrong")
	p.waitText("upload-limit", "No limit")
	for i, token := range []string{viewer.Token, "wrong"} {
		p.visit(fmt.Sprintf("%s/?%d#token=%s", viewer.HTTP, i, token))
		eventually(t, "the owner's settings", func() bool { return p.text("upload-limit") != "" && p.text("upload") != "" })
	}
}

func TestAFrenchPageTakesFrenchUnitsAndRefusesInFrench(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link)
	p := openPage(t, viewer.HTTP+"/?lang=fr#token="+viewer.Token)
	p.enter("cap-size", "2 Go")
	p.waitText("traffic", "GB")
	p.enter("keep-size", "900 To")
	p.waitText("keep-result", "disque")
}

func TestAPageSpeaksEnglishUntilItsLanguageHasCome(t *testing.T) {
	t.Parallel()
	files, held := siteFor(t, startOrigin(t).Link), make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	p := openBrowser(t)
	eval[string](p, "location.href = %q", serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "language-es") {
			<-held
		}
		files.ServeHTTP(w, r)
	}))+"/?replay&lang=es")
	eventually(t, "words in English", func() bool {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText")) // it fails until the page is there
		return strings.Contains(text, "Return to live")
	})
	release()
	p.waitText("other-view", "Volver al directo")
}

func TestTheSmallPicturesPagesKeepWhatMattersInView(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL, "-s", "160x90")
	origin.control("programme", `{"title":"The eclipse"}`, http.StatusNoContent)
	files := siteFor(t, origin.Link)
	site := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/framed" {
			fmt.Fprint(w, `<!doctype html><iframe src="/" width="360" height="300" allow="autoplay"></iframe>`)
			return
		}
		files.ServeHTTP(w, r)
	}))
	p := openBrowser(t)
	p.prepare(`localStorage.setItem("umbra-save-data", self === top ? "on" : "off")`)
	run(p, chromedp.EmulateViewport(1280, 660)) // what a browser leaves of 800 lines
	for _, address := range []string{startViewer(t, origin.Link, "--save-data").HTTP, site} {
		p.visit(address)
		p.waitText("title", "The eclipse")
		p.waitText("quality-notice", "because")
		if below := eval[float64](p, `document.getElementById("quality-notice").getBoundingClientRect().bottom - innerHeight`); below > 0 {
			t.Errorf("at %s, the reason for the small picture ends %.0f px below the screen", address, below)
		}
	}

	p.visit(site + "/framed")
	origin.control("announce", `{"text":"Totality ends in thirty seconds. Put your eclipse glasses back on now, and help the children beside you with theirs.","seconds":600}`, http.StatusNoContent)
	eventually(t, "the announcement", func() bool {
		return eval[bool](p, `(d => !!d.getElementById("announcement")?.textContent && d.getElementById("relaying").checkVisibility())(frames[0].document)`)
	})
	if height := eval[int](p, `frames[0].document.querySelector("video").offsetHeight`); height < 100 {
		t.Errorf("in a frame of 300 px, the picture has %d", height)
	}
	if below := eval[float64](p, `frames[0].document.getElementById("relaying").getBoundingClientRect().bottom - 300`); below > 0 {
		t.Errorf("the notice about relaying ends %.0f px below the frame", below)
	}
	p.checkLayout("small-frame", 1280)

	p.visit(site)
	p.waitText("state", "Live")
	origin.control("end", "", http.StatusNoContent)
	p.waitText("curtain-detail", "Thank you for watching.") // this page has passed nothing on
}
