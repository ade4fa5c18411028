//go:build !race

package deletion_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"umbra/internal/archive/keeper/deletion"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

func always() bool { return true }

// The model shows that the guard never deletes too much. These cases show that it deletes at all.
func TestWhatMayBeDeleted(t *testing.T) {
	for name, c := range map[string]struct {
		own     store.HalfKind
		others  []store.HalfKind
		hosts   int
		pause   time.Duration
		deleted bool
	}{
		"a copy beside three":            {own: whole, others: []store.HalfKind{whole, whole, whole}, deleted: true},
		"a copy beside two":              {own: whole, others: []store.HalfKind{whole, whole}},
		"a copy beside two and halves":   {own: whole, others: []store.HalfKind{whole, whole, store.Even, store.Odd}},
		"a surplus copy beside too few":  {own: whole, others: []store.HalfKind{whole, whole, whole}, hosts: 4},
		"a copy after a long pause":      {own: whole, others: []store.HalfKind{whole, whole, whole}, pause: deletion.MaxProofAge + 1},
		"the even half beside three":     {own: store.Even, others: []store.HalfKind{whole, whole, whole}, deleted: true},
		"the odd half beside three":      {own: store.Odd, others: []store.HalfKind{whole, whole, whole}, deleted: true},
		"the parity half beside three":   {own: store.Parity, others: []store.HalfKind{whole, whole, whole}, deleted: true},
		"a half beside the same half":    {own: store.Parity, others: []store.HalfKind{store.Parity}, deleted: true},
		"a half beside the other halves": {own: store.Parity, others: []store.HalfKind{store.Even, store.Odd, whole}},
	} {
		w := newWorld(t)
		k := w.keepers[0]
		k.listed = true
		w.give(t, k, c.own)
		for i, kind := range c.others {
			w.give(t, w.keepers[1+i], kind)
		}
		w.begin(k)
		w.ask(k, true)
		w.now += c.pause
		if deleted := w.finish(k, c.hosts, always); deleted != c.deleted || k.holds() == deleted {
			t.Errorf("%s: deleted is %v", name, deleted)
		}
	}
}

func TestACopyThatWasAcknowledgedAgainGoesOnlyWhenItsKeeperRetires(t *testing.T) {
	for _, retiring := range []bool{false, true} {
		w := newWorld(t)
		k := w.keepers[0]
		k.listed = true
		for _, each := range w.keepers[:4] {
			w.give(t, each, whole)
		}
		must(t, k.guard.Acknowledge(forms[whole].manifest.ID()))
		k.retiring = retiring
		w.begin(k)
		w.ask(k, true)
		if deleted := w.finish(k, 0, always); deleted != retiring {
			t.Errorf("retiring is %v, and deleted is %v", retiring, deleted)
		}
	}
}

func TestAnOfferToReplaceADamagedCopyLeavesItAcknowledged(t *testing.T) {
	w := newWorld(t)
	k := w.keepers[0]
	w.give(t, k, whole)
	must(t, k.guard.Acknowledge(k.id()))
	file, err := k.disk.OpenFile(k.path(), os.O_RDWR)
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), int64(len(forms[whole].manifest)))
	must(t, errors.Join(err, file.Close()))
	if _, err := k.store.Piece(k.id(), 0, nil); err == nil {
		t.Fatal("the damage was not found")
	}
	w.give(t, k, whole)
	w.begin(k)
	if w.finish(k, 0, always) {
		t.Error("an acknowledged copy was deleted with no proof")
	}
}

func TestAHalfIsNotLeftToTheHostOfAnotherHalf(t *testing.T) {
	a, b := &placement.Keeper{Key: [32]byte{1}}, &placement.Keeper{Key: [32]byte{2}}
	if deletion.Allows(deletion.Case{Half: true, OtherHalves: []*placement.Keeper{a}, Proofs: []deletion.Proof{{Keeper: b}}}) {
		t.Error("the loss of that one host would cost two halves")
	}
}

func TestAnAckSurvivesAPowerCutAtAnyStep(t *testing.T) {
	for steps, acked := 0, false; !acked; steps++ {
		for seed := range uint64(20) {
			w := newWorld(t)
			k := w.keepers[0]
			w.give(t, k, whole)
			w.start(t, k) // which makes the mark durable
			if !k.guard.Unacknowledged(k.id()) {
				t.Fatal("a restart forgot that the upload was never acknowledged")
			}
			k.disk.StopAfter(steps)
			acked = k.guard.Promise(k.id()) == nil
			k.disk = k.disk.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
			w.start(t, k)
			if w.begin(k); w.finish(k, 0, always) && acked {
				t.Fatal("an acknowledged shelf was deleted with no proofs")
			}
		}
	}
}

// Earlier releases wrote no marks, so any of their shelves may have been acknowledged.
func TestAShelfWithNoMarkNeedsProofs(t *testing.T) {
	w := newWorld(t)
	k := w.keepers[0]
	must(t, k.store.Keep(forms[whole].manifest, forms[whole].data))
	w.start(t, k)
	w.give(t, k, whole) // a station offers it again
	if w.begin(k); w.finish(k, 0, always) {
		t.Error("it was deleted with no proofs")
	}
}

// A list can be current and lack the shelf while the origin still waits for another keeper's ack.
func TestAnAckBindsAnUploadUntilNoEntryCanBeSignedOnIt(t *testing.T) {
	for _, c := range []struct {
		beforeList, afterList time.Duration
		deleted               bool
	}{{0, 0, false}, {ackTerm - 1, time.Second, false}, {ackTerm, 0, true}} {
		w := newWorld(t)
		k := w.keepers[0]
		w.give(t, k, whole)
		must(t, k.guard.Acknowledge(k.id()))
		w.now += c.beforeList
		w.begin(k)
		k.attempt.NoteCurrent()
		w.now += c.afterList
		if deleted := w.finish(k, 0, always); deleted != c.deleted {
			t.Errorf("with a list from %v after the ack, deleted is %v", c.beforeList, deleted)
		}
	}
}
