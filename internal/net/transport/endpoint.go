// Package transport turns the tree's packets into datagrams and back. The tree
// decides when lanes open, retry and close. This package attaches a Noise IX
// handshake to its Dial and Accept, and seals everything else with the keys.
package transport

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/gate"
	"umbra/internal/net/mtu"
	"umbra/internal/net/wire"
)

const (
	// maxSessions is as many as the nodes of both pictures can open, so their own bounds come first.
	maxSessions = 1 << 16
	// leastHandshakes a second are allowed on any computer. That keeps a flood to about a tenth of a core.
	leastHandshakes = 500
	// hostHandshakes is one host's share, which leaves the rest to orphans from elsewhere.
	hostHandshakes = 100
)

// totalHandshakes a second give a lane to each browser that may connect.
var totalHandshakes = max(leastHandshakes, gate.BrowsersOn(runtime.GOMAXPROCS(0)))

// maxUnproven is how many later handshakes an accepted one outlives, unless its dialler sends a sealed datagram. At the gate's rate that is 2 s.
var maxUnproven = 2 * totalHandshakes

// Outbox takes datagrams: it returns room for one, to be filled at once.
type Outbox interface {
	Queue(path datagram.Path, size int) []byte
}

// Detourer is an Outbox that has another carrier than UDP.
type Detourer interface {
	// AvoidUDP is called when the line has been found to drop full datagrams.
	AvoidUDP()
}

// sender does an Endpoint's costly work, in order for each lane. It does not keep the packets.
type sender interface {
	// send queues a packet's datagrams. It is given no keys for a plain one.
	send(k *keys, path datagram.Path, p *wire.Packet)
	// accept answers a session's Dial with p, which is an Accept that has yet to be filled in.
	accept(s *session, path datagram.Path, p *wire.Packet)
}

// Counters only rise.
type Counters struct {
	Sent       uint64 `json:"sent"` // datagrams
	Received   uint64 `json:"received"`
	Rejected   uint64 `json:"rejected"` // malformed, forged, replayed or for no lane
	Handshakes uint64 `json:"handshakes"`
	Throttled  uint64 `json:"throttled"` // Dials over the rate limit
}

// Endpoint holds one peer's lane keys. Only Open is safe for concurrent use.
type Endpoint struct {
	Counters Counters

	sealer
	sender   sender // the sealer, unless Workers have taken its place
	sessions map[wire.ConnID]*session
	byAddr   map[netip.AddrPort][]*session // those that are proven, by their path
	unproven []*session                    // accepted sessions, oldest first
	// Each has a gate of its own, so that a flood of Dials cannot keep this peer from opening lanes.
	dials, accepts *gate.Gate

	// opening is held to change sessions, and to use the keys that open datagrams.
	opening sync.Mutex

	askers askers
	mtu    mtu.Watch
	dial   *wire.Dial // set while one is being handled

	received Opened // reused, so that a datagram makes no garbage
}

// NewEndpoint returns the endpoint of the holder of key. Only endpoints of the
// same broadcast can complete a handshake with each other.
func NewEndpoint(key ed25519.PrivateKey, broadcast ed25519.PublicKey, out Outbox) *Endpoint {
	e := &Endpoint{
		sealer:   newSealer(out, newHandshaker(key, broadcast)),
		dials:    gate.New(totalHandshakes, hostHandshakes),
		accepts:  gate.New(leastHandshakes, hostHandshakes),
		sessions: map[wire.ConnID]*session{},
		byAddr:   map[netip.AddrPort][]*session{},
	}
	e.sender = &e.sealer
	return e
}

// BeginTurn gives the reading of time.Now by which the node dates the packets that follow.
func (e *Endpoint) BeginTurn(t time.Time) { e.turn = t }

// Receive opens a datagram in place, and calls handle if it is a valid packet.
func (e *Endpoint) Receive(now time.Time, d datagram.Datagram, handle func(*wire.Packet)) {
	e.Open(d, &e.received)
	e.Take(now, &e.received, handle)
}

// Opened is a datagram that has been unsealed and decoded.
type Opened struct {
	datagram.Datagram
	packet wire.Packet
	lane   *session // nil for a plain one
	valid  bool
}

// Open is the first half of Receive, which any goroutine may call. o uses the datagram's bytes until it has been given to Take.
func (e *Endpoint) Open(d datagram.Datagram, o *Opened) {
	o.Datagram, o.lane, o.valid = d, nil, false
	switch {
	case d.HungUp:
	case len(d.Data) == 0 || !wire.IsSealed(d.Data[0]):
		o.valid = o.packet.Decode(d.Data) == nil
	case len(d.Data) > wire.HeaderSize+wire.TagSize && len(d.Data) <= wire.WideDatagram:
		lane, number := e.unseal(d.Data)
		o.valid = lane != nil && o.packet.Decode(d.Data[:len(d.Data)-wire.TagSize]) == nil
		o.lane, o.packet.Num = lane, number
	}
}

// unseal decrypts a datagram in place. It returns no session for one that is forged, replayed or for no lane.
func (e *Endpoint) unseal(data []byte) (*session, uint32) {
	e.opening.Lock()
	defer e.opening.Unlock()
	local, low := wire.Header(data)
	s := e.sessions[local]
	if s == nil {
		return nil, 0
	}
	number, ok := s.agreed().open(data, low)
	if !ok {
		return nil, 0
	}
	return s, number
}

// Take is the second half of Receive.
func (e *Endpoint) Take(now time.Time, o *Opened, handle func(*wire.Packet)) {
	if o.HungUp {
		e.hangUp(o.Path, handle)
		return
	}
	p, ok := &o.packet, o.valid
	if o.lane != nil {
		ok = ok && e.takeSealed(now, o)
	} else {
		ok = ok && e.takePlain(now, o.Datagram, p)
	}
	if !ok {
		e.Counters.Rejected++
		return
	}
	e.Counters.Received++
	p.Addr = o.Remote
	if begins(p.Msg) {
		e.askers.note(o.Path)
	}
	e.dial, _ = p.Msg.(*wire.Dial)
	handle(p)
	e.dial = nil
}

// begins reports whether a message begins an exchange, and so may leave from any local address.
func begins(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Ask, *wire.Dial:
		return true
	case *wire.Indoors:
		return m.Visit != nil
	}
	return false
}

func (e *Endpoint) takeSealed(now time.Time, o *Opened) bool {
	s, p, d := o.lane, &o.packet, &o.Datagram
	s.keys = s.agreed()
	if !s.keyed() { // the lane has closed since the datagram was opened
		return false
	}
	s.proven, s.expected = true, max(s.expected, p.Num+1)
	e.watchMTU(now, p, len(d.Data)) // first, since a slice's end cannot be completed if its start did not fit the line
	if !s.history.Complete(p) {
		return false
	}
	e.setPath(s, d.Path)
	if p.Msg == nil && p.Data.Whole() {
		p.Data.Bytes = bytes.Clone(p.Data.Bytes) // the node keeps it
	}
	return true
}

func (e *Endpoint) watchMTU(now time.Time, p *wire.Packet, size int) {
	if !e.mtu.Take(now, p, size) {
		return
	}
	carrier, ok := e.out.(Detourer)
	if ok {
		carrier.AvoidUDP()
	}
}

func (e *Endpoint) takePlain(now time.Time, d datagram.Datagram, p *wire.Packet) bool {
	switch m := p.Msg.(type) {
	case *wire.Dial:
		if !e.dials.Admits(now, d.Remote.Addr()) {
			e.Counters.Throttled++
			return false
		}
		p.Peer = claimedID(m)
	case *wire.Accept:
		s := e.sessions[p.Local]
		if s == nil || !s.dialler {
			return false
		}
		if !s.keyed() {
			if !e.accepts.Admits(now, d.Remote.Addr()) || !e.handshaker.finish(s, m) {
				return false
			}
			e.Counters.Handshakes++
			s.path.OverUDP = d.OverUDP
		}
		p.Peer = s.peer
		return *m == s.answer.Load().accept
	}
	return true
}

// Send queues p's datagrams. It drops a packet for which it has no keys.
func (e *Endpoint) Send(p *wire.Packet) {
	if p.Sealed() {
		e.sendSealed(p)
		return
	}
	path := datagram.Path{Remote: p.Addr}
	if !begins(p.Msg) {
		path = e.askers.pathTo(p.Addr)
	}
	switch p.Msg.(type) {
	case *wire.Dial:
		s := e.dialling(p.Local)
		if s == nil {
			return
		}
		dial := *p
		dial.Msg = &s.dial
		e.sender.send(nil, path, &dial)
	case *wire.Accept:
		s := e.accepting(p.Local)
		if s == nil {
			return
		}
		e.sender.accept(s, path, p)
	default:
		e.sender.send(nil, path, p)
	}
	e.Counters.Sent++
}

// session returns the one with a name, or nil. It takes up the keys that the sender has agreed for it.
func (e *Endpoint) session(local wire.ConnID) *session {
	s := e.sessions[local]
	if s != nil && !s.keyed() {
		s.keys = s.agreed()
	}
	return s
}

func (e *Endpoint) sendSealed(p *wire.Packet) {
	s := e.session(p.Local)
	if s == nil || !s.keyed() {
		return
	}
	path := s.path
	path.Remote = p.Addr
	e.Counters.Sent += uint64(p.Datagrams())
	e.sender.send(s.keys, path, p)
}

// dialling returns the session that a Dial under this name belongs to. A
// repeated Dial carries the same handshake, so either one's Accept will do.
func (e *Endpoint) dialling(local wire.ConnID) *session {
	s := e.sessions[local]
	if s == nil && len(e.sessions) < maxSessions {
		s = e.handshaker.start(local)
		e.add(s)
	}
	return s
}

// accepting returns the session that answers the Dial being handled. Keys are
// agreed only for that, so a Dial that the node ignores costs no cryptography.
func (e *Endpoint) accepting(local wire.ConnID) *session {
	if e.dial == nil {
		return nil
	}
	if s := e.sessions[local]; s != nil {
		if s.dialler || s.dial != *e.dial {
			return nil // a lane's keys never change
		}
		return s
	}
	if len(e.unproven) == maxUnproven {
		if oldest := e.unproven[0]; !oldest.proven && e.sessions[oldest.name] == oldest {
			e.Forget(oldest.name)
		}
		e.unproven[0], e.unproven = nil, e.unproven[1:]
	}
	if len(e.sessions) >= maxSessions {
		return nil
	}
	s := &session{name: local, peer: claimedID(e.dial), dial: *e.dial}
	e.add(s)
	e.unproven = append(e.unproven, s)
	e.Counters.Handshakes++
	return s
}

func (e *Endpoint) add(s *session) {
	e.opening.Lock()
	defer e.opening.Unlock()
	e.sessions[s.name] = s
}

// Forget drops a lane's keys.
func (e *Endpoint) Forget(local wire.ConnID) {
	if s := e.sessions[local]; s != nil {
		e.setPath(s, datagram.Path{})
		s.keys = nil // the unproven list may still point to s
		s.answer.Store(&answer{})
		e.opening.Lock()
		defer e.opening.Unlock()
		delete(e.sessions, local)
	}
}

// Sessions returns how many lanes have keys or are dialling.
func (e *Endpoint) Sessions() int { return len(e.sessions) }
