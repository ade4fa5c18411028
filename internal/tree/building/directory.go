package building

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

const (
	// maxListings bounds the screens that a directory knows at one address.
	maxListings = 320
	// generation is how many listings are made before those that have not been renewed since the last generation are dropped.
	generation = 1 << 15
	// smallsPerFull is about how many small pictures fit in the room of a full one.
	smallsPerFull = 6
	// directoryBurst is how much of its rate a directory may send at once, as when a whole school starts at the bell.
	directoryBurst = 4 * time.Second
	// leastDirectoryRate applies while the node's upload is unknown or low.
	leastDirectoryRate = 100 * unit.Kbps
)

// Directory tells the screens at one public address of each other, and passes their cards on. Every node that strangers can reach has one.
// It only hints: a carrier puts strangers at one address, and only a local path proves that two screens share a building.
type Directory struct {
	node   *local.Node
	secret [32]byte
	rand   *rand.Rand

	newer, older map[netip.Prefix]*address
	listed       int // in newer
	budget       unit.Bucket
}

type address struct {
	listings     []listing
	crowdedUntil unit.Instant
	squeezed     int // the most screens that have said so together, while it has been crowded
}

type listing struct {
	wire.Door
	addr, via  netip.AddrPort
	at         unit.Instant
	line       wire.Line
	home       identity.Tag
	missedAt   unit.Instant // unless it is zero, the screen counts as absent from then until it is next heard
	calledAt   unit.Instant // when its introducer was last asked to call it back
	squeeze    wire.Squeeze // that it last felt, at squeezedAt
	squeezedAt unit.Instant
	proven     bool // it has shown that it receives at the address
}

// NewDirectory returns the directory of a node.
func NewDirectory(node *local.Node, seed [32]byte) Directory {
	return Directory{node: node, secret: derive(seed, "passes"), rand: randomFrom(seed, "directory")}
}

func derive(seed [32]byte, purpose string) [32]byte {
	return sha256.Sum256(append(seed[:], purpose...))
}

func randomFrom(seed [32]byte, purpose string) *rand.Rand {
	seed = derive(seed, purpose)
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
}

// Receive handles a message if it is for a directory, and reports whether it was.
func (d *Directory) Receive(now unit.Instant, from netip.AddrPort, m *wire.Indoors) bool {
	switch {
	case wire.IsIndoors(from):
		return false
	case m.Visit != nil:
		d.onVisit(now, from, m.Visit)
	case m.Ring != nil && m.Ring.Pass == d.passFor(from):
		d.onRing(now, from, m.Ring)
	default:
		return false
	}
	return true
}

func (d *Directory) passFor(addr netip.AddrPort) uint64 {
	sum := derive(d.secret, string(wire.HostOf(addr.Addr()).Addr().AsSlice()))
	return binary.BigEndian.Uint64(sum[:])
}

func (d *Directory) onVisit(now unit.Instant, from netip.AddrPort, m *wire.Visit) {
	if d.budget.Backlog(now) >= directoryBurst {
		return
	}
	answer := &wire.Doors{Nonce: m.Nonce, Pass: d.passFor(from), Observed: from, Servers: d.node.ServersFor(from)}
	if wire.ScopeOf(from.Addr()) == wire.Public {
		a := d.at(now, from)
		a.miss(now, m.Lost)
		answer.Doors, answer.Company = a.doorsFor(now, m, d.rand)
		fresh := listing{Door: m.Self, addr: from, via: m.Via, line: m.Line, home: m.Home, at: now, proven: m.Pass == answer.Pass}
		if len(answer.Doors) == 0 || answer.Doors[0].Absent { // it will go outside now, and the next visitor must wait for it
			fresh.Head.Merit |= wire.AsksOutside
		}
		d.list(a, fresh, m.Squeeze)
		a.describe(now, m.Line, answer)
		if fresh.proven && fresh.Spare > 1 && fresh.Head.Merit.Picture() != 0 && !answer.Apart {
			d.callPhone(now, a)
		}
	}
	d.send(now, from, &wire.Indoors{Doors: answer})
}

// at returns the listings of an address, and keeps them for another generation.
func (d *Directory) at(now unit.Instant, addr netip.AddrPort) *address {
	if d.newer == nil || d.listed >= generation {
		d.newer, d.older, d.listed = map[netip.Prefix]*address{}, d.newer, 0
	}
	host := wire.HostOf(addr.Addr())
	a := d.newer[host]
	if a == nil {
		a = cmp.Or(d.older[host], new(address))
		d.newer[host], d.listed = a, d.listed+1+len(a.listings)
	}
	a.listings = slices.DeleteFunc(a.listings, func(l listing) bool { return now.Sub(l.at) > l.life() })
	return a
}

// describe tells a visitor how many screens its address has, and how those on its line fare.
func (a *address) describe(now unit.Instant, line wire.Line, m *wire.Doors) {
	unreached, squeezed, starved, full := 0, 0, 0, 0
	for i := range a.listings {
		l := &a.listings[i]
		m.Screens++
		if l.Unreached && l.proven {
			unreached++
		}
		if !l.mayShare(line) {
			continue
		}
		if l.Head.Merit.Picture() == wire.GetsFull && now.Sub(l.at) < tuning.LastCompanyVisit {
			full++
		}
		if l.squeeze == wire.NoSqueeze || now.Sub(l.squeezedAt) > tuning.SqueezedTogether {
			continue
		}
		squeezed++
		if l.squeeze == wire.AllSqueezed && now.Sub(l.squeezedAt) < tuning.PresentFor {
			starved++
		}
	}
	if now >= a.crowdedUntil {
		a.squeezed = 0
	}
	if squeezed >= max(tuning.LeastSqueezed, int(m.Screens)/tuning.SqueezedOneIn) {
		a.crowdedUntil, a.squeezed = now.Add(tuning.CrowdedFor), max(a.squeezed, squeezed)
	}
	m.Apart, m.Squeezed = unreached > 0, uint16(a.squeezed)
	switch {
	case a.squeezed > 0 && starved >= tuning.LeastSqueezed+smallsPerFull*full: // those that have the full picture give way first
		m.Squeeze = wire.AllSqueezed
	case a.squeezed > 0:
		m.Squeeze = wire.FullSqueezed
	}
}

// life is short for a screen below a head, which nobody would call back.
func (l *listing) life() time.Duration {
	if l.Depth > 0 {
		return tuning.PresentFor
	}
	return 2 * tuning.LoneVisitEvery
}

// mayShare reports whether the screen seems to be on a line. Only programs know theirs, and two on one LAN can disagree.
func (l *listing) mayShare(line wire.Line) bool { return l.line == 0 || line == 0 || l.line == line }

func (a *address) find(id identity.ID) *listing {
	if i := slices.IndexFunc(a.listings, func(l listing) bool { return l.ID == id }); i >= 0 {
		return &a.listings[i]
	}
	return nil
}

// miss takes an orphan's word that its parent has failed, unless that has just been heard. Otherwise the dead would fill every answer.
func (a *address) miss(now unit.Instant, lost identity.Tag) {
	for i := range a.listings {
		if l := &a.listings[i]; lost != 0 && l.ID.Tag() == lost && now.Sub(l.at) > tuning.RevisitEvery {
			l.missedAt = now
		}
	}
}

// list adds or renews a listing. A visit whose source may be forged does not displace a screen that is surely there.
func (d *Directory) list(a *address, fresh listing, felt wire.Squeeze) {
	mayReplace := func(l *listing) bool { return fresh.proven || !l.proven || fresh.at.Sub(l.at) > tuning.PresentFor }
	old := a.find(fresh.ID)
	if old != nil {
		fresh.squeeze, fresh.squeezedAt = old.squeeze, old.squeezedAt
	}
	if felt != wire.NoSqueeze && fresh.proven {
		fresh.squeeze, fresh.squeezedAt = felt, fresh.at
	}
	if old == nil && len(a.listings) < maxListings {
		a.listings, d.listed = append(a.listings, fresh), d.listed+1
		return
	}
	if old == nil {
		old = a.oldest(mayReplace)
	}
	if old != nil && mayReplace(old) {
		*old = fresh
	}
}

func (a *address) oldest(match func(*listing) bool) (oldest *listing) {
	for i := range a.listings {
		if l := &a.listings[i]; match(l) && (oldest == nil || l.at < oldest.at) {
			oldest = l
		}
	}
	return oldest
}

// onRing passes a card on within the sender's address. A screen that is absent is asked to come back, and gets the card when it is repeated.
func (d *Directory) onRing(now unit.Instant, from netip.AddrPort, m *wire.Ring) {
	a := d.at(now, from)
	if sender := a.find(m.From); sender != nil {
		sender.addr, sender.proven, sender.missedAt = from, true, 0
	}
	l := a.find(m.To)
	if l == nil {
		return
	}
	d.send(now, l.addr, &wire.Indoors{Ring: m})
	d.callBack(now, l)
	if !m.Answer {
		l.missedAt = cmp.Or(l.missedAt, now.Add(tuning.RingAnswerIn))
	}
}

// callPhone tells one of the phones that came before any computer that it can now be fed.
func (d *Directory) callPhone(now unit.Instant, a *address) {
	i := slices.IndexFunc(a.listings, func(l listing) bool {
		return l.Head.Merit&wire.FeedsIndoors == 0 && l.calledAt == 0 && now.Sub(l.at) > tuning.PresentFor && d.node.Conns.MayContact(l.via)
	})
	if i >= 0 {
		d.callBack(now, &a.listings[i])
	}
}

// callBack has an absent screen's introducer ask it for a visit.
func (d *Directory) callBack(now unit.Instant, l *listing) {
	if now.Sub(l.at) <= tuning.PresentFor || now.Sub(l.calledAt) < tuning.RingEvery || !d.node.Conns.MayContact(l.via) {
		return
	}
	l.calledAt = now
	call := &wire.Introduce{Target: l.ID, Nonce: callBackNonce}
	if d.node.Conns.Introduces(l.via, call) {
		d.node.Conns.Receive(now, &wire.Packet{Addr: l.via, Msg: call})
	} else {
		d.send(now, l.via, call)
	}
}

// callBackNonce is that of an introduction by which a directory asks for a visit. No lane has that name.
const callBackNonce = 1

func (d *Directory) send(now unit.Instant, to netip.AddrPort, m wire.Message) {
	rate := max(d.node.Conns.Uplink.Capacity().Times(tuning.DirectoryShare), leastDirectoryRate)
	if d.budget.Take(now, rate, wire.SizeOf(m), directoryBurst) {
		d.node.Conns.SendPlain(now, to, m)
	}
}
