package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"umbra/internal/app/site"
	"umbra/internal/base/unit"
	"umbra/lab/knownbug"
)

// overLine serves one file at a time, each after as long as it takes at that rate.
func overLine(files site.Files, rate unit.Rate) http.Handler {
	var line sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		line.Lock()
		time.Sleep(rate.Time(len(files[strings.TrimPrefix(r.URL.Path, "/")])))
		line.Unlock()
		files.ServeHTTP(w, r)
	})
}

func TestAFirstVisitStartsWithinTwoSecondsAndSeeksWithinOneInFiveHours(t *testing.T) {
	if !onQuietMachine {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	link, began, _ := serveRecording(t, 5*3600, 1)
	address := serve(t, overLine(siteFor(t, link), 4*unit.Mbps))
	p := openPage(t, address+"/nothing")
	p.prepare(watchRequests)
	p.visit(fmt.Sprintf("%s/?replay#at=%d", address, began.Add(10000*time.Second).UnixMilli()))
	playsAfterMS := func(second int, askedMS float64) float64 {
		p.waitUntil(fmt.Sprintf("v.currentTime > %d + 0.3 && v.currentTime < %[1]d + 60 && self.playedAt > %f", second, askedMS))
		return eval[float64](p, "playedAt") - askedMS
	}
	var seen error
	if ms := playsAfterMS(10000, 0); ms > 2000 {
		seen = fmt.Errorf("the picture came after %.0f ms", ms)
	}
	for _, second := range []int{17000, 30, 9000} {
		if ms := playsAfterMS(second, eval[float64](p, "(v.currentTime = %d, performance.now())", second)); ms > 1000 {
			t.Errorf("a seek to %d s took %.0f ms", second, ms)
		}
	}
	knownbug.Open(t, "A first visit to the replay takes over 2 s to its picture.", seen)
}
