package ask

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// MaxOpen bounds the unanswered questions that an answer is still accepted for.
const MaxOpen = 12

// maxOpenAtEntry takes its place at an entry peer, which may ask others for permits hundreds of times a second.
const maxOpenAtEntry = 256

// questions are those that have no answer yet, and what the next ones say.
type questions struct {
	open    []question
	process uint8          // see wire.Ask; it is taken from the first nonce
	failed  []identity.Tag // relays whose permits did not work
	brought bool           // the last question for a place said that the viewer brings room
	wasOpen bool           // and that anyone can reach it
}

type question struct {
	nonce    uint64
	at       unit.Instant
	to       netip.AddrPort
	purpose  wire.Purpose
	reach    wire.Reach  // of the joiners that a restock is for
	vacates  identity.ID // the parent that has invited the node to move, if that is why it asks
	toOrigin bool
	target   int
	shown    *chunk.Proof // to the origin
}

func (a *Asker) askEntry(now unit.Instant, purpose wire.Purpose) {
	a.askingSince = cmp.Or(a.askingSince, now)
	a.send(now, question{to: a.nextToAsk(now), purpose: purpose})
	a.unanswered++
}

// AskOrigin sends the origin one question. If the last one has no answer, it goes to the origin's next address.
func (a *Asker) AskOrigin(now unit.Instant, purpose wire.Purpose) {
	if len(a.Node.Conns.Origins) == 0 {
		return
	}
	if a.firstOpen == 0 {
		a.firstOpen = now
	} else {
		a.tryNextAddress(now)
	}
	a.send(now, question{to: a.OriginAddr(), purpose: purpose, toOrigin: true, target: a.target})
}

// Bringing returns the slots that the node says that it brings.
func (a *Asker) Bringing(now unit.Instant) int {
	n := a.Node
	return a.Standing.Reported(now, n.Allowed(max(a.expectedSlots, n.SafeSlots())))
}

// PermitFailed notes a relay that could not be reached with its permit, or did not deliver.
func (a *Asker) PermitFailed(relay identity.ID) {
	a.failed = bounded.Push(a.failed, relay.Tag(), wire.MaxFailed)
}

func (a *Asker) send(now unit.Instant, q question) {
	n := a.Node
	q.nonce, q.at = n.Rand.Uint64(), now
	m := &wire.Ask{
		Version: wire.Version, Nonce: q.nonce, Purpose: q.purpose, Self: n.Conns.Self(), Slots: uint16(a.Bringing(now)),
	}
	// A peer that was admitted but has never connected to anyone may be behind a symmetric NAT, so it mostly asks for open relays.
	if !a.Line.HasConnected() && q.to == a.observer && !a.State.TurnedAway() && len(a.entries) < 2 && n.Rand.IntN(tuning.OwnReachOneIn) > 0 || a.hurried && q.purpose == wire.ToJoin {
		a.hurried = false
		m.Self = nat.AtWorst(m.Self)
	}
	if q.purpose == wire.ToRestock {
		m.Self.Reach, m.Self.Other, m.Self.Features = q.reach, nil, m.Self.Features&^wire.Branch
	}
	if q.purpose == wire.ToJoin {
		a.brought, a.wasOpen = m.Slots > 0, n.Conns.NAT.Open()
		a.quietUntil = now.Add(a.darkPause(now))
	}
	if q.toOrigin {
		a.process = cmp.Or(a.process, uint8(q.nonce))
		m.Audience, m.Process = n.Position.Audience, a.process
		if ago := now.Sub(a.answeredAt); q.to == a.answeredFrom && ago < time.Minute {
			m.Answered = max(ago, time.Millisecond)
		}
		if c := a.Player.Newest(); c != nil && c.Counts.Sequence != 0 {
			m.Played = c.SignedHeader()
		}
		m.Ticket, m.Failed, a.failed = a.ticket, a.failed, nil
	}
	a.Viewer.Fill(now, m, q.toOrigin)
	q.shown = m.Newest
	most := MaxOpen
	if n.Joiners > 0 {
		most = maxOpenAtEntry
	}
	a.open = bounded.Push(a.open[max(0, len(a.open)-most):], q, most)
	n.Counters.Asks++
	n.Conns.SendPlain(now, q.to, m)
}

// answeredBy returns the question that has the given nonce, and closes it.
func (a *Asker) answeredBy(nonce uint64) (q question, ok bool) {
	i := slices.IndexFunc(a.open, func(q question) bool { return q.nonce == nonce })
	if i < 0 {
		return q, false
	}
	q = a.open[i]
	a.open = slices.Delete(a.open, i, i+1)
	if q.toOrigin {
		a.firstOpen, a.target = 0, q.target
	}
	return q, true
}

// AskToVacate asks one of the viewer's own servers for a place, so that the parent can have its slot back.
func (a *Asker) AskToVacate(now unit.Instant) {
	a.send(now, question{to: a.nextServer(), purpose: wire.ToReattach, vacates: a.Parent.ID()})
}

// TellPlayed shows each origin the header of a chunk, in either picture, whose counts the stream has fallen below. It awaits no answer.
func (a *Asker) TellPlayed(now unit.Instant, played chunk.SignedHeader) {
	n := a.Node
	for _, to := range n.Conns.Origins {
		n.Conns.SendPlain(now, to, &wire.Ask{
			Version: wire.Version, Nonce: n.Rand.Uint64(), Purpose: wire.ToLookAround, Self: n.Conns.NAT.Self(), Broadcast: n.Broadcast, Played: played,
		})
	}
}
