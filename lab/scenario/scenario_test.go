package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

const least = `
duration_s = 30
stream.mbps = 2
origin.upload_mbps = 8
network.rtt_ms = 40
[[crowd]]
name = "all"
count = 3
arrive_s = [0, 2.5]
upload = [{ share = 1, mbps = 5 }]
`

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte(strings.ReplaceAll(least, "\n", "\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	c := s.Crowds[0]
	if s.Stream.KeyframeShare != 0.3 || s.Network.QueueMs != 100 || s.Network.RTTMs != Fixed(40) || c.Arrive != (Range{0, 2.5}) ||
		c.Upload[0].Mbps != Fixed(5) || *c.DownloadMbps != Fixed(50) || *c.PerHost != 1 || !*c.Churns {
		t.Errorf("got %+v", s)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const fault = "[[fault]]\nat_s = 1\n"
	for added, want := range map[string]string{
		"colour = 3":                                               "colour",
		"[weather]\nrain = 1":                                      "weather",
		"kind = 'toaster'":                                         "toaster",
		"in_link = 4":                                              "in_link",
		"kind = 'phone'\nin_link = 1":                              "no address",
		"kind = 'browser'\nkeep_mb = 1":                            "cannot keep",
		"[backup]":                                                 "backup.upload_mbps",
		fault + "do = 'kill'\nwho = 'backup'":                      "no [backup]",
		"wifi = 'told'":                                            "phones only",
		"kind = 'phone'\nwifi = 'maybe'":                           "maybe",
		"kind = 'phone'\nagrees = 2":                               "agrees",
		"agrees = 0.5":                                             "only a page asks",
		"lock_per_min = -1":                                        "lock_per_min",
		"replay_from_s = [9, 2]":                                   "replay_from_s",
		"[backup]\nupload_mbps = 5\nhidden = true":                 "relay",
		"[churn]\nexits = { quit = 1, lock = 0.5 }":                "add up",
		"[[rewind]]\nat_s = 9\nfor_s = 5":                          "share",
		"[[rewind]]\nat_s = 9\nshare = 1":                          "for_s",
		"[[rewind]]\nat_s = 9\nshare = 1\nfor_s = 5\nto_s = 12":    "still to come",
		fault + "do = 'lock'\nwho = 'random'\nfor_s = 1":           "undone",
		"per_line = 0":                                             "per_line",
		"per_line = 2\nper_address = 3":                            "multiple",
		"mtu = 9000":                                               "mtu",
		"family = 'ipv5'":                                          "ipv5",
		"loss = 2":                                                 "loss",
		"jitter_ms = -1":                                           "jitter_ms",
		"stalls = { for_ms = 100 }":                                "every_s",
		"per_host = 0":                                             "per_host",
		"unreachable = nan":                                        "unreachable",
		"download_mbps = [1, 2, 3]":                                "pair",
		"download_mbps = [9, 2]":                                   "upper end",
		`order = "tallest"`:                                        "tallest",
		"[churn]\nexits = { quit = 0.5, faint = 0.5 }":             "faint",
		"[churn]\nexits = { quit = 0.5 }":                          "add up",
		fault + "do = 'pledge'\nwho = 'random'":                    "mb",
		fault + "do = 'retire'\nwho = 'random'\nmb = 5":            "pledge only",
		fault + "do = 'retire'\nwho = 'origin'":                    "no keeper",
		fault + "do = 'kill'\nwho = 'random'\non = 'large-file'":   "at_s",
		"[[fault]]\ndo = 'kill'\nwho = 'random'\non = 'sunset'":    "sunset",
		"[[fetch]]\nclients = 1\ncount = 1\nof = 'smallest'":       "smallest",
		fault + "do = 'melt'\nwho = 'random'":                      "melt",
		fault + "do = 'kill'\nwho = 'crowd:none'":                  "crowd:none",
		fault + "do = 'kill'\nwho = 'depth:x'":                     "depth",
		fault + "do = 'throttle'\nwho = 'random'":                  "mbps",
		fault + "do = 'rot'\nwho = 'random'\nfor_s = 1":            "undone",
		fault + "do = 'kill'\nwho = 'random'\ncount=1\nshare=0.25": "not both",
	} {
		if _, err := Parse([]byte(least + added)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error that names %q", added, err, want)
		}
	}
}

func TestTheExpectedAudienceScalesWithTheCrowds(t *testing.T) {
	s, err := Parse([]byte("origin.expects = { viewers = 30, at_s = 20 }" + least))
	if err != nil || s.Scale(2) != nil || *s.Origin.Expects != (Expects{60, 20}) {
		t.Errorf("got %+v, %v", s, err)
	}
	if _, err := Parse([]byte("origin.expects = { at_s = 20 }" + least)); err == nil {
		t.Error("expects is taken without viewers")
	}
}

func TestShippedScenariosLoad(t *testing.T) {
	for _, path := range shipped(t) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func shipped(t testing.TB) []string {
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	return paths
}

func TestRandomSchedulesWithLinesCanBeWrittenAndReadBack(t *testing.T) {
	for seed := range uint64(100) {
		s := RandomLines(seed)
		written, err := toml.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(written); err != nil || !reflect.DeepEqual(s, again) {
			t.Fatalf("%v after writing\n%s", err, written)
		}
	}
}

// FuzzParse holds that what parses can be written and read back.
func FuzzParse(f *testing.F) {
	for _, path := range shipped(f) {
		text, _ := os.ReadFile(path)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		written, err := toml.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		again, err := Parse(written)
		if err != nil || len(s.Faults) > 0 && !reflect.DeepEqual(s.Faults, again.Faults) {
			t.Fatalf("%v after writing\n%s", err, written)
		}
	})
}
