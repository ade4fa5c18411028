package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// hiccups is how many stalls any machine may have. In a short run, so few can excuse most timings.
const hiccups = 4

// judge fails the test with each broken promise. More may add rules of its own.
func (w *world) judge(more func(*verdict)) {
	w.write(func(now time.Duration) {
		w.end = min(w.end, now)
		v := w.record.judge()
		more(&v)
		count := map[string]int{}
		for _, b := range v {
			if count[b.kind]++; count[b.kind] <= 8 {
				w.t.Errorf("%s: %s", b.kind, b.evidence)
			}
		}
		var played, small, promised int
		for _, l := range w.lives {
			played += len(l.chunks())
			small += len(l.inSmall().chunks())
		}
		for _, f := range w.fetches {
			if w.promised(f) {
				promised++
			}
		}
		w.t.Logf("seed %d: %d processes, %d items sent, %d chunks played and %d small ones, %d claims, %d fetches (%d promised), %d lists, breaches %v",
			*seed, len(w.lives), len(w.sent), played, small, len(w.claims), len(w.fetches), promised, len(w.listings), count)
		var excused time.Duration
		for t := time.Duration(0); t < w.end; t += step {
			if w.stalls.touch(t-liveLimit, t+liveLimit) {
				excused += step
			}
		}
		if excused > w.end*3/4 && len(w.stalls) > hiccups {
			skip(w.t, fmt.Sprintf("the machine stalled so often that timings were not judged for %v of %v", excused, w.end))
		}
	})
}

// lastLines of each peer's log are shown when a test fails.
const lastLines = 6

// explainFailure shows the seed, and what each peer logged last.
func (w *world) explainFailure() {
	if !w.t.Failed() {
		return
	}
	w.t.Logf("seed %d; the world began at %v", *seed, w.began.Format(time.TimeOnly))
	for _, p := range w.all {
		log, _ := os.ReadFile(p.data + ".log")
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		w.t.Logf("the log of %s ends with:\n%s", p.name, strings.Join(lines[max(0, len(lines)-lastLines):], "\n"))
	}
}

func (w *world) saveLogs() {
	if *keepLogs == "" {
		return
	}
	dir := filepath.Join(*keepLogs, w.t.Name())
	must(w.t, os.MkdirAll(dir, 0o777))
	var claims strings.Builder
	for _, c := range w.claims {
		fmt.Fprintf(&claims, "%.2f %s %v", c.at.Seconds(), c.Item, c.Shelves)
		for _, h := range w.holders(c) {
			fmt.Fprint(&claims, " ", h.name)
		}
		fmt.Fprintln(&claims)
	}
	must(w.t, os.WriteFile(filepath.Join(dir, "archived"), []byte(claims.String()), 0o666))
	for _, p := range w.all {
		log, _ := os.ReadFile(p.data + ".log")
		var played strings.Builder
		for _, l := range w.lives {
			for _, e := range slices.Concat(l.events, l.small) {
				if l.history == p.history {
					fmt.Fprintf(&played, "%.2f %s %s %s seq %d gap %d-%d due %v\n", e.at.Seconds(), e.Picture, e.Event, e.State, e.Seq, e.From, e.To, w.sent[e.sha256].due)
				}
			}
		}
		must(w.t, os.WriteFile(filepath.Join(dir, p.name), fmt.Appendf(log, "-- the world began at %v\n%s", w.began, &played), 0o666))
	}
}
