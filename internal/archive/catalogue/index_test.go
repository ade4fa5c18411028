package catalogue

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/net/identity"
)

// library is a catalogue, and beside it everything that was signed, for a naive answer to any query.
type library struct {
	*Catalogue
	signed  []Signed
	entries []*Entry
	extra   []Signed // signed, and not in the catalogue
}

var indexKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// newLibrary has more entries than a search scans, and names that repeat, nest and differ in their Unicode form.
func newLibrary(t *testing.T, rng *rand.Rand) *library {
	c, err := Open(fakedisk.New(), identity.KeyOf(indexKey), func() int64 { return math.MaxInt64 })
	if err != nil {
		t.Fatal(err)
	}
	l, heads := &library{Catalogue: c}, Heads{}
	pick := func(options ...string) string { return options[rng.IntN(len(options))] }
	const entries, extra = scanFirst + 900, 40
	for i := range entries {
		e := &Entry{Telescope: pick("east", "east-2", "West"), Shelves: []Shelf{{}}, Added: int64(i)}
		for range 1 + rng.IntN(4) {
			number := rng.IntN(300)
			name := fmt.Sprint(pick("", "a/", "a.b/", "a/b/"), pick("M", "\u00e9", "e\u0301"), number, pick(".fits", ".SER"))
			e.Files = append(e.Files, File{Name: name, Time: int64(10*number + rng.IntN(3)), Hash: sha256.Sum256(fmt.Append(nil, number, rng.IntN(3)))})
		}
		log := uint64(1+rng.IntN(2)) * MaxRuns
		if earlier := l.entries; i%20 == 19 && earlier[i/2].Telescope != Stream {
			decision := Withdrawal(earlier[i/2].Items()[0], rng.IntN(4) == 0)
			decision.Seq, log = uint64(i), log+1
			e = Record(decision)
		} else if i%20 == 7 {
			e.Telescope, e.Files, log = Stream, []File{{Name: ChunkName(1, uint64(i)), Seq: uint64(i), Time: int64(i)}}, log+1
		}
		signed := Sign(indexKey, Position{log, heads[log]}, e)
		opened, _ := signed.decode()
		heads[log], l.signed, l.entries = heads[log]+1, append(l.signed, signed), append(l.entries, opened)
	}
	l.extra = l.signed[entries-extra:]
	for some := range slices.Chunk(l.signed[:entries-extra], 500) {
		some = slices.Clone(some)
		slices.SortStableFunc(some, func(a, b Signed) int { return int(a.Position().Run) - int(b.Position().Run) })
		if _, err := c.Append(some); err != nil {
			t.Fatal(err)
		}
		c.Page(Query{}) // which merges rows into blocks that have some
	}
	return l
}

// list is what a client makes of all entries.
func (l *library) list(m *Matcher) (items []Item) {
	var records Records
	for _, e := range l.entries {
		if e.IsRecord() {
			records.Note(e)
		} else if e.Telescope != Stream {
			items = append(items, e.Items()...)
		}
	}
	items = Order(slices.DeleteFunc(items, records.Withdrawn))
	MarkVersions(items)
	return slices.DeleteFunc(items, func(it Item) bool { return !m.Matches(it) })
}

// walk reads all pages of a query.
func (l *library) walk(t *testing.T, q Query) (items []Item, total int64) {
	q.Extra, q.Count = l.extra, true
	for {
		page, err := l.Page(q)
		entries, _ := each(page.Entries, Signed.decode)
		more, malformed := page.Items(entries)
		if err != nil || malformed != nil {
			t.Fatal(err, malformed)
		}
		if items, total = append(items, more...), max(total, page.Files); page.Next == nil {
			return items, total
		}
		q.Start, q.Count = *page.Next, false
	}
}

func described(items []Item) (lines []string) {
	for _, it := range items {
		lines = append(lines, fmt.Sprintf("%+q %x %d %s", it.Path(), it.Hash[:4], it.Time, it.Standing))
	}
	return slices.Sorted(slices.Values(lines))
}

func TestTheIndexAnswersAsReadingEveryEntryWould(t *testing.T) {
	l := newLibrary(t, rand.New(rand.NewPCG(1, 2)))
	for _, filter := range []Filter{
		{}, {NoStream: true, Telescope: "EAST"}, {From: 1000, To: 1101}, {Telescope: "west", From: 2900}, {Name: "*7.ser"}, {Name: "east/a/\u00e91"}, {Name: "nothing"},
		{Wanted: []string{"east/a", "east/a/b", "West", "east-2/e\u03015.fits", "stream/" + ChunkName(1, 2807)}},
		{Wanted: []string{fmt.Sprintf("%x", l.entries[2600].Files[0].Hash)}},
	} {
		m, _ := filter.Matcher()
		want := l.list(m)
		got, total := l.walk(t, Query{Filter: filter, Limit: 97})
		if !slices.Equal(described(got), described(want)) || total != int64(len(want)) {
			t.Errorf("%+v: the pages have %d files of %d, and the list %d", filter, len(got), total, len(want))
		}
		if rest, _ := l.walk(t, Query{Filter: filter, Limit: 1000, Start: Cursor{Offset: len(got) / 2}}); !slices.Equal(described(rest), described(got[len(got)/2:])) {
			t.Errorf("%+v: an offset of half leaves %d files of %d", filter, len(rest), len(got))
		}

		var found, matching []string
		from := Heads{MaxRuns: 30}
		l.Search(from, m, func(s Signed, _ []Item) bool { found = append(found, string(s)); return true })
		for i, s := range l.signed[:len(l.signed)-len(l.extra)] {
			if e := l.entries[i]; s.Position().Index >= from[s.Position().Run] && (e.IsRecord() || len(m.Pick(e)) > 0) {
				matching = append(matching, string(s))
			}
		}
		if slices.Sort(matching); !slices.Equal(found, matching) { // entries sort by their positions
			t.Errorf("%+v: a search finds %d entries of %d", filter, len(found), len(matching))
		}
	}

	all, _ := Filter{}.Matcher()
	for _, folder := range []string{"", "east/", "east/a/", "West/a/b/", "east/none/"} {
		children := func(items []Item) (names []string) {
			for _, it := range items {
				if rest, below := strings.CutPrefix(it.Path(), folder); below && strings.Contains(rest, "/") {
					names = append(names, rest[:strings.Index(rest, "/")])
				} else if below {
					names = append(names, fmt.Sprint(rest, it.Hash))
				}
			}
			return slices.Sorted(slices.Values(names))
		}
		got, _ := l.walk(t, Query{Folder: "/" + folder, Limit: 53})
		if want := slices.Compact(children(l.list(all))); !slices.Equal(children(got), want) {
			t.Errorf("the folder %q has %d files and folders, and should have %d", folder, len(got), len(want))
		}
	}
}

func TestAroundReadsATimeOrAMoment(t *testing.T) {
	var records Records
	for i, m := range []Moment{{"Second contact", time.Unix(50, 0)}, {"Baily's beads 1/2.", time.Unix(300, 0)}, {"second  CONTACT", time.Unix(100, 0)}} {
		decision, err := m.Decision()
		if decision.Seq = uint64(i); err != nil || Record(decision).Validate() != nil {
			t.Fatal(m, err)
		}
		records.Note(Record(decision))
	}
	for _, c := range []struct {
		at, within string
		from, to   int64 // zero for an error
	}{
		{"second-contact", "", 90, 110}, {" C2 ", "2 s", 98, 102}, {"baily's beads 1/2.", "1min", 240, 360}, {"1970-01-01 00:01:00", "5", 55, 65},
		{"third contact", "", 0, 0}, {"C2", "soon", 0, 0}, {"C2", "-1s", 0, 0}, {"", "5s", 0, 0},
	} {
		var f Filter
		err := f.Around(c.at, c.within, func() ([]Moment, error) { return records.Moments(), nil })
		if f.From != c.from*1e9 || f.To != c.to*1e9 || (err != nil) != (c.to == 0) {
			t.Errorf("%+v gave %+v and %v", c, f, err)
		}
	}
}
