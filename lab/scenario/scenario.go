// Package scenario reads the TOML files that say who comes, who goes and what
// breaks. A scenario describes the world only: it never tunes the product.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Scenario is one file. Times count from the first chunk.
type Scenario struct {
	Name        string   `toml:"name"`
	Seed        uint64   `toml:"seed"`
	Duration    Seconds  `toml:"duration_s"`
	MeasureFrom Seconds  `toml:"measure_from_s"`
	Expect      []string `toml:"expect,omitempty"` // limits on the report's figures
	Stream      Stream   `toml:"stream"`
	Origin      Origin   `toml:"origin"`
	Backup      *Backup  `toml:"backup,omitempty"`
	Network     Network  `toml:"network"`
	Crowds      []Crowd  `toml:"crowd"`
	Churn       *Churn   `toml:"churn,omitempty"`
	Ingests     []Ingest `toml:"ingest,omitempty"`
	Fetches     []Fetch  `toml:"fetch,omitempty"`
	Faults      []Fault  `toml:"fault,omitempty"`
	Rewinds     []Rewind `toml:"rewind,omitempty"`

	// FiguresOnlyReported keeps the origin's wrong figures out of the violations, but for too many archived. They are still judged, and in the report.
	FiguresOnlyReported bool `toml:"figures_only_reported,omitempty"`
	// CheckJoiners makes it a violation that an admitted viewer loses a chunk to a joiner.
	CheckJoiners bool `toml:"check_joiners,omitempty"`
}

// Stream is the source's output.
type Stream struct {
	Mbps          float64 `toml:"mbps"`
	SmallMbps     float64 `toml:"small_mbps,omitempty"` // 0 if there is no small picture
	SizeJitter    float64 `toml:"size_jitter"`
	KeyframeShare float64 `toml:"keyframe_share"`
}

// Origin is the root's connection. The operator declares its upload truthfully.
type Origin struct {
	UploadMbps   float64  `toml:"upload_mbps"`
	DownloadMbps *float64 `toml:"download_mbps"`
	Hidden       bool     `toml:"hidden,omitempty"` // only relays can exchange packets with it, and only after it has written to them
	Expects      *Expects `toml:"expects,inline,omitempty"`
	Shaper
}

// Expects is the operator's word that so many will watch by some time.
type Expects struct {
	Viewers int     `toml:"viewers"`
	At      Seconds `toml:"at_s"`
}

// Backup is a second origin on a host of its own. It gets the same source, and the link names it.
type Backup struct {
	UploadMbps float64 `toml:"upload_mbps"`
	Hidden     bool    `toml:"hidden,omitempty"` // as in Origin
}

// Network holds what all paths have in common.
type Network struct {
	RTTMs   Range   `toml:"rtt_ms"`
	Loss    float64 `toml:"loss"`
	QueueMs float64 `toml:"queue_ms"`
}

// Queue is the depth of each uplink's drop-tail queue.
func (n Network) Queue() time.Duration { return Seconds(n.QueueMs / 1000).D() }

// Crowd is a group of viewers. Parse fills in the defaults, so no pointer is nil but ReplayFrom and some of Line's.
type Crowd struct {
	Name         string  `toml:"name"`
	Count        int     `toml:"count"`
	Kind         Kind    `toml:"kind"`
	Phones       float64 `toml:"phones,omitempty"`  // this share of the hosts on each line are phones, whatever the kind
	InLink       int     `toml:"in_link,omitempty"` // the link names this many, the first to arrive, as entry peers
	Arrive       Range   `toml:"arrive_s"`
	Order        string  `toml:"order"`
	Upload       []Tier  `toml:"upload,inline"`
	DownloadMbps *Range  `toml:"download_mbps"`
	Unreachable  float64 `toml:"unreachable"`
	Symmetric    float64 `toml:"symmetric"`
	PerHost      *int    `toml:"per_host"`
	KeepMB       float64 `toml:"keep_mb"`
	Steady       bool    `toml:"steady,omitempty"`        // its computers have been on through a night
	BesideOrigin bool    `toml:"beside_origin,omitempty"` // its peers run on the origin's computer, and have its line
	Churns       *bool   `toml:"churns"`
	WiFi         WiFi    `toml:"wifi,omitempty"`
	Agrees       float64 `toml:"agrees,omitempty"`        // the share who say yes if the page asks them to help
	LockPerMin   float64 `toml:"lock_per_min,omitempty"`  // the share that locks its screen each minute
	ReplayFrom   *Range  `toml:"replay_from_s,omitempty"` // its people come only for the replay, and start at such a second
	Line
}

// Kind says what the people of a crowd run.
type Kind string

// The kinds. docs/scenarios.md says what each does.
const (
	Program Kind = "program"
	Relay   Kind = "relay"
	Browser Kind = "browser"
	Phone   Kind = "phone"
)

// InBrowser reports whether the kind is a page in a browser, with nothing installed.
func (k Kind) InBrowser() bool { return k == Browser || k == Phone }

// WiFi says how a crowd's phones are connected.
type WiFi string

// The values of WiFi.
const (
	MobileData WiFi = ""
	WiFiTold   WiFi = "told"   // the browser tells the page that it is on Wi-Fi
	WiFiUntold WiFi = "untold" // the page cannot tell
)

// The orders in which a crowd can arrive, and the ways churn picks a leaver.
const (
	OrderRandom    = "random"
	WeakestFirst   = "weakest-first"
	StrongestFirst = "strongest-first"

	PickUniform = "uniform"
	YoungFirst  = "young-first"
)

// Tier is a share of a crowd and its upload.
type Tier struct {
	Share float64 `toml:"share"`
	Mbps  Range   `toml:"mbps"`
}

// Churn makes peers leave at a steady rate.
type Churn struct {
	PerMin  float64 `toml:"per_min"`
	During  Range   `toml:"during_s"`
	Pick    string  `toml:"pick"`
	Exits   Exits   `toml:"exits,inline"`
	Replace bool    `toml:"replace"`
}

// Exits are the shares of the ways to leave.
type Exits struct {
	Quit   float64 `toml:"quit"`
	Kill   float64 `toml:"kill"`
	Vanish float64 `toml:"vanish"`
	Lock   float64 `toml:"lock,omitempty"`
}

// Sum adds up the shares.
func (e Exits) Sum() float64 {
	return e.Quit + e.Kill + e.Vanish + e.Lock
}

// Ingest adds raw frames; with no UploadMbps it does so on the origin's host.
type Ingest struct {
	At         Range   `toml:"at_s"`
	Files      int     `toml:"files"`
	FileMB     Range   `toml:"file_mb"`
	UploadMbps float64 `toml:"upload_mbps"`
}

// Fetch starts clients with empty disks that each ask for Count archived items.
type Fetch struct {
	At      Range   `toml:"at_s"`
	Clients int     `toml:"clients"`
	Count   int     `toml:"count"`
	Zipf    float64 `toml:"zipf"`
	Of      string  `toml:"of,omitempty"`
}

// OfLargest has every client of a Fetch ask for the largest files. Otherwise each draws its items.
const OfLargest = "largest"

// Seconds is a time or a length of time as the file writes it.
type Seconds float64

// D converts to a duration.
func (s Seconds) D() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Range is a uniform draw between two ends, which a single number makes equal.
type Range [2]float64

// Fixed is the range that always draws v.
func Fixed(v float64) Range { return Range{v, v} }

// Draw takes one value.
func (r Range) Draw(rng *rand.Rand) float64 { return r[0] + (r[1]-r[0])*rng.Float64() }

// UnmarshalTOML accepts a number or a pair.
func (r *Range) UnmarshalTOML(value []byte) error {
	doc := append([]byte("V = "), value...)
	var one struct{ V float64 }
	if toml.Unmarshal(doc, &one) == nil {
		*r = Fixed(one.V)
		return nil
	}
	var pair struct{ V []float64 }
	if toml.Unmarshal(doc, &pair) != nil || len(pair.V) != 2 {
		return fmt.Errorf("%s is neither a number nor a pair [a, b]", value)
	}
	*r = Range(pair.V)
	return nil
}

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse decodes a scenario, fills in its defaults and checks it.
func Parse(text []byte) (*Scenario, error) {
	s := &Scenario{Stream: Stream{KeyframeShare: 0.3}, Network: Network{QueueMs: 100}}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("unknown key:\n%s", unknown.String())
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		return nil, errors.New(syntax.String())
	}
	if err != nil {
		return nil, err
	}
	return s, s.Complete()
}

// Complete fills in the defaults of a scenario built in code, and checks it.
func (s *Scenario) Complete() error {
	orDefault(&s.Origin.DownloadMbps, new(1000.0))
	for i := range s.Crowds {
		c := &s.Crowds[i]
		orDefault(&c.Kind, Program)
		orDefault(&c.Order, OrderRandom)
		orDefault(&c.DownloadMbps, new(Fixed(50)))
		orDefault(&c.PerHost, new(1))
		orDefault(&c.Churns, new(true))
		c.Line.complete()
	}
	if c := s.Churn; c != nil {
		orDefault(&c.Pick, PickUniform)
		orDefault(&c.During, Range{0, float64(s.Duration)})
		orDefault(&c.Exits, Exits{Quit: 0.34, Kill: 0.33, Vanish: 0.33})
	}
	for i := range s.Faults {
		if f := &s.Faults[i]; f.Share == 0 {
			orDefault(&f.Count, 1)
		}
	}
	return s.validate()
}

func orDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// Uses reports whether any fault does one of the actions.
func (s *Scenario) Uses(actions ...Action) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return slices.Contains(actions, f.Do) })
}

// HasKeepers reports whether any crowd pledges disk.
func (s *Scenario) HasKeepers() bool {
	return slices.ContainsFunc(s.Crowds, func(c Crowd) bool { return c.KeepMB > 0 })
}

// HidesAnOrigin reports whether either origin is hidden.
func (s *Scenario) HidesAnOrigin() bool { return s.Origin.Hidden || s.Backup != nil && s.Backup.Hidden }

// Viewers is the size of all crowds, without churn's replacements.
func (s *Scenario) Viewers() int {
	n := 0
	for _, c := range s.Crowds {
		n += c.Count
	}
	return n
}

// Scale multiplies every crowd's count, leaving at least one viewer in each, and the audience that the operator expects.
func (s *Scenario) Scale(factor float64) error {
	scaled := func(count int) int { return max(1, int(math.Round(float64(count)*factor))) }
	if e := s.Origin.Expects; e != nil {
		e.Viewers = scaled(e.Viewers)
	}
	for i := range s.Crowds {
		c := &s.Crowds[i]
		c.Count = scaled(c.Count)
		c.InLink = min(c.InLink, c.Count)
	}
	return s.validate()
}
