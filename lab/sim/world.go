package sim

import (
	"errors"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/identity"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// world is the simulation as the director sees it. The director runs a little
// ahead of every host, and each of its acts is posted to a host with its time.
type world struct {
	actAt      time.Duration
	acts       uint32
	entries    []netip.AddrPort   // in the link
	servers    [][]netip.AddrPort // that hidden origins call
	hostSpecs  []hostSpec
	farEnds    []farEnd                        // by host
	loners     []uint8                         // by host: the quality of one that shares nothing. A million of these fit a cache.
	wrappings  []uint8                         // by host, up to the last that has any: the bytes that its carrier adds to a datagram
	qualities  []netmodel.Quality              // each different one, without its round trip
	shared     map[check.HostID]*sharedAddress // by the first host at the address
	peers      []peer
	holders    []check.ProcID // of the key that each process made: the last process to start with it
	hostOf     []check.HostID // by process
	partitions map[int]partition
	sidesInUse uint64
	failure    error // an act that could not be played
}

type hostSpec struct {
	address check.HostID // the first host that had it
	moves   int          // changes of address, if it is the first host at one
	newest  check.ProcID // to start on it
	called  bool         // by the hidden origins
}

type peer struct {
	identity identity.ID // zero until it has made a key
	disk     *disk
}

type partition struct {
	side  uint64
	hosts []check.HostID
}

// An identity is the number of the process that made its key, with a decimal
// digit in each hex digit, so that a trace can be read.
var originIdentity = identity.ID{Name: 1 << 60}

func identityOf(maker check.ProcID) identity.ID {
	id := originIdentity
	for shift := 0; maker > 0; maker, shift = maker/10, shift+4 {
		id.Name |= identity.Name(maker%10) << shift
	}
	return id
}

func makerOf(id identity.ID) (maker int) {
	for digits, unit := id.Name-originIdentity.Name, 1; digits > 0; digits, unit = digits>>4, unit*10 {
		maker += int(digits&15) * unit
	}
	return maker
}

func (w *world) processOf(id identity.ID) check.ProcID {
	if id.IsZero() {
		return check.NoProc
	}
	return w.holders[makerOf(id)]
}

func (s *simulation) Refuses(string) error { return nil }

func (s *simulation) host(id check.HostID) *host {
	shard, place := s.locate(id)
	return s.shards[shard].hosts[place]
}

// directorID orders the director's letters before any host's of the same time.
const directorID check.HostID = -1

func (s *simulation) onHost(id check.HostID, act func(*host)) {
	h := s.host(id)
	s.acts++
	h.shard.deliver(h.place, letter{at: s.actAt, from: directorID, count: s.acts, event: h.newAct(func() { act(h) })})
}

// onProcess does nothing to a process that has crashed.
func (s *simulation) onProcess(spec director.Process, act func(*process)) {
	s.onHost(spec.Host, func(h *host) {
		if h.active = h.seats[spec.Seat]; h.active != nil {
			act(h.active)
		}
	})
}

func (s *simulation) AddHost(spec director.Host) {
	s.hostSpecs = append(s.hostSpecs, hostSpec{address: spec.Address})
	h := &host{sim: s, id: spec.ID, leg: legOf(spec.RTT), quality: s.qualityIndex(spec.Quality), router: s.newRouter(spec.Access, spec.Address)}
	h.noTCPIn = s.OnlyUDPIn != "" && spec.Crowd == s.OnlyUDPIn
	h.metered = spec.Metered()
	if h.noUDP = spec.NoUDP; wrappingOf(spec) > 0 {
		s.wrappings = append(append(s.wrappings, make([]uint8, int(spec.ID)-len(s.wrappings))...), wrappingOf(spec))
	}
	h.seats, h.household = h.oneSeat[:], h.alone[:0]
	s.add(h)
	s.entries = append(s.entries, spec.Named(h.router.Public, firstPort)...)
	s.addServer(spec, h.router.Public)
	first := s.host(spec.Line)
	if first == h {
		h.ownLine = netmodel.NewLine(s.actAt, spec.UploadMbps, spec.DownloadMbps, spec.Quality, s.seed64(seedLoss, int(spec.ID)))
		if s.AccountForUpload {
			h.use = new(lineUse)
		}
	}
	h.use = first.use
	h.line, h.shard, h.place, h.onLine = &first.ownLine, first.shard, first.place, uint8(len(first.household))
	first.household = append(first.household, h)
	s.farEnds = append(s.farEnds, farEnd{id: h.id, line: first.id, onLine: h.onLine, quality: h.quality, shared: spec.SharesAddress() && spec.Address == h.id})
	if !spec.SharesAddress() {
		s.loners = append(s.loners, uint8(min(h.quality, notAlone)))
		return
	}
	s.loners = append(s.loners, notAlone)
	if spec.Address == h.id {
		s.shared[h.id] = &sharedAddress{spec.Sharing, make([]*host, spec.PerAddress)}
	}
	s.shared[spec.Address].members[spec.Member] = h
}

func (s *simulation) qualityIndex(q netmodel.Quality) uint16 {
	if q.RTT = 0; !slices.Contains(s.qualities, q) {
		s.qualities = append(s.qualities, q)
	}
	return uint16(slices.Index(s.qualities, q))
}

// newRouter gives a host the present form of an address, which is named by its first host.
func (s *simulation) newRouter(access netmodel.Access, address check.HostID) netmodel.Router {
	public := addressOf(address, s.hostSpecs[address].moves)
	return netmodel.NewRouter(access, public, s.seed64(seedNAT, int(public))+uint64(access.Member))
}

func (s *simulation) Start(spec director.Process) {
	if int(spec.Peer) == len(s.peers) {
		s.peers = append(s.peers, peer{disk: new(disk)})
	}
	p := &s.peers[spec.Peer]
	s.holders, s.hostOf = append(s.holders, spec.ID), append(s.hostOf, spec.Host)
	if p.identity.IsZero() {
		p.identity = identityOf(spec.ID)
	}
	s.holders[makerOf(p.identity)] = spec.ID
	if spec.KeepBytes > 0 {
		s.keepers[identity.KeyOf(s.keeperKey(p.identity))] = spec.Peer
	}
	s.hostSpecs[spec.Host].newest = spec.ID
	self, d, origin := p.identity, p.disk, s.originAddress()
	s.onHost(spec.Host, func(h *host) { h.start(spec, self, d, origin) })
}

// Stop treats kill, vanish and lock alike: a Node is told of no ICMP error.
func (s *simulation) Stop(spec director.Process, how scenario.Action) {
	if how == scenario.Wipe {
		s.peers[spec.Peer] = peer{disk: new(disk)}
		if spec.Peer == check.OriginPeer { // its operator restores the key
			s.peers[spec.Peer].identity = originIdentity
		}
	}
	s.onProcess(spec, func(p *process) {
		if spec.Kind.InBrowser() && (how == scenario.Quit || how == scenario.Kill) {
			p.leavePage()
		}
		if how == scenario.Quit {
			p.quitting = true
			p.watch.Quit()
			p.node.Quit(p.now())
			p.advance()
			return
		}
		p.exit()
		if how == scenario.Rollback {
			p.disk.rollBack(p.host.now)
		}
	})
}

func (s *simulation) Pause(spec director.Process, on bool) {
	s.onProcess(spec, func(p *process) { p.pause(on) })
}

func (s *simulation) Alter(spec director.Process) {
	origin := s.originAddress()
	s.onProcess(spec, func(p *process) {
		p.starved = spec.Starved
		p.alter(spec.Traits, origin)
		p.alterPage(spec)
	})
}

func (s *simulation) Partition(id int, hosts []check.HostID) {
	side := uint64(1) << bits.TrailingZeros64(^s.sidesInUse)
	if side == 0 {
		s.failure = errors.New("cannot play more than 64 partitions at once")
	}
	s.sidesInUse |= side
	s.partitions[id] = partition{side: side}
	for _, member := range hosts {
		s.Enclose(id, member)
	}
}

func (s *simulation) Enclose(id int, member check.HostID) {
	side := s.partitions[id].side
	s.partitions[id] = partition{side, append(s.partitions[id].hosts, member)}
	s.onHost(member, func(h *host) { h.reach.Sides |= side })
}

func (s *simulation) Heal(id int) {
	p := s.partitions[id]
	delete(s.partitions, id)
	s.sidesInUse &^= p.side
	for _, member := range p.hosts {
		s.onHost(member, func(h *host) { h.reach.Sides &^= p.side })
	}
}

func (s *simulation) Mute(id check.HostID, on bool) {
	s.onHost(id, func(h *host) { h.reach.Mute = on })
}

func (s *simulation) Throttle(id check.HostID, mbps float64) {
	s.onHost(id, func(h *host) { h.line.Up.SetRate(mbps) })
}

// Readdress also empties the hosts' NATs. If the address is the origin's, the name
// in the link follows at once.
func (s *simulation) Readdress(id check.HostID) {
	s.hostSpecs[id].moves++
	hosts := []*host{s.host(id)}
	if address := s.shared[id]; address != nil {
		hosts = address.members
	}
	for _, h := range hosts {
		if h != nil {
			router := s.newRouter(h.router.Access, id)
			s.onHost(h.id, func(h *host) { h.router = router })
		}
	}
	if id != check.OriginHost || s.hidden[id] {
		return
	}
	origins := s.origins(s.originAddress())
	for other := range check.HostID(s.hostCount) {
		s.onHost(other, func(h *host) {
			for _, a := range h.archivists {
				a.origin = origins[0]
			}
			for _, p := range h.seats {
				if p != nil {
					p.node.SetOrigins(p.tunnels.aliases(origins))
				}
			}
		})
	}
}
