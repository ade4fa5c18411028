// Package invariant holds a relay to the rules by which it gives out its slots, and a viewer to those by which it asks for one: see docs/protocol.md.
//
// A Watch sees only the messages that pass in and out of one node, and the node's Status. It keeps its own account of
// permits and children, and shares no state with the node. It asks for the Status only when a step has given or taken
// a slot, and once a second while there are children, so it can stay on in the largest runs.
package invariant

import (
	"fmt"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// The kinds of breach.
const (
	NoPermit      = "joiner-without-permit"
	PermitReused  = "permit-used-twice"
	PermitExpired = "permit-expired"
	Overbooked    = "relay-overbooked"
	JoinerOnTrial = "joiner-on-trial"
	JoinerFirst   = "joiner-before-need"
	NeedRefused   = "need-refused"
	SentAway      = "sent-away"
	StrangerFed   = "stranger-fed"
	CutOff        = "child-cut-off"
	WrongOrder    = "wrong-child-gives-way"
	Unbooked      = "feed-not-booked"
	OrphanIdle    = "orphan-asks-nobody"
)

// Breach is one broken rule.
type Breach struct{ Kind, Evidence string }

// Node is what a Watch asks of a tree.Node.
type Node interface {
	Status(now unit.Instant) tree.Status
}

// lookEvery is how often a relay's children are counted if nothing happens. A relay needs one round to act on a new upload figure.
const lookEvery = 2 * tuning.SlowRound

// heldSlots is how many free slots a relay may be holding for a displaced peer that is on its way.
const heldSlots = 1

// Watch follows one node. The driver shows it each packet, and calls Step after each call of the node.
type Watch struct {
	// OnlyFor is set for a hidden origin. Its free slots are owed only to its servers, and allowed to the other origin too.
	OnlyFor func(identity.ID) (owed, allowed bool)

	values *tuning.Values
	self   identity.ID  // as Is or its summaries give it
	lookAt unit.Instant // when Step next has work

	asked    *wire.Attach // the request that the node is answering
	reporter *lease       // the child whose report it is acting on
	acts     []act        // of this step
	leases   leases
	sizes    map[identity.ID]int // of the children at the last look; it is kept for its memory
	issued   permits
	asking   asking
	feeds    feeds

	stamped, stampedBefore *wire.Bulletin // in the last two answers to its own requests for the time

	refusedNeed      unit.Instant // when a viewer in need was last refused, or zero
	overSince        unit.Instant // zero while its children fit its upload
	fittedAt         unit.Instant // when its children last fitted its slots
	node             Node         // as of the last step
	now              unit.Instant // of that step
	counterpartsThen int          // the children that its counterpart had then
	tookOrphan       bool         // since then, it has taken a viewer that had to move
	shortages        int          // the children that it has sent away
	quitting         bool
	breaches         []Breach
	evicted          []identity.ID
	room             int
	counterpart      *Watch    // of the same process in the other picture's tree, or nil
	small            bool      // it is in the small picture's tree
	rate             unit.Rate // of its picture
}

// act is a message by which the node gave, refused or took back a slot.
type act struct {
	lane wire.ConnID
	msg  wire.Message
}

// New returns the Watch of a node that has the given tuning.
func New(values *tuning.Values) Watch { return Watch{values: values, lookAt: unit.Never} }

// Is says which node is watched. An origin that stands by may hand out its permits before it has sent a summary.
func (w *Watch) Is(self identity.ID) { w.self = self }

// Pair says that w is the small picture's node, and shares one upload with its counterpart.
func (w *Watch) Pair(counterpart *Watch) {
	w.counterpart, counterpart.counterpart, w.small = counterpart, w, true
	w.OnlyFor = counterpart.OnlyFor
}

// Room returns the free slots that the node has last told its parent of. For a root, it is those that it last had.
func (w *Watch) Room() int { return w.room }

// TakeEvicted returns the children that were sent away for orphans since the last call. That is right only if they had no other place.
func (w *Watch) TakeEvicted() (evicted []identity.ID) {
	evicted, w.evicted = w.evicted, nil
	return evicted
}

// Received takes a packet that the node is about to get. What passes inside a building concerns no slot.
func (w *Watch) Received(now unit.Instant, p *wire.Packet) {
	if w.asking.heard(now, p); wire.IsIndoors(p.Addr) {
		return
	}
	switch m := p.Msg.(type) {
	case *wire.Attach:
		w.asked = m
		w.feeds.asked(p.Local, m)
	case *wire.Report:
		w.reporter = w.leases.onReport(now, p.Local, m)
	case *wire.Bye:
		delete(w.leases, p.Local)
	case *wire.Stamp:
		bulletin := m.Time.Bulletin
		w.stamped, w.stampedBefore = &bulletin, w.stamped
	}
}

// Sent takes a packet that the node has sent.
func (w *Watch) Sent(now unit.Instant, p *wire.Packet) {
	if w.asking.said(now, p); wire.IsIndoors(p.Addr) {
		return
	}
	switch m := p.Msg.(type) {
	case nil:
		if !p.Data.OfThePast() && w.leases[p.Local] == nil && !slices.Contains(w.feeds.unleased, p.Local) {
			w.feeds.unleased = append(w.feeds.unleased, p.Local)
		}
	case *wire.Report:
		if m.Summary != nil {
			w.self = m.Summary.Self.ID
			w.room = max(int(m.Summary.Self.Free), int(m.Summary.Self.Room)-heldSlots)
			w.issued.addBatches(now, w.self, m.Summary.Free)
		}
	case *wire.Attach:
		if m.Intent == wire.Rendezvous && !w.small && m.Self.Permit != (wire.Permit{}) { // for its introducer to hand out
			w.issued.addBatches(now, m.Self.ID, []wire.Offer{m.Self})
		}
	case *wire.Welcome:
		w.issued.addSingles(now, w.self, m.Offers)
		w.issued.addBatches(now, w.self, m.Offers) // those for another entry peer
	case *wire.Openings: // they bring the other picture's permits
		for i := 0; i < len(m.List) && w.counterpart != nil; i++ {
			w.counterpart.issued.addSingles(now, w.counterpart.self, []wire.Offer{m.List[i].Offer})
		}
	case *wire.Stamp, *wire.PlainStamp:
		w.stamped = w.stampedBefore // that was another peer's answer
	case *wire.Reply, *wire.Leave, *wire.Bye:
		w.acts, w.lookAt = append(w.acts, act{p.Local, m}), now
		if _, replies := m.(*wire.Reply); replies {
			delete(w.feeds.unanswered, p.Local)
		}
	}
}

// Quit says that the node has been told to quit, so that it may send all its children away.
func (w *Watch) Quit() { w.quitting = true }

// Step judges what the node has done since the last call.
func (w *Watch) Step(now unit.Instant, node Node) []Breach {
	w.breaches, w.node, w.now = nil, node, now
	if now >= w.lookAt {
		w.look(now, node)
	}
	w.asked, w.reporter = nil, nil
	w.judgeAsking(now, node)
	w.judgeFeeds(now, node)
	return w.breaches
}

func (w *Watch) look(now unit.Instant, node Node) {
	if len(w.leases) > 0 || w.answered() {
		status := node.Status(now)
		w.judge(now, &status)
	}
	if w.acts, w.lookAt = nil, unit.Never; len(w.leases) > 0 {
		w.lookAt = now.Add(lookEvery)
	}
}

// answered reports whether the step has answered a request for the stream.
func (w *Watch) answered() bool { return w.asked != nil && w.asked.Intent.Feeds() }

func (w *Watch) judge(now unit.Instant, s *tree.Status) {
	for _, a := range w.acts {
		if _, closed := a.msg.(*wire.Bye); closed {
			w.judgeClose(now, s, a.lane)
		}
	}
	w.follow(s)
	w.rate = s.Rate
	if s.Origin.Run != 0 && w.OnlyFor == nil {
		w.room = s.SafeSlots - len(s.Children) - heldSlots
	}
	var urgent []*lease
	madeRoom := false
	for _, a := range w.acts {
		m, ok := a.msg.(*wire.Leave)
		if !ok {
			continue
		}
		madeRoom = madeRoom || m.Urgent || m.Search
		dismissed := w.leases.onLeave(now, a.lane, m, w.reporter)
		if dismissed {
			urgent = append(urgent, w.leases[a.lane])
		}
	}
	for _, a := range w.acts {
		if m, ok := a.msg.(*wire.Reply); ok {
			w.judgeReply(now, s, a.lane, m, madeRoom)
		}
	}
	for _, l := range urgent {
		w.judgeDismissal(now, s, l)
	}
	w.judgeLoad(now, s)
	if len(s.Children) <= s.SafeSlots {
		w.fittedAt, w.tookOrphan = now, false
		if w.counterpart != nil {
			w.counterpartsThen = len(w.counterpart.leases)
		}
	}
}

func (w *Watch) breach(kind, format string, args ...any) {
	w.breaches = append(w.breaches, Breach{kind, fmt.Sprintf(format, args...)})
}

func since(now, then unit.Instant) time.Duration { return now.Sub(then).Round(time.Millisecond) }
