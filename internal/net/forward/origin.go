package forward

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/base/unit"
)

const (
	// setupEvery is how often a ping repeats the setup, and how often the origin knocks at a door that it has not found open.
	setupEvery = time.Second
	// closedAfter is how long a door leaves those knocks unanswered before it counts as closed.
	closedAfter = 5 * time.Second
	// triesPerAddress hellos go to one of a server's addresses before its next is tried.
	triesPerAddress = 5
	// beaconCopies is through how many servers each beacon goes. One that fails then never makes an origin seem silent to the other.
	beaconCopies = 3
	// maxRoutes bounds each of the two generations of routes.
	maxRoutes = 1 << 16
)

// OriginConfig is what an Origin needs. Its functions must not keep a datagram, or call back into the Origin.
type OriginConfig struct {
	Key  ed25519.PrivateKey // the broadcast's
	Seat Seat
	// Seed must be secret and different at each start.
	Seed [32]byte
	// Pass is the one for new tunnels. Those that are open outlast a change.
	Pass func() Pass
	// Others are what Origin.Others gave in the last run.
	Others []netip.Addr
	// Alone says that the other origin has been given up, so that it does not matter where the servers once saw it.
	Alone bool
	// Write sends a datagram from the origin's port.
	Write func(to netip.AddrPort, data []byte)
}

// Origin is an origin's end of its tunnels. It is not safe for concurrent use.
//
// To the code above it, each origin has one address, its alias, whichever server carries a datagram between the two.
// That is the first door that was known. Any other peer has its own address.
type Origin struct {
	// Budget is what each server may pass on. It must be set before Advance.
	Budget unit.Rate

	cfg     OriginConfig
	random  *rand.ChaCha8
	process [processBytes]byte
	tunnels []*tunnel
	anchor  netip.AddrPort // the server whose doors are the aliases
	pingAt  unit.Instant
	others  []netip.Addr
	// A peer is answered through the door that it last used, since its router may let no other in.
	routes, oldRoutes map[netip.AddrPort]route
	spares            map[uint32]*SparePort
	senders           map[netip.AddrPort]int // how many connections each has
	room              [maxPayload + Overhead]byte
}

type route struct {
	*tunnel
	content content
}

// tunnel is the way to one server.
type tunnel struct {
	addrs []netip.AddrPort
	addr  netip.AddrPort // the one in use
	tries int            // hellos since it was last heard

	// The hello is repeated until it has been answered.
	hello     []byte
	helloPass Pass
	refusal   Problem
	refusedAt unit.Instant

	*session
	knock    []byte
	doorOpen bool
	knocks   int // since the last that came back
	// idle says that LinkedServers others are forwarding, so that the origin's line has no budget for this one's door, or that it is narrow and not needed.
	idle                       bool
	openedAt, heardAt, setupAt unit.Instant
	report
}

func (t *tunnel) live(now unit.Instant) bool {
	return t.heardAt != 0 && now.Sub(t.heardAt) < silentAfter
}

// NewOrigin returns one that has no servers yet.
func NewOrigin(cfg OriginConfig) *Origin {
	o := &Origin{cfg: cfg, random: rand.NewChaCha8(cfg.Seed), others: cfg.Others, routes: map[netip.AddrPort]route{}, spares: map[uint32]*SparePort{}, senders: map[netip.AddrPort]int{}}
	o.random.Read(o.process[:])
	return o
}

// SetServer gives the addresses of the i'th server that the operator has named.
func (o *Origin) SetServer(i int, addrs []netip.AddrPort) {
	for len(o.tunnels) <= i {
		o.tunnels = append(o.tunnels, new(tunnel))
	}
	t := o.tunnels[i]
	if t.addrs = addrs; !slices.Contains(addrs, t.addr) {
		*t = tunnel{addrs: addrs}
	}
	if !o.anchor.IsValid() && len(addrs) > 0 && i < LinkedServers {
		o.anchor = addrs[0]
	}
}

// Advance calls the servers, and returns when to call it next.
func (o *Origin) Advance(now unit.Instant) unit.Instant {
	if now < o.pingAt {
		return o.pingAt
	}
	o.pingAt = now.Add(pingEvery)
	onDuty, wide := 0, o.hasWideDoor(now)
	for _, t := range o.tunnels {
		if idle := onDuty >= LinkedServers || t.Narrow && wide; idle != t.idle {
			t.idle, t.setupAt = idle, 0
		}
		if t.live(now) && !t.idle {
			onDuty++
		}
		if t.session != nil {
			o.ping(now, t)
		}
		if !t.live(now) && len(t.addrs) > 0 && (t.session == nil || now.Sub(t.openedAt) >= silentAfter) {
			o.greet(t)
		}
	}
	return o.pingAt
}

func (o *Origin) greet(t *tunnel) {
	if pass := o.cfg.Pass(); t.hello == nil || pass != t.helloPass {
		h := hello{process: o.process, seat: o.cfg.Seat}
		o.random.Read(h.nonce[:])
		t.hello, t.helloPass = h.signed(o.cfg.Key, pass), pass
	}
	if t.tries++; !t.addr.IsValid() || t.tries%triesPerAddress == 0 {
		t.addr = t.addrs[(slices.Index(t.addrs, t.addr)+1)%len(t.addrs)]
	}
	o.cfg.Write(t.addr, t.hello)
}

func (o *Origin) ping(now unit.Instant, t *tunnel) {
	if t.live(now) && now.Sub(t.setupAt) < setupEvery {
		o.cfg.Write(t.addr, t.seal(frame{content: ping}))
		return
	}
	t.setupAt = now
	told := setup{Budget: int64(o.Budget), Idle: t.idle, Self: t.addrs}
	for _, linked := range o.linked() {
		for _, addr := range linked.addrs {
			told.Doors = append(told.Doors, o.cfg.Seat.DoorAt(addr))
		}
	}
	o.cfg.Write(t.addr, t.seal(frame{content: ping, payload: codec.Encode(told)}))
	if !t.doorOpen && t.live(now) {
		o.cfg.Write(o.cfg.Seat.DoorAt(t.addr), t.knock)
	}
	if i := slices.IndexFunc(t.addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() }); i >= 0 && t.addr.Addr().Is6() {
		o.cfg.Write(o.cfg.Seat.DoorAt(t.addrs[i]), t.knock)
	}
}

// CheckDoors knocks at the doors that were found open, since a firewall may close one at any time. Call it once a second.
func (o *Origin) CheckDoors(now unit.Instant) {
	for _, t := range o.tunnels {
		if t.doorOpen && t.live(now) {
			t.doorOpen = t.knocks < int(closedAfter/time.Second)
			t.knocks++
			o.cfg.Write(o.cfg.Seat.DoorAt(t.addr), t.knock)
		}
	}
}

func (o *Origin) linked() []*tunnel { return o.tunnels[:min(len(o.tunnels), LinkedServers)] }

// Receive takes any datagram that has come to the origin's port. If that holds a peer's, it returns that and the peer's address.
// The datagram is valid until the next call.
func (o *Origin) Receive(now unit.Instant, data []byte) (peer netip.AddrPort, inner []byte) {
	if len(data) < refusalBytes || len(data) > len(o.room) || data[0] != FirstByte {
		return peer, nil
	}
	for _, t := range o.tunnels {
		if data[1] == kindFrame && t.owns(data) {
			if f, _, ok := t.open(data, o.room[:]); ok {
				t.heardAt, t.tries = now, 0
				return o.take(now, t, f)
			}
		} else if t.hello != nil && nonceIn(data) == nonceIn(t.hello) && !t.live(now) {
			o.takeAnswer(now, t, data)
		}
	}
	return peer, nil
}

func (o *Origin) takeAnswer(now unit.Instant, t *tunnel, data []byte) {
	switch {
	case data[1] == kindRefusal && Problem(data[refusalBytes-1]) <= PortTaken:
		t.refusal, t.refusedAt = Problem(data[refusalBytes-1]), now
	case data[1] == kindWelcome && len(data) == welcomeBytes && hasProof(data, t.helloPass):
		t.session = newSession(t.helloPass, nonceIn(data), nonce(data[2+nonceBytes:]), true)
		t.hello, t.knock, t.refusal, t.doorOpen, t.openedAt = nil, head(kindKnock, nonceIn(data)), NoProblem, false, now
		o.ping(now, t)
	}
}

func (o *Origin) take(now unit.Instant, t *tunnel, f frame) (peer netip.AddrPort, inner []byte) {
	switch last := len(f.payload) - 1; {
	case last < 0:
	case f.content == pong:
		if r := new(report); codec.Decode(f.payload, r) == nil {
			if len(r.Others) == 0 { // the server has restarted since the other origin went
				r.Others = t.Others
			}
			t.report = *r
			o.noteOthers()
		}
	case f.content == otherOrigin && last > 0 && Seat(f.payload[last]) < Seats && o.anchor.IsValid():
		return Seat(f.payload[last]).DoorAt(o.anchor), f.payload[:last]
	case f.content == atSpare:
		return o.takeAtSpare(f)
	case f.content != overUDP && f.content != overTCP || !f.peer.IsValid():
	case f.payload[0] == FirstByte:
		if bytes.Equal(f.payload, t.knock) {
			t.doorOpen, t.knocks = true, 0
		}
	case o.mayComeBy(now, t, f.peer):
		o.note(f.peer, route{t, f.content})
		return f.peer, f.payload
	}
	return peer, nil
}

// mayComeBy keeps a forged sender at a door from passing for an origin, or for a server that has its own tunnel.
func (o *Origin) mayComeBy(now unit.Instant, t *tunnel, peer netip.AddrPort) bool {
	_, isDoor := o.seatAt(peer)
	own := o.tunnelTo(now, peer)
	return !isDoor && !madeUp.Contains(peer.Addr()) && (own == nil || own == t)
}

func (o *Origin) note(peer netip.AddrPort, r route) {
	if len(o.routes) >= maxRoutes {
		o.routes, o.oldRoutes = map[netip.AddrPort]route{}, o.routes
	}
	o.routes[peer] = r
}

// tunnelTo returns the live tunnel to the server at an address, or nil.
func (o *Origin) tunnelTo(now unit.Instant, addr netip.AddrPort) *tunnel {
	for _, t := range o.tunnels {
		if t.live(now) && slices.Contains(t.addrs, addr) {
			return t
		}
	}
	return nil
}

// ownWay is tunnelTo. But if all are silent, the fault is likely at this end, and the stream goes on so that it arrives as soon as that is over.
func (o *Origin) ownWay(now unit.Instant, server netip.AddrPort) *tunnel {
	if slices.ContainsFunc(o.tunnels, func(t *tunnel) bool { return t.live(now) }) {
		return o.tunnelTo(now, server)
	}
	if i := slices.IndexFunc(o.tunnels, func(t *tunnel) bool { return t.session != nil && slices.Contains(t.addrs, server) }); i >= 0 {
		return o.tunnels[i]
	}
	return nil
}

// seatAt returns whose door an address is.
func (o *Origin) seatAt(addr netip.AddrPort) (Seat, bool) {
	for seat := range Seat(Seats) {
		server := netip.AddrPortFrom(addr.Addr(), addr.Port()-seat.Port(0))
		if server == o.anchor || slices.ContainsFunc(o.tunnels, func(t *tunnel) bool { return slices.Contains(t.addrs, server) }) {
			return seat, true
		}
	}
	return 0, false
}

// Send sends a datagram through a tunnel, or loses it if there is none.
func (o *Origin) Send(now unit.Instant, to netip.AddrPort, data []byte) {
	if len(data) == 0 || len(data) > maxPayload {
		return
	}
	if madeUp.Contains(to.Addr()) {
		o.sendFromSpare(now, to, data)
		return
	}
	if t := o.ownWay(now, to); t != nil {
		o.cfg.Write(t.addr, t.seal(frame{overUDP, to, data}))
		return
	}
	seat, toOrigin := o.seatAt(to)
	copies := 1
	if data[0] == beaconByte {
		copies = beaconCopies
	} else if r := o.routeTo(to); !toOrigin && r.tunnel != nil && r.live(now) {
		if o.senders[to] > 0 {
			r.content |= toSender
		}
		o.cfg.Write(r.addr, r.seal(frame{r.content, to, data}))
		return
	}
	// If no server hears the other origin, it may be frozen. Its socket then keeps the beacons, from which it learns of a takeover as it wakes.
	unheard := data[0] == beaconByte && !slices.ContainsFunc(o.tunnels, func(t *tunnel) bool { return t.live(now) && t.HasOther })
	// Servers whose doors are open and wide come first. The last are preferred, since peers try the doors of the first.
	for _, open := range [...]bool{true, false} {
		for _, t := range slices.Backward(o.tunnels) {
			switch {
			case copies == 0:
				return
			case !t.live(now) || (t.doorOpen && !t.Narrow) != open:
			case toOrigin && (t.HasOther || unheard):
				o.cfg.Write(t.addr, t.seal(frame{content: otherOrigin, payload: data}, byte(seat)))
				copies--
			case !toOrigin && t.leadsTo(to):
				o.cfg.Write(t.addr, t.seal(frame{overUDP, to, data}))
				copies--
			}
		}
	}
}

// AddSender gives a peer that has proved a stream key the senders' share of its door, until a RemoveSender for each call.
func (o *Origin) AddSender(peer netip.AddrPort) { o.senders[peer]++ }

// RemoveSender undoes one AddSender.
func (o *Origin) RemoveSender(peer netip.AddrPort) {
	if o.senders[peer]--; o.senders[peer] <= 0 {
		delete(o.senders, peer)
	}
}

// leadsTo reports whether the server is on duty, has an address in a peer's family, and is not that peer.
func (t *tunnel) leadsTo(peer netip.AddrPort) bool {
	return !t.idle && inFamilyOf(peer, t.addrs).Addr().Is4() == peer.Addr().Is4() && !slices.Contains(t.addrs, peer)
}

func (o *Origin) routeTo(peer netip.AddrPort) route {
	if r, ok := o.routes[peer]; ok {
		return r
	}
	return o.oldRoutes[peer]
}

// Feeds reports whether the origin may give the stream to the peer at an address: a server that has proved the pass, or the other origin.
func (o *Origin) Feeds(now unit.Instant, addr netip.AddrPort) bool {
	_, isDoor := o.seatAt(addr)
	return isDoor || o.tunnelTo(now, addr) != nil
}

// Before returns how many servers forward if the address is the other origin's, and otherwise zero.
func (o *Origin) Before(now unit.Instant, addr netip.AddrPort) (servers int) {
	_, isDoor := o.seatAt(addr)
	for _, t := range o.tunnels {
		if isDoor && t.live(now) {
			servers++
		}
	}
	return servers
}

// Alias returns the address of the origin behind a door. Any other address stays as it is.
func (o *Origin) Alias(addr netip.AddrPort) netip.AddrPort {
	if seat, isDoor := o.seatAt(addr); isDoor && o.anchor.IsValid() {
		return seat.DoorAt(o.anchor)
	}
	return addr
}

// Aliases returns a link's addresses with one for each hidden origin.
func (o *Origin) Aliases(addrs []netip.AddrPort) (aliases []netip.AddrPort) {
	for _, addr := range addrs {
		if alias := o.Alias(addr); !slices.Contains(aliases, alias) {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// Publish returns a door that now leads to the origin with this alias. Any other address stays as it is.
func (o *Origin) Publish(now unit.Instant, addr netip.AddrPort) netip.AddrPort {
	seat, isDoor := o.seatAt(addr)
	for _, t := range o.tunnels {
		if isDoor && t.live(now) && !t.idle && !t.closed(now) && (seat == o.cfg.Seat || t.HasOther) {
			return seat.DoorAt(inFamilyOf(addr, t.addrs))
		}
	}
	return addr
}

func (t *tunnel) closed(now unit.Instant) bool {
	return !t.doorOpen && now.Sub(t.openedAt) > closedAfter
}

// Hosts returns where the origins were last seen. That is for the origin alone.
func (o *Origin) Hosts() []netip.Addr {
	hosts := slices.Clone(o.others)
	for _, t := range o.tunnels {
		hosts = append(hosts, t.Own...)
	}
	return sortedSet(hosts)
}

// Others returns where the other origin was last seen. Servers forget that when they restart, so the origin must keep it for its next run.
func (o *Origin) Others() []netip.Addr { return o.others }

func (o *Origin) noteOthers() {
	var seen []netip.Addr
	for _, t := range o.tunnels {
		if t.HasOther || !o.cfg.Alone {
			seen = append(seen, t.Others...)
		}
	}
	if len(seen) > 0 || o.cfg.Alone {
		o.others = sortedSet(seen)
	}
}

func sortedSet(hosts []netip.Addr) []netip.Addr {
	slices.SortFunc(hosts, netip.Addr.Compare)
	return slices.Compact(hosts)
}

// Status is one server, as the origin finds it.
type Status struct {
	Problem Problem
	// Passed and Refused count the datagrams that have come to its door since it started.
	Passed, Refused uint64
}

// Status returns the servers in the order of SetServer.
func (o *Origin) Status(now unit.Instant) []Status {
	list := make([]Status, len(o.tunnels))
	for i, t := range o.tunnels {
		s := Status{Silent, t.Passed, t.Refused}
		switch {
		case len(t.addrs) == 0:
			s.Problem = Unresolved
		case t.live(now) && t.closed(now):
			s.Problem = DoorClosed
		case t.live(now):
			s.Problem = NoProblem
		case t.refusal != NoProblem && now.Sub(t.refusedAt) < closedAfter:
			s.Problem = t.refusal
		}
		list[i] = s
	}
	return list
}
