package promises

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"
)

// decided is what the consoles have confirmed, or what a peer shows of that. An empty value is left out.
type decided map[string]string

func (d decided) set(key, value string) {
	if d[key] = value; value == "" {
		delete(d, key)
	}
}

// direct uses one of an origin's controls, and reports whether the origin confirmed it.
func (w *world) direct(origin *peer, control, body string) bool {
	request, err := http.NewRequestWithContext(w.ctx, "POST", "http://"+origin.http+"/control/"+control, strings.NewReader(body))
	must(w.t, err)
	request.Header.Set("Authorization", "Bearer "+w.token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	must(w.t, err)
	response.Body.Close()
	w.t.Logf("%5.1f s: %s: %s %s: %d", w.now().Seconds(), origin.name, control, body, response.StatusCode)
	return response.StatusCode == http.StatusNoContent
}

// decideSomething makes a random decision on a console, and notes it if it is confirmed.
func (w *world) decideSomething(origin *peer, confirmed decided) {
	name, text, minute := fmt.Sprint("n", w.random.IntN(3)), []string{"", "one", "two", "three"}[w.random.IntN(4)], fmt.Sprint("10:1", w.random.IntN(10))
	mbps := fmt.Sprint(2 + w.random.IntN(2))
	choices := []struct{ control, body, key, value string }{
		{"programme", `{"title":"` + text + `"}`, "title", text},
		{"announce", `{"text":"` + text + `","seconds":3600}`, "announcement", text},
		{"mark", `{"name":"` + name + `","time":"2027-08-02 ` + minute + `"}`, "marker " + name, minute},
		{"unmark", `{"name":"` + name + `"}`, "marker " + name, ""},
		{"add-telescope", `{"name":"` + name + `"}`, "telescope " + name, "let in"},
		{"remove-telescope", `{"name":"` + name + `"}`, "telescope " + name, ""},
		{"rate", `{"rate":"` + mbps + `Mbps","confirm":true}`, "rate", mbps},
	}
	if c := choices[w.random.IntN(len(choices))]; w.direct(origin, c.control, c.body) {
		confirmed.set(c.key, c.value)
	}
}

// decidedAt returns what a peer's status shows. Only an origin's has the telescopes.
func (w *world) decidedAt(p *peer) decided {
	var status struct {
		State      string
		StreamMbps float64 `json:"stream_mbps"`
		Telescopes []struct{ Name string }
		Programme  struct {
			Title        string
			Announcement struct{ Text string }
			Markers      []struct {
				Name   string
				TimeMS int64 `json:"time_ms"`
			}
		}
	}
	_, body, _ := page(w.ctx, p, "/status", nil)
	json.Unmarshal(body, &status)
	d := decided{"rate": fmt.Sprint(status.StreamMbps)}
	d.set("title", status.Programme.Title)
	d.set("announcement", status.Programme.Announcement.Text)
	for _, m := range status.Programme.Markers {
		d.set("marker "+m.Name, time.UnixMilli(m.TimeMS).UTC().Format("15:04"))
	}
	for _, scope := range status.Telescopes {
		if scope.Name != "" {
			d.set("telescope "+scope.Name, "let in")
		}
	}
	if status.State == "ended" {
		d.set("end", "ended")
	}
	return d
}

// wantDecided wants both origins and all viewers to come to what was last confirmed.
func (s *pair) wantDecided(confirmed decided) {
	s.t.Helper()
	seen := maps.Clone(confirmed)
	maps.DeleteFunc(seen, func(key, _ string) bool { return strings.HasPrefix(key, "telescope") })
	for _, p := range append(s.origins[:2:2], s.viewers...) {
		want := map[bool]decided{true: confirmed, false: seen}[p.origin]
		if !within(patience, func() bool { return maps.Equal(s.decidedAt(p), want) }) {
			s.t.Fatalf("%s has %v, where the consoles confirmed %v", p.name, s.decidedAt(p), want)
		}
	}
}

// Either origin fails, and meanwhile the operator decides things on each console that works. Once the fault is over,
// the last confirmed decision about each thing must hold everywhere. The last fault hides the end from the origin that acted.
func TestEachConfirmedDecisionHoldsAfterFaults(t *testing.T) {
	s := newPair(t, "10Mbps")
	s.viewers = s.crowd(4, "watch", "--max-upload", "10Mbps")
	s.backUp(s.origins...)
	confirmed := decided{"rate": "2"}
	split := fault{"split", func(w *world, p *peer) func() { return w.partition(p, s.viewers[0]) }}
	for _, f := range []fault{split, kill, partition, rollBack, pause, wipe, split} {
		s.settle()
		victim := s.random.IntN(2)
		t.Logf("%5.1f s: %s: %s", s.now().Seconds(), s.origins[victim].name, f.name)
		undo := f.do(s.world, s.origins[victim])
		for range 8 {
			time.Sleep(300 * time.Millisecond)
			console := s.origins[1-victim]
			if f.name == split.name || f.name == partition.name {
				console = s.origins[s.random.IntN(2)]
			}
			s.decideSomething(console, confirmed)
		}
		undo()
		s.wantDecided(confirmed)
	}

	acting, standing := s.settle()
	heal := split.do(s.world, acting)
	if confirmed.set("end", "ended"); !s.direct(standing, "end", "") {
		t.Fatal("the end was refused")
	}
	time.Sleep(3 * time.Second)
	heal()
	s.wantDecided(confirmed)
}
