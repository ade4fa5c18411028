package failover

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

const (
	// Signatures from strangers are checked at most checkRate times a second, in bursts of checkBurst.
	checkRate  = 2000
	checkBurst = 250 * time.Millisecond
	// Beacons that may be replays are answered at most answerRate times a second.
	answerRate = 50
	// A beacon that echoes a stamp from over unheardAfter ago shows that this origin's do not arrive.
	unheardAfter = time.Second
)

// partner is the other origin, as its beacons show it. It carries out the exchange of beacons.
type partner struct {
	cfg *BroadcasterConfig
	// describe returns what a beacon says of this origin, and post sends one.
	describe func(now unit.Instant) wire.Beacon
	post     func(now unit.Instant, to netip.AddrPort, m *wire.Beacon)

	addr     netip.AddrPort
	last     wire.Beacon  // the newest that was no replay
	heardAt  unit.Instant // when that came; zero if none has
	dutyAt   unit.Instant // since when its beacons have shown that duty
	chunkAt  unit.Instant // when they first showed its newest chunk
	stoodAt  unit.Instant // when they last showed it standing by
	agreedAt unit.Instant // the date of the last that showed the same decisions as this origin had
	rumour   bool         // some beacon has come, which may have been a replay

	wokeStamp uint64 // the stamp of the end of the last freeze that began while the other origin was present, or zero

	nextPage int // the place of the next decisions to send

	mask                     uint64 // a stamp is the time plus this
	sendAt                   unit.Instant
	checks, beacons, answers unit.Bucket
}

func (p *partner) present(now unit.Instant) bool {
	return p.heardAt != 0 && now.Sub(p.heardAt) < tuning.PartnerLostAfter
}

// paired reports whether the broadcast has had two origins while this node ran.
func (p *partner) paired() bool { return p.cfg.Backup || p.heardAt != 0 }

// shift follows a step of the clock. Stamps go on as they were, so that those under way still count.
func (p *partner) shift(step time.Duration) {
	p.mask -= uint64(step)
	if p.heardAt != 0 {
		p.heardAt, p.dutyAt, p.chunkAt = p.heardAt.Add(step), min(p.dutyAt, p.heardAt.Add(step)), min(p.chunkAt, p.heardAt.Add(step))
		p.stoodAt = min(p.stoodAt, p.heardAt)
	}
	p.sendAt, p.checks, p.beacons, p.answers = 0, unit.Bucket{}, unit.Bucket{}, unit.Bucket{}
}

// linkAddr returns where viewers can reach the other origin.
func (p *partner) linkAddr() netip.AddrPort {
	if slices.Contains(p.cfg.Origins, p.addr) {
		return p.addr
	}
	return cmp.Or(p.last.Addr, p.addr)
}

// ownAddr returns where viewers can reach this origin.
func (p *partner) ownAddr() netip.AddrPort {
	own, seen := p.cfg.Addr, p.last.Observed
	if slices.Contains(p.cfg.Origins, seen) || own == p.addr || !own.IsValid() {
		return seen
	}
	// A private address that the other origin sees as a public one is behind a router. That forwards the socket's
	// port, whichever it sends from, unless both origins are behind it and the port is the other's.
	if router := netip.AddrPortFrom(seen.Addr(), own.Port()); wire.ScopeOf(own.Addr()) != wire.Public && wire.Public.Allows(router) && router != p.addr {
		return router
	}
	return own
}

// hurry makes the next beacon due at once, because there is news.
func (p *partner) hurry() { p.sendAt = 0 }

// advance sends a beacon if one is due, and returns when the next is. An origin that has lost the other, or never met it, calls all of the link's addresses.
// So does a replacement, since the origin that it replaces may return, and does not know where it is.
func (p *partner) advance(now unit.Instant) unit.Instant {
	if now < p.sendAt {
		return p.sendAt
	}
	own := p.describe(now)
	if p.sendAt = now.Add(tuning.BeaconEvery); !p.paired() && own.Duty == wire.Acting {
		p.sendAt = now.Add(tuning.SeekEvery)
	}
	if p.addr.IsValid() {
		p.send(now, p.withDecisions(now, own), p.addr, p.last.Stamp)
	}
	if !p.present(now) || p.cfg.Replacement {
		for _, addr := range p.cfg.Origins {
			if addr != p.addr {
				p.send(now, own, addr, 0)
			}
		}
	}
	return p.sendAt
}

// agrees reports whether the other origin's last beacon showed the same decisions as this one has.
func (p *partner) agrees() bool { return p.last.Decided == p.cfg.Decisions.Digest() }

// withDecisions adds the next page of them to a beacon, until the other origin agrees.
func (p *partner) withDecisions(now unit.Instant, m wire.Beacon) wire.Beacon {
	if p.agrees() || !p.present(now) {
		p.nextPage = 0
	} else {
		m.Decisions, p.nextPage = p.cfg.Decisions.Page(p.nextPage, wire.MaxDecisions)
	}
	return m
}

// send addresses and signs a beacon.
func (p *partner) send(now unit.Instant, m wire.Beacon, to netip.AddrPort, echo uint64) {
	m.Stamp, m.Echo = uint64(now)+p.mask, echo
	m.Addr, m.Observed, m.InLink = p.ownAddr(), to, slices.Contains(p.cfg.Origins, p.linkAddr())
	m.Sig = chunk.Signer{Key: p.cfg.Key, StandIn: p.cfg.StandIn}.Statement(wire.BeaconDomain, m.Signed())
	p.post(now, to, &m)
}

// leave sends a last beacon.
func (p *partner) leave(now unit.Instant) {
	if p.present(now) {
		p.send(now, p.withDecisions(now, p.describe(now)), p.addr, p.last.Stamp)
	}
}

// mayCheck bounds the signatures that a budget's senders can make the node check.
func mayCheck(now unit.Instant, budget *unit.Bucket) bool {
	return budget.Take(now, 8*checkRate, 1, checkBurst)
}

// verify reports whether a beacon is another origin's. The other's address has a budget of its own, so that strangers cannot drown its beacons.
func (p *partner) verify(now unit.Instant, from netip.AddrPort, m *wire.Beacon) bool {
	budget := &p.checks
	if from == p.addr {
		budget = &p.beacons
	}
	if m.From == p.cfg.Self || !mayCheck(now, budget) || p.cfg.Verifier.Statement(wire.BeaconDomain, m.Signed(), m.Sig) != nil {
		return false
	}
	p.rumour = p.rumour || m.Backup != p.cfg.Backup
	return true
}

// trip returns how long ago this origin sent the stamp that a beacon echoes. A beacon that is not fresh may be a replay.
func (p *partner) trip(now unit.Instant, m *wire.Beacon) (trip time.Duration, fresh bool) {
	trip = now.Sub(unit.Instant(m.Echo - p.mask))
	return trip, trip >= 0 && trip < tuning.PartnerLostAfter
}

// challenge answers a beacon that is not fresh, so that its sender's next one can be.
func (p *partner) challenge(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	if p.answers.Take(now, 8*answerRate, 1, checkBurst) {
		p.send(now, p.describe(now), from, m.Stamp)
	}
}

// accept records a fresh beacon, unless a later one has overtaken it. It also reports whether the other origin has a new address.
func (p *partner) accept(now unit.Instant, from netip.AddrPort, m *wire.Beacon, trip time.Duration) (newest, moved bool) {
	// Stamps rise with the sender's clock. A restart draws a new mask, so its stamps are far from the old ones.
	if late := p.last.Stamp - m.Stamp; late < uint64(tuning.PartnerLostAfter) && m.Duty != wire.Leaving {
		return false, false
	}
	met, moved := !p.present(now), from != p.addr
	if met || m.Duty != p.last.Duty {
		p.dutyAt = now
	}
	if m.Duty == wire.StandingBy {
		p.stoodAt = now
	}
	if m.Seq != p.last.Seq {
		p.chunkAt = now
	}
	if moved && !met && m.From == p.last.From && trip < unheardAfter {
		from, moved = p.addr, false // it has several addresses, and still hears this origin at the old one
	}
	p.addr, p.last, p.heardAt = from, *m, now
	if met {
		p.hurry()
	}
	return true, moved
}

// status returns nil until the other origin has been heard.
func (p *partner) status(now unit.Instant) *tree.OtherOrigin {
	if p.heardAt == 0 {
		return nil
	}
	return &tree.OtherOrigin{
		Addr: p.linkAddr(), OwnAddr: p.ownAddr(), Present: p.present(now), Silence: now.Sub(p.heardAt),
		Acting: p.last.Duty == wire.Acting, HasSource: p.last.Silence < tuning.SourceLostAfter, Upload: p.last.Upload, LinksBoth: p.last.InLink,
	}
}
