package director

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// diary is a World that writes down what it is asked to do. Each viewer
// becomes the child of the process started before it.
type diary struct {
	checker *check.Checker
	now     time.Duration
	hosts   []Host
	started []Process
	lines   []string
	refused string
}

func (w *diary) note(what ...any) {
	w.lines = append(w.lines, strings.TrimSpace(fmt.Sprintln(append([]any{w.now}, what...)...)))
}

func (w *diary) Refuses(feature string) error {
	if feature == w.refused {
		return errors.New("not here")
	}
	return nil
}

func (w *diary) Start(p Process) {
	if slices.ContainsFunc(w.started, func(q Process) bool { return q.Peer == p.Peer }) {
		w.note("restart", p.Peer, p.Skew)
	}
	w.started = append(w.started, p)
	w.checker.Observe(check.Observation{Kind: check.SawParent, Proc: p.ID, At: w.now, Parent: p.ID - 1})
}

func (w *diary) AddHost(h Host)                         { w.hosts = append(w.hosts, h) }
func (w *diary) Stop(p Process, how scenario.Action)    { w.note(how, p.Peer) }
func (w *diary) Pause(p Process, on bool)               { w.note("pause", p.Peer, on) }
func (w *diary) Hide(p Process)                         { w.note("hide", p.Peer) }
func (w *diary) Alter(p Process)                        { w.note("alter", p.Peer, p.Traits) }
func (w *diary) SetEnded(p Process, ended bool)         { w.note("end", p.Peer, ended) }
func (w *diary) Rot(p Process)                          { w.note("rot", p.Peer) }
func (w *diary) Pledge(p Process, bytes int64)          { w.note("pledge", p.Peer, bytes) }
func (w *diary) Partition(id int, hosts []check.HostID) { w.note("partition", id, hosts) }
func (w *diary) Enclose(id int, h check.HostID)         { w.note("enclose", id, h) }
func (w *diary) Place(check.HostID) (int, string)       { return 0, "" }
func (w *diary) Heal(id int)                            { w.note("heal", id) }
func (w *diary) Mute(h check.HostID, on bool)           { w.note("mute", h, on) }
func (w *diary) Throttle(h check.HostID, mbps float64)  { w.note("throttle", h, mbps) }
func (w *diary) Compete(h check.HostID, down, on bool)  { w.note("compete", h, down, on) }
func (w *diary) Readdress(h check.HostID)               { w.note("readdress", h) }
func (w *diary) Fetch(h check.HostID, names []string)   { w.note("fetch", h, names) }
func (w *diary) Ingest(h check.HostID, files []File) {
	w.note("ingest", h, len(files), files[0].Size)
	holders := [][]check.PeerID{{2}}
	if files[0].Size > 64<<20 {
		holders = append(holders, []check.PeerID{1, 4})
	}
	w.checker.Archive.Added(check.Item{SHA256: files[0].Name, Size: files[0].Size})
	w.checker.Archive.Archived(check.Claim{Name: files[0].Name, SHA256: files[0].Name, Holders: holders})
}

const network = "duration_s = 60\nstream = { mbps = 2, size_jitter = 0.2 }\norigin.upload_mbps = 8\nnetwork.rtt_ms = [20, 160]\n"

// chain is peers 1 to 4; 2 and 3 share host 2, and 4 is the strongest.
const chain = `crowd = [
{ name = "a", count = 1, arrive_s = 0, upload = [{ share = 1, mbps = 5 }] },
{ name = "b", count = 2, arrive_s = 1, upload = [{ share = 1, mbps = 5 }], per_host = 2 },
{ name = "c", count = 1, arrive_s = 2, upload = [{ share = 1, mbps = 9 }] }]
`

func parse(t *testing.T, text string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(network + text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func play(t *testing.T, text string) *diary {
	s := parse(t, text)
	w := &diary{checker: check.New(s)}
	d, err := New(s, w, w.checker)
	if err != nil {
		t.Fatal(err)
	}
	for d.StartOrigin(); w.now < s.Duration.D(); {
		w.now = d.Step(w.now)
	}
	return w
}

func TestFaults(t *testing.T) {
	for faults, want := range map[string]string{
		`{at_s=10, do="kill", who="largest-subtree", every_s=30}`:                                                            "10s kill 1; 40s kill 2",
		`{at_s=10, do="quit", who="depth:3", for_s=5}`:                                                                       "10s quit 3; 15s restart 3 0s",
		`{at_s=10, do="compete", who="origin"}, {at_s=15, do="download", who="origin", for_s=5}`:                             "10s compete 0 false true; 15s compete 0 true true; 20s compete 0 true false",
		`{at_s=10, do="readdress", who="strongest"}`:                                                                         "10s readdress 3",
		`{at_s=10, do="partition", who="crowd:b", share=1, for_s=5}`:                                                         "10s partition 0 [2]; 15s heal 0",
		`{at_s=10, do="slow", who="depth:1", for_s=10}`:                                                                      "10s alter 1 {0s false false true false []}; 20s alter 1 {0s false false false false []}",
		`{at_s=10, do="mobile", who="depth:1"}`:                                                                              "", // it is no phone
		`{at_s=10, do="vanish", who="depth:9"}`:                                                                              "",
		`{at_s=10, do="pause", who="origin", for_s=20}, {at_s=15, do="wipe", who="origin", for_s=1}`:                         "10s pause 0 true; 15s wipe 0; 16s restart 0 0s",
		`{at_s=10, do="mute", who="origin", for_s=10}, {at_s=15, do="mute", who="origin", for_s=10}`:                         "10s mute 0 true; 15s mute 0 true; 20s mute 0 true; 25s mute 0 false",
		`{at_s=10, do="throttle", who="origin", mbps=1, for_s=10}, {at_s=15, do="throttle", who="origin", mbps=3, for_s=10}`: "10s throttle 0 1; 15s throttle 0 1; 20s throttle 0 3; 25s throttle 0 8",
		`{at_s=10, do="skew", who="origin", offset_s=-45}, {at_s=20, do="kill", who="origin", for_s=1}`:                      "10s alter 0 {-45s false false false false []}; 20s kill 0; 21s restart 0 -45s",
		`{at_s=10, do="tamper", who="depth:1", for_s=10}, {at_s=15, do="fill", who="depth:1"}`:                               "10s alter 1 {0s false false false false [tamper]}; 15s alter 1 {0s true false false false [tamper]}; 20s alter 1 {0s true false false false []}",
	} {
		if got := strings.Join(play(t, chain+"fault = ["+faults+"]").lines, "; "); got != want {
			t.Errorf("%s\n got %s\nwant %s", faults, got, want)
		}
	}
}

func TestArchiveActs(t *testing.T) {
	got := play(t, chain+`ingest = [{at_s=5, files=3, file_mb=2, upload_mbps=20}]
fault = [{at_s=10, do="rot", who="holders"}]
fetch = [{at_s=20, clients=1, count=2, zipf=1.1}]`).lines
	want := []string{"5s ingest 4 3 2000000", "10s rot 2", "10s rot 3", "20s fetch 5 [frame-1-00001.raw frame-1-00001.raw]"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestALargeFileSetsFaultsOffOnItsLastShelf(t *testing.T) {
	got := play(t, strings.ReplaceAll(chain, "count =", "keep_mb = 9, count =")+`
ingest = [{at_s=5, files=1, file_mb=2}, {at_s=6, files=1, file_mb=70}, {at_s=7, files=1, file_mb=80}]
fault = [{on="large-file", do="mute", who="holders"}, {on="large-file", do="retire", who="holders", count=3}]
fetch = [{at_s=20, clients=2, count=2, of="largest"}]`).lines
	const largest = " [frame-3-00001.raw frame-2-00001.raw]"
	want := []string{
		"5s ingest 0 1 2000000",
		"6s ingest 0 1 70000000", "6s mute 1 true", "6s pledge 1 0", "6s pledge 4 0",
		"7s ingest 0 1 80000000", "7s mute 1 true", "7s pledge 1 0", "7s pledge 4 0",
		"20s fetch 4" + largest, "20s fetch 5" + largest,
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAKeeperHasTheLatestPledgeThatStands(t *testing.T) {
	got := play(t, strings.Replace(chain, "count =", "keep_mb = 9, count =", 1)+`fault = [
{at_s=10, do="pledge", mb=2, who="random", share=1, for_s=20}, {at_s=15, do="retire", who="random", for_s=5},
{at_s=25, do="kill", who="crowd:a", for_s=10}]`).lines
	want := "10s pledge 1 2000000; 15s pledge 1 0; 20s pledge 1 2000000; 25s kill 1; 35s restart 1 0s; 35s pledge 1 9000000"
	if strings.Join(got, "; ") != want {
		t.Errorf("got %q", got)
	}
}

func TestRefusalNamesTheFault(t *testing.T) {
	s := parse(t, chain+`fault = [{at_s=10, do="rot", who="random"}]`)
	if _, err := New(s, &diary{refused: "rot"}, check.New(s)); err == nil || !strings.Contains(err.Error(), `"rot"`) {
		t.Errorf("got %v", err)
	}
}

func TestCrowdAndChurn(t *testing.T) {
	const text = `churn = { per_min = 0.5, during_s = [30, 60], replace = true, exits = { quit = 1 } }
crowd = [{ count = 2000, arrive_s = [0, 20], order = "strongest-first", unreachable = 0.5, upload = [{ share = 0.75, mbps = [1, 2] }, { share = 0.25, mbps = [8, 9] }] }]`
	w := play(t, text)
	strong, hidden := 0, 0
	for i, h := range w.hosts[1:2001] {
		if i > 0 && h.UploadMbps > w.hosts[i].UploadMbps {
			t.Fatalf("host %d is stronger than the one before it", h.ID)
		}
		strong += int(h.UploadMbps / 8)
		hidden += int(h.NAT)
	}
	left := len(w.lines)
	if strong < 430 || strong > 570 || hidden < 920 || hidden > 1080 || left < 420 || left > 580 || len(w.started) != 2001+left {
		t.Errorf("%d strong, %d behind NAT, %d left, %d started", strong, hidden, left, len(w.started))
	}
	if again := play(t, text); !slices.Equal(again.hosts, w.hosts) || !slices.Equal(again.lines, w.lines) {
		t.Error("the same seed gave another run")
	}
}

func TestSource(t *testing.T) {
	source, elsewhere := NewSource(parse(t, "")), NewSource(parse(t, ""))
	pieces := source.Pieces(7)
	var parts [][]byte
	for _, p := range pieces {
		parts = append(parts, p.Bytes)
	}
	whole := bytes.Join(parts, nil)
	if n := len(whole); n < 200_000 || n > 300_000 || len(parts[0]) != int(0.3*float64(n)) || pieces[0].At != 7*time.Second || pieces[len(pieces)-1].At != 8*time.Second {
		t.Errorf("%d bytes, %d of them at %v", n, len(parts[0]), pieces[0].At)
	}
	if got := elsewhere.Identify(parts...); got != 7 {
		t.Errorf("identified as %d", got)
	}
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for name, wrong := range map[string][]byte{"flipped": flipped, "short": whole[:len(whole)-1], "long": append(whole, 0), "empty": nil} {
		if got := elsewhere.Identify(wrong); got != check.NotSource {
			t.Errorf("%s bytes identified as %d", name, got)
		}
	}
}

func TestNobodyStartsAtAnAddressOfALostMachine(t *testing.T) {
	s := parse(t, `crowd = [{ name = "a", count = 10, arrive_s = [0, 50], upload = [{ share = 1, mbps = 5 }], unreachable = 1.0, per_address = 10 }]`)
	w := &diary{checker: check.New(s)}
	d, err := New(s, w, w.checker)
	if err != nil {
		t.Fatal(err)
	}
	for d.StartOrigin(); len(w.started) < 2; {
		w.now = d.Step(w.now)
	}
	d.Lose(w.now, []check.HostID{w.started[1].Host})
	for w.now < s.Duration.D() {
		w.now = d.Step(w.now)
	}
	if late := len(w.started) - 2; late != 0 {
		t.Errorf("%d viewers were started on the lost machine", late)
	}
}
