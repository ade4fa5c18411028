//go:build linux

package run

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/forward"
	"umbra/internal/net/invite"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
	"umbra/lab/part"
	"umbra/lab/scenario"
)

// world is the director's World. It turns the director's acts into orders for the parts, and remembers what it has made.
type world struct {
	*setting
	archive *archive // it notes here, and in sources, the stations and clients that it starts
	sources *sources

	link         string           // the origin's
	entries      []invite.Address // that the viewers' link names besides
	key          []byte           // the first origin's key file
	servers      []string         // that hidden origins call
	serversKnown bool
	pass         string // theirs
	hosts        []*host
	procs        []director.Process
	latest       map[check.PeerID]check.ProcID
	partitions   map[int]*partition
	strangers    map[check.ProcID]bool // the processes that had a hidden origin's address in their link, or wrote to it
	origins      []invite.Address      // that the link names
	sides        uint64                // the bits that partitions in force use
}

func newWorld(s *setting, a *archive, from *sources) *world {
	return &world{setting: s, archive: a, sources: from, latest: map[check.PeerID]check.ProcID{}, partitions: map[int]*partition{}, strangers: map[check.ProcID]bool{}}
}

type host struct {
	machine *machine
	line    fabric.Line
	first   check.HostID // on its line
	// The first host on a line, or at an address, lists all that are there.
	onLine, atAddress []check.HostID
	seats             int
	newest            check.ProcID          // that has started on it
	metered           bool                  // it is a phone on mobile data
	meteredFrom       time.Duration         // if it has left its Wi-Fi
	parents           map[check.HostID]bool // the hosts that its processes have ever named as their parents'
	station           bool                  // it adds files to the archive
	// stream is the last second's stream data, by the host that sent it.
	stream map[int]int64
}

type partition struct {
	side  uint64
	hosts []check.HostID
}

// takeLink adds the entry peers to the origin's link.
func (w *world) takeLink(text string) {
	link, err := invite.Parse(text)
	if err != nil {
		w.fail(fmt.Errorf("the origin's link: %w", err))
	}
	link.Entries = w.entries
	w.link, w.origins = link.String(), link.Origins
}

func (w *world) linkNamesHiddenOrigin() bool {
	return slices.ContainsFunc(w.origins, func(named invite.Address) bool {
		addr, _ := netip.ParseAddr(named.Host) // the lab's links have no names
		host := fabric.Address(netmodel.EndpointOf(netip.AddrPortFrom(addr, 0)).IP).Host()
		return addr.IsValid() && host < len(w.hosts) && w.hosts[host].line.Role == netmodel.Hidden
	})
}

func (w *world) Refuses(feature string) error {
	action := scenario.Action(feature)
	archival := []string{
		director.FeatureIngest, director.FeatureFetch, string(scenario.WhoHolders),
		string(scenario.Rot), string(scenario.Discard), string(scenario.Retire), string(scenario.Pledge),
	}
	switch {
	case feature == director.FeatureSteady:
		return errors.New("only the simulator can pretend that a computer has been on through a night")
	case feature == director.FeaturePageReplays:
		return errors.New("a real page's replay needs real video, which the lab's source does not make")
	case action == scenario.End:
		return errors.New("only the simulator ends the broadcast")
	case w.NoArchive && slices.Contains(archival, feature):
		return errors.New("it needs the archive, which --no-archive leaves out")
	case slices.Contains(SwitchedActions, action) && !w.machines.each(func(m *machine) bool { return m.switches })():
		return errors.New("it needs an umbra built with -tags lab")
	}
	return nil
}

// SwitchedActions are those that only a lab build of umbra can play.
var SwitchedActions = append([]scenario.Action{scenario.Skew}, scenario.Misbehaviours...)

func (w *world) order(to check.HostID, order part.Order) {
	if int(to) < len(w.hosts) && !w.hosts[to].machine.lost {
		w.hosts[to].machine.send(order)
	}
}

func (w *world) AddHost(h director.Host) {
	if h.ID >= fabric.MaxHosts {
		w.fail(fmt.Errorf("the lab has addresses for %d hosts, those that churn brings included", fabric.MaxHosts))
	}
	line := fabric.Line{
		Host: int(h.ID) % fabric.MaxHosts, UploadMbps: h.UploadMbps, DownloadMbps: h.DownloadMbps,
		Quality: h.Quality, Access: h.Access, NoUDP: h.NoUDP, Seed: w.scenario.Seed<<24 + uint64(h.ID),
	}
	var m *machine
	if h.Address == h.ID {
		m = w.machines.place()
		line.Address = fabric.AddressOf(line.Host, m.number)
	} else {
		m, line.Address = w.hosts[h.Address].machine, w.hosts[h.Address].line.Address
		m.addHost()
	}
	if h.Line != h.ID {
		first := &w.hosts[h.Line].line
		line.UploadMbps, line.Rival, line.RivalDownload = first.UploadMbps, first.Rival, first.RivalDownload
	}
	for _, entry := range h.Named(uint32(line.Address), part.FirstPort) {
		w.entries = append(w.entries, invite.AddressOf(entry))
	}
	if h.Kind == scenario.Relay && !w.serversKnown && len(w.servers) < forward.MaxServers {
		h.InLink = 1
		w.servers = append(w.servers, h.Named(uint32(line.Address), part.FirstPort)[0].String())
	}
	w.hosts = append(w.hosts, &host{machine: m, first: h.Line, metered: h.Metered(), parents: map[check.HostID]bool{}})
	w.hosts[h.Line].onLine = append(w.hosts[h.Line].onLine, h.ID)
	w.hosts[h.Address].atAddress = append(w.hosts[h.Address].atAddress, h.ID)
	w.changeLine(h.ID, func(l *fabric.Line) { *l = line })
}

func (w *world) shareLine(a, b int) bool { return w.hosts[a].first == w.hosts[b].first }

func (w *world) Place(id check.HostID) (machine int, site string) {
	m := w.hosts[id].machine
	return m.number, w.Sites.Name(m.number)
}

func (w *world) changeLine(id check.HostID, change func(*fabric.Line)) {
	change(&w.hosts[id].line)
	w.order(id, part.SetLine{Line: w.hosts[id].line})
}

func (w *world) changeLines(ids []check.HostID, change func(*fabric.Line)) {
	for _, id := range ids {
		w.changeLine(id, change)
	}
}

func (w *world) Start(p director.Process) {
	h := w.hosts[p.Host]
	h.seats, h.newest = max(h.seats, p.Seat+1), p.ID
	if w.NoArchive {
		p.KeepBytes = 0
	}
	w.procs, w.latest[p.Peer] = append(w.procs, p), p.ID
	w.orderStart(p)
	if w.linkNamesHiddenOrigin() {
		w.strangers[p.ID] = true
	}
	w.trace(w.now(), p.ID, "starts: peer %d, host %d at %v, upload %.1f Mbps, round trip %d ms, NAT %v (symmetric %v), keeps %d MB",
		p.Peer, p.Host, h.line.Address.IP(), h.line.UploadMbps, h.line.RTT.Milliseconds(), h.line.NAT != netmodel.Open, h.line.NAT == netmodel.SymmetricNAT, p.KeepBytes/1e6)
}

func (w *world) Stop(p director.Process, how scenario.Action) {
	w.order(p.Host, part.Stop{Process: p, How: how})
	w.trace(w.now(), p.ID, "%s", how)
}

func (w *world) Hide(p director.Process) {
	w.order(p.Host, part.Hide{Process: p})
	w.trace(w.now(), p.ID, "is hidden")
}

func (w *world) Pause(p director.Process, on bool) {
	w.order(p.Host, part.Pause{Process: p, On: on})
	w.trace(w.now(), p.ID, "pause %v", on)
}

func (w *world) Alter(p director.Process) {
	w.procs[p.ID].Traits = p.Traits
	if h := w.hosts[p.Host]; p.LeftWiFi && !h.metered {
		h.metered, h.meteredFrom = true, w.now()
	}
	w.order(p.Host, part.Alter{Process: p})
	w.trace(w.now(), p.ID, "traits %+v", p.Traits)
}

func (w *world) Rot(p director.Process) {
	w.order(p.Host, part.Rot{Process: p})
	w.trace(w.now(), p.ID, "rot")
}

func (w *world) Pledge(p director.Process, bytes int64) {
	w.order(p.Host, part.Pledge{Process: p, Bytes: bytes})
	w.trace(w.now(), p.ID, "pledges %d bytes", bytes)
}

func (w *world) Partition(id int, hosts []check.HostID) {
	side := uint64(1) << bits.TrailingZeros64(^w.sides)
	if side == 0 {
		w.fail(errors.New("the lab can hold 64 partitions at once"))
	}
	w.sides |= side
	w.partitions[id] = &partition{side: side}
	for _, h := range hosts {
		w.Enclose(id, h)
	}
}

func (w *world) Enclose(id int, h check.HostID) {
	p := w.partitions[id]
	p.hosts = append(p.hosts, h)
	w.changeLine(h, func(l *fabric.Line) { l.Reach.Sides |= p.side })
}

func (w *world) Heal(id int) {
	p := w.partitions[id]
	w.sides &^= p.side
	delete(w.partitions, id)
	for _, h := range p.hosts {
		w.changeLine(h, func(l *fabric.Line) { l.Reach.Sides &^= p.side })
	}
}

func (w *world) Mute(id check.HostID, on bool) {
	w.changeLine(id, func(l *fabric.Line) { l.Reach.Mute = on })
}

func (w *world) Compete(id check.HostID, download, on bool) {
	w.changeLines(w.hosts[id].onLine, func(l *fabric.Line) {
		if download {
			l.RivalDownload = on
		} else {
			l.Rival = on
		}
	})
}

func (w *world) Throttle(id check.HostID, uploadMbps float64) {
	w.changeLines(w.hosts[id].onLine, func(l *fabric.Line) { l.UploadMbps = uploadMbps })
}

func (w *world) Readdress(id check.HostID) {
	w.changeLines(w.hosts[id].atAddress, func(l *fabric.Line) { l.Address = l.Address.Next() })
}

// SetEnded is never called, since Refuses names it.
func (*world) SetEnded(director.Process, bool) {}
