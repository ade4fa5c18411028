package admission

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	window     = tuning.AdmissionRounds
	windowTime = window * tuning.QuickRound
)

// gate decides who is let in, from the tree's totals and its own counts of the last few seconds.
type gate struct {
	room       int // safe slots beyond the reserve, as the summaries have it
	size, safe uint32
	tight      bool
	pressedAt  unit.Instant
	rounds     [window]gateRound // the present one first
	startedAt  unit.Instant
	known      uint32 // the most viewers that there can be
	secret     []byte
	joinCounts joinCounts
	wanted     float64 // recent joins to the first queue
	retryRate  int     // Asks a second from the queue
}

type gateRound struct {
	admitted, weak int     // let in; and of those, the ones not known to bring a slot
	pending, owed  float64 // of those, the ones that are not in the summaries yet; and the slots that they take, net
	lines          [2]line
	room           int // as the round began
}

// One address must not take all the room. After tuning.ManyJoins joins from an address,
// its further joiners wait in a second queue, which is served after the first.
const (
	firstQueue = iota
	secondQueue
)

type line struct {
	waiting time.Duration // sum of the pauses given to its joiners
	longest time.Duration // the longest wait seen
}

// length estimates how many are waiting: by Little's law, the pauses handed out over the time that took.
func (l line) length() int { return int(l.waiting / windowTime) }

// joiner is what the gate knows of one asker.
type joiner struct {
	slots  uint8
	line   int
	shared bool
	waited time.Duration // as its ticket shows
}

func newGate(key ed25519.PrivateKey, retryRate int) gate {
	secret := sha256.Sum256(append([]byte("umbra ticket 1"), key.Seed()...))
	return gate{secret: secret[:], joinCounts: joinCounts{secret: secret}, retryRate: max(1, retryRate)}
}

func (g *gate) total() (sum gateRound) {
	for _, r := range g.rounds {
		sum.weak, sum.owed = sum.weak+r.weak, sum.owed+r.owed
		for i, l := range r.lines {
			sum.lines[i] = line{sum.lines[i].waiting + l.waiting, max(sum.lines[i].longest, l.longest)}
		}
	}
	return sum
}

// queue estimates how many are waiting in all.
func (g *gate) queue() int {
	lines := g.total().lines
	return lines[firstQueue].length() + lines[secondQueue].length()
}

// spare returns how many more joiners without upload the tree can take.
func (g *gate) spare() int { return g.room - int(g.total().owed) }

// newRoom returns the room that has not been there for a whole window. A subtree that moves is counted twice for a moment.
func (g *gate) newRoom() (slots int) {
	for _, r := range g.rounds {
		slots = max(slots, g.room-r.room)
	}
	return slots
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
	copy(g.rounds[1:], g.rounds[:])
	g.rounds[0] = gateRound{}
	// When the tree grows, the oldest of the pending joiners have reached the summaries.
	shown := float64(t.Size) - float64(g.size)
	for i := window - 1; i > 0 && shown > 0; i-- {
		if r := &g.rounds[i]; r.pending > 0 {
			settled := min(shown, r.pending)
			r.owed -= r.owed * settled / r.pending
			r.pending, shown = r.pending-settled, shown-settled
		}
	}
	g.size = t.Size
	g.safe, g.wanted = t.Safe, g.wanted*(1-float64(tuning.QuickRound)/float64(tuning.DemandMemory))
	g.room = int(t.Safe) - int(tuning.OrphanReserve*float64(t.Safe)) - int(t.Size)
	g.rounds[0].room = g.room
	fill := float64(int(t.Size)+max(0, int(g.total().owed))+g.queue()) / float64(max(t.Slots, 1))
	if fill > tuning.EasyFill {
		g.pressedAt = now
	}
	g.tight = fill > tuning.TightFill || g.tight && fill > tuning.AmpleFill && now.Sub(g.pressedAt) < tuning.EaseAfter
}

// meet checks a joiner's ticket, and chooses its queue.
func (g *gate) meet(now unit.Instant, from netip.AddrPort, m *wire.Ask) joiner {
	j := joiner{slots: m.Slots}
	ticketed := g.honours(now, from.Addr(), m.Ticket)
	if ticketed {
		j.waited = max(0, now.Sub(m.Ticket.Issued))
	}
	host := g.joinCounts.count(now, from, !ticketed)
	// A ticket's holder was told at its first question whether it shares its host. A new port since then is its NAT's doing.
	j.shared = !ticketed && host.port != from.Port() && !from.Addr().IsLoopback()
	if host.joins > tuning.ManyJoins {
		j.line = secondQueue
	}
	if !ticketed && host.joins <= tuning.ManyJoins {
		g.wanted++
	} else if !ticketed && host.joins == tuning.ManyJoins+1 {
		g.wanted = max(0, g.wanted-tuning.ManyJoins) // This host's first joins were counted as ordinary demand. Take them back out.
	}
	return j
}

// admits lets in at once a joiner that brings room. Others come in as room allows, those that have waited longest first.
func (g *gate) admits(j joiner) bool {
	spare, lines := g.spare(), g.total().lines
	if j.line == secondQueue {
		spare -= lines[firstQueue].length() + int(min(g.wanted, tuning.FirstQueueReserve*float64(g.safe))) + g.newRoom()
	}
	queue := max(1, lines[j.line].length())
	if j.slots > 0 || spare >= queue {
		return true
	}
	// The more room there is for the length of the queue, the shorter the wait that is enough.
	bar := time.Duration(float64(lines[j.line].longest)*(1-6*float64(spare)/float64(queue))) - time.Second
	return spare > 0 && j.waited >= bar
}

// count records that a joiner has been sent to a slot.
func (g *gate) count(j joiner) {
	r := &g.rounds[0]
	if j.slots == 0 {
		r.weak++
	}
	g.heardOf()
	r.admitted++
	r.pending++
	r.owed += 1 - float64(min(j.slots, tuning.MaxSlots))
}

// heardOf records that one more viewer may be in the tree.
func (g *gate) heardOf() { g.known = min(g.known+1, wire.MaxCount) }

// enqueue fills in the answer to a joiner that must wait.
func (g *gate) enqueue(j joiner, w *wire.Welcome) {
	total := g.total()
	own, before := total.lines[j.line], 0
	if j.line == secondQueue {
		before = total.lines[firstQueue].length()
	}
	w.Verdict = wire.Queued
	w.Retry = min(max(time.Duration(before+own.length())*time.Second/time.Duration(g.retryRate), tuning.LeastQueueRetry), tuning.MostQueueRetry)
	if total.weak > 0 {
		ahead := float64(before) + float64(own.length())*max(0, 1-float64(j.waited)/float64(own.longest+1))
		w.Wait = w.Retry + time.Duration(ahead/float64(total.weak)*float64(windowTime))
	}
	l := &g.rounds[0].lines[j.line]
	l.waiting, l.longest = l.waiting+w.Retry, max(l.longest, j.waited)
}
