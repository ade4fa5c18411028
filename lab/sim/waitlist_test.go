package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// fullHouse is an origin whose places are all taken by the crowd "early". Processes 7, 8 and 9 then come, one after another.
const fullHouse = `
	seed = 1
	duration_s = 90
	measure_from_s = 25
	check_joiners = true
	stream = {mbps = 2, small_mbps = 0.3}
	origin = {upload_mbps = 14}
	network = {rtt_ms = [20, 80]}
	[[crowd]]
	name = "early"
	count = 2
	kind = "phone"
	arrive_s = 0
	upload = [{share = 1, mbps = 1}]
	[[crowd]]
	name = "later"
	count = 4
	kind = "phone"
	arrive_s = 5
	upload = [{share = 1, mbps = 1}]
` + waiter + "12" + waiter + "14" + waiter + "16"

const waiter = `
	[[crowd]]
	count = 1
	kind = "phone"
	upload = [{share = 1, mbps = 1}]
	arrive_s = `

// traceOf plays a scenario, and returns the lines of one process's trace.
func traceOf(t *testing.T, text string, process check.ProcID) []string {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return traceIn(t, s, process)
}

func traceIn(t *testing.T, s *scenario.Scenario, process check.ProcID) []string {
	t.Helper()
	var out strings.Builder
	r := play(t, s, Options{Workers: 1, Trace: &Trace{Process: process, To: time.Hour, Out: &out}})
	if r.ViolationCount > 0 {
		t.Fatal(r.Violations[0])
	}
	return strings.Split(out.String(), "\n")
}

// timesOf returns the seconds of the lines that go on with the given words.
func timesOf(trace []string, words string) (seconds []float64) {
	for _, line := range trace {
		at, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		second, err := strconv.ParseFloat(at, 64)
		if err == nil && strings.HasPrefix(rest, words) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func TestAViewerThatWaitsOnTheSmallPictureAsksNothing(t *testing.T) {
	t.Parallel()
	trace := traceOf(t, fullHouse, 9)
	small, asks := timesOf(trace, "SMALL PLAY"), timesOf(trace, "-> p0 #0 Ask")
	if len(small) < 60 || len(timesOf(trace, "PLAY")) > 0 || len(asks) == 0 {
		t.Fatalf("it asked %d times and played %d small chunks, so it did not wait on that picture", len(asks), len(small))
	}
	if last := asks[len(asks)-1]; last > small[0] {
		t.Errorf("it had the small picture from %.1f s, and still asked at %.1f s", small[0], last)
	}
}

func TestFullPlacesGoToThoseWhoHaveWaitedLongest(t *testing.T) {
	t.Parallel()
	const leaving = `
		[[fault]]
		at_s = 20
		do = "quit"
		who = "crowd:later"
		share = 1.0
		[[fault]]
		at_s = 50
		do = "quit"
		who = "crowd:early"
		count = 1
		every_s = 15`
	before := 20.0
	for process := check.ProcID(7); process <= 9; process++ {
		full := timesOf(traceOf(t, fullHouse+leaving, process), "PLAY")
		if len(full) == 0 || full[0] < before {
			t.Fatalf("process %d played the full picture at %.1f, and the one before it from %.1f s", process, full[:min(len(full), 1)], before)
		}
		before = full[0]
	}
	if before < 50 {
		t.Errorf("all had a place by %.1f s, so none had to wait its turn", before)
	}
}

func TestThoseWhoWaitGetThePlacesOfAWholeAudienceThatVanishes(t *testing.T) {
	t.Parallel()
	var faults string
	for _, crowd := range []string{"early", "later"} {
		faults += "\n[[fault]]\nat_s = 30\ndo = 'vanish'\nshare = 1.0\nwho = 'crowd:" + crowd + "'"
	}
	full := timesOf(traceOf(t, fullHouse+faults, 7), "PLAY")
	if len(full) == 0 || full[0] < 30 || full[0] > 45 {
		t.Errorf("it first played the full picture at %.1f, want within 15 s of 30 s", full[:min(len(full), 1)])
	}
}
