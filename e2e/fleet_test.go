package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"umbra/internal/app/datadir"
	"umbra/internal/app/fleet"
	"umbra/internal/app/recap"
	"umbra/internal/tuning"
)

// startRelay gives it a port that is free for TCP too.
func startRelay(t *testing.T, link, name string, args ...string) *node {
	t.Helper()
	return startNode(t, nodeCommand(t, "relay", append([]string{link, "--name", name, "--upload", "20Mbps", "--listen", ownPort(t)}, args...)...))
}

func (n *node) serverPass() string {
	request, err := http.NewRequest(http.MethodGet, n.HTTP+"/control/server-pass", nil)
	must(n.t, err)
	request.Header.Set("Authorization", "Bearer "+n.Token)
	response, err := http.DefaultClient.Do(request)
	must(n.t, err)
	defer response.Body.Close()
	var answer struct{ Pass string }
	must(n.t, json.NewDecoder(response.Body).Decode(&answer))
	return answer.Pass
}

// waitServers waits until the origin lists just these servers, each as its name and state.
func (n *node) waitServers(want ...string) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("the servers ", want), func() bool {
		var s struct{ Fleet fleet.Status }
		n.getJSON("/status", &s)
		return slices.EqualFunc(s.Fleet.Servers, want, func(s fleet.Server, want string) bool { return s.Name+" "+string(s.State) == want })
	})
}

// waitReport returns the first report that is as wanted.
func (n *node) waitReport(what string, wanted func(recap.Report) bool) (r recap.Report) {
	n.t.Helper()
	eventually(n.t, "a report with "+what, func() bool {
		r = recap.Report{}
		n.getJSON("/report.json", &r)
		return !r.Loading && wanted(r)
	})
	return r
}

// waitRows waits until so many rows of a table have all the words.
func (p *page) waitRows(id string, count int, words ...string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("%d rows of #%s to say %q", count, id, words), func() bool {
		rows := eval[[]string](p, `[...document.getElementById(%q).rows].map(row => [...row.cells].map(cell => cell.textContent).join("|"))`, id)
		return count == len(slices.DeleteFunc(rows, func(row string) bool {
			return slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(row, word) })
		}))
	})
}

func TestTheConsoleListsTwentyServersAndTheReportTellsOfFiveThatDied(t *testing.T) {
	t.Parallel()
	const marked = `<img src=x onerror=alert(1)> "ساعة" 100%s`
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	feed(t, origin, 1)
	console := openConsole(origin)
	console.waitText("servers-summary", "None has checked in")
	eventually(t, "the pass", func() bool { return console.text("server-pass") != "" })
	pass := console.text("server-pass")
	if code, _ := origin.get("/control/server-pass"); code != http.StatusUnauthorized {
		t.Errorf("asking for the pass without the token gave %d", code)
	}

	// All viewers depend on the first server, until there are others.
	startRelay(t, origin.Link, marked, "--pass", pass).waitState("live")
	var viewers []*node
	for range 3 {
		viewers = append(viewers, startViewer(t, origin.Link, "--max-upload", "1Mbps", "--listen", "127.0.0.77:0"))
	}
	console.waitText("warnings", "about 3 of the audience would have no picture")
	console.waitRows("own-servers", 1, marked, "|Up|3 of ")

	var doomed []*node
	for i := range 18 {
		relay := startRelay(t, origin.Link, fmt.Sprint("relay-", i+1), "--pass", pass)
		if i < 5 {
			doomed = append(doomed, relay)
		}
	}
	startRelay(t, origin.Link, "relay-1") // a stranger's
	console.waitRows("own-servers", 19, "|Up|", " core", "UDP open", "TCP open")
	console.waitRows("other-servers", 1, "relay-1", "|Up|")
	console.waitTextGone("warnings", "would have no picture")

	for _, relay := range doomed {
		relay.kill()
	}
	console.waitText("warnings", `Your servers that have gone: 5 of 19. "relay-1", "relay-2", "relay-3", "relay-4", "relay-5".`)
	console.waitRows("own-servers", 5, "Gone: silent")
	console.waitText("servers-summary", "15 up, 5 gone")
	console.look("console-servers")
	eventually(t, "/metrics to have the list", func() bool {
		_, metrics := origin.get("/metrics")
		return strings.Count(metrics, "\numbra_server_up{") == 20 && strings.Contains(metrics, "\numbra_fleet_gone 5\n") &&
			strings.Contains(metrics, `name="relay-1",own="true"} 0`)
	})
	console.tabTo("#forget-servers button")
	console.press(kb.Enter)
	console.waitTextGone("warnings", "have gone")
	console.waitText("servers-summary", "15 up, 0 gone")

	postBody(t, origin, "/control/end", "")
	report := origin.waitReport("the end", func(r recap.Report) bool { return r.OnAirS > 0 && !r.OpenEnded })
	if report.Program == 0 || report.Program > report.Owed || report.Owed > int64(len(viewers))*(report.To-report.From+tuning.CountSeconds) {
		t.Errorf("%d viewers were owed %d s, and watched %d s in the program, of a show of %d s", len(viewers), report.Owed, report.Program, report.To-report.From)
	}
	console.visit(eval[string](console, `document.getElementById("report").href`))
	console.waitText("peak", "3")
	console.waitRows("own-servers", 19)
	console.waitRows("own-servers", 1, marked)
	console.waitRows("own-servers", 0, marked, "|0 s|0 s|")
	for i := range doomed {
		console.waitRows("own-servers", 1, fmt.Sprintf("relay-%d|", i+1), "Found silent at")
	}
	console.waitRows("other-servers", 1, "relay-1|")
	eventually(t, "the audience's chart", func() bool { return console.lineParts("chart-people") > 0 })
	console.look("report")

	stored, err := os.ReadFile(filepath.Join(origin.data, datadir.EventFile))
	must(t, err)
	if _, served := origin.get("/report.json"); strings.Contains(served+string(stored), "127.0.0.") {
		t.Error("the event's figures hold an address")
	}
}

func TestTheListAndTheReportOutlastATakeoverALostDiskAndARestart(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	feed(t, first, 1)
	feed(t, backup, 2)
	pass := first.serverPass()
	startRelay(t, first.Link, "steady", "--pass", pass)
	frail := startRelay(t, first.Link, "frail", "--pass", pass)
	startViewer(t, first.Link)
	backup.waitServers("frail up", "steady up")
	before := backup.waitReport("the first origin's figures", func(r recap.Report) bool { return r.Owed > 0 })

	first.kill()
	after := backup.waitReport("the takeover", func(r recap.Report) bool {
		return r.Owed > before.Owed && slices.ContainsFunc(r.Incidents, func(in recap.Incident) bool { return in.Origin == "takeover" })
	})
	if after.From > before.From || after.UnknownS == 0 || after.Owed > after.To-after.From+tuning.CountSeconds {
		t.Errorf("one viewer's show began at %d, and after the takeover the report is %+v", before.From, after)
	}

	first = first.startAgain("--data", folderWithKeyOf(t, first))
	first.waitServers("frail up", "steady up")
	whole := func(r recap.Report) bool { return r.From == after.From && r.Owed >= after.Owed }
	first.waitReport("the backup's figures", whole)
	eventually(t, "the list to be saved", func() bool {
		saved, _ := os.ReadFile(filepath.Join(first.Data, "servers.json"))
		return strings.Contains(string(saved), "frail")
	})
	backup.kill()
	eventually(t, "the figures to be saved", func() bool {
		saved, _ := os.ReadFile(filepath.Join(first.Data, datadir.EventFile))
		return strings.Contains(string(saved), fmt.Sprintf(`"at":%d,"span"`, after.From))
	})
	first.stop()
	frail.kill()
	first = first.startAgain()
	first.waitReport("the figures from its disk", whole)
	first.waitServers("frail silent", "steady up")
}
