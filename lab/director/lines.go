package director

import (
	"cmp"
	"math/rand/v2"
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// seating puts a crowd's hosts on lines and addresses, in the order of their numbers.
// The hosts themselves may come in any order.
type seating struct {
	crowd     *scenario.Crowd
	specs     []Host      // by line
	inLink    map[int]int // Host.InLink, by the host's number
	lines     []*host     // the first host to come on each line
	addresses []*host     // the first to come at each address
}

// addSeated adds the host of that number, whose line has been drawn.
func (d *Director) addSeated(s *seating, number int) *host {
	perLine, perAddress := *s.crowd.PerLine, *s.crowd.PerAddress
	line, address := grownTo(&s.lines, number/perLine), grownTo(&s.addresses, number/perAddress)
	spec := s.specs[number/perLine]
	spec.InLink = s.inLink[number]
	if share, place := s.crowd.Phones, float64(number); int(share*(place+1)) > int(share*place) { // they are spread evenly
		spec.Kind, spec.Role = scenario.Phone, netmodel.Public
	}
	spec.Sharing = netmodel.Sharing{PerAddress: uint16(perAddress), PerLine: uint16(perLine), Member: uint16(number % perAddress)}
	h := d.addSharingHost(spec, *line, *address)
	*line, *address = h.line, h.address
	return h
}

func grownTo[T any](list *[]T, index int) *T {
	*list = append(*list, make([]T, max(0, index+1-len(*list)))...)
	return &(*list)[index]
}

// replacements seats the hosts that churn brings for one crowd. They fill new lines and addresses in turn.
type replacements struct {
	seating
	hosts int
}

func (d *Director) addReplacement(c *scenario.Crowd, rng *rand.Rand) *host {
	r := d.replacements[c]
	if r == nil || r.hosts == *c.PerAddress {
		r = &replacements{seating: seating{crowd: c}}
		d.replacements[c] = r
	}
	if r.hosts%*c.PerLine == 0 {
		r.specs = append(r.specs, d.drawHost(c, rng))
	}
	r.hosts++
	return d.addSeated(&r.seating, r.hosts-1)
}

func (d *Director) addHost(spec Host) *host { return d.addSharingHost(spec, nil, nil) }

// addSharingHost adds a host on the line and at the address of earlier hosts. Nil gives it its own.
func (d *Director) addSharingHost(spec Host, line, address *host) *host {
	h := &host{Host: spec}
	h.line, h.address = cmp.Or(line, h), cmp.Or(address, h)
	h.lost = h.address.lost // the hosts at one address are on one machine
	h.ID = d.checker.AddHost(spec.UploadMbps)
	h.Line, h.Address = h.line.ID, h.address.ID
	d.checker.Connect(h.ID, h.Line, check.Connection{Access: h.Access, DownloadMbps: h.DownloadMbps, RTT: h.RTT, LongestStall: h.Stalls.For[1], NoUDP: h.NoUDP, Kind: h.Kind, WiFi: h.WiFi})
	d.hosts = append(d.hosts, h)
	d.world.AddHost(h.Host)
	for _, cut := range d.cutOff {
		if d.placedAt(h.ID, cut.place) {
			d.checker.Enclose(cut.partition, h.ID)
			d.world.Enclose(cut.partition, h.ID)
		}
	}
	return h
}

// drawQuality describes the line of a host outside the crowds, or the part of a crowd's line that any network has.
func drawQuality(n scenario.Network, rng *rand.Rand) netmodel.Quality {
	return netmodel.Quality{RTT: drawTime(n.RTTMs, rng) / 1000, Loss: n.Loss, Queue: n.Queue(), MTU: scenario.DefaultMTU}
}

func (d *Director) drawCrowdQuality(c *scenario.Crowd, rng *rand.Rand) netmodel.Quality {
	q := drawQuality(c.Over(d.scenario.Network), rng)
	q.Jitter, q.MTU = scenario.Seconds(c.JitterMs/1000).D(), *c.MTU
	q.Uplink = shaperOf(c.Shaper)
	if c.Stalls != nil {
		q.Stalls = netmodel.Stalls{Every: durations(c.Stalls.Every, time.Second), For: durations(c.Stalls.ForMs, time.Millisecond)}
	}
	return q
}

func shaperOf(s scenario.Shaper) netmodel.Shaper {
	return netmodel.Shaper{CoDel: s.CoDel, PolicerBytes: int(s.PolicerKB * 1000)}
}

func durations(r scenario.Range, unit time.Duration) [2]time.Duration {
	return [2]time.Duration{time.Duration(r[0] * float64(unit)), time.Duration(r[1] * float64(unit))}
}

var families = map[string]netmodel.Family{scenario.IPv4: netmodel.IPv4, scenario.IPv6: netmodel.IPv6, scenario.Dual: netmodel.Dual}

var lans = map[string]netmodel.LAN{scenario.NoMulticast: netmodel.NoMulticast, scenario.KeptApart: netmodel.KeptApart}
