package ask

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// entryPeers are those that the viewer asks besides the origin.
type entryPeers struct {
	named       []netip.AddrPort // in the link
	entries     []netip.AddrPort // the next to ask first
	entryIsNext bool             // the first of them comes before the viewer's own servers
	serverTurn  int
	repeated    netip.AddrPort // the last one that was given a second chance
	askingSince unit.Instant   // zero while no question is wanted
	unanswered  int            // questions to entry peers and servers, since one last answered

	smallAt netip.AddrPort // the last entry peer that said that it is in the small picture's tree
	guesses bool           // the viewer has given the full picture up, and none of its entry peers is known to be in this tree
}

// AddEntries gives the node more entry peers to ask. It tries them in a random order, so that a crowd spreads over them.
func (a *Asker) AddEntries(addrs []netip.AddrPort) {
	if a.named == nil {
		a.named = slices.Clip(addrs)
	}
	for _, addr := range addrs {
		a.named = appendNew(a.named, addr)
	}
	for _, i := range a.Node.Rand.Perm(len(addrs)) {
		a.entries = appendNew(a.entries, addrs[i])
	}
}

func appendNew(addrs []netip.AddrPort, addr netip.AddrPort) []netip.AddrPort {
	if slices.Contains(addrs, addr) {
		return addrs
	}
	return append(addrs, addr)
}

// Named returns the entry peers in the link. The caller must not change them.
func (a *Asker) Named() []netip.AddrPort { return a.named }

// FollowCounterpart has a new node in the small picture's tree first ask a peer that the full one has a way to. Its other entry peers come last.
// forgone says that the user wants no full picture.
func (a *Asker) FollowCounterpart(full *Asker, forgone bool) {
	a.observer, a.compared = full.observer, full.compared
	a.toldOfSmall, a.guesses = true, forgone && !full.smallAt.IsValid() && len(a.entries) == 0
	for _, entry := range full.entries {
		a.entries = appendNew(a.entries, entry)
	}
	if full.askingSince != 0 || len(full.Node.OwnServers()) == 0 {
		a.putFirstIfValid(full.smallAt)
	}
}

// nextToAsk returns the entry peer that the last answer has put first, or else the next of the viewer's servers.
// If those are silent or have long been of no use, the entry peers have every other turn.
func (a *Asker) nextToAsk(now unit.Instant) netip.AddrPort {
	if len(a.Node.OwnServers()) == 0 || a.entryIsNext {
		a.entryIsNext = false
		return a.nextEntry()
	}
	a.entryIsNext = a.unanswered >= wire.MaxAssigned || now.Sub(a.askingSince) > tuning.ServersFirstFor
	return a.nextServer()
}

// nextEntry returns the entry peer whose turn it is, and puts it last.
func (a *Asker) nextEntry() netip.AddrPort {
	to := a.entries[0]
	a.entries = append(a.entries[1:], to)
	return to
}

// learnEntries takes the entry peers that an answer names, and reports whether there were any. The node refers its own joiners to those that it asked for.
func (a *Asker) learnEntries(now unit.Instant, named []netip.AddrPort, forOthers bool) (any bool) {
	n := a.Node
	for _, addr := range slices.Backward(named) {
		if !n.Conns.MayContact(addr) {
			continue
		}
		if any = true; forOthers {
			n.Entries.Add(now, wire.Entry{Addr: addr, Room: tuning.MostEntryRoom})
		}
		a.putFirst(addr)
	}
	return any
}

func (a *Asker) putFirst(entry netip.AddrPort) {
	a.entries = slices.Insert(slices.DeleteFunc(a.entries, func(e netip.AddrPort) bool { return e == entry }), 0, entry)
	a.entries, a.entryIsNext = a.entries[:min(len(a.entries), wire.MaxEntries)], true
}

func (a *Asker) putFirstIfValid(entry netip.AddrPort) {
	if entry.IsValid() {
		a.putFirst(entry)
	}
}
