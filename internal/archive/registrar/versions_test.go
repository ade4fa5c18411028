package registrar

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

var versionsKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// originRun signs versions of one name as a run of the origin does.
type originRun struct {
	t *testing.T
	versions
	*catalogue.Catalogue
	log uint64
	now time.Time
}

func newOriginRun(t *testing.T, number int, now time.Time, known ...catalogue.Signed) *originRun {
	c, err := catalogue.Open(fakedisk.New(), identity.KeyOf(versionsKey), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	r := &originRun{t: t, Catalogue: c, log: uint64(number+1)*catalogue.MaxRuns + 1, now: now}
	r.learn(known...)
	return r
}

func (r *originRun) learn(entries ...catalogue.Signed) {
	if _, err := r.Append(entries); err != nil {
		r.t.Fatal(err)
	}
}

// add gives the entry for a content. follows is what the station knows.
func (r *originRun) add(content byte, follows ...catalogue.Stamp) catalogue.Signed {
	return r.addAs("frame", content, follows...)
}

func (r *originRun) addAs(name string, content byte, follows ...catalogue.Stamp) catalogue.Signed {
	e := &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{ID: store.ID{content}}}, Files: []catalogue.File{{Name: name, Hash: [32]byte{content}}}}
	for _, s := range follows {
		e.Follow(s)
	}
	if err := r.assign(r.Catalogue, e, 0, archived.RunOf(r.log), r.now); err != nil {
		r.t.Fatal(err)
	}
	signed := catalogue.Sign(versionsKey, catalogue.Position{Run: r.log, Index: r.Heads()[r.log]}, e)
	r.learn(signed)
	return signed
}

func opened(t *testing.T, signed ...catalogue.Signed) (items []catalogue.Item) {
	entries, err := catalogue.OpenAll(signed, identity.KeyOf(versionsKey))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range entries {
		items = append(items, e.Items()...)
	}
	return items
}

func TestVersionsKeepTheirOrderAcrossRestartsWithTheClockSetBack(t *testing.T) {
	var all []catalogue.Signed
	expect := func(content byte, signed catalogue.Signed) {
		t.Helper()
		all = append(all, signed)
		if newest := catalogue.Order(opened(t, all...))[0]; newest.Hash[0] != content || newest.OrderUnknown {
			t.Errorf("after %d was added, the newest is %d; order unknown: %v", content, newest.Hash[0], newest.OrderUnknown)
		}
	}
	restart := func(known ...catalogue.Signed) *originRun { // each run is a day earlier than the last
		return newOriginRun(t, len(all), time.Now().AddDate(0, 0, -len(all)), known...)
	}
	for _, content := range []byte{1, 1, 2, 1} {
		expect(content, restart(all...).add(content))
	}
	var receipt []catalogue.Stamp
	for _, it := range opened(t, all...) {
		receipt = append(receipt, it.Entry.Stamp())
	}
	expect(3, restart().add(3, receipt...)) // only the station knows the earlier versions
	expect(4, restart(all...).add(4, catalogue.Stamp{Added: math.MaxInt64}))
	expect(5, restart(all...).add(5)) // the station's number did not overflow the order

	r := restart(all...)
	if repeats := opened(t, r.add(6), r.add(6)); repeats[0].Entry.Added != repeats[1].Entry.Added {
		t.Error("a repeat within one run got a new place")
	}
}

// Runs with any clocks start from any part of what earlier runs signed, and may learn the rest later.
func TestTheNewestVersionIsTheLastAddedOrIsMarked(t *testing.T) {
	marked := 0
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var all []catalogue.Signed
		for run := range 4 {
			r := newOriginRun(t, run, time.Unix(1e9+rng.Int64N(1e6), 0), all[:rng.IntN(len(all)+1)]...)
			for range 1 + rng.IntN(3) {
				informed, last := rng.IntN(4) == 0, byte(rng.IntN(3))
				if informed {
					r.learn(all...)
				}
				all = append(all, r.add(last))
				items := catalogue.Order(catalogue.Order(opened(t, all...))) // commands order a list more than once
				for i, it := range items {
					if it.Hash[0] == last && (i > 0 && !it.OrderUnknown || it.OrderUnknown != items[0].OrderUnknown || informed && it.OrderUnknown) {
						t.Fatalf("seed %d: the last added is in place %d; marked: %v; the origin knew all: %v", seed, i, it.OrderUnknown, informed)
					}
				}
				if items[0].OrderUnknown {
					marked++
				}
			}
		}
	}
	if marked == 0 {
		t.Error("no history had an unknown order")
	}
}

func TestACorrectionIsTheNewestAfterMoreRunsThanAnEntryCanName(t *testing.T) {
	var others []catalogue.Signed
	first := newOriginRun(t, 0, time.Unix(1e9, 0)).add(1)
	for run := range catalogue.MaxFollows + 10 {
		others = append(others, newOriginRun(t, 1+run, time.Unix(2e9+int64(run), 0)).addAs("other", 9))
	}
	correction := newOriginRun(t, 1000, time.Unix(3e9, 0), append(others, first)...).add(2)
	if newest := catalogue.Order(opened(t, first, correction))[0]; newest.Hash[0] != 2 || newest.OrderUnknown {
		t.Errorf("the newest is %d; order unknown: %v", newest.Hash[0], newest.OrderUnknown)
	}
}

func TestAddingAgainSettlesMoreRivalsThanAnEntryCanName(t *testing.T) {
	var all []catalogue.Signed
	for run := range catalogue.MaxFollows + 10 {
		all = append(all, newOriginRun(t, run, time.Unix(1e9+int64(run), 0)).add(1))
	}
	r := newOriginRun(t, 1000, time.Unix(2e9, 0), all...)
	if newest := catalogue.Order(opened(t, append(all, r.add(2), r.add(2))...))[0]; newest.Hash[0] != 2 || newest.OrderUnknown {
		t.Errorf("the newest is %d; order unknown: %v", newest.Hash[0], newest.OrderUnknown)
	}
}

// An origin signs a station's entry and freezes before it answers. The station adds the file at the other, and then corrects it.
func TestAnEntryThatItsStationNeverHeardOfIsOlderThanItsCorrection(t *testing.T) {
	frozen, other := newOriginRun(t, 0, time.Unix(2e9, 0)), newOriginRun(t, 1, time.Unix(1e9, 0))
	run := archived.RunOf(frozen.log)
	first := func() *catalogue.Entry {
		return &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{ID: store.ID{1}}}, Files: []catalogue.File{{Name: "frame", Hash: [32]byte{1}}}}
	}
	place, err := frozen.reserve(frozen.Catalogue, first(), run, frozen.now)
	if err != nil {
		t.Fatal(err)
	}
	unheard := first()
	if err := frozen.assign(frozen.Catalogue, unheard, place.Added, run, frozen.now.Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	all := []catalogue.Signed{other.add(1, place), other.add(2), catalogue.Sign(versionsKey, catalogue.Position{Run: frozen.log}, unheard)}
	if newest := catalogue.Order(opened(t, all...))[0]; newest.Hash[0] != 2 || newest.OrderUnknown {
		t.Errorf("the newest is %d; order unknown: %v", newest.Hash[0], newest.OrderUnknown)
	}
	frozen.learn(all[:2]...)
	if err := frozen.assign(frozen.Catalogue, first(), place.Added, run, frozen.now); err != errPlacePassed {
		t.Errorf("an old request, taken up after the correction was known, gave: %v", err)
	}
}

func TestARequestThatWasGivenUpDoesNotReplaceAFileThatWasAddedAgainSince(t *testing.T) {
	r := newOriginRun(t, 0, time.Unix(2e9, 0))
	run := archived.RunOf(r.log)
	version := func(content byte) *catalogue.Entry {
		return &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{ID: store.ID{content}}}, Files: []catalogue.File{{Name: "frame", Hash: [32]byte{content}}}}
	}
	reserve := func(content byte) int64 {
		place, err := r.reserve(r.Catalogue, version(content), run, r.now)
		if err != nil {
			t.Fatal(err)
		}
		return place.Added
	}
	r.add(1)
	givenUp, again := reserve(2), version(1)
	if err := r.assign(r.Catalogue, again, reserve(1), run, r.now); err != nil {
		t.Fatal(err)
	}
	if late := version(2); r.assign(r.Catalogue, late, givenUp, run, r.now) == nil && late.Added > again.Added {
		t.Error("the version that was given up is the newest")
	}
	if fresh := version(2); r.assign(r.Catalogue, fresh, reserve(2), run, r.now) != nil || fresh.Added <= again.Added {
		t.Error("a version that is added afterwards is not the newest")
	}
}
