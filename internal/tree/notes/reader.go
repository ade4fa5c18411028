package notes

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// maxSpare bounds the entry peers that a Reader remembers beside the one that it asks.
const maxSpare = 6

// maxFetches is how often a source is asked for a slice in vain. Each time costs the viewer far more bytes than it costs a liar.
const maxFetches = int(tuning.NotesPatience/tuning.AskNotesEvery) + 1

// Reader keeps asking one entry peer whether the notes have changed, and fetches them when they have.
// It asks the origin only if it knows nobody else, and then no more often than the origin lets it ask for a place.
type Reader struct {
	node     *local.Node
	player   *playout.Player
	verifier chunk.Verifier

	spare       []netip.AddrPort // the next to ask last
	named       []netip.AddrPort // the entry peers in the link, which fill spare when it is empty
	refilledAt  unit.Instant
	origin      netip.AddrPort // zero unless the origin has queued this viewer
	originPause time.Duration

	source     netip.AddrPort // zero if there is none
	nonce      uint64
	since      unit.Instant // when it became the source
	answeredAt unit.Instant
	due        unit.Instant
	until      unit.Instant // when it stops asking, unless the viewer is still waiting

	digest  digest
	slice   assembly
	fetches int // from this source, since it last gave a signed slice
}

// NewReader returns a Reader that gives the notes to a player.
func NewReader(node *local.Node, player *playout.Player, verifier chunk.Verifier) *Reader {
	return &Reader{node: node, player: player, verifier: verifier}
}

// AddEntries takes the entry peers that the link names. Those that are full hand out no permits, so no answer may name them.
func (r *Reader) AddEntries(addrs []netip.AddrPort) {
	for _, addr := range addrs {
		if !slices.Contains(r.named, addr) {
			r.named = append(r.named, addr)
		}
	}
}

// Learn takes the answer to one of the viewer's own questions for a place.
func (r *Reader) Learn(from netip.AddrPort, isOrigin bool, m *wire.Welcome) {
	for _, addr := range m.Entries {
		r.learnOf(addr)
	}
	switch {
	case m.Verdict != wire.Queued:
	case isOrigin:
		r.origin, r.originPause = from, m.Retry
	default:
		r.learnOf(from)
	}
}

func (r *Reader) learnOf(entry netip.AddrPort) {
	if entry != r.source && !slices.Contains(r.spare, entry) && !slices.Contains(r.node.Conns.Origins, entry) && r.node.Conns.MayContact(entry) {
		r.spare = bounded.Push(r.spare, entry, maxSpare)
	}
}

// Advance asks if that is due and the viewer is waiting for a place, or has only just got one. It returns when to call it next.
func (r *Reader) Advance(now unit.Instant, waiting bool) unit.Instant {
	if waiting {
		r.until = now.Add(tuning.NotesOverlap)
	} else if now >= r.until {
		r.source, r.origin, r.due = netip.AddrPort{}, netip.AddrPort{}, 0
		return unit.Never
	}
	if r.chooseSource(now); !r.source.IsValid() {
		return unit.Never
	}
	if now >= r.due {
		r.node.Conns.SendPlain(now, r.source, &wire.AskNotes{Nonce: r.nonce})
		if r.due = now.Add(tuning.AskNotesEvery); r.source == r.origin {
			r.due = max(r.due, now.Add(r.originPause))
		}
	}
	return r.due
}

// chooseSource gives up a source that is silent, and changes one that has had its turn. The origin gives way to any entry peer.
func (r *Reader) chooseSource(now unit.Instant) {
	patience := tuning.NotesPatience
	if r.node.Conns.NAT.Traits().Browser && r.answeredAt == r.since {
		patience += 2 * tuning.ProgramSetup
	}
	if r.source == r.origin {
		patience += tuning.LastRetry + r.originPause
	}
	if r.source.IsValid() && now.Sub(r.answeredAt) > patience {
		if r.source == r.origin {
			r.origin = netip.AddrPort{}
		}
		r.source = netip.AddrPort{}
	}
	if len(r.spare) == 0 && len(r.named) > 0 && (r.refilledAt == 0 || now.Sub(r.refilledAt) > tuning.NotesSourceLasts) {
		r.refilledAt = now
		for _, i := range r.node.Rand.Perm(len(r.named)) {
			r.learnOf(r.named[i])
		}
	}
	next := r.origin
	switch last := len(r.spare) - 1; {
	case last >= 0 && (!r.source.IsValid() || r.source == r.origin || now.Sub(r.since) > tuning.NotesSourceLasts):
		next, r.spare, r.due = r.spare[last], r.spare[:last], now
	case r.source.IsValid() || !next.IsValid():
		return
	}
	r.source, r.nonce, r.since, r.answeredAt, r.slice.pos, r.fetches = next, r.node.Rand.Uint64(), now, now, 0, 0
}

// Receive takes an answer.
func (r *Reader) Receive(now unit.Instant, m *wire.Notes) {
	if m.Nonce != r.nonce || !r.source.IsValid() {
		return
	}
	held := r.player.NotesSlice()
	switch {
	case m.Pos == 0 || held != nil && (m.Pos <= held.Pos || m.Digest == r.digest.of(held)):
		r.answeredAt = now
	case len(m.Part) > 0:
		// A source counts as answering only when its parts make a signed slice.
		if s := r.slice.add(m, r.verifier); s != nil && r.player.KeepNotes(s) {
			r.answeredAt, r.fetches = now, 0
		}
	case m.Size <= maxSlice && r.fetches < maxFetches:
		r.fetches++
		r.fetch(now, m)
	}
}

// fetch asks for all the parts of a slice that the reader lacks.
func (r *Reader) fetch(now unit.Instant, m *wire.Notes) {
	if m.Pos != r.slice.pos || len(r.slice.missing) == 0 {
		r.slice.begin(m)
	}
	for _, from := range r.slice.missing {
		r.node.Conns.SendPlain(now, r.source, &wire.AskNotes{Nonce: r.nonce, From: from, Count: min(uint16(len(r.slice.raw))-from, wire.MaxNotesPart)})
	}
}
