// Package director decides, from a scenario and its seed, what happens when: which
// peers arrive and leave, which faults begin and end, and which files are added and
// fetched. It has a World (the lab or the simulator) carry out each step, and tells
// the checker of it. It reads no clock, and times count from the first chunk.
package director

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// Director plays one scenario once. It is not safe for concurrent use, and
// needs the checker to itself during each call.
type Director struct {
	scenario *scenario.Scenario
	world    World
	checker  *check.Checker

	now      time.Duration
	agenda   agenda
	planned  int
	hosts    []*host
	peers    []*peer
	cutOff   []cutOff
	churning []*peer // the running peers that churn may pick

	namedHosts   []func() // each adds a host that the link names, and so must exist before anyone comes
	replacements map[*scenario.Crowd]*replacements
	locks        map[*scenario.Crowd]*rand.Rand // the draws of each crowd that has a lock_per_min
}

// cutOff is a partition of a whole site or machine, which holds for the hosts
// that come there later too.
type cutOff struct {
	partition int
	place     scenario.Who
}

type host struct {
	Host
	line, address *host // as in Host. Rivals and throttles are kept on the first host of a line.
	peers         []*peer
	mutes         int
	rivals        map[scenario.Action]int
	lost          bool // its machine is gone
	throttles     []float64
}

type peer struct {
	Process         // the current one, or the last
	crowd           *scenario.Crowd
	started         time.Duration
	running, paused bool
	locked          bool // it is about to be frozen
	fills           int
	starves, slows  int
	pledges         []int64 // of the retire and pledge faults that stand, oldest first
	pledgePending   bool    // they changed while it was down
	churnIndex      int     // in Director.churning, or -1
}

// New plans a run. It fails, naming each feature, if the world cannot play it.
func New(s *scenario.Scenario, w World, c *check.Checker) (*Director, error) {
	var refusals []error
	if _, can := w.(PastWorld); !can && len(s.Rewinds) > 0 {
		refusals = append(refusals, errors.New("cannot play [[rewind]]: nobody here can watch the past"))
	} else if !can && s.WatchesThePast() {
		refusals = append(refusals, errors.New("cannot play replay_from_s: nobody here can watch the past"))
	}
	for _, feature := range features(s) {
		if err := w.Refuses(feature); err != nil {
			refusals = append(refusals, fmt.Errorf("cannot play %q: %w", feature, err))
		}
	}
	if err := errors.Join(refusals...); err != nil {
		return nil, err
	}
	d := &Director{scenario: s, world: w, checker: c, replacements: map[*scenario.Crowd]*replacements{}, locks: map[*scenario.Crowd]*rand.Rand{}}
	for i := range s.Crowds {
		if s.Crowds[i].LockPerMin > 0 {
			d.locks[&s.Crowds[i]] = draws(s, drawLock, i)
		}
		d.planCrowd(&s.Crowds[i], draws(s, drawCrowd, i))
	}
	if s.Churn != nil {
		d.planChurn(s.Churn, draws(s, drawChurn, 0))
	}
	for i := range s.Ingests {
		d.planIngest(i, draws(s, drawIngest, i))
	}
	for i := range s.Faults {
		if f, rng := &s.Faults[i], draws(s, drawFault, i); f.On == scenario.OnLargeFile {
			d.planOnLargeFile(f, rng)
		} else {
			d.planFault(f, drawTime(f.At, rng), rng)
		}
	}
	for i := range s.Fetches {
		d.planFetch(s.Fetches[i], draws(s, drawFetch, i))
	}
	return d, nil
}

func features(s *scenario.Scenario) []string {
	var list []string
	for _, f := range s.Faults {
		list = append(list, string(f.Do), string(f.Who.Kind()))
	}
	for _, c := range s.Crowds {
		list = append(list, string(c.Kind))
		if c.Unreachable > 0 {
			list = append(list, FeatureNAT)
		}
		if c.ReplayFrom != nil && c.Kind.InBrowser() {
			list = append(list, FeaturePageReplays)
		}
		if c.Steady {
			list = append(list, FeatureSteady)
		}
		if !*c.UDP {
			list = append(list, FeatureNoUDP)
		}
	}
	if s.Backup != nil {
		list = append(list, FeatureBackup)
	}
	if len(s.Ingests) > 0 {
		list = append(list, FeatureIngest)
	}
	if len(s.Fetches) > 0 {
		list = append(list, FeatureFetch)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// OriginLead is how long before the first chunk the origin counts as started.
const OriginLead = 2 * time.Second

var originRoles = map[bool]netmodel.Role{false: netmodel.Public, true: netmodel.Hidden}

// StartOrigin adds each origin's host and starts it, and adds the hosts that the link names. It comes before any Step.
func (d *Director) StartOrigin() {
	d.now = -OriginLead
	rng := draws(d.scenario, drawOrigin, 0)
	spec := Host{UploadMbps: d.scenario.Origin.UploadMbps, DownloadMbps: *d.scenario.Origin.DownloadMbps, Quality: drawQuality(d.scenario.Network, rng)}
	spec.Uplink = shaperOf(d.scenario.Origin.Shaper)
	if d.scenario.HasIPv6() {
		spec.Family = netmodel.Dual
	}
	spec.Role = originRoles[d.scenario.Origin.Hidden]
	h := d.addHost(spec)
	origins := []*peer{d.addPeer(h, nil)}
	if backup := d.scenario.Backup; backup != nil {
		spec.UploadMbps, spec.Quality, spec.Uplink = backup.UploadMbps, drawQuality(d.scenario.Network, rng), Host{}.Uplink
		spec.Role = originRoles[backup.Hidden]
		origins = append(origins, d.addPeer(d.addHost(spec), nil))
		origins[1].Backup = true
	}
	for _, p := range origins {
		d.start(p, false)
	}
	for _, add := range d.namedHosts {
		add()
	}
}

// Step plays every act that is due by now, and records it as done now. It
// returns when the next is due, or the run's end if none is left.
func (d *Director) Step(now time.Duration) (next time.Duration) {
	d.now = now
	for len(d.agenda) > 0 && d.agenda[0].at <= now {
		heap.Pop(&d.agenda).(act).play()
	}
	if len(d.agenda) == 0 {
		return d.scenario.Duration.D()
	}
	return d.agenda[0].at
}

// at plans an act, unless the run is over by then.
func (d *Director) at(when time.Duration, play func()) {
	if when < d.scenario.Duration.D() {
		d.planned++
		heap.Push(&d.agenda, act{when, d.planned, play})
	}
}

type act struct {
	at    time.Duration
	order int
	play  func()
}

type agenda []act

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *agenda) Push(x any) { *a = append(*a, x.(act)) }
func (a *agenda) Pop() any {
	n := len(*a) - 1
	last := (*a)[n]
	(*a)[n], *a = act{}, (*a)[:n]
	return last
}

// Each table of the file draws from a stream of its own, so that the crowd is
// the same in both worlds whatever their trees make of the faults.
const (
	drawOrigin = iota
	drawCrowd
	drawChurn
	drawFault
	drawIngest
	drawFetch
	drawChunk
	drawLock
	drawAgrees
	drawRewind
)

func draws(s *scenario.Scenario, purpose, index int) *rand.Rand {
	return rand.New(keyedStream(s.Seed, uint64(purpose), uint64(index)))
}

func drawTime(r scenario.Range, rng *rand.Rand) time.Duration {
	return scenario.Seconds(r.Draw(rng)).D()
}

const bytesPerMB = 1e6

func (d *Director) addPeer(h *host, crowd *scenario.Crowd) *peer {
	p := &peer{Process: Process{Peer: d.checker.AddPeer(), Host: h.ID, WiFi: h.WiFi, Seat: len(h.peers)}, crowd: crowd, churnIndex: -1}
	if crowd != nil {
		p.Kind, p.KeepBytes, p.Steady = cmp.Or(h.Kind, crowd.Kind), int64(crowd.KeepMB*bytesPerMB), crowd.Steady
		p.Replays = crowd.ReplayFrom != nil && p.Kind.InBrowser()
		p.Agrees = crowd.Agrees > 0 && draws(d.scenario, drawAgrees, int(p.Peer)).Float64() < crowd.Agrees
	}
	if p.Kind == scenario.Relay {
		p.UploadMbps = h.UploadMbps / float64(*crowd.PerHost**crowd.PerLine)
	}
	if p.KeepBytes > 0 {
		d.checker.Archive.Keeps(p.Peer)
	}
	h.peers = append(h.peers, p)
	d.peers = append(d.peers, p)
	return p
}

func (d *Director) start(p *peer, sameDisk bool) {
	if d.hosts[p.Host].lost {
		return
	}
	p.ID = d.checker.Start(d.now, p.Peer, p.Host, sameDisk)
	p.started, p.running, p.paused, p.locked = d.now, true, false, false
	d.planLock(p)
	d.noteConduct(p)
	d.updateChurning(p)
	d.world.Start(p.Process)
	d.planRewinds(p)
	if p.pledgePending {
		d.setPledges(p, p.pledges)
	}
}

func (d *Director) stop(p *peer, how scenario.Action) {
	p.running = false
	d.checker.Stop(d.now, p.ID)
	d.updateChurning(p)
	d.world.Stop(p.Process, how)
}
