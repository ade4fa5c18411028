package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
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

// order is a request to a console, and the value that it gives to one subject.
type order struct{ control, body, subject, value string }

// decide gives an order, and reports whether the origin confirmed it. It is recorded unless it surely had no effect.
func (w *world) decide(origin *peer, o order) (confirmed bool) {
	request, _ := http.NewRequestWithContext(w.ctx, "POST", "http://"+origin.http+"/control/"+o.control, strings.NewReader(o.body))
	request.Header.Set("Authorization", fmt.Sprint("Bearer ", origin.token.Load()))
	request.Close = true
	began, status := w.now(), 0
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		response.Body.Close()
		status = response.StatusCode
	}
	w.t.Logf("%5.1f s: %s: %s %s: %d", w.now().Seconds(), origin.name, o.control, o.body, status)
	confirmed = status == http.StatusNoContent
	w.write(func(now time.Duration) {
		if err != nil && !origin.stopped.touch(began, now) {
			w.t.Errorf("%s ran, and did not answer: %v", origin.name, err)
		}
		if status/100 != 4 && !errors.Is(err, syscall.ECONNREFUSED) {
			w.decisions = append(w.decisions, decision{span{began, now}, origin.history, o.subject, o.value, confirmed})
		}
	})
	return confirmed
}

func randomOrder(random *rand.Rand) order {
	name, text, minute := fmt.Sprint("n", random.IntN(3)), []string{"", "one", "two", "three"}[random.IntN(4)], fmt.Sprint("10:1", random.IntN(10))
	mbps := fmt.Sprint(2 + random.IntN(2))
	choices := []order{
		{"programme", `{"title":"` + text + `"}`, "title", text},
		{"announce", `{"text":"` + text + `","seconds":3600}`, "announcement", text},
		{"mark", `{"name":"` + name + `","time":"2027-08-02 ` + minute + `"}`, "marker " + name, minute},
		{"unmark", `{"name":"` + name + `"}`, "marker " + name, ""},
		{"add-telescope", `{"name":"` + name + `"}`, "telescope " + name, "let in"},
		{"remove-telescope", `{"name":"` + name + `"}`, "telescope " + name, ""},
		{"rate", `{"rate":"` + mbps + `Mbps","confirm":true}`, "rate", mbps},
	}
	return choices[random.IntN(len(choices))]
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
			if o := randomOrder(s.random); s.decide(console, o) {
				confirmed.set(o.subject, o.value)
			}
		}
		undo()
		s.wantDecided(confirmed)
	}

	acting, standing := s.settle()
	heal := split.do(s.world, acting)
	if confirmed.set("end", "ended"); s.decide(standing, order{"end", "", "end", "ended"}) {
		t.Fatal("the end was confirmed, though no other origin or keeper can have it") // it must still come to hold
	}
	time.Sleep(3 * time.Second)
	heal()
	s.wantDecided(confirmed)
}

// The operator decides something twice a second, on either console, while the faults of both origins overlap.
func TestEachConfirmedDecisionHoldsThroughOverlappingFaults(t *testing.T) {
	s := newPair(t, "14Mbps")
	s.keepers, s.viewers = s.crowd(3, "keep", keeperArgs...), s.crowd(4, "watch", "--max-upload", "10Mbps")
	s.waitUntilPlaying(s.viewers...)
	s.settle()
	s.backUp(s.all...)
	s.decisions = []decision{{at: &history{}, subject: "rate", value: "2", confirmed: true}} // the default
	ctx, stop := context.WithCancel(s.ctx)
	var operator sync.WaitGroup
	operator.Go(func() {
		random := rand.New(rand.NewPCG(*seed, 0))
		for ctx.Err() == nil {
			origin, order := s.origins[random.IntN(2)], randomOrder(random)
			operator.Go(func() { s.decide(origin, order) }) // a frozen origin answers when it thaws
			time.Sleep(500 * time.Millisecond)
		}
	})
	s.storm(*faultFor, slices.Concat(s.viewers, slices.Repeat(s.origins, 3)), kill, quit, rollBack, pause, partition)
	stop()
	operator.Wait()
	s.waitForResume(s.now(), recoveryLimit)
	s.settle()

	var v verdict
	within(patience, func() bool {
		v = nil
		first := s.decidedAt(s.origin)
		for _, p := range slices.Concat(s.origins, s.viewers) {
			holds := s.decidedAt(p)
			for key, value := range first {
				if !p.origin && strings.HasPrefix(key, "telescope") { // viewers are not told of those
					holds[key] = value
				}
			}
			s.write(func(time.Duration) { s.judgeDecisions(&v, p.name, holds, first) })
		}
		return v == nil
	})
	s.judge(func(all *verdict) {
		*all = append(*all, v...)
		for _, origin := range s.origins {
			if !slices.ContainsFunc(s.decisions, func(d decision) bool { return d.confirmed && d.at == origin.history }) {
				all.add("nothing tested", "%s confirmed no decision", origin.name)
			}
		}
	})
}
