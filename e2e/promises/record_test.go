package promises

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Times count from the start of a world.
const forever = time.Duration(math.MaxInt64 / 2)

type span struct{ from, to time.Duration }

type spans []span

func (s spans) touch(from, to time.Duration) bool {
	return slices.ContainsFunc(s, func(x span) bool { return x.from <= to && from <= x.to })
}

func (s spans) at(t time.Duration) bool { return s.touch(t, t) }

// set opens a span, or closes the open one.
func (s *spans) set(t time.Duration, on bool) {
	switch open := len(*s) > 0 && (*s)[len(*s)-1].to == forever; {
	case on && !open:
		*s = append(*s, span{t, forever})
	case !on && open:
		(*s)[len(*s)-1].to = t
	}
}

// record is all that was sent, done and seen. The judge reads nothing else.
type record struct {
	sent      map[string]sent   // by SHA-256
	fullOf    map[string]string // the SHA-256 of a full chunk, by that of its small one
	peers     []*history        // the first origin is first
	lives     []*life
	claims    []claim
	fetches   []fetch
	listings  []listing
	counts    []count
	decisions []decision
	nights    map[string]span          // by item: when the keepers that stay on must give it, though all others are off
	halves    map[string]string        // the name of each half that was seen on a disk, and of its whole shelf
	ruined    map[string]bool          // items of which no sound copy is left
	revoked   map[string]time.Duration // by telescope
	withdrawn map[string]span          // by item: when the command ran
	stalls    spans                    // the test machine itself stood still
	surprise  []string
	end       time.Duration
}

// sent is a chunk or a file.
type sent struct {
	bytes  []byte
	item   string // a file's name in the archive
	source int
	index  int
	due    time.Duration // a chunk's first byte, or when a file was made
}

// history is what was done to one data folder on one host.
type history struct {
	name, host string
	origin     bool
	unfed      spans // it is an origin, and was not running or had no source
	stopped    spans // no process, or a frozen one
	cut        spans // parted from the test's clients
	lostDisk   spans // what it stored in these times is gone, since their ends
	savesData  bool  // its user has chosen the small picture
	keeps      bool  // it has pledged disk to the archive
	shrunk     spans // its owner had asked it to retire, or had lowered its pledge
	retired    spans // it had said that it has handed everything over, and was removed
}

// life is one process, from its start to when the test ended it.
type life struct {
	*history
	span
	id       string // its name on the wire
	previous *life  // whose disk it found as that left it
	paused   spans
	skew     time.Duration // how far its clock is ahead
	events   []event       // of /played, about the full picture
	small    []event
	what     string // says what events holds, if that is something else
}

type event struct {
	Event, State  string
	Picture       string
	Seq, From, To uint64
	Follows       uint64
	Size          int

	at     time.Duration
	sha256 string
}

// claim is an "archived" line. A station's names no holders.
type claim struct {
	Item, SHA256 string
	Seq          uint64
	Shelves      []string
	Holders      []holder   // of any of its shelves
	ShelfHolders [][]holder `json:"shelf_holders"` // of each, if there are several

	at      time.Duration
	by      *life        // the origin's process, or nil for a station
	holders [][]*history // of each shelf
	lacking []string     // holders on whose disks their shelf was not, when it was read

	// A station's claim has these.
	asked  time.Duration         // when its command began
	copies map[string][]*history // on the keepers' disks, when it was read
}

type holder struct{ Peer string }

// count is one look at which keepers have each shelf on their disks.
type count struct {
	span
	copies map[string][]*history
}

// coverage is what a list, or a "no such item", says that it is complete for.
type coverage struct {
	stated bool
	// current says that it has all that was archived before the question, and closed that nothing ever will be.
	current, closed bool
	runs            spans // one for each run of the origin, by that run's clock
	// asOf is the time up to which it calls itself complete, and newestAsOf that up to which it calls a file the newest version.
	asOf, newestAsOf *time.Duration
}

// fetch is one try at one item.
type fetch struct {
	span
	item    string
	sha256  string // of the file that came, if one did
	failure string
	unknown bool // it was told that there is no such item
	// unordered says that the command failed, and said that it cannot tell which version is the newest.
	unordered bool
	coverage
}

// listing is one answer to what items there are.
type listing struct {
	span
	coverage
	by     string
	items  []string
	whole  bool // it did not say that it may be short
	cached bool // a page may give the list that it made a moment ago
	chunks bool // it was asked for chunks too
}

// breach is a broken promise.
type breach struct{ kind, evidence string }

type verdict []breach

func (v *verdict) add(kind, format string, args ...any) {
	*v = append(*v, breach{kind, fmt.Sprintf(format, args...)})
}

// anyOrigin reports whether something holds for the origin, or for its backup.
func (r *record) anyOrigin(holds func(*history) bool) bool {
	return slices.ContainsFunc(r.peers, func(h *history) bool { return h.origin && holds(h) })
}

// paired reports whether there is more than one origin.
func (r *record) paired() bool {
	return r.anyOrigin(func(h *history) bool { return h != r.peers[0] })
}

func (l *life) String() string {
	return fmt.Sprintf("%s (started at %.1f s%s)", l.name, l.from.Seconds(), l.what)
}

func (l *life) chunks() []event {
	return slices.DeleteFunc(slices.Clone(l.events), func(e event) bool { return e.Event != "chunk" })
}

// admitted is the time of the first live state or played chunk, or forever.
func (l *life) admitted() time.Duration {
	for _, e := range l.events {
		if e.Event == "chunk" || e.State == "live" {
			return e.at
		}
	}
	return forever
}
