//go:build unix

package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// clickAgain is the second click of a double click.
func (p *page) clickAgain(selector string) {
	at := eval[[]float64](p, `(e => (e.scrollIntoView({block: "center"}), (r => [r.x + r.width / 2, r.y + r.height / 2])(e.getBoundingClientRect())))(document.querySelector(%q))`, selector)
	run(p, chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
}

// retype replaces a field's text, and does not submit it.
func (p *page) retype(id, text string) {
	p.tabTo("#" + id)
	run(p, chromedp.KeyEvent("a", chromedp.KeyModifiers(chromedp.ModifierCtrl)))
	p.press(kb.Backspace + text)
}

func TestADoubleClickSendsEachFormOnce(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	console := openConsole(origin)
	eval[bool](console, `(plain => { window.posts = 0; window.fetch = (to, how) => (posts += how?.method === "POST", plain(to, how)); return true })(fetch.bind(window))`)
	for i, form := range []struct{ id, field, text, answer string }{
		{"announce", "announce-text", "Glasses ON", "Announced"},
		{"rate", "rate-mbps", "1", "is now"},
		{"programme", "title", "Luxor", "Viewers see it"},
		{"mark", "mark-name", "Beads", "Marked"},
		{"add-telescope", "telescope-name", "east", "Added"},
	} {
		console.enter(form.field, form.text)
		console.waitText(form.id+"-result", form.answer)
		console.clickAgain("#" + form.id + " button")
		if posts := eval[int](console, `posts`); posts != i+1 {
			t.Fatalf("the form %s was sent %d times", form.id, posts-i)
		}
	}

	// The key is pressed again at the moment of the answer.
	eval[bool](console, `(new MutationObserver((_, watch) => {
		if (!document.querySelector("#announce-result").textContent) return;
		watch.disconnect();
		setTimeout(() => { document.querySelector("#announce").requestSubmit(); window.pressed = true });
	}).observe(document.querySelector("#announce-result"), {childList: true, subtree: true}), window.posts = 0, true)`)
	console.enter("announce-text", "Glasses OFF")
	eventually(t, "the second press", func() bool { return eval[bool](console, `!!window.pressed`) })
	if posts := eval[int](console, `posts`); posts != 1 {
		t.Errorf("the announcement was sent %d times", posts)
	}
}

func TestAFieldOrAQuestionThatWasOpenOverwritesNothingNewer(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	console := openConsole(origin)
	console.retype("rate-mbps", "0.5")
	origin.control("rate", `{"rate":"1Mbps"}`, http.StatusNoContent)
	origin.control("mark", `{"name":"Second contact","time":"2027-08-02 10:00"}`, http.StatusNoContent)
	console.waitText("markers", "10:00")
	console.press(kb.Enter)
	console.waitText("rate-result", "nothing was done")

	console.retype("title", "Luxor")
	console.click(contactButton)
	console.waitText("move-harm", "already marked")
	origin.control("programme", `{"title":"Aswan"}`, http.StatusNoContent)
	origin.control("mark", `{"name":"Second contact","time":"2027-08-02 10:05"}`, http.StatusNoContent)
	console.waitText("markers", "10:05")
	console.click("#move-dialog .danger")
	console.waitText("mark-result", "nothing was done")
	console.click("#programme button")
	console.waitText("programme-result", "Aswan")
	waitDecided("1 Mbps Aswan Second contact 10:05", origin)
	console.click("#programme button")
	waitDecided("1 Mbps Luxor Second contact 10:05", origin)
}

// openCall connects to an origin. The function that it returns sends a plain control, and returns one that waits for the answer.
func openCall(origin *node) func(name, body string) (answer func() int) {
	conn, err := net.Dial("tcp", origin.hostOf(origin.HTTP))
	must(origin.t, err)
	origin.t.Cleanup(func() { conn.Close() })
	return func(name, body string) func() int {
		fmt.Fprintf(conn, "POST /control/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", name, conn.RemoteAddr(), origin.Token, len(body), body)
		return func() int {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(origin.t, err)
			return response.StatusCode
		}
	}
}

func TestACallThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	send := openCall(origin)
	time.Sleep(2 * time.Second) // the line is down
	origin.control("end", "", http.StatusNoContent)
	if code := send("reopen", "")(); code != http.StatusPreconditionFailed {
		t.Errorf("the reopening from before the end gets %d", code)
	}
}

func TestAnOriginThatWakesHearsTheOtherBeforeItTakesAControl(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.control("add-telescope", `{"name":"ship"}`, http.StatusNoContent)
	waitDecided("2 Mbps ship", backup)
	console := openConsole(first)
	first.signal(syscall.SIGSTOP)
	time.Sleep(500 * time.Millisecond) // the length of the freeze
	console.click(contactButton)
	var late, later []func() int
	for name, body := range map[string]string{"programme": `{"title":"Old"}`, "announce": `{"text":"OFF"}`, "add-telescope": `{"name":"ship"}`, "reopen": ""} {
		late = append(late, openCall(first)(name, body))
	}
	for name, body := range map[string]string{
		"programme": `{"title":"New"}`, "announce": `{"text":"ON","seconds":3600}`, "remove-telescope": `{"name":"ship"}`, "end": "",
		"mark": `{"name":"Second contact","time":"2027-08-02 10:05"}`,
	} {
		later = append(later, openCall(backup)(name, body))
	}
	for _, answer := range later {
		answer()
	}
	first.signal(syscall.SIGCONT)
	for _, answer := range late {
		if code := answer(); !slices.Contains([]int{http.StatusPreconditionFailed, http.StatusGone}, code) {
			t.Errorf("a control that has waited gets %d", code)
		}
	}
	eventually(t, "an answer to the click", func() bool { return console.text("mark-result") != "" || console.seen("move-dialog") })
	if answer := console.text("mark-result"); answer == "Marked." {
		t.Errorf("the console says %q", answer)
	}
	waitDecided("2 Mbps New ON Second contact 10:05", first, backup)
}

func TestACutAndARateThatWaitedAtAFrozenOriginUndoNoLaterOnes(t *testing.T) {
	t.Parallel()
	first, backup := startPairWithTelescopes(t)
	startViewer(t, first.Link).waitState("live")
	first.waitActing(true)
	first.signal(syscall.SIGSTOP)
	backup.waitActing(true)
	late := []func() int{openCall(first)("cut", `{"name":"west"}`), openCall(first)("rate", `{"rate":"3Mbps","confirm":true}`)}
	time.Sleep(time.Second) // the operator turns to the other console
	eventually(t, "the cut", func() bool {
		code, _ := post(t, backup.HTTP+"/control/cut", backup.Token, strings.NewReader(`{"name":"ship"}`))
		return code == http.StatusNoContent
	})
	backup.control("rate", `{"rate":"4Mbps","confirm":true}`, http.StatusNoContent)
	first.signal(syscall.SIGCONT)
	for _, answer := range late {
		if code := answer(); !slices.Contains([]int{http.StatusPreconditionFailed, http.StatusGone, http.StatusBadRequest}, code) {
			t.Errorf("a control that has waited gets %d", code)
		}
	}
	for _, origin := range []*node{first, backup} {
		eventually(t, "the later rate", func() bool { return strings.HasPrefix(origin.decided(), "4 Mbps") })
		origin.waitOnAir("ship")
	}
}

func TestBothConsolesTellOfAConflictAndOfAnEndThatIsNotConfirmed(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.control("programme", `{"title":"Luxor"}`, http.StatusNoContent)
	waitDecided("2 Mbps Luxor", first)
	backup.kill()
	first.control("programme", `{"title":"Aswan"}`, http.StatusNoContent)
	first.control("end", "", http.StatusInsufficientStorage)
	console := openConsole(first)
	console.waitText("state", "Ended here only")
	first.signal(syscall.SIGSTOP)
	backup = backup.startAgain()
	backup.control("programme", `{"title":"Cádiz"}`, http.StatusNoContent)
	first.signal(syscall.SIGCONT)
	waitDecided("2 Mbps Cádiz", first, backup)
	console.waitText("warnings", "different decisions about the title")
	eventually(t, "the backup to tell of it", func() bool { return backup.warns("decided-twice") })
	console.waitTextGone("state", "here only")
}

func TestTheConsoleAsksBeforeItRemovesATelescopeThatSends(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	console := openConsole(origin)
	origin.control("add-telescope", `{"name":"east"}`, http.StatusNoContent)
	console.waitText("telescopes", "Its address")
	console.enter("telescope-name", "EAST")
	console.waitText("add-telescope-result", "already a telescope called east")
	publish(t, eval[string](console, `document.querySelector("#telescopes input").value`))
	console.waitText("telescopes", "On air")
	console.click("#telescopes summary")
	console.click("#telescopes .danger")
	console.waitText("remove-question", "east")
	origin.waitOnAir("east")
	console.click("#remove-dialog .danger")
	waitDecided("2 Mbps", origin)
}

func TestARefusalToCutGoesWhenTheOriginTakesOver(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.control("add-telescope", `{"name":"east"}`, http.StatusNoContent)
	console := openConsole(backup)
	console.waitText("telescopes", "east")
	console.press("1")
	console.waitText("cut-result", "stands by")
	first.stop()
	console.waitTextGone("cut-result", "stands by")
}
