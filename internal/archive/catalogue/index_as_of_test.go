package catalogue

import (
	"math"
	"math/rand/v2"
	"testing"

	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

func TestACatalogueThatIsAheadMakesTheSamePagesAsOfEarlierHeads(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	ahead := newLibrary(t, rng)
	behind, err := Open(fakedisk.New(), identity.KeyOf(indexKey), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	const had = 2000
	for i := range had {
		if _, err := behind.Append(ahead.signed[i : i+1]); err != nil {
			t.Fatal(err)
		}
	}
	for range 200 {
		q := Query{AsOf: new(behind.Heads()), Extra: ahead.signed[had-rng.IntN(5) : had+rng.IntN(60)], Limit: 1 + rng.IntN(300), Count: rng.IntN(2) == 0}
		if q.Folder = []string{"", "", "/", "/east/", "/West/a/"}[rng.IntN(5)]; q.Folder == "" {
			q.Start.Offset, q.Filter.From = rng.IntN(3000), int64(rng.IntN(2)*rng.IntN(3000))
		}
		want, errWant := behind.Page(q)
		got, errGot := ahead.Page(q)
		if errWant != nil || errGot != nil || got.Digest() != want.Digest() {
			t.Fatalf("in %q from %d, one has %d rows of %d and the other %d of %d: %v, %v", q.Folder, q.Start.Offset, len(got.Rows), got.Files, len(want.Rows), want.Files, errGot, errWant)
		}
	}
	if _, err := behind.Page(Query{AsOf: new(ahead.Heads()), Limit: 1}); err == nil {
		t.Error("a catalogue answers for entries that it lacks")
	}
}
