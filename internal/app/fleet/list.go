package fleet

import (
	"cmp"
	"encoding/hex"
	"maps"
	"net/netip"
	"slices"
	"sync"
)

// These times are in the origin's looks, of which it takes one a second. So an origin that was paused calls no server gone.
const (
	// goneAfter leaves the console 3 s to show the warning within 10 s, and allows for five lost check-ins in a row.
	goneAfter = 7
	// A server that has been silent for doubtedAfter may have been replaced, or have moved.
	doubtedAfter = 3
	// volunteersStay is how long a volunteer's server that has gone stays on the list. The operator's stay until they are forgotten.
	volunteersStay = 600
	// recently is how long the list tells of a restart, or of a server for which it had no room.
	recently = 60
)

// State is whether a server is there.
type State string

const (
	Up      State = "up"
	Awaited State = "awaited" // it was up when the origin last ran, and has not checked in since
	Silent  State = "silent"
	Stopped State = "stopped" // it said that it was leaving
)

// Gone reports whether the server has stopped or fallen silent.
func (s State) Gone() bool { return s == Silent || s == Stopped }

// Port is what the origin found when it last called a server's TCP port.
type Port string

const (
	Open     Port = "open"
	Closed   Port = "closed"
	Untested Port = "unknown"
)

// Server is one line of the list. The figures of one that is not up are the last that it gave.
type Server struct {
	Peer string `json:"peer"`
	Key  string `json:"key"`
	Run  string `json:"run"`
	// Copy tells a line from an earlier one with the same key. It is the first run that it listed.
	Copy string `json:"-"`
	// Cloned says that another server is running with the same key.
	Cloned bool `json:"cloned,omitzero"`
	// Own says that it has the operator's pass, or that the link names it.
	Own       bool           `json:"own"`
	WrongPass bool           `json:"wrong_pass"`
	Addr      netip.AddrPort `json:"addr"`
	State     State          `json:"state"`
	Restarted bool           `json:"restarted"` // recently, and without saying that it was leaving
	TCP       Port           `json:"tcp"`
	Figures
}

// Label is its name, or what stands in for one.
func (s Server) Label() string { return cmp.Or(s.Name, s.Peer) }

type entry struct {
	Server
	number       uint64 // of its newest check-in; zero if it comes from the disk
	earlierRun   string
	missed       bool // the last look found it gone
	hasTakenLine bool // it has replaced a server that had gone, and so can replace no other
	// These are numbers of looks.
	listedAt, heardAt, heardAtAddr, ownAt, restartedAt, testAt int
}

// List is the servers that an origin knows. It is safe for concurrent use.
type List struct {
	mu           sync.Mutex
	entries      map[string]*entry // by Server.Line
	looks        int
	crowdedUntil int
	tries        map[netip.Prefix]int // for a volunteer's place, since the last look
}

// NewList returns an empty one.
func NewList() *List { return &List{entries: map[string]*entry{}, tries: map[netip.Prefix]int{}} }

func (l *List) take(c checkIn, from sender) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key, run := hex.EncodeToString(c.key[:]), hex.EncodeToString(c.run[:])
	e := l.newLine(Server{Key: key, Peer: c.key.String(), Run: run, Addr: from.addr, Figures: c.Figures})
	old := l.lineOf(e.Server)
	if old != nil {
		e = *old
	}
	if from.heldPass {
		from.own = slices.ContainsFunc(slices.Collect(maps.Values(l.entries)), func(known *entry) bool { return known.Key == key && known.Own })
	}
	sameRun := run == e.Run && e.number != 0
	overtaken := sameRun && c.Number < e.number || run == e.earlierRun && l.looks-e.heardAt < doubtedAfter
	if from.own && !overtaken {
		if e.ownAt = l.looks; old != nil {
			old.ownAt = l.looks // also if this check-in has come from its other address already
		}
	}
	if overtaken || sameRun && c.Number == e.number && (e.Own || !from.own) {
		return
	}
	if run != e.Run {
		e.Restarted, e.restartedAt = e.failed(), l.looks
		e.Run, e.earlierRun = run, e.Run
	}
	// A server with two addresses checks in from both. It keeps the first, and the link need name only one.
	// It becomes a volunteer's once no check-in shows otherwise, as after the pass was replaced.
	e.Own, e.WrongPass = from.own || e.Own && sameRun && l.looks-e.ownAt < goneAfter, from.wrongPass
	if !sameRun || l.looks-e.heardAtAddr >= doubtedAfter {
		e.Addr, e.TCP, e.testAt = from.addr, Untested, l.looks
	}
	if e.Addr == from.addr {
		e.heardAtAddr = l.looks
	}
	e.State, e.Figures, e.number, e.heardAt = Up, c.Figures, c.Number, l.looks
	if !c.HasTCP { // a call could reach only some other program
		e.TCP, e.testAt = Closed, l.looks+retestClosed
	}
	if c.Leaving {
		e.State = Stopped
	}
	if old != nil && old.Own == e.Own && old.Addr == e.Addr {
		*old = e
		return
	}
	if old == nil || !old.Own {
		l.dropNamesake(&e)
	}
	l.tries[networkOf(e.Addr)]++
	if e.Own || l.tries[networkOf(e.Addr)] <= triesPerLook {
		delete(l.entries, e.Line())
		l.place(&e)
	}
}

// Look must be called once a second. It returns the servers in no order.
func (l *List) Look() (servers []Server) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looks++
	clear(l.tries)
	l.markClones()
	for key, e := range l.entries {
		silence := l.looks - e.heardAt
		if silence >= goneAfter && !e.State.Gone() {
			e.State = Silent
			l.handOver(e)
		}
		e.Restarted = e.Restarted && e.State == Up && l.looks-e.restartedAt < recently
		if !e.Own && silence > volunteersStay {
			delete(l.entries, key)
		}
		servers, e.missed = append(servers, e.Server), e.State.Gone()
	}
	return servers
}

// ForgetGone takes the servers that have gone off the list, once a look has told of that. One that comes back is listed again.
func (l *List) ForgetGone() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.entries, func(_ string, e *entry) bool { return e.State.Gone() && e.missed })
}

// Servers returns the operator's first, and among each kind those that have gone first. The rest are in the order of their names.
func (l *List) Servers() []Server {
	l.mu.Lock()
	servers := make([]Server, 0, len(l.entries))
	for _, e := range l.entries {
		servers = append(servers, e.Server)
	}
	l.mu.Unlock()
	slices.SortFunc(servers, func(a, b Server) int {
		return cmp.Or(trueFirst(a.Own, b.Own), trueFirst(a.State.Gone(), b.State.Gone()), compareNames(a.Label(), b.Label()), cmp.Compare(a.Line(), b.Line()))
	})
	return servers
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
