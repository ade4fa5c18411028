package admission

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// gate decides who is let in. A joiner needs room in the tree as a whole, and in its own class's part of it if that is scarce.
type gate struct {
	account // of the whole tree
	classes [wire.ReachClassCount]classAccount
	// scarce holds the classes that are short of room while there is more elsewhere.
	scarce wire.ReachClasses

	startedAt  unit.Instant
	known      uint32 // the most viewers that there can be
	secret     []byte
	joinCounts joinCounts
	lines      firstOnLine
	retryRate  int // Asks a second from the queue
}

type classAccount struct {
	account
	class       wire.ReachClass
	neededUntil unit.Instant
}

// joiner is what the gate knows of one asker.
type joiner struct {
	slots  uint16
	queue  int // firstQueue or secondQueue
	shared bool
	waited time.Duration // as its ticket shows
}

func newGate(key ed25519.PrivateKey, retryRate int) gate {
	secret := sha256.Sum256(append([]byte("umbra ticket 1"), key.Seed()...))
	g := gate{secret: secret[:], joinCounts: joinCounts{secret: secret}, lines: firstOnLine{secret: secret}, retryRate: max(1, retryRate)}
	for class := range wire.ReachClassCount {
		g.classes[class].class = class
	}
	return g
}

// demand returns the slots a second that joiners are asking for, by the last second.
func (g *gate) demand() float64 {
	admitted := 0
	for _, r := range g.rounds[:time.Second/tuning.QuickRound+1] {
		admitted += r.admitted
	}
	return float64(admitted + min(g.queue(), max(0, g.room), g.retryRate))
}

func (g *gate) update(now unit.Instant, t *wire.Totals) {
	// A run learns the audience that it inherits in the first seconds after the tree is back. From then on
	// there cannot be more viewers than it has answered, whatever a summary claims.
	if g.startedAt == 0 || t.Size == 0 {
		g.startedAt = now
	}
	if now.Sub(g.startedAt) < tuning.InheritFor {
		g.known = max(g.known, t.Size)
	}
	t.Size = min(t.Size, g.known)
	g.account.update(now, t.Size, t.Slots, t.Safe)
	g.scarce = 0
	for class := range wire.ReachClassCount {
		c, barred := &g.classes[class], t.Barred[class]
		safe := t.Safe - min(t.Safe, barred.Safe)
		c.update(now, t.Size-min(t.Size, barred.Used), uint32(uint64(t.Slots)*uint64(safe)/uint64(max(1, t.Safe))), safe)
		if c.tight && c.room+tuning.ScarceMargin <= g.room && (t.Confined.Has(class) || now < c.neededUntil) {
			g.scarce |= class.Set()
		}
	}
}

// noteNeed records that a viewer wants a slot. Slots are kept only for a class that has viewers with no other way to a relay.
func (g *gate) noteNeed(now unit.Instant, asker *wire.Contact) {
	for class := range wire.ReachClassCount {
		if nat.OnlyClass(asker).Has(class) {
			g.classes[class].neededUntil = now.Add(tuning.MostQueueRetry)
		}
	}
}

// noteOrphan records a question from a viewer that is looking for a new parent. If the viewer is
// cut off, room is kept for it among the slots that it can reach.
func (g *gate) noteOrphan(asker *wire.Contact, cutOff bool) {
	g.rounds[0].orphans++
	if !cutOff {
		return
	}
	if !nat.Confined(asker, g.scarce) {
		g.rounds[0].cutOff++
	}
	for class := range wire.ReachClassCount {
		if nat.ClassesOf(asker).Has(class) {
			g.classes[class].rounds[0].cutOff++
		}
	}
}

// scarceAccount returns the account of the scarce class, among the given ones, that has the most room. It is nil if there is none.
func (g *gate) scarceAccount(among wire.ReachClasses) (best *classAccount) {
	for class := range wire.ReachClassCount {
		if c := &g.classes[class]; (g.scarce & among).Has(class) && (best == nil || c.spare() > best.spare()) {
			best = c
		}
	}
	return best
}

// meet checks a joiner's ticket, and chooses its queue.
func (g *gate) meet(now unit.Instant, from netip.AddrPort, m *wire.Ask) joiner {
	j := joiner{slots: m.Slots}
	ticketed := g.honours(now, from.Addr(), m.Ticket)
	if ticketed {
		j.waited = max(0, now.Sub(m.Ticket.Issued))
	}
	host := g.joinCounts.count(now, from, !ticketed)
	// A ticket's holder was told at its first question whether it shares its line. A new port since then is its NAT's doing.
	j.shared = !ticketed && !from.Addr().IsLoopback() && g.lines.taken(from, m.Line)
	if host.joins > tuning.ManyJoins {
		j.queue = secondQueue
	}
	if !ticketed && host.joins <= tuning.ManyJoins {
		g.wanted++
	} else if !ticketed && host.joins == tuning.ManyJoins+1 {
		g.wanted = max(0, g.wanted-tuning.ManyJoins) // This host's first joins were counted as ordinary demand. Take them back out.
	}
	return j
}

// heardOf records that one more viewer may be in the tree.
func (g *gate) heardOf() { g.known = min(g.known+1, wire.MaxCount) }
