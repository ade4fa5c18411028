package catalogue

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

var (
	originKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	origin    = identity.KeyOf(originKey)
)

func unlimited() int64 { return 1 << 40 }

func entryOf(name string) *Entry {
	sum := sha256.Sum256([]byte(name))
	return &Entry{Telescope: "East", Shelves: []Shelf{{ID: sum, Size: 5}}, Files: []File{{Name: name, Size: 5, Time: 100, Hash: sum}}}
}

func logOf(run uint64, count uint32) (log []Signed) {
	for i := range count {
		log = append(log, Sign(originKey, Position{run, i}, entryOf(fmt.Sprintf("%d/%0200d", run, i))))
	}
	return log
}

func contents(t interface{ Fatal(...any) }, c *Catalogue) (all []Signed) {
	if err := c.Since(nil, func(s Signed) bool { all = append(all, s); return true }); err != nil {
		t.Fatal(err)
	}
	return all
}

func sameEntries(a, b []Signed) bool { return slices.EqualFunc(a, b, slices.Equal[Signed]) }

// As for shelves: the process stops at each step, may start again, and then
// the power goes. What Heads showed at any time has been acknowledged.
func TestAppendedEntriesSurvivePowerLossAtEveryStep(t *testing.T) {
	logs := map[uint64][]Signed{1: logOf(1, 6), 2: logOf(2, 2)}
	for steps, finished := 0, false; !finished; steps++ {
		for _, restart := range []bool{false, true} {
			fsys, acked := fakedisk.New(), Heads{}
			fsys.StopAfter(steps)
			if c, err := Open(fsys, origin, unlimited); err == nil {
				for _, batch := range [][]Signed{logs[1][:1], logs[1][1:4], logs[2], logs[1][4:]} {
					c.Append(batch)
				}
				acked = c.Heads()
			}
			finished = maps.Equal(acked, Heads{1: 6, 2: 2})
			if fsys.StopAfter(-1); restart {
				c, err := Open(fsys, origin, unlimited)
				if err != nil || acked.Ahead(c.Heads()) {
					t.Fatalf("a restart after %d steps forgot entries: %v", steps, err)
				}
				acked = c.Heads()
			}
			for seed := range uint64(30) {
				var luck *rand.Rand
				if seed > 0 {
					luck = rand.New(rand.NewPCG(seed, uint64(steps)))
				}
				after, err := Open(fsys.PowerLoss(luck), origin, unlimited)
				if err != nil {
					t.Fatal(err)
				}
				heads := after.Heads()
				if acked.Ahead(heads) || !sameEntries(contents(t, after), slices.Concat(logs[1][:heads[1]], logs[2][:heads[2]])) {
					t.Fatalf("after %d steps (restart %v, seed %d): %v of %v", steps, restart, seed, heads, acked)
				}
				if _, err := after.Append(slices.Concat(logs[1], logs[2])); err != nil || len(contents(t, after)) != 8 {
					t.Fatalf("a torn log cannot be continued: %v", err)
				}
			}
		}
	}
}

func TestAnyOrderOfDeliveryGivesAPrefixOfEachLog(t *testing.T) {
	all := slices.Concat(logOf(1, 4), logOf(2, 4))
	rapid.Check(t, func(t *rapid.T) {
		c, _ := Open(fakedisk.New(), origin, unlimited)
		want := Heads{}
		for _, batch := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(all), 0, 6), 0, 8).Draw(t, "batches") {
			if _, err := c.Append(batch); err != nil {
				t.Fatal(err)
			}
			for _, s := range batch {
				if at := s.Position(); at.Index == want[at.Run] {
					want[at.Run]++
				}
			}
		}
		if !sameEntries(contents(t, c), slices.Concat(all[:want[1]], all[4:4+want[2]])) {
			t.Fatalf("has %v, not %v", c.Heads(), want)
		}
	})
}

func TestFilter(t *testing.T) {
	item := entryOf("night 1/M42 [Ha].fits").Items()[0]
	for want, filters := range map[bool][]Filter{
		true: {
			{}, {Telescope: "east"}, {Name: "m42 [ha]"}, {Name: "*.FITS"}, {Name: "night */*"}, {From: 100, To: 100}, {NoStream: true},
			{Wanted: []string{"East/"}}, {Wanted: []string{"x", "East/night 1"}}, {Wanted: []string{fmt.Sprintf("%X", item.Hash)}},
		},
		false: {{Telescope: "eas"}, {Name: "*.ser"}, {From: 101}, {To: 99}, {Wanted: []string{"East/night"}}},
	} {
		for _, f := range filters {
			if m, _ := f.Matcher(); m.Matches(item) != want || len(f.Wanted) == 1 && (len(f.Unmatched([]Item{item})) == 0) != want {
				t.Errorf("%+v should give %v", f, want)
			}
		}
	}
}

// The fuzzer cannot forge a signature, so its bytes are signed for it: a
// station chooses them, and the origin signs whatever passes Validate.
func FuzzEntry(f *testing.F) {
	f.Add(codec.Encode(entryOf("a/b")))
	f.Add(codec.Encode(entryOf("../b")))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := Signed(body).Open(origin); err == nil {
			t.Fatal("it opened with no signature")
		}
		Grant(body).Telescope(origin, origin)
		e, err := Signed(sign.Entry.Sign(originKey, origin, append(make([]byte, positionBytes), body...))).Open(origin)
		if err != nil {
			return
		}
		var size int64
		for _, s := range e.Shelves {
			size += s.Size
		}
		for _, it := range e.Items() {
			if it.Offset < 0 || it.Size < 0 || it.Offset+it.Size > size || filepath.Separator == '/' && !filepath.IsLocal(it.Path()) {
				t.Fatalf("%+v is outside its shelves or its folder", it.File)
			}
		}
	})
}

func FuzzLog(f *testing.F) {
	log := []byte(logMagic)
	for _, s := range logOf(1, 2) {
		log = appendFrame(log, s)
	}
	f.Add(log)
	f.Add(log[:len(log)-9])
	f.Fuzz(func(t *testing.T, data []byte) {
		fsys := fakedisk.New()
		disk.Folder(fsys, logDir)
		disk.WriteFile(fsys, logName(1), data)
		c, err := Open(fsys, origin, unlimited)
		if err == nil && len(contents(t, c)) != int(c.Heads()[1]) {
			t.Fatal("it claims entries that it cannot read")
		}
	})
}

func FuzzFilter(f *testing.F) {
	f.Add("East/a", "*[a-", "2027-08-02 10:05")
	f.Fuzz(func(t *testing.T, wanted, name, from string) {
		filter := Filter{Wanted: []string{wanted}, Name: name}
		filter.From, _ = parseTime(from)
		if m, err := filter.Matcher(); err == nil {
			if items := m.Pick(entryOf("a/b")); len(items) > 0 && len(filter.Unmatched(items)) > 0 {
				t.Fatal("what matched is called unknown")
			}
		}
	})
}

// Two origins that cut one stream sign the same bytes under two names, and each may sign its entry again.
func TestTheSameBytesUnderTwoNamesCountOnceForEach(t *testing.T) {
	c, err := Open(fakedisk.New(), origin, unlimited)
	if err != nil {
		t.Fatal(err)
	}
	shelf := entryOf("bytes").Shelves[0]
	for i, seq := range []uint64{1, 2, 1, 2, 1} {
		file := File{Name: ChunkName(7, seq), Seq: seq, Size: shelf.Size, Hash: shelf.ID}
		if _, err := c.Append([]Signed{Sign(originKey, Position{1, uint32(i)}, &Entry{Telescope: Stream, Shelves: []Shelf{shelf}, Files: []File{file}})}); err != nil {
			t.Fatal(err)
		}
	}
	if chunks := c.Totals().Chunks; chunks != 2 {
		t.Errorf("two chunks count as %d", chunks)
	}
	if !c.ListsChunk(shelf.ID, ChunkName(7, 2)) || c.ListsChunk(shelf.ID, ChunkName(7, 3)) {
		t.Error("it does not know the shelf by exactly its two names")
	}
}
