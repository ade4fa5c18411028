package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/replays"
	"umbra/internal/base/wait"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

const (
	// An origin that has left quietAfter check-ins unanswered may be off for good.
	quietAfter = 60
	// It then gets only one check-in in quietEvery, which is still soon enough for goneAfter when it starts again.
	quietEvery = 4
	// farewells is how often a server says that it is leaving, in case a datagram is lost.
	farewells = 3
)

// Duty is what a relay is doing.
type Duty struct {
	Full, Small tree.Status
	Origins     []netip.AddrPort
	Serves      wire.ReachClasses
	// Resting says that it has reached its monthly cap. It has then left the fleet.
	Resting bool
	// HasTCP is false if another program has taken its TCP port.
	HasTCP bool
	// Replay is as in Figures.
	Replay *replays.Load
}

// MemberConfig is what a Member needs.
type MemberConfig struct {
	Key           ed25519.PrivateKey
	Broadcast     ed25519.PublicKey
	Name, Version string
	Pass          Pass
	Send          func(datagram.Path, []byte)
	Duty          func() Duty
}

// Member is a server's end: it checks in at every origin.
type Member struct {
	cfg   MemberConfig
	meter meter

	mu      sync.Mutex
	last    checkIn
	origins map[netip.AddrPort]*contact
}

// contact is what a member knows of one of the origins' addresses.
type contact struct {
	cookie     mac
	unanswered int // check-ins that were due since its last answer
}

// NewMember sends nothing before Run.
func NewMember(cfg MemberConfig) *Member {
	m := &Member{cfg: cfg, origins: map[netip.AddrPort]*contact{}}
	rand.Read(m.last.run[:])
	return m
}

// Run checks in until ctx ends, and then says that the server is leaving.
func (m *Member) Run(ctx context.Context) error {
	m.meter = meter{readAt: time.Now(), processor: processorTime()}
	for wait.For(ctx, time.Second) {
		if duty := m.cfg.Duty(); duty.Resting {
			m.leave()
		} else {
			m.checkIn(duty)
		}
	}
	m.leave()
	return nil
}

func (m *Member) checkIn(duty Duty) {
	figures := m.meter.read(time.Now(), processorTime(), duty.Full, duty.Small)
	figures.Name, figures.Version, figures.Serves, figures.Replay = m.cfg.Name, m.cfg.Version, duty.Serves, duty.Replay
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last.Number, m.last.Leaving, m.last.Figures, m.last.HasTCP = m.last.Number+1, false, figures, duty.HasTCP
	maps.DeleteFunc(m.origins, func(addr netip.AddrPort, _ *contact) bool { return !slices.Contains(duty.Origins, addr) })
	for _, addr := range duty.Origins {
		if m.origins[addr] == nil {
			m.origins[addr] = new(contact)
		}
		c := m.origins[addr]
		c.unanswered++
		if c.unanswered < quietAfter || c.unanswered%quietEvery == 0 {
			m.send(addr)
		}
	}
}

func (m *Member) leave() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last.Leaving {
		return
	}
	m.last.Number, m.last.Leaving = m.last.Number+1, true
	for addr := range m.origins {
		for range farewells {
			m.send(addr)
		}
	}
}

func (m *Member) send(to netip.AddrPort) {
	m.cfg.Send(datagram.Path{Remote: to}, m.last.seal(m.cfg.Key, m.cfg.Broadcast, m.origins[to].cookie, m.cfg.Pass))
}

// Receive takes an origin's answer. After a silence the check-in had no good cookie, so it is sent again at once.
func (m *Member) Receive(d datagram.Datagram) {
	if len(d.Data) < headBytes || d.Data[1] != kindAnswer {
		return
	}
	run, cookie := readHead(d.Data)
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.origins[d.Remote]
	if c == nil || run != m.last.run {
		return
	}
	again := c.unanswered > 1 || c.unanswered == 1 && c.cookie == mac{}
	*c = contact{cookie: cookie}
	if again {
		m.send(d.Remote)
	}
}
