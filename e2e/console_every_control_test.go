//go:build unix

package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/httpapi"
)

type controlCall struct{ name, body string }

// directing has each control that directs the show, after a call that decides the same thing otherwise. Each may rest on those before it.
var directing = []struct{ newer, stale controlCall }{
	{controlCall{"programme", `{"title":"New"}`}, controlCall{"programme", `{"title":"Old"}`}},
	{controlCall{"expect", `{"viewers":9000}`}, controlCall{"expect", `{"viewers":4000}`}},
	{controlCall{"announce", `{"text":"ON","seconds":3600}`}, controlCall{"announce", `{"text":"OFF"}`}},
	{controlCall{"rate", `{"rate":"3Mbps"}`}, controlCall{"rate", `{"rate":"4Mbps"}`}},
	{controlCall{"cut", `{"name":"west"}`}, controlCall{"cut", `{"name":"east"}`}},
	{controlCall{"add-telescope", `{"name":"ship"}`}, controlCall{"remove-telescope", `{"name":"ship"}`}},
	{controlCall{"remove-telescope", `{"name":"ship"}`}, controlCall{"add-telescope", `{"name":"ship"}`}},
	{controlCall{"mark", `{"name":"Beads","time":"2027-08-02 10:05"}`}, controlCall{"unmark", `{"name":"Beads"}`}},
	{controlCall{"unmark", `{"name":"Beads"}`}, controlCall{"mark", `{"name":"Beads","time":"2027-08-02 10:00"}`}},
	{controlCall{"phones", `{"relay":false}`}, controlCall{"phones", `{"relay":true}`}},
	{controlCall{"end", ""}, controlCall{"reopen", ""}},
	{controlCall{"reopen", ""}, controlCall{"end", ""}},
}

func TestEachControlRefusesAConsoleThatHasNotSeenTheLastDecision(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--telescope", "east,west", "--upload", "50Mbps")
	feedTelescopes(origin)
	for _, c := range directing {
		var seen struct{ Directing httpapi.Directing }
		origin.getJSON("/status", &seen)
		origin.control(c.newer.name, c.newer.body, http.StatusNoContent)
		request, err := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/control/"+c.stale.name, strings.NewReader(c.stale.body))
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		request.Header.Set("Umbra-Version", seen.Directing.Version)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusPreconditionFailed {
			t.Errorf("after %v, %v gets %d", c.newer, c.stale, response.StatusCode)
		}
	}
}

func TestEachControlDoesNothingIfItWaitedAtAFrozenOrigin(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	origin := startOrigin(t, "--data", folderWithKeyOf(t, first))
	calls := []controlCall{{"keep-secrets", ""}, {"vouch", ""}, {"forget-servers", ""}}
	for _, c := range directing {
		calls = append(calls, c.stale)
	}
	origin.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // a signal takes a moment
	answers := map[controlCall]func() int{}
	for _, c := range calls {
		answers[c] = openCall(origin)(c.name, c.body)
	}
	time.Sleep(httpapi.MaxWait + time.Second) // the rest of the freeze
	origin.signal(syscall.SIGCONT)
	for c, answer := range answers {
		if code := answer(); code != http.StatusGone {
			t.Errorf("%v gets %d", c, code)
		}
	}
	if !origin.warns("secrets-held") {
		t.Error("the secrets are no longer held")
	}
}

// The first click of each pair moves another button under the pointer, or leaves the same one there.
func TestADoubleClickOnAButtonCountsOnce(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for _, name := range []string{"east", "west", "ship"} {
		origin.control("add-telescope", `{"name":"`+name+`"}`, http.StatusNoContent)
	}
	origin.control("mark", `{"name":"Beads","time":"2027-08-02 10:00"}`, http.StatusNoContent)
	console := openConsole(origin)
	console.waitText("telescopes", "ship")
	eval[bool](console, `(plain => { window.posts = 0; window.fetch = (to, how) => (posts += how?.method === "POST", plain(to, how)); return true })(fetch.bind(window))`)
	eventually(t, "the telescopes' buttons", func() bool {
		return eval[bool](console, `(document.querySelectorAll("details").forEach(d => d.open = true), document.querySelectorAll("#telescopes .danger").length == 3)`)
	})
	for i, c := range []struct {
		button string
		done   func() bool
	}{
		{contactButton, func() bool { return strings.Contains(console.text("markers"), "Second contact") }},
		{"#markers button", func() bool { return eval[int](console, `document.querySelectorAll("#markers button").length`) == 1 }},
		{"#telescopes .danger", func() bool { return !strings.Contains(console.text("telescopes"), "east") }},
	} {
		console.click(c.button)
		eventually(t, "the click on "+c.button, c.done)
		console.clickAgain(c.button)
		if posts := eval[int](console, `posts`); posts != i+1 {
			t.Fatalf("%s was sent %d times", c.button, posts-i)
		}
	}
}
