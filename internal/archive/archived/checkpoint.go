package archived

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"

	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

const (
	// maxCheckpoints bounds the runs whose checkpoints a peer keeps.
	maxCheckpoints = 256
	// CheckpointBytes is about the most that one message or file holds of them.
	CheckpointBytes = 64 << 10
)

// MaxRuns bounds the logs in a catalogue. Only the origin's key can add one.
const MaxRuns = 4096

// Heads says how many entries of each run's log a catalogue has.
type Heads map[uint64]uint32

// Indexes names some entries of each run's log.
type Indexes map[uint64][]uint32

// Ahead reports whether h has an entry that other lacks.
func (h Heads) Ahead(other Heads) bool {
	for run, count := range h {
		if count > other[run] {
			return true
		}
	}
	return false
}

// Furthest returns the entries that either has.
func (h Heads) Furthest(other Heads) Heads {
	merged := maps.Clone(h)
	for run, count := range other {
		if _, known := merged[run]; known || len(merged) < MaxRuns {
			merged[run] = max(merged[run], count)
		}
	}
	return merged
}

// RunID names one start of an origin. The logs that it signs are named RunID,
// RunID+1 and so on, so a log's name shows which run it belongs to.
type RunID uint64

// RunOf returns the run that a log belongs to.
func RunOf(log uint64) RunID { return RunID(log - log%MaxRuns) }

// Checkpoint is one run's statement that everything which it or its backup called
// archived between two times is within Heads. It says nothing of other times,
// because an origin cannot know what its disk has forgotten.
type Checkpoint struct {
	_        struct{} `cbor:",toarray"`
	Run      RunID
	Serial   uint64 // from 1; a higher one replaces a lower one of the same run
	From, To int64  // Unix nanoseconds, by the origin's clock. If To is the earlier, it covers no time.
	Heads    Heads
	// LostDisk says that the run began with a key from earlier runs, and no record of them.
	LostDisk bool
	// Machine names the origin's computer, as a keeper's record does. Up to the third release it was not given.
	Machine uint64
	// Paired says that the broadcast has had two origins. Up to the third release it was not given.
	Paired bool
	// UnknownAfter, unless it is zero, is when the copy of a folder that this run began on was last written.
	// Other runs may have come after that time, and nobody who would know of them has been heard.
	UnknownAfter int64
	// Closed says that the operator has closed the archive, so that Heads is all of it for good.
	Closed bool
	// Unwatched says that the run's disk was lost or restored, and that nobody who was up meanwhile has answered for that time.
	Unwatched bool
	// Unfinished has the entries that one of two origins has signed and not yet called archived. Heads may have passed over them.
	Unfinished Indexes
	// Note says who still owes the archive something, in a form that only package registrar reads. It follows the array of the other fields.
	Note []byte `cbor:"-"`
}

// SignedCheckpoint is a checkpoint as it is stored and sent.
type SignedCheckpoint []byte

// Sign is for the origin, which brings the CBOR encoder that a browser does without.
func (c Checkpoint) Sign(origin ed25519.PrivateKey, encode func(any) []byte) SignedCheckpoint {
	body := encode(c)
	// The last fields are left out unless they are set. Each is then one byte, and the first byte counts the fields.
	for _, set := range []bool{len(c.Unfinished) > 0 || len(c.Note) > 0, c.Unwatched} {
		if set {
			break
		}
		body = body[:len(body)-1]
		body[0]--
	}
	return sign.Checkpoint.Sign(origin, identity.KeyOf(origin), append(body, c.Note...))
}

// Open checks the origin's signature.
func (s SignedCheckpoint) Open(origin identity.Key) (c Checkpoint, err error) {
	body, err := sign.Checkpoint.Open(origin, origin, s)
	if err != nil {
		return c, err
	}
	r := items(body)
	fields := r.length()
	if fields < 6 || fields > 12 {
		return c, errors.New("the checkpoint is of a later version")
	}
	c = Checkpoint{Run: RunID(r.number()), Serial: r.number(), From: r.integer(), To: r.integer(), Heads: r.heads(), LostDisk: r.flag()}
	c.Machine, c.Paired, c.UnknownAfter, c.Closed, c.Unwatched = r.number(), r.flag(), r.integer(), r.flag(), r.flag()
	if c.Unfinished = r.indexes(); len(r) > 0 {
		c.Note = r
	}
	return c, nil
}

// Serials says which checkpoint of each run a peer has.
type Serials map[RunID]uint64

// Checkpoints is the newest known checkpoint of each run. The zero value is
// empty, and it is safe for concurrent use.
type Checkpoints struct {
	mu    sync.Mutex
	byRun map[RunID]heldCheckpoint
}

type heldCheckpoint struct {
	Checkpoint
	signed SignedCheckpoint
}

// Add verifies checkpoints, keeps those that are newer than its own, and
// reports whether there were any.
func (cs *Checkpoints) Add(origin identity.Key, signed ...SignedCheckpoint) (added bool, err error) {
	if len(signed) > maxCheckpoints {
		return false, errors.New("too many checkpoints")
	}
	for _, s := range signed {
		c, err := s.Open(origin)
		if err != nil {
			return added, err
		}
		added = cs.keep(heldCheckpoint{c, s}) || added
	}
	return added, nil
}

// Merge is Add for those of another set, which has verified them.
func (cs *Checkpoints) Merge(other *Checkpoints) (added bool) {
	other.mu.Lock()
	held := other.sorted()
	other.mu.Unlock()
	for _, c := range held {
		added = cs.keep(c) || added
	}
	return added
}

func (cs *Checkpoints) keep(c heldCheckpoint) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.Serial <= cs.byRun[c.Run].Serial {
		return false
	}
	if cs.byRun == nil {
		cs.byRun = map[RunID]heldCheckpoint{}
	}
	cs.byRun[c.Run] = c
	if len(cs.byRun) <= maxCheckpoints {
		return true
	}
	// Dropping one only makes its span unknown. Runs that archived nothing go
	// first, and the oldest of them first.
	least := slices.MinFunc(cs.sorted(), func(a, b heldCheckpoint) int {
		return cmp.Or(cmp.Compare(min(len(a.Heads), 1), min(len(b.Heads), 1)), cmp.Compare(a.To, b.To))
	})
	delete(cs.byRun, least.Run)
	return least.Run != c.Run
}

func (cs *Checkpoints) sorted() []heldCheckpoint {
	// The stable sort is the smaller one in the page's download.
	return slices.SortedStableFunc(maps.Values(cs.byRun), func(a, b heldCheckpoint) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Run, b.Run))
	})
}

// All returns the checkpoints in the order in which their runs began.
func (cs *Checkpoints) All() (all []Checkpoint) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.sorted() {
		all = append(all, c.Checkpoint)
	}
	return all
}

// Serials is what to tell a peer, so that it sends only newer checkpoints.
func (cs *Checkpoints) Serials() Serials {
	serials := Serials{}
	for _, c := range cs.All() {
		serials[c.Run] = c.Serial
	}
	return serials
}

// Newer returns what a peer with those serials lacks, the latest runs first,
// up to CheckpointBytes.
func (cs *Checkpoints) Newer(than Serials) (signed []SignedCheckpoint) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	size := 0
	for _, c := range slices.Backward(cs.sorted()) {
		if c.Serial > than[c.Run] && size+len(c.signed) <= CheckpointBytes {
			signed, size = append(signed, c.signed), size+len(c.signed)
		}
	}
	return signed
}
