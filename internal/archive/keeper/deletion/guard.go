package deletion

import (
	"crypto/rand"
	"errors"
	"maps"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// entryWait is the longest that an entry may take from an ack to this keeper.
const entryWait = 5 * time.Minute

// errNotAllowed says that the rule keeps the copy.
var errNotAllowed = errors.New("too few other hosts have proved their copies")

// Config is the keeper that a Guard works for.
type Config struct {
	Self   identity.Key
	FS     disk.FS
	Store  *store.Store
	Halves *store.HalfIndex
	// Holds reports whether the keeper has a complete copy with no known damage.
	Holds func(store.ID) bool
	// Listed reports whether the keeper has a shelf's entry on its disk.
	Listed func(store.ID) bool
	// Named reports whether an entry names the keeper as a first holder of a shelf.
	Named func(store.ID) bool
	// Released reports whether the keeper's owner wants disk back.
	Released func() bool
	// Retiring reports whether the keeper is giving up all of its copies.
	Retiring func() bool
	// AckTerm is how long after an ack the origin may still sign an entry on it.
	AckTerm time.Duration
	// Now reads a clock that keeps running while the computer sleeps.
	Now func() time.Duration
}

// Guard makes sure that a keeper never acknowledges or proves a copy while it may be deleting it. It is
// safe for concurrent use.
type Guard struct {
	cfg   Config
	marks *marks

	mu       sync.Mutex
	attempts map[store.ID]int           // that are open
	awaited  map[store.ID]time.Duration // until when an entry may be on its way that names this keeper
	acked    map[store.ID]time.Duration // until when the origin may sign an entry on the last ack
}

// Open reads which shelves were never acknowledged.
func Open(cfg Config) (*Guard, error) {
	marks, err := openMarks(cfg.FS, cfg.Store)
	return &Guard{cfg: cfg, marks: marks, attempts: map[store.ID]int{}, awaited: map[store.ID]time.Duration{}, acked: map[store.ID]time.Duration{}}, err
}

// NoteUpload records that a shelf which has just begun to arrive was never acknowledged.
func (g *Guard) NoteUpload(id store.ID) {
	if !g.cfg.Listed(id) {
		g.marks.add(id)
	}
}

// Unacknowledged reports whether a shelf is known never to have been acknowledged or proved.
func (g *Guard) Unacknowledged(id store.ID) bool { return g.marks.has(id) }

// Sweep forgets the uploads that were abandoned or deleted, and the entries that are no longer awaited.
func (g *Guard) Sweep() {
	g.marks.sweep()
	now := g.cfg.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	past := func(_ store.ID, until time.Duration) bool { return until <= now }
	maps.DeleteFunc(g.awaited, past)
	maps.DeleteFunc(g.acked, past)
}

// Acknowledge must succeed before the keeper gives the origin an ack. The copy could otherwise give way between the ack
// and the entry that names this keeper: a listed one as an extra copy, and any other as an abandoned upload.
func (g *Guard) Acknowledge(id store.ID) error {
	listed, now := g.cfg.Listed(id), g.cfg.Now()
	g.mu.Lock()
	if g.acked[id] = now + g.cfg.AckTerm; listed {
		g.awaited[id] = now + entryWait
	}
	g.mu.Unlock()
	return g.Promise(id)
}

func (g *Guard) named(id store.ID) bool {
	g.mu.Lock()
	awaited := g.awaited[id] > g.cfg.Now()
	g.mu.Unlock()
	return awaited || g.cfg.Named(id)
}

// Leaving reports whether this copy may be deleted soon.
func (g *Guard) Leaving(id store.ID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.attempts[id] > 0 || g.cfg.Retiring()
}

// Promise must succeed before the keeper acknowledges or proves a copy. From
// then on the copy is deleted only on proofs from other hosts.
func (g *Guard) Promise(id store.ID) error {
	if err := g.staying(id); err != nil {
		return err
	}
	if err := g.marks.remove(id); err != nil {
		return err
	}
	// An attempt that began meanwhile may have seen the mark.
	return g.staying(id)
}

// staying returns an error unless the copy is here and is not about to be deleted. It checks the store
// last, because an attempt is closed only after it has deleted.
func (g *Guard) staying(id store.ID) error {
	if g.Leaving(id) {
		return rpc.ErrBusy
	}
	if !g.cfg.Holds(id) {
		return store.ErrNotHeld
	}
	return nil
}

// Attempt is one try at deleting a copy. While it is open, the keeper promises
// that copy to nobody, so two keepers never count on each other. Accept is safe
// for concurrent use; the other methods are for one goroutine.
type Attempt struct {
	guard     *Guard
	id        store.ID
	half      *store.HeldHalf // nil for a whole copy
	keepsFile bool            // see KeepFile
	current   bool            // see NoteCurrent
	acked     bool            // an ack was still binding when the attempt began, so a list from then may lack its entry

	mu        sync.Mutex
	challenge rpc.FullChallenge
	asked     time.Duration
	proofs    []Proof
}

// Begin opens an attempt, which the caller must Close.
func (g *Guard) Begin(id store.ID) *Attempt {
	a := &Attempt{guard: g, id: id}
	if h, ok := g.Half(id); ok {
		a.half = &h
	}
	g.mu.Lock()
	g.attempts[id]++
	a.acked = g.acked[id] > g.cfg.Now()
	g.mu.Unlock()
	a.Challenge()
	return a
}

// Half says what a held shelf is a half of. One that an entry lists is an item
// like any other, whatever its bytes look like.
func (g *Guard) Half(id store.ID) (store.HeldHalf, bool) {
	h, ok := g.cfg.Halves.Of(id)
	return h, ok && !g.cfg.Listed(id)
}

// KeepFile is for a retiring keeper whose drive takes no writes. Delete then only stops counting the copy. That destroys nothing,
// so proofs count even if the copy is too damaged to check them against. It must come before any proof.
func (a *Attempt) KeepFile() { a.keepsFile = a.guard.cfg.Retiring() }

// NoteCurrent says that the catalogue has all that had been archived at some moment since the attempt began.
func (a *Attempt) NoteCurrent() { a.current = true }

// Close ends the attempt, whether or not the copy was deleted.
func (a *Attempt) Close() {
	g := a.guard
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.attempts[a.id]--; g.attempts[a.id] == 0 {
		delete(g.attempts, a.id)
	}
}

// Challenge returns a new question for the other keepers, and forgets all earlier proofs.
func (a *Attempt) Challenge() rpc.FullChallenge {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.challenge, a.asked, a.proofs = rpc.FullChallenge{Shelf: a.id}, a.guard.cfg.Now(), nil
	if a.half != nil {
		a.challenge.Shelf, a.challenge.Half = a.half.Whole, &a.half.Kind
	}
	rand.Read(a.challenge.Nonce[:]) // no decision depends on the value, so the simulator stays deterministic
	return a.challenge
}

// Accept checks a keeper's answer to the latest challenge, and counts it if it is right.
func (a *Attempt) Accept(from *placement.Keeper, proof rpc.FullProof) error {
	a.mu.Lock()
	challenge := a.challenge
	a.mu.Unlock()
	err := a.check(challenge.Nonce, from.Key, proof)
	if err != nil && !(errors.Is(err, store.ErrDamaged) && a.keepsFile) {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if challenge.Nonce == a.challenge.Nonce {
		a.proofs = append(a.proofs, Proof{Keeper: from, Whole: proof.Whole, Listed: proof.Listed})
	}
	return nil
}

// Delete deletes the copy if the rule allows it. hosts is how many whole copies
// the caller wants to remain, and halves are all that keepers claim of the shelf.
func (a *Attempt) Delete(hosts int, halves []placement.Half) error {
	g := a.guard
	a.mu.Lock()
	defer a.mu.Unlock()
	c := Case{
		Half: a.half != nil, Listed: g.cfg.Listed(a.challenge.Shelf), Unacknowledged: g.marks.has(a.id),
		Named: a.half == nil && g.named(a.id), Released: g.cfg.Released(), Current: a.current && !a.acked,
		Nameless: g.cfg.Halves.Nameless(a.id), Hosts: hosts, Proofs: a.proofs, Age: g.cfg.Now() - a.asked,
	}
	for _, h := range halves {
		if c.Half && h.Kind != a.half.Kind {
			c.OtherHalves = append(c.OtherHalves, h.Keeper)
		}
	}
	if !Allows(c) {
		return errNotAllowed
	}
	var err error
	if !a.keepsFile {
		err = g.cfg.Store.Drop(a.id)
	}
	if a.keepsFile || disk.ReadOnly(err) && g.cfg.Retiring() { // the owner is waiting to hear that the drive can go
		err = g.cfg.Store.Abandon(a.id)
	}
	if err != nil {
		return err
	}
	g.cfg.Halves.Forget(a.id)
	return nil
}
