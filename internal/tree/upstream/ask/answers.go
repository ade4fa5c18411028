package ask

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// answers is what the viewer keeps of those that it has had.
type answers struct {
	answered    bool
	toldOfSmall bool
	wait        time.Duration
	ticket      wire.Ticket
	introducers []netip.AddrPort // open peers that a server has named
	partners    []wire.Offer     // to measure against while there is no parent
}

// Answered reports whether anyone has answered yet.
func (a *Asker) Answered() bool { return a.answered }

// ToldOfSmall reports whether an answer has said that there is a small picture.
func (a *Asker) ToldOfSmall() bool { return a.toldOfSmall }

// Ticket returns the origin's newest for the viewer's turn, or zero.
func (a *Asker) Ticket() wire.Ticket { return a.ticket }

// Resume takes the ticket that the viewer had before its page was reloaded, and whether it knew of a small picture.
func (a *Asker) Resume(ticket wire.Ticket, small bool) { a.ticket, a.toldOfSmall = ticket, small }

// Wait returns the origin's guess at the time left in the queue.
func (a *Asker) Wait() time.Duration { return a.wait }

// Partners returns peers that would time the upload of a viewer that has no parent.
func (a *Asker) Partners() []wire.Offer { return a.partners }

// TakeIntroducers returns the open peers that a server has named since the last call.
func (a *Asker) TakeIntroducers() (addrs []netip.AddrPort) {
	addrs, a.introducers = a.introducers, nil
	return addrs
}

// Answer is a welcome that has been matched with its question.
type Answer struct {
	*wire.Welcome
	From       netip.AddrPort
	FromOrigin bool
	Restocks   bool         // it has batches of permits for an entry peer, and nothing else
	Shown      *chunk.Proof // with the question

	question question
	named    bool // it names peers to ask next
	compared bool // two peers have now seen the node's address
}

// Outcome is what an answer leaves for the viewer to do.
type Outcome uint8

// Outcomes.
const (
	Nothing Outcome = iota
	TryOffers
	TryOffersToVacate
	WaitInQueue
)

// OnOutdated takes the origin's word that it speaks another version.
func (a *Asker) OnOutdated(now unit.Instant, m *wire.Outdated) {
	// A run that has given this viewer the time speaks its version, so the question was damaged on its way.
	if m.Run == a.Player.Clock.Run || a.Verifier.Statement(wire.OutdatedDomain, m.Signed(), m.Sig) != nil {
		return
	}
	if _, ok := a.answeredBy(m.Nonce); ok {
		a.Player.Waiting, a.entries, a.origin = playout.Refused, nil, turn{notBefore: now.Add(m.Retry)}
	}
}

// Match returns the answer that m is, if its question is open, and learns from it who else can be asked.
func (a *Asker) Match(now unit.Instant, m *wire.Welcome) (_ Answer, ok bool) {
	q, ok := a.answeredBy(m.Nonce)
	answer := Answer{Welcome: m, From: q.to, FromOrigin: q.toOrigin, Restocks: q.purpose == wire.ToRestock, Shown: q.shown, question: q}
	if !ok || answer.Restocks {
		return answer, ok
	}
	if !a.answered {
		a.Node.ServersSilent = q.toOrigin && len(a.named) > 0 && now.Sub(q.at) < time.Second
		a.abandonOthers(len(m.Servers) > 0)
	}
	// An answer that took over a second was held up, as by an origin that was frozen, and says nothing of the path.
	a.answered, a.Line.AnswerTrip = true, min(max(now.Sub(q.at)-a.setupTime(), now.Sub(q.at)/4), time.Second)
	answer.compared = a.observe(now, q, m.Observed)
	answer.named = a.takeServers(q.to, m) || a.learnEntries(now, m.Entries, q.purpose == wire.ToLookAround)
	a.toldOfSmall = a.toldOfSmall || m.Small != wire.NoSmall
	if q.toOrigin {
		a.answeredFrom, a.answeredAt = q.to, now
		return answer, true
	}
	if a.unanswered = 0; m.Small == wire.SmallHere && m.Verdict != wire.Referred {
		a.smallAt = q.to
	}
	return answer, true
}

// Follow acts on an answer's verdict, if the viewer still has the question.
func (a *Asker) Follow(now unit.Instant, answer Answer) Outcome {
	q, m := answer.question, answer.Welcome
	switch purpose, wanted := a.purpose(); {
	case !q.vacates.IsZero() && q.vacates == a.Parent.ID() && !wanted:
		return TryOffersToVacate
	case q.purpose != purpose || !wanted:
		return Nothing
	case m.Verdict == wire.Admitted && len(m.Offers) > 0:
		a.admitted(now, q, m)
		return TryOffers
	case m.Verdict == wire.Queued && m.Small != wire.NoSmall && !a.Node.Small() && !a.State.TurnedAway() && !a.brought:
		a.sentToSmall(now, q, m)
	default:
		a.turnedAway(now, q, m, answer.named, answer.compared)
	}
	if m.Verdict == wire.Queued {
		return WaitInQueue
	}
	return Nothing
}

// admitted handles an answer that offers places.
func (a *Asker) admitted(now unit.Instant, q question, m *wire.Welcome) {
	a.State.LeaveQueue()
	a.origin.due, a.entry, a.referredBy = 0, turn{}, netip.AddrPort{}
	a.pause(now, q, m)
	// Each new peer costs a browser a handshake. So if these offers fail, it gives the peer that made them a second chance.
	if a.setupTime() > 0 && !q.toOrigin && q.to != a.repeated {
		a.repeated = q.to
		a.putFirst(q.to)
	}
}

// sentToSmall handles the answer that first tells a joiner to wait on the small picture. It asks nobody else while it starts to join that.
// If it then finds that it brings room, it comes back to the same peer, to which a browser still has a connection.
func (a *Asker) sentToSmall(now unit.Instant, q question, m *wire.Welcome) {
	a.State.BecomeQueued()
	a.partners, a.ticket, a.Player.Waiting = m.Offers, cmp.Or(m.Ticket, a.ticket), playout.Queued
	a.origin = turn{notBefore: now.Add(tuning.EntriesFirst)}
	a.entry = a.origin
	if servers := a.Node.OwnServers(); len(servers) > 0 { // the first is its directory, so it has a connection there too
		a.partners = append([]wire.Offer{search.OpenAt(servers[0])}, a.partners...)
	} else if !q.toOrigin {
		a.putFirst(q.to)
	}
}

// pause ends the turn of the peer that has answered.
func (a *Asker) pause(now unit.Instant, q question, m *wire.Welcome) {
	if q.toOrigin {
		a.origin = turn{notBefore: now.Add(max(m.Retry, 2*a.Line.AnswerTrip))}
		a.ticket, a.referrals = cmp.Or(m.Ticket, a.ticket), 0
	} else if a.referrals++; a.referrals >= tuning.FreeReferrals {
		a.entry = turn{notBefore: now.Add(unit.Jitter(a.Node.Rand, a.patientRetry(now, tuning.FirstRetry)))}
	} else {
		a.entry = turn{}
	}
}

// turnedAway handles an answer that has no place in it. A joiner that the origin will soon see again asks entry peers only to learn its NAT.
func (a *Asker) turnedAway(now unit.Instant, q question, m *wire.Welcome, named, compared bool) {
	if q.toOrigin && a.Node.BelongsAtTop() {
		a.tryNextAddress(now) // a hidden origin has a slot for each of its servers, so this may be the one that stands by
	} else if m.Verdict == wire.Referred && q.toOrigin {
		if m = (&wire.Welcome{Retry: a.patientRetry(now, tuning.EntriesFirst)}); !named && len(a.Node.Conns.Origins) > 1 {
			a.tryNextAddress(now) // this may be the origin that stands by
			m.Retry = tuning.FirstRetry
		} else if a.referredAgain(q.to) && len(a.Node.Conns.Origins) > 1 {
			a.tryNextAddress(now) // likewise, and the entry peers that it names may have gone
		}
	}
	if named && !q.toOrigin && len(a.entries) > 2 { // it has none, and each further question would take its time from others
		a.entries = slices.DeleteFunc(a.entries, func(e netip.AddrPort) bool { return e == q.to })
	}
	if a.pause(now, q, m); q.toOrigin && named && m.Verdict == wire.Referred {
		a.entry = turn{}
	}
	if m.Verdict == wire.Queued {
		a.State.BecomeQueued()
		a.partners = m.Offers
	}
	if m.Verdict == wire.Queued && q.toOrigin {
		a.Player.Waiting, a.wait = playout.Queued, m.Wait
		if m.Retry < tuning.EntriesFirst && compared && m.Bulletin != nil && m.Bulletin.Short != 0 && m.Small == wire.NoSmall {
			a.entries = a.entries[:0]
		}
	}
	if q.toOrigin || !named || m.Bulletin != nil && m.Bulletin.Short != 0 {
		a.origin.ask(now)
	}
	a.entry.ask(now)
}
