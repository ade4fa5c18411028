package forward

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/codec"
	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// maxCallers leaves room for origins that have restarted, and for two that claim one seat.
	maxCallers = 8
	// maxGreeted bounds the hellos that were welcomed and have not been followed by a frame. They may be replays.
	maxGreeted = 32
	// Each of helloChecks signatures a second is checked for hellos that prove the pass, and as many for the others.
	helloChecks = 50
	// A silent origin is sent the other's beacons for mayBeFrozenFor, in case it is only frozen.
	mayBeFrozenFor = 30 * time.Second
)

// ServerConfig is what a Server needs. Its functions must not keep a datagram, or call back into the Server.
type ServerConfig struct {
	Broadcast ed25519.PublicKey
	Pass      Pass
	// Seed must be secret and different at each start.
	Seed [32]byte
	// Write sends a datagram from the server's own port.
	Write func(to datagram.Path, data []byte)
	// OpenDoor makes sure that a door is listening, and WriteAtDoor sends from it. Only spare ports are closed.
	OpenDoor    func(Door) error
	CloseDoor   func(Door)
	WriteAtDoor func(door Door, to datagram.Path, data []byte)
	// Limit, if it is set, gives the most that the server may send. Zero is no limit.
	Limit func() unit.Rate
	// Refused, if it is set, is told why a true origin's hello was turned down.
	Refused func(Problem)
}

// Server is a server's end of its tunnels. It is not safe for concurrent use, except where a method says so.
type Server struct {
	cfg     ServerConfig
	random  *rand.ChaCha8
	greeted []*caller
	callers []*caller // the oldest first
	spares  []Door    // the one that has been idle longest first
	shields [Seats]*shield
	doors   atomic.Pointer[[]netip.AddrPort]
	budget  atomic.Int64
	checks  [2]unit.Bucket
	upload  unit.Bucket // all that it sends for others
	room    [maxPayload + Overhead]byte
}

// caller is one origin.
type caller struct {
	hello
	*session
	setup
	welcome    []byte
	path       datagram.Path
	heardAt    unit.Instant
	admittedAt unit.Instant
	// knockedAt is what heardAt was when a knock last passed.
	knockedAt unit.Instant
	// knockedFrom is the host that its last knock over IPv4 came from.
	knockedFrom netip.Addr
}

// hosts returns where the origin is. Keepers at its site may show only their IPv4 address, whichever family the tunnel uses.
func (c *caller) hosts() []netip.Addr {
	host := c.path.Remote.Addr()
	if host.Is6() && c.knockedFrom.IsValid() {
		return []netip.Addr{host, c.knockedFrom}
	}
	return []netip.Addr{host}
}

func (c *caller) live(now unit.Instant) bool { return now.Sub(c.heardAt) < silentAfter && c.Budget > 0 }

// NewServer returns one that forwards nothing until an origin has called it.
func NewServer(cfg ServerConfig) *Server { return &Server{cfg: cfg, random: rand.NewChaCha8(cfg.Seed)} }

// Budget returns the larger of the origins' budgets, or zero if none has ever had a tunnel here. It is safe for concurrent use.
func (s *Server) Budget() unit.Rate { return unit.Rate(s.budget.Load()) }

// behind returns the origin that a seat's door leads to, or nil. One that is there keeps the door.
func (s *Server) behind(now unit.Instant, seat Seat) *caller {
	for _, c := range s.callers {
		if c.seat == seat && c.live(now) {
			return c
		}
	}
	return nil
}

// Receive takes a datagram that begins with FirstByte. If that holds one for the server's own node, it returns that, and
// the door from which it counts as having come. The datagram is valid until the next call.
func (s *Server) Receive(now unit.Instant, from datagram.Path, data []byte) (door netip.AddrPort, own []byte) {
	switch {
	case len(data) == helloBytes && data[1] == kindHello:
		s.greet(now, from, data)
	case len(data) > 2 && len(data) <= len(s.room) && data[1] == kindFrame:
		if c, f := s.open(now, from, data); c != nil {
			return s.take(now, c, f)
		}
	}
	return netip.AddrPort{}, nil
}

func (s *Server) greet(now unit.Instant, from datagram.Path, data []byte) {
	proved, checks := hasProof(data, s.cfg.Pass), &s.checks[0]
	if proved {
		repeats := func(c *caller) bool { return c.hello.nonce == nonceIn(data) }
		if i := slices.IndexFunc(s.greeted, repeats); i >= 0 {
			s.cfg.Write(from, s.greeted[i].welcome)
			return
		} else if slices.ContainsFunc(s.callers, repeats) {
			return
		}
		checks = &s.checks[1]
	}
	if !checks.Take(now, 8*helloChecks, 1, time.Second) {
		return
	}
	h, signed := openHello(data, s.cfg.Broadcast)
	problem := NoProblem
	switch {
	case !signed:
		problem = OtherBroadcast
	case s.cfg.Pass == Pass{}:
		problem = NoPass
	case !proved:
		problem = WrongPass
	case s.cfg.OpenDoor(Door{Seat: h.seat}) != nil:
		problem = PortTaken
	}
	if problem != NoProblem {
		if signed && s.cfg.Refused != nil {
			s.cfg.Refused(problem)
		}
		s.cfg.Write(from, append(head(kindRefusal, h.nonce), byte(problem)))
		return
	}
	var own nonce
	s.random.Read(own[:])
	c := &caller{hello: h, session: newSession(s.cfg.Pass, h.nonce, own, false), welcome: withProof(append(head(kindWelcome, h.nonce), own[:]...), s.cfg.Pass)}
	s.greeted = bounded.Push(s.greeted, c, maxGreeted)
	s.cfg.Write(from, c.welcome)
}

// open finds a frame's origin. The newest frame shows where that is now.
func (s *Server) open(now unit.Instant, from datagram.Path, data []byte) (*caller, frame) {
	for _, list := range [...][]*caller{s.callers, s.greeted} {
		for _, c := range list {
			if !c.owns(data) {
				continue
			}
			f, newest, ok := c.open(data, s.room[:])
			if !ok {
				continue
			}
			if c.heardAt == 0 {
				s.admit(now, c)
			}
			if newest {
				c.path, c.heardAt = from, now
			}
			return c, f
		}
	}
	return nil, frame{}
}

// admit makes a greeted origin a caller, in place of its own earlier tunnel.
func (s *Server) admit(now unit.Instant, c *caller) {
	c.admittedAt = now
	s.greeted = slices.DeleteFunc(s.greeted, func(g *caller) bool { return g == c })
	crowded := len(s.callers) >= maxCallers
	s.callers = slices.DeleteFunc(s.callers, func(old *caller) bool { return old.process == c.process || crowded && !old.live(now) })
	s.callers = bounded.Push(s.callers, c, maxCallers)
	if s.shields[c.seat] == nil {
		s.shields[c.seat] = &shield{salt: s.random.Uint64(), senders: map[netip.AddrPort]unit.Instant{}}
	}
}

func (s *Server) take(now unit.Instant, c *caller, f frame) (door netip.AddrPort, own []byte) {
	switch {
	case f.content == ping:
		s.answerPing(now, c, f.payload)
	case len(f.payload) == 0 || !c.live(now):
	case f.content == otherOrigin:
		s.passToOther(now, c, f.payload)
	case f.content != atSpare && slices.Contains(c.Self, f.peer):
		if door = c.seat.DoorAt(f.peer); !slices.Contains(c.Doors, door) {
			door = inFamilyOf(door, c.Doors)
		}
		return door, f.payload
	case s.behind(now, c.seat) != c || !c.mayReach(f.peer) || !s.withinLimit(now, f.payload):
	case f.content == atSpare:
		s.sendFromSpare(now, c.seat, f)
	default:
		if f.content&toSender != 0 {
			s.shields[c.seat].sentToSender(now, f.peer)
		}
		s.shields[c.seat].sent(now, f.peer, f.payload)
		s.cfg.WriteAtDoor(Door{Seat: c.seat}, datagram.Path{Remote: f.peer, Local: c.localFor(f.peer), OverUDP: f.content&^toSender == overUDP}, f.payload)
	}
	return door, nil
}

// localFor returns the address that peers write to, on a server that listens on several. Answers must leave from there.
func (c *caller) localFor(peer netip.AddrPort) netip.Addr {
	if local := c.path.Local; !local.IsValid() || local.Unmap().Is4() == peer.Addr().Is4() {
		return local
	}
	return inFamilyOf(peer, c.Self).Addr()
}

// mayReach keeps what peers tell a public origin from leading into the server's own network.
func (c *caller) mayReach(peer netip.AddrPort) bool {
	return slices.ContainsFunc(c.Self, func(self netip.AddrPort) bool { return wire.ScopeOf(self.Addr()).Allows(peer) })
}

func (s *Server) answerPing(now unit.Instant, c *caller, payload []byte) {
	if told := new(setup); len(payload) > 0 && codec.Decode(payload, told) == nil && told.Budget >= heavyPart && len(told.Self) > 0 {
		c.setup = *told
		s.noteSetups()
	}
	shield := s.shields[c.seat]
	r := report{Passed: shield.passed, Refused: shield.refused, Narrow: s.budgetFor(c) < unit.Rate(c.Budget)}
	r.Own = c.hosts()
	for _, other := range slices.Backward(s.callers) {
		if other != c && other.live(now) {
			r.HasOther = true
			if other.seat != c.seat || other.heardAt > c.admittedAt { // or else it may be this origin's own last run
				r.Others = append(r.Others, other.hosts()...)
			}
		} else if other.seat != c.seat && len(r.Others) == 0 {
			r.Others = other.hosts()
		}
	}
	s.cfg.Write(c.path, c.seal(frame{content: pong, payload: codec.Encode(r)}))
}

// passToOther takes a datagram that has the seat which it is for behind it, and puts the sender's seat there.
func (s *Server) passToOther(now unit.Instant, from *caller, payload []byte) {
	data, seat := payload[:len(payload)-1], Seat(payload[len(payload)-1])
	if payload[0] != beaconByte && !s.withinLimit(now, payload) {
		return
	}
	for _, c := range s.callers {
		if c != from && c.seat == seat && (c.live(now) || payload[0] == beaconByte && now.Sub(c.heardAt) < mayBeFrozenFor) {
			s.cfg.Write(c.path, c.seal(frame{content: otherOrigin, payload: data}, byte(from.seat)))
		}
	}
}

// ReceiveAtDoor passes on a datagram that has come to a door, if the budget allows.
func (s *Server) ReceiveAtDoor(now unit.Instant, door Door, from datagram.Path, data []byte) {
	c := s.behind(now, door.Seat)
	if c == nil || len(data) == 0 || len(data) > maxPayload || slices.Contains(c.Self, from.Remote) {
		return
	}
	if from.Remote.Addr().Is4() && c.path.Remote.Addr().Is6() && c.sentKnock(data) {
		c.knockedFrom = from.Remote.Addr()
		return
	}
	shield := s.shields[door.Seat]
	if shield.rate = s.budgetFor(c); !c.isKnock(data) && (c.Idle || !shield.admits(now, from.Remote, data) || !s.withinLimit(now, data)) {
		return
	}
	switch {
	case door.Spare != 0:
		s.cfg.Write(c.path, c.seal(frame{atSpare, from.Remote, data}, binary.BigEndian.AppendUint32(nil, door.Spare)...))
	case from.OverUDP:
		s.cfg.Write(c.path, c.seal(frame{overUDP, from.Remote, data}))
	default:
		s.cfg.Write(c.path, c.seal(frame{overTCP, from.Remote, data}))
	}
}

func (c *caller) sentKnock(data []byte) bool {
	return len(data) == 2+nonceBytes && data[0] == FirstByte && nonceIn(data) == c.hello.nonce
}

// isKnock is true only once for each frame of the origin's, so a replayed knock cannot get round the budget.
func (c *caller) isKnock(data []byte) bool {
	if c.knockedAt == c.heardAt || !c.sentKnock(data) {
		return false
	}
	c.knockedAt = c.heardAt
	return true
}

// Send takes a datagram of the server's own node, if it is for any door of an origin that has a tunnel here. So no server depends on another.
func (s *Server) Send(now unit.Instant, to netip.AddrPort, data []byte) (taken bool) {
	c := s.at(now, to)
	if c != nil {
		s.cfg.Write(c.path, c.seal(frame{overUDP, inFamilyOf(to, c.Self), data}))
	}
	return c != nil
}

// MayTake is false for most addresses that Takes is false for. It is safe for concurrent use.
func (s *Server) MayTake(to netip.AddrPort) bool { return slices.Contains(s.Doors(), to) }

// Doors returns those that the origins have told this server of. It is safe for concurrent use, and the caller must not change them.
func (s *Server) Doors() []netip.AddrPort {
	if doors := s.doors.Load(); doors != nil {
		return *doors
	}
	return nil
}

// noteSetups works out what MayTake and Budget answer.
func (s *Server) noteSetups() {
	var doors []netip.AddrPort
	var budget int64
	for _, c := range s.callers {
		budget = max(budget, c.Budget)
		doors = append(doors, c.Doors...)
		for _, self := range c.Self {
			doors = append(doors, c.seat.DoorAt(self))
		}
	}
	s.doors.Store(&doors)
	s.budget.Store(budget)
}

// Takes reports whether Send would take a datagram for this address.
func (s *Server) Takes(now unit.Instant, to netip.AddrPort) bool { return s.at(now, to) != nil }

func (s *Server) at(now unit.Instant, door netip.AddrPort) *caller {
	for _, c := range s.callers {
		if c.live(now) && (slices.Contains(c.Doors, door) || c.seat.DoorAt(inFamilyOf(door, c.Self)) == door) {
			return c
		}
	}
	return nil
}
