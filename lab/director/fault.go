package director

import (
	"math/rand/v2"
	"slices"
	"time"

	"umbra/lab/check"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// namedVictims bounds the processes that the report lists for one fault.
const namedVictims = 8

func (d *Director) planFault(f *scenario.Fault, when time.Duration, rng *rand.Rand) {
	d.at(when, func() {
		if f.Every != (scenario.Range{}) {
			d.planFault(f, when+drawTime(f.Every, rng), rng)
		}
		d.playFault(f, when, nil, rng)
	})
}

// claimsTick is how often a fault that waits for a large file looks at the origin's claims.
const claimsTick = 20 * time.Millisecond

// planOnLargeFile plays a fault once for each claim of a file of several shelves.
func (d *Director) planOnLargeFile(f *scenario.Fault, rng *rand.Rand) {
	var when time.Duration
	var seen int
	var tick func()
	tick = func() {
		for claims := d.checker.Archive.Claims(); seen < len(claims); seen++ {
			if len(claims[seen].Holders) > 1 {
				d.playFault(f, when, &claims[seen], rng)
			}
		}
		when += claimsTick
		d.at(when, tick)
	}
	d.at(when, tick)
}

// playFault picks the victims and plans the undoing. cause is the claim that set the fault off, if any did.
func (d *Director) playFault(f *scenario.Fault, when time.Duration, cause *check.Claim, rng *rand.Rand) {
	shape := d.checker.Shape()
	victims := d.choose(f, shape, cause, rng)
	if len(victims) == 0 {
		d.checker.Note("at %.1f s no peer matched %q, so %s hit nobody", d.now.Seconds(), f.Who, f.Do)
		return
	}
	mark := report.Fault{AtS: d.now.Seconds(), Do: string(f.Do), Who: string(f.Who), Victims: len(victims)}
	ids := make([]check.ProcID, len(victims))
	for i, p := range victims {
		ids[i] = p.ID
		if i < namedVictims {
			mark.Processes = append(mark.Processes, int(p.ID))
		}
	}
	hit := make([]bool, len(shape.Parent))
	for _, id := range ids {
		hit[id] = true
	}
	for _, parent := range shape.Parent {
		if parent != check.NoProc && hit[parent] {
			mark.Children++
		}
	}
	mark.Descendants = d.checker.Shake(d.now, shape, ids)
	d.checker.Fault(mark, ids)
	undo := d.inflict(f, victims, rng)
	if f.For != (scenario.Range{}) {
		d.at(when+drawTime(f.For, rng), func() {
			mark.AtS, mark.Undo = d.now.Seconds(), true
			d.checker.Fault(mark, ids)
			for _, u := range undo {
				u()
			}
		})
	}
}

// inflict plays a fault on its victims, and returns the steps that undo it.
func (d *Director) inflict(f *scenario.Fault, victims []*peer, rng *rand.Rand) (undo []func()) {
	switch f.Do {
	case scenario.Partition:
		for _, p := range d.peers {
			if f.With > 0 && p.running && !p.IsOrigin() && rng.Float64() < f.With {
				victims = append(slices.Clip(victims), p)
			}
		}
		hosts := hostsOf(victims)
		id := d.checker.Partition(d.now, hosts)
		d.world.Partition(id, hosts)
		if f.Who.IsPlace() && f.Share == 1 {
			d.cutOff = append(d.cutOff, cutOff{id, f.Who})
		}
		return []func(){func() {
			d.cutOff = slices.DeleteFunc(d.cutOff, func(c cutOff) bool { return c.partition == id })
			d.checker.Heal(d.now, id)
			d.world.Heal(id)
		}}
	case scenario.Mute, scenario.Throttle, scenario.Compete, scenario.Download, scenario.Readdress:
		for _, id := range d.sharedBy(f.Do, hostsOf(victims)) {
			undo = append(undo, d.inflictOnHost(f, d.hosts[id], rng))
		}
	default:
		for _, p := range victims {
			undo = append(undo, d.inflictOnPeer(f, p, rng))
		}
	}
	return undo
}

func hostsOf(peers []*peer) []check.HostID {
	var hosts []check.HostID
	for _, p := range peers {
		hosts = append(hosts, p.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// sharedBy names, once each, the lines or the addresses of hosts, if the action is one on those.
func (d *Director) sharedBy(do scenario.Action, hosts []check.HostID) []check.HostID {
	for i, id := range hosts {
		switch do {
		case scenario.Throttle, scenario.Compete, scenario.Download:
			hosts[i] = d.hosts[id].Line
		case scenario.Readdress:
			hosts[i] = d.hosts[id].Address
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// inflictOnHost lets faults overlap: one's undoing leaves the others standing.
func (d *Director) inflictOnHost(f *scenario.Fault, h *host, rng *rand.Rand) (undo func()) {
	switch f.Do {
	case scenario.Mute:
		d.mute(h, +1)
		return func() { d.mute(h, -1) }
	case scenario.Compete, scenario.Download:
		d.compete(h, f.Do, +1)
		return func() { d.compete(h, f.Do, -1) }
	case scenario.Throttle:
		mbps := f.Mbps.Draw(rng)
		d.throttle(h, append(h.throttles, mbps))
		return func() { d.throttle(h, withoutOne(h.throttles, mbps)) }
	default:
		d.world.Readdress(h.ID)
		return nil
	}
}

func (d *Director) mute(h *host, by int) {
	h.mutes += by
	d.checker.Mute(d.now, h.ID, h.mutes > 0)
	d.world.Mute(h.ID, h.mutes > 0)
}

func (d *Director) compete(h *host, do scenario.Action, by int) {
	if h.rivals == nil {
		h.rivals = map[scenario.Action]int{}
	}
	h.rivals[do] += by
	d.world.Compete(h.ID, do == scenario.Download, h.rivals[do] > 0)
}

func (d *Director) throttle(h *host, throttles []float64) {
	h.throttles = throttles
	d.checker.Throttle(d.now, h.ID, h.uploadMbps())
	d.world.Throttle(h.ID, h.uploadMbps())
}

func (h *host) uploadMbps() float64 {
	mbps := h.UploadMbps
	for _, limit := range h.line.throttles {
		mbps = min(mbps, limit)
	}
	return mbps
}

// withoutOne returns a copy of list, less one occurrence of v.
func withoutOne[T comparable](list []T, v T) []T {
	i := slices.Index(list, v)
	return slices.Concat(list[:i], list[i+1:])
}

func (d *Director) inflictOnPeer(f *scenario.Fault, p *peer, rng *rand.Rand) (undo func()) {
	switch f.Do {
	case scenario.Quit, scenario.Kill, scenario.Vanish:
		d.stop(p, f.Do)
		return func() { d.start(p, true) }
	case scenario.Wipe, scenario.Rollback:
		d.checker.Archive.Harm(d.now, p.Peer)
		d.stop(p, f.Do)
		return func() { d.start(p, false) }
	case scenario.Lock:
		d.lock(p, rng)
		return nil
	case scenario.Pause:
		d.pause(p, true)
		frozen := p.ID
		return func() {
			if p.running && p.ID == frozen {
				d.pause(p, false)
			}
		}
	case scenario.Rot:
		d.checker.Archive.Harm(d.now, p.Peer)
		d.world.Rot(p.Process)
		return nil
	case scenario.Skew:
		offset := drawTime(f.Offset, rng)
		d.alter(p, func() { p.Skew += offset })
		return func() { d.alter(p, func() { p.Skew -= offset }) }
	case scenario.Retire, scenario.Pledge:
		bytes := int64(f.MB.Draw(rng) * bytesPerMB)
		d.checker.Archive.HandOver(d.now, p.Peer)
		d.setPledges(p, append(p.pledges, bytes))
		return func() { d.setPledges(p, withoutOne(p.pledges, bytes)) }
	case scenario.Starve:
		d.alter(p, func() { p.starves++ })
		return func() { d.alter(p, func() { p.starves-- }) }
	case scenario.Slow:
		d.alter(p, func() { p.slows++ })
		return func() { d.alter(p, func() { p.slows-- }) }
	case scenario.Mobile:
		if p.Kind == scenario.Phone && p.WiFi != scenario.MobileData && !p.LeftWiFi {
			d.alter(p, func() { p.LeftWiFi = true })
			d.world.Readdress(d.hosts[p.Host].Address)
		}
		return nil
	case scenario.End:
		if p.paused {
			return func() {} // its console does not answer
		}
		d.setEnded(p, true)
		return func() { d.reopen(p) }
	case scenario.Fill:
		d.alter(p, func() { p.fills++ })
		return func() { d.alter(p, func() { p.fills-- }) }
	default:
		d.alter(p, func() { p.Misbehaviours = append(slices.Clip(p.Misbehaviours), f.Do) })
		return func() { d.alter(p, func() { p.Misbehaviours = withoutOne(p.Misbehaviours, f.Do) }) }
	}
}

func (d *Director) setEnded(origin *peer, ended bool) {
	d.checker.SetEnded(d.now, origin.Peer, ended)
	d.world.SetEnded(origin.Process, ended)
}

// reopen uses the console of the origin that ended the broadcast, or else the other's. It tries each second until one answers.
func (d *Director) reopen(ender *peer) {
	for _, p := range append([]*peer{ender}, d.peers...) {
		if p.IsOrigin() && p.running && !p.paused {
			d.setEnded(p, false)
			return
		}
	}
	d.at(d.now+time.Second, func() { d.reopen(ender) })
}

// setPledges gives the keeper the latest pledge that stands, or its crowd's if
// none does. One that is down gets it after its next start.
func (d *Director) setPledges(p *peer, pledges []int64) {
	if p.pledges, p.pledgePending = pledges, !p.running; p.pledgePending {
		return
	}
	bytes := p.KeepBytes
	if len(pledges) > 0 {
		bytes = pledges[len(pledges)-1]
	}
	d.world.Pledge(p.Process, bytes)
}

func (d *Director) pause(p *peer, on bool) {
	p.paused = on
	d.checker.Pause(d.now, p.ID, on)
	d.updateChurning(p)
	d.world.Pause(p.Process, on)
}

// alter changes a peer's traits. One that is down gets them at its next start.
func (d *Director) alter(p *peer, change func()) {
	change()
	p.DiskFull, p.Starved, p.Slowed = p.fills > 0, p.starves > 0, p.slows > 0
	if p.running {
		d.noteConduct(p)
		d.world.Alter(p.Process)
	}
}

// Lose takes in that a real machine, last heard at some time, is gone for good.
// The peers of its hosts have vanished, and none starts there again.
func (d *Director) Lose(lastHeard time.Duration, hosts []check.HostID) {
	mark := report.Fault{AtS: lastHeard.Seconds(), Do: string(scenario.Vanish), Who: "a lost machine"}
	shape := d.checker.Shape()
	var victims []check.ProcID
	for _, id := range hosts {
		d.hosts[id].lost = true
		for _, p := range d.hosts[id].peers {
			if p.running {
				mark.Victims, victims = mark.Victims+1, append(victims, p.ID)
				mark.Descendants += int(shape.Descendants[p.ID])
				p.running = false
				d.checker.Stop(max(lastHeard, p.started), p.ID)
				d.updateChurning(p)
			}
		}
	}
	d.checker.Fault(mark, victims)
}

// noteConduct tells the checker how a running peer behaves from now on.
func (d *Director) noteConduct(p *peer) {
	d.checker.Misbehave(d.now, p.ID, len(p.Misbehaviours) > 0)
	d.checker.Console.Lie(d.now, p.ID, slices.Contains(p.Misbehaviours, scenario.Boast) || slices.Contains(p.Misbehaviours, scenario.Squat))
}
