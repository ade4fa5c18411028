package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/gate"
)

const (
	// A cookie is good in the cookieStep in which it was made, and in the next.
	cookieStep = 15 * time.Second
	// A server checks in at each of an origin's addresses, which are usually one for each family.
	addressesPerOrigin = 2
	// namedGreetings a second are enough for all the servers that a link can name.
	namedGreetings = 128
)

// DoorConfig is what a Door needs. Its functions are called on the socket's reader.
type DoorConfig struct {
	Broadcast ed25519.PublicKey
	List      *List
	Pass      func() Pass
	// HoldsPass, if set, reports whether the pass may have been replaced. It then makes no further server one of the operator's.
	HoldsPass func() bool
	// Named reports whether the operator has put an address into the link, which vouches for a server as the pass does.
	// That is not known until the link's names have been looked up.
	Named func(netip.AddrPort) (named, known bool)
	Send  func(datagram.Path, []byte)
}

// Door is an origin's end: it checks the check-ins, and passes them to the list.
// The operator's servers and everybody else wait in separate lines, so that strangers can delay only each other.
type Door struct {
	cfg           DoorConfig
	cookies, pass prover
	passAt        time.Time // when the pass was last asked for
	holdsPass     bool      // as of then
	opened        time.Time
	own, others   line
	hosts         *gate.Hosts // of the others
	// namedGreetings is for the addresses in the link. Anybody can forge those, so they do not share the limit of servers with the pass.
	namedGreetings *unit.Limiter
}

type line struct {
	greetings *unit.Limiter // answers to check-ins that have no good cookie, and so may have a forged address
	checkIns  *unit.Limiter
	waiting   chan arrival
}

func newLine(servers int) line {
	rate := 2 * addressesPerOrigin * servers
	return line{unit.NewLimiter(float64(servers), rate), unit.NewLimiter(float64(rate), rate), make(chan arrival, rate)}
}

// arrival is a check-in whose signature has yet to be checked.
type arrival struct {
	datagram []byte
	sender
}

// sender is what the origin itself knows of a check-in.
type sender struct {
	addr      netip.AddrPort
	own       bool
	wrongPass bool
	heldPass  bool // only the pass speaks for it, and that may have been replaced
}

// NewDoor takes no check-in before Run.
func NewDoor(cfg DoorConfig) *Door {
	return &Door{
		cfg: cfg, cookies: newProver([]byte(rand.Text())), opened: time.Now(),
		own: newLine(maxOwn), others: newLine(maxVolunteers), hosts: gate.NewHosts(4 * addressesPerOrigin * maxPerNetwork),
		namedGreetings: unit.NewLimiter(namedGreetings, namedGreetings),
	}
}

func (d *Door) cookie(at time.Time, addr netip.AddrPort) mac {
	step := at.Add(cookieStep).Sub(d.opened) / cookieStep
	return d.cookies.mac(addr.AppendTo(binary.BigEndian.AppendUint64(nil, uint64(step))))
}

// Receive does only the cheap checks, and never waits. It is not safe for concurrent use.
func (d *Door) Receive(in datagram.Datagram) {
	if len(in.Data) < leastCheckIn || len(in.Data) > longestCheckIn || in.Data[1] != kindCheckIn {
		return
	}
	now := time.Now()
	if now.Sub(d.passAt) >= time.Second || d.holdsPass && !d.cfg.HoldsPass() {
		d.holdsPass = d.cfg.HoldsPass != nil && d.cfg.HoldsPass() // first, since a newer pass is in force before the hold ends
		pass := d.cfg.Pass()
		d.pass, d.passAt = newProver(pass[:]), now
	}
	run, shown := readHead(in.Data)
	fresh := d.cookie(now, in.Remote)
	atItsAddress := shown.equal(fresh) || shown.equal(d.cookie(now.Add(-cookieStep), in.Remote))
	proved, proof := proofIn(in.Data)
	hasPass := proof.equal(d.pass.mac(proved))
	named, known := d.cfg.Named(in.Remote)
	from := sender{addr: in.Remote, own: hasPass || atItsAddress && named, wrongPass: !hasPass && proof != mac{}}
	from.heldPass = hasPass && !named && d.holdsPass
	line := &d.others
	if from.own {
		line = &d.own
	}
	var answers bool
	switch {
	case atItsAddress && !hasPass && !known: // it checks in again
	case atItsAddress:
		answers = (from.own || d.hosts.Admits(now, networkOf(in.Remote).Addr())) && line.join(now, in.Data, from)
	case !hasPass && named:
		answers = d.namedGreetings.Allow(now)
	default:
		answers = line.greetings.Allow(now)
	}
	if answers {
		d.cfg.Send(in.Path, head(kindAnswer, run, fresh))
	}
}

func (l *line) join(now time.Time, datagram []byte, from sender) bool {
	if !l.checkIns.Allow(now) {
		return false
	}
	select {
	case l.waiting <- arrival{append([]byte(nil), datagram...), from}:
		return true
	default:
		return false
	}
}

// Run checks signatures until ctx ends.
func (d *Door) Run(ctx context.Context) error {
	var lines sync.WaitGroup
	for _, l := range []line{d.own, d.others} {
		lines.Go(func() {
			for {
				select {
				case a := <-l.waiting:
					d.admit(a)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	lines.Wait()
	return nil
}

func (d *Door) admit(a arrival) {
	if c, ok := openCheckIn(a.datagram, d.cfg.Broadcast); ok {
		d.cfg.List.take(c, a.sender)
	}
}
