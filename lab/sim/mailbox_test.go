package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The model is a list that is kept in order by plain insertion.
func TestAMailboxGivesItsLettersInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var box mailbox
	var model []letter
	expect := func(l letter) {
		i := len(model)
		for i > 0 && l.before(&model[i-1]) {
			i--
		}
		model = slices.Insert(model, i, l)
	}
	now, mostStrays := time.Duration(0), 0
	for step := range uint32(40_000) {
		filling := step/2000%2 == 0
		if len(model) == 0 || rng.IntN(5) > 0 == filling {
			l := letter{at: now + time.Duration(rng.IntN(300)), count: step}
			box.insert(l)
			expect(l)
			continue
		}
		now, mostStrays = box.next(), max(mostStrays, len(box.strays))
		l := box.take()
		if l != model[0] || now != l.at {
			t.Fatalf("step %d: got %+v at %v, want %+v", step, l, now, model[0])
		}
		model = model[1:]
		switch rng.IntN(4) {
		case 0:
			l.at += time.Duration(rng.IntN(30))
			box.putBack(l)
			expect(l)
		case 1:
			box.tidy()
		}
	}
	if mostStrays == 0 {
		t.Error("the heap was never used")
	}
}
