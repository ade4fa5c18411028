//go:build !race

package deletion_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/archive/keeper/deletion"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

// The model runs real guards and stores on model disks. It plays the network
// and the rest of the keeper as an adversary: any keeper may try to delete at
// any time, and any answer may be lost, repeated or late. It judges by the
// bytes on the disks, and not by what the guards believe.

const (
	keeperCount = 6 // the last two share a host
	whole       = store.HalfKinds
	ackTerm     = time.Minute
)

// form is the bytes of the whole shelf or of one half.
type form struct {
	manifest store.Manifest
	data     []byte
}

// forms has the three halves, and then the whole shelf of two pieces.
var forms = func() (all [whole + 1]form) {
	data := make([]byte, store.PieceBytes+100)
	rand.NewChaCha8([32]byte{}).Read(data)
	all[whole] = form{store.Describe(data), data}
	for kind := range store.HalfKinds {
		cut, _ := store.CutHalf(all[whole].manifest, kind, all[whole].get)
		all[kind] = form{store.Describe(cut), cut}
	}
	return all
}()

func (f form) piece(n int) ([]byte, error) {
	offset, length := f.manifest.Span(n)
	return f.data[offset:][:length], nil
}

func (f form) get(pieces []int, sink func(int, []byte) error) (err error) {
	for _, n := range pieces {
		data, _ := f.piece(n)
		err = errors.Join(err, sink(n, data))
	}
	return err
}

type keeper struct {
	*placement.Keeper
	disk   *fakedisk.FS
	store  *store.Store
	halves *store.HalfIndex
	guard  *deletion.Guard

	kind                     store.HalfKind // of what it holds, or last held
	listed, retiring, cutOff bool
	attempt                  *deletion.Attempt
	challenge                rpc.FullChallenge
}

func (k *keeper) id() store.ID { return forms[k.kind].manifest.ID() }
func (k *keeper) holds() bool  { return k.store.Size(k.id()) > 0 }
func (k *keeper) path() string { return "shelves/" + k.id().String() }

// sound compares the keeper's file with the true bytes.
func (k *keeper) sound() bool {
	file, err := k.disk.OpenFile(k.path(), os.O_RDONLY)
	if err != nil {
		return false
	}
	f := forms[k.kind]
	data := make([]byte, len(f.data))
	_, err = io.ReadFull(io.NewSectionReader(file, int64(len(f.manifest)), int64(len(data))), data)
	return err == nil && bytes.Equal(data, f.data)
}

type answer struct {
	from, to *keeper
	proof    rpc.FullProof
}

type world struct {
	now      time.Duration
	keepers  []*keeper
	answers  []answer  // all that were ever sent
	acked    []*keeper // whose acks the origin has
	archived bool
	// harmed are the keepers whose sound copy a failure or rot has destroyed. Each
	// may cost the shelf one host. Deletions may cost it none.
	harmed   []*keeper
	failures int
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start opens a keeper's disk as a new process does.
func (w *world) start(t rapid.TB, k *keeper) {
	var err error
	k.store, err = store.Open(k.disk, func() int64 { return 1 << 30 })
	must(t, err)
	k.halves, k.attempt = store.OpenHalfIndex(k.store), nil
	if k.kind != whole && k.holds() {
		// The index looks for labels only in shelves of real size.
		must(t, k.halves.Keep(forms[whole].manifest, k.kind, forms[whole].get))
	}
	k.guard, err = deletion.Open(deletion.Config{
		Self: k.Key, FS: k.disk, Store: k.store, Halves: k.halves, Holds: k.store.Has,
		Listed:   func(id store.ID) bool { return k.listed && id == forms[whole].manifest.ID() },
		Retiring: func() bool { return k.retiring },
		Named:    func(store.ID) bool { return false }, // the model is of copies that may go
		Released: func() bool { return k.retiring },
		AckTerm:  ackTerm,
		Now:      func() time.Duration { return w.now },
	})
	must(t, err)
}

func newWorld(t rapid.TB) *world {
	w := new(world)
	for i := range byte(keeperCount) {
		k := &keeper{disk: fakedisk.New(), kind: whole, Keeper: &placement.Keeper{
			Key: identity.Key{i + 1}, Machine: placement.Machine{min(i, keeperCount-2)}, Addr: netip.MustParseAddrPort("127.0.0.1:1"),
		}}
		w.start(t, k)
		w.keepers = append(w.keepers, k)
	}
	return w
}

// give stores the whole shelf or a half on a keeper that has neither.
func (w *world) give(t rapid.TB, k *keeper, kind store.HalfKind) {
	f := forms[whole]
	if k.kind = kind; kind != whole {
		must(t, k.halves.Keep(f.manifest, kind, f.get))
		return
	}
	_, err := k.store.Begin(f.manifest)
	must(t, err)
	k.guard.NoteUpload(k.id())
	must(t, k.store.Keep(f.manifest, f.data))
}

func (w *world) acknowledge(k *keeper) {
	if k.kind == whole && k.guard.Promise(k.id()) == nil {
		w.acked = append(w.acked, k)
		w.archived = w.archived || hosts(w.acked) >= placement.Quorum
	}
}

func (w *world) those(test func(*keeper) bool) []*keeper {
	return slices.DeleteFunc(slices.Clone(w.keepers), func(k *keeper) bool { return !test(k) })
}

// pick draws a keeper that passes the test, and skips the step if there is none.
func (w *world) pick(t *rapid.T, test func(*keeper) bool) *keeper {
	keepers := w.those(test)
	if len(keepers) == 0 {
		t.Skip()
	}
	k := keepers[rapid.IntRange(0, len(keepers)-1).Draw(t, "choice")]
	t.Log("keeper", k.Key[0])
	return k
}

func hosts(keepers []*keeper) int {
	machines := map[placement.Machine]bool{}
	for _, k := range keepers {
		machines[k.Machine] = true
	}
	return len(machines)
}

func (w *world) soundCopies(kind store.HalfKind) []*keeper {
	return w.those(func(k *keeper) bool { return k.kind == kind && k.sound() })
}

func (w *world) harm(k *keeper) {
	if k.sound() {
		w.harmed = append(w.harmed, k)
	}
}

// ask sends a keeper's challenge to all that it can reach. The answers stay in the network.
func (w *world) ask(k *keeper, lodge bool) {
	for _, other := range w.those(func(other *keeper) bool { return other.cutOff == k.cutOff }) {
		other.listed = other.listed || k.listed && lodge
		if proof, err := other.guard.Prove(k.challenge, func(int) error { return nil }); err == nil {
			w.answers = append(w.answers, answer{other, k, proof})
		}
	}
}

func (w *world) begin(k *keeper) {
	k.attempt = k.guard.Begin(k.id())
	k.challenge = k.attempt.Challenge()
}

// finish delivers the answers that arrive, old ones too, and tries to delete.
func (w *world) finish(k *keeper, wanted int, arrives func() bool) (deleted bool) {
	for _, a := range w.answers {
		if a.to == k && arrives() {
			k.attempt.Accept(a.from.Keeper, a.proof)
		}
	}
	deleted = k.attempt.Delete(wanted, nil) == nil
	k.attempt.Close()
	k.attempt = nil
	return deleted
}

func (w *world) actions() map[string]func(*rapid.T) {
	anybody := func(*keeper) bool { return true }
	trying := func(k *keeper) bool { return k.attempt != nil }
	empty := func(k *keeper) bool { return !k.holds() && !trying(k) }
	return map[string]func(*rapid.T){
		"": w.check,
		"copy": func(t *rapid.T) {
			w.needSource(t)
			w.give(t, w.pick(t, empty), whole)
		},
		"halve": func(t *rapid.T) {
			w.needSource(t)
			w.give(t, w.pick(t, empty), store.HalfKind(rapid.IntRange(0, int(store.Parity)).Draw(t, "kind")))
		},
		"mend": func(t *rapid.T) {
			w.needSource(t)
			k := w.pick(t, func(k *keeper) bool { return k.holds() && !trying(k) && !k.sound() })
			must(t, k.store.Mend(forms[k.kind].manifest, forms[k.kind].piece))
		},
		"acknowledge": func(t *rapid.T) { w.acknowledge(w.pick(t, (*keeper).holds)) },
		"gain or lose the entry": func(t *rapid.T) {
			k := w.pick(t, anybody)
			k.listed = !k.listed && w.archived
		},
		"retire or stop retiring": func(t *rapid.T) { k := w.pick(t, anybody); k.retiring = !k.retiring },
		"partition or heal":       func(t *rapid.T) { k := w.pick(t, anybody); k.cutOff = !k.cutOff },
		"pause":                   func(*rapid.T) { w.now += deletion.MaxProofAge/2 + time.Second },
		"power cut": func(t *rapid.T) {
			k := w.pick(t, func(k *keeper) bool { return k.kind == whole || k.sound() })
			held := k.holds()
			k.disk = k.disk.PowerLoss(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "luck"), 0)))
			if w.start(t, k); !held {
				must(t, k.store.Drop(k.id())) // the model follows one shelf a keeper, so no deleted file comes back
			}
		},
		"fail for good": func(t *rapid.T) {
			if w.failures++; w.failures > 2 {
				t.Skip()
			}
			k := w.pick(t, anybody)
			w.harm(k)
			k.disk, k.listed = fakedisk.New(), false
			w.start(t, k)
		},
		"rot": func(t *rapid.T) {
			k := w.pick(t, (*keeper).sound)
			w.harm(k)
			f := forms[k.kind]
			offset, _ := f.manifest.Span(rapid.IntRange(0, f.manifest.Pieces()-1).Draw(t, "piece"))
			file, err := k.disk.OpenFile(k.path(), os.O_RDWR)
			must(t, err)
			_, err = file.WriteAt([]byte{^f.data[offset]}, int64(len(f.manifest))+offset)
			must(t, errors.Join(err, file.Sync()))
		},
		// Retiring, shrinking and dropping surplus differ only in the hosts that they ask for.
		"begin to delete": func(t *rapid.T) {
			k := w.pick(t, func(k *keeper) bool { return k.holds() && !trying(k) })
			w.begin(k)
			w.ask(k, rapid.Bool().Draw(t, "lodge"))
		},
		"ask again": func(t *rapid.T) { w.ask(w.pick(t, trying), true) },
		"delete":    func(t *rapid.T) { w.delete(t, w.pick(t, trying)) },
		"several delete together": func(t *rapid.T) {
			racing := w.those(func(k *keeper) bool { return k.holds() && !trying(k) && rapid.IntRange(0, 3).Draw(t, "joins") < 3 })
			for _, k := range racing {
				w.begin(k)
				w.ask(k, true)
			}
			for _, k := range racing {
				w.delete(t, k)
			}
		},
		"delete at once": func(t *rapid.T) {
			k := w.pick(t, func(k *keeper) bool { return k.holds() && !trying(k) })
			w.deleteAtOnce(t, k)
		},
	}
}

func (w *world) needSource(t *rapid.T) {
	if w.archived && len(w.soundCopies(whole)) == 0 {
		t.Skip()
	}
}

func (w *world) delete(t *rapid.T, k *keeper) {
	w.finish(k, rapid.IntRange(0, placement.FileCopies-1).Draw(t, "hosts"), func() bool { return rapid.IntRange(0, 9).Draw(t, "loss") < 9 })
}

// deleteAtOnce lets nothing happen between the challenge and the deletion, so
// what is left must be safe whatever harm was done before.
func (w *world) deleteAtOnce(t *rapid.T, k *keeper) {
	counted := k.listed || k.kind != whole || slices.Contains(w.acked, k) && !k.guard.Unacknowledged(k.id())
	w.begin(k)
	w.ask(k, rapid.Bool().Draw(t, "lodge"))
	if w.delete(t, k); k.holds() || !counted {
		return
	}
	safe := func(kind store.HalfKind) []*keeper {
		return slices.DeleteFunc(w.soundCopies(kind), func(other *keeper) bool { return k.listed && !other.listed || other.retiring })
	}
	if wholes := hosts(safe(whole)); wholes < placement.Quorum && (k.kind == whole || len(safe(k.kind)) == 0) {
		t.Fatalf("a copy of kind %d was deleted, and %d hosts that stay have a sound copy and the entry", k.kind, wholes)
	}
	if k.kind == whole && !slices.ContainsFunc(w.keepers, func(k *keeper) bool { return k.attempt != nil }) {
		w.harmed = nil // three hosts have just proved that the shelf is past that harm
	}
}

// check is the promise: three hosts have the shelf, less those that were harmed.
// So after two failures, and any number of deletions, it can still be fetched.
func (w *world) check(t *rapid.T) {
	if left := hosts(w.soundCopies(whole)); w.archived && left < placement.Quorum-hosts(w.harmed) {
		t.Fatalf("%d hosts have a sound copy, and only %d were harmed", left, hosts(w.harmed))
	}
}

func TestNoOrderOfEventsDeletesAnArchivedShelf(t *testing.T) {
	for _, name := range []string{"from the upload on", "once archived", "with spare copies"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, func(t *rapid.T) {
				w := newWorld(t)
				copies := placement.Quorum
				if name == "with spare copies" {
					copies = rapid.IntRange(placement.Quorum+1, keeperCount).Draw(t, "copies")
				}
				for _, k := range w.keepers[:copies] {
					if w.give(t, k, whole); name != "from the upload on" {
						w.acknowledge(k)
						k.listed = rapid.Bool().Draw(t, "listed")
					}
				}
				t.Repeat(w.actions())
			})
		})
	}
}
