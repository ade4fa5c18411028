//go:build linux

package run

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"umbra/internal/net/invite"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
	"umbra/lab/part"
	"umbra/lab/scenario"
)

// The methods in this file make the conductor the director's World.

// world is the conductor's record of what the director has made.
type world struct {
	link       string           // the origin's
	entries    []invite.Address // that the viewers' link names besides
	key        []byte           // the first origin's key file
	hosts      []*host
	procs      []director.Process
	latest     map[check.PeerID]check.ProcID
	partitions map[int]*partition
	sides      uint64 // the bits that partitions in force use
	remarks    int
}

func newWorld() world {
	return world{latest: map[check.PeerID]check.ProcID{}, partitions: map[int]*partition{}}
}

type host struct {
	machine *machine
	line    fabric.Line
	// The first host on a line, or at an address, lists all that are there.
	onLine, atAddress []check.HostID
	seats             int
	station           bool // it adds files to the archive
	// stream is the last second's stream data, by the host that sent it.
	stream map[int]int64
}

type partition struct {
	side  uint64
	hosts []check.HostID
}

func (c *conductor) Refuses(feature string) error {
	action := scenario.Action(feature)
	archival := []string{
		director.FeatureIngest, director.FeatureFetch, string(scenario.WhoHolders),
		string(scenario.Rot), string(scenario.Discard), string(scenario.Retire), string(scenario.Pledge),
	}
	switch {
	case feature == director.FeatureSteady:
		return errors.New("only the simulator can pretend that a computer has been on through a night")
	case c.NoArchive && slices.Contains(archival, feature):
		return errors.New("it needs the archive, which --no-archive leaves out")
	case slices.Contains(SwitchedActions, action) && !c.each(func(m *machine) bool { return m.switches })():
		return errors.New("it needs an umbra built with -tags lab")
	}
	return nil
}

// SwitchedActions are those that only a lab build of umbra can play.
var SwitchedActions = append([]scenario.Action{scenario.Skew}, scenario.Misbehaviours...)

func (c *conductor) order(to check.HostID, order part.Order) {
	if int(to) < len(c.hosts) && !c.hosts[to].machine.lost {
		c.hosts[to].machine.send(order)
	}
}

func (c *conductor) AddHost(h director.Host) {
	if h.ID >= fabric.MaxHosts {
		c.fail(fmt.Errorf("the lab has addresses for %d hosts, those that churn brings included", fabric.MaxHosts))
	}
	line := fabric.Line{
		Host: int(h.ID) % fabric.MaxHosts, UploadMbps: h.UploadMbps, DownloadMbps: h.DownloadMbps,
		Quality: h.Quality, Access: h.Access, NoUDP: h.NoUDP, Seed: c.scenario.Seed<<24 + uint64(h.ID),
	}
	var m *machine
	if h.Address == h.ID {
		m = c.place()
		line.Address = fabric.AddressOf(line.Host, m.number)
	} else {
		m, line.Address = c.hosts[h.Address].machine, c.hosts[h.Address].line.Address
		m.addHost()
	}
	if h.Line != h.ID {
		first := &c.hosts[h.Line].line
		line.UploadMbps, line.Rival, line.RivalDownload = first.UploadMbps, first.Rival, first.RivalDownload
	}
	for _, entry := range h.Named(uint32(line.Address), part.FirstPort) {
		c.entries = append(c.entries, invite.AddressOf(entry))
	}
	c.hosts = append(c.hosts, &host{machine: m})
	c.hosts[h.Line].onLine = append(c.hosts[h.Line].onLine, h.ID)
	c.hosts[h.Address].atAddress = append(c.hosts[h.Address].atAddress, h.ID)
	c.changeLine(h.ID, func(l *fabric.Line) { *l = line })
}

func (c *conductor) Place(id check.HostID) (machine int, site string) {
	m := c.hosts[id].machine
	return m.number, c.Sites.Name(m.number)
}

func (c *conductor) changeLine(id check.HostID, change func(*fabric.Line)) {
	change(&c.hosts[id].line)
	c.order(id, part.SetLine{Line: c.hosts[id].line})
}

func (c *conductor) changeLines(ids []check.HostID, change func(*fabric.Line)) {
	for _, id := range ids {
		c.changeLine(id, change)
	}
}

func (c *conductor) Start(p director.Process) {
	h := c.hosts[p.Host]
	h.seats = max(h.seats, p.Seat+1)
	if c.NoArchive {
		p.KeepBytes = 0
	}
	c.procs, c.latest[p.Peer] = append(c.procs, p), p.ID
	c.orderStart(p)
	c.trace(c.now(), p.ID, "starts: peer %d, host %d at %v, upload %.1f Mbps, round trip %d ms, NAT %v (symmetric %v), keeps %d MB",
		p.Peer, p.Host, h.line.Address.IP(), h.line.UploadMbps, h.line.RTT.Milliseconds(), h.line.NAT != netmodel.Open, h.line.NAT == netmodel.SymmetricNAT, p.KeepBytes/1e6)
}

func (c *conductor) Stop(p director.Process, how scenario.Action) {
	c.order(p.Host, part.Stop{Process: p, How: how})
	c.trace(c.now(), p.ID, "%s", how)
}

func (c *conductor) Pause(p director.Process, on bool) {
	c.order(p.Host, part.Pause{Process: p, On: on})
	c.trace(c.now(), p.ID, "pause %v", on)
}

func (c *conductor) Alter(p director.Process) {
	c.procs[p.ID].Traits = p.Traits
	c.order(p.Host, part.Alter{Process: p})
	c.trace(c.now(), p.ID, "traits %+v", p.Traits)
}

func (c *conductor) Rot(p director.Process) {
	c.order(p.Host, part.Rot{Process: p})
	c.trace(c.now(), p.ID, "rot")
}

func (c *conductor) Pledge(p director.Process, bytes int64) {
	c.order(p.Host, part.Pledge{Process: p, Bytes: bytes})
	c.trace(c.now(), p.ID, "pledges %d bytes", bytes)
}

func (c *conductor) Partition(id int, hosts []check.HostID) {
	side := uint64(1) << bits.TrailingZeros64(^c.sides)
	if side == 0 {
		c.fail(errors.New("the lab can hold 64 partitions at once"))
	}
	c.sides |= side
	c.partitions[id] = &partition{side: side}
	for _, h := range hosts {
		c.Enclose(id, h)
	}
}

func (c *conductor) Enclose(id int, h check.HostID) {
	p := c.partitions[id]
	p.hosts = append(p.hosts, h)
	c.changeLine(h, func(l *fabric.Line) { l.Reach.Sides |= p.side })
}

func (c *conductor) Heal(id int) {
	p := c.partitions[id]
	c.sides &^= p.side
	delete(c.partitions, id)
	for _, h := range p.hosts {
		c.changeLine(h, func(l *fabric.Line) { l.Reach.Sides &^= p.side })
	}
}

func (c *conductor) Mute(id check.HostID, on bool) {
	c.changeLine(id, func(l *fabric.Line) { l.Reach.Mute = on })
}

func (c *conductor) Compete(id check.HostID, download, on bool) {
	c.changeLines(c.hosts[id].onLine, func(l *fabric.Line) {
		if download {
			l.RivalDownload = on
		} else {
			l.Rival = on
		}
	})
}

func (c *conductor) Throttle(id check.HostID, uploadMbps float64) {
	c.changeLines(c.hosts[id].onLine, func(l *fabric.Line) { l.UploadMbps = uploadMbps })
}

func (c *conductor) Readdress(id check.HostID) {
	c.changeLines(c.hosts[id].atAddress, func(l *fabric.Line) { l.Address = l.Address.Next() })
}
