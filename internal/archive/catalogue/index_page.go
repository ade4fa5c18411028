package catalogue

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
)

const (
	// MaxPageRows is the most files in one page. It has fewer once its entries fill pageBytes.
	MaxPageRows = 1000
	pageBytes   = 256 << 10
	// maxTelescopes are named in a page.
	maxTelescopes = 256
	// maxCompared versions of a name are read to tell whether their order is known.
	maxCompared = 64
)

// Query asks for a page of the files that match a filter, in order. Like a list, a page
// has each content of a name once, and nothing that was withdrawn. It has no chunks.
type Query struct {
	Filter Filter
	// Folder, if set, limits the page to what lies directly in it. One file stands for each folder below it.
	// It ends in a slash, and "/" has the telescopes.
	Folder string `cbor:",omitempty"`
	Start  Cursor
	Limit  int
	// Count asks for the totals, which takes a look at every match. A folder has none.
	Count bool `cbor:",omitempty"`
	// Extra are entries that the catalogue may lack. The page is as if it had them.
	Extra []Signed `cbor:",omitempty"`
	// AsOf, if set, makes the page as if the catalogue had just these entries, and Extra.
	AsOf *Heads `cbor:",omitempty"`
	// Digest asks a keeper to send only the page's digest.
	Digest bool `cbor:",omitempty"`
}

// Cursor is a place in a query's results: so many files on from a key of the index.
type Cursor struct {
	Key    []byte `cbor:",omitempty"`
	Offset int    `cbor:",omitempty"`
}

// Page is the answer to a Query. Only its entries are signed.
type Page struct {
	Entries []Signed
	Rows    []PageRow
	Next    *Cursor // nil after the last file
	// Files of so many Bytes match, if the query asked.
	Files, Bytes int64
	Telescopes   []string
}

// PageRow is a file of one of a page's entries.
type PageRow struct {
	_           struct{} `cbor:",toarray"`
	Entry, File int
	Standing    Standing
	ReplacedAt  int64
}

// Page answers a query from the index.
func (c *Catalogue) Page(q Query) (Page, error) {
	p, err := c.newPager(q.Extra, q.AsOf)
	if err != nil {
		return Page{}, err
	}
	return p.answer(q)
}

func (p *pager) answer(q Query) (Page, error) {
	m, err := q.Filter.Matcher()
	if err != nil {
		return Page{}, err
	}
	skip, limit := q.Start.Offset, min(q.Limit, MaxPageRows)
	if q.Count && q.Folder == "" {
		skip = p.count(q, m)
	}
	// Versions, and names in different Unicode forms, share a key.
	key, passed := "", 0
	for r, name := range p.matches(q, m) {
		if r.key != key {
			key, passed = r.key, 0
		}
		if skip--; skip < 0 && (len(p.Rows) >= limit || p.size >= pageBytes) {
			p.Next = &Cursor{[]byte(key), passed}
			break
		} else if skip < 0 {
			if err := p.addRow(*r, name); err != nil {
				return Page{}, err
			}
		}
		passed++
	}
	return p.Page, nil
}

// matches yields each file that the query picks from its start's key on, with all rows of its name.
func (p *pager) matches(q Query, m *Matcher) iter.Seq2[*row, []row] {
	return func(yield func(*row, []row) bool) {
		p.eachName(q, m, func(name []row) bool {
			shown := distinctRows(name)
			for i := range shown {
				if m.matchesRow(&shown[i]) && !yield(&shown[i], name) {
					return false
				}
			}
			return true
		})
	}
}

// pager makes one page.
type pager struct {
	Page
	catalogue *Catalogue
	blocks    blocks
	records   Records
	extra     map[Position]Signed
	asOf      *Heads // nil unless the catalogue has entries that the page is not about
	read      map[Position]readEntry
	size      int
	// withWithdrawn are all the rows of the name that eachName is giving.
	withWithdrawn []row
}

type readEntry struct {
	*Entry
	signed Signed
	place  int // in Page.Entries, or -1
}

func (c *Catalogue) newPager(extra []Signed, asOf *Heads) (*pager, error) {
	entries, err := OpenAll(extra, c.origin)
	if err != nil {
		return nil, err
	}
	p, telescopes := &pager{catalogue: c, extra: map[Position]Signed{}, read: map[Position]readEntry{}}, map[string]bool{}
	c.mu.Lock()
	p.blocks, p.records = c.names.merged(), c.records.clone()
	heads, records, firsts := c.heads(), c.names.records, maps.Clone(c.names.telescopes)
	c.mu.Unlock()
	if asOf != nil {
		if err := p.rewind(*asOf, heads, records); err != nil {
			return nil, err
		}
	}
	for in, index := range firsts {
		if !p.later(Position{in.run, index}) {
			telescopes[in.telescope] = true
		}
	}
	p.addExtra(extra, entries, telescopes)
	return p, nil
}

// addExtra takes entries that are not in the pager's blocks, and the telescopes of those that are.
func (p *pager) addExtra(extra []Signed, entries []*Entry, telescopes map[string]bool) {
	var rows []row
	for i, e := range entries {
		if at := extra[i].Position(); e.IsRecord() {
			p.records.Note(e)
		} else if e.Telescope != Stream {
			rows, p.extra[at], telescopes[e.Telescope] = append(rows, rowsOf(at, e)...), extra[i], true
		}
	}
	p.blocks = p.blocks.with(rows)
	p.Telescopes = slices.Sorted(maps.Keys(telescopes))[:min(len(telescopes), maxTelescopes)]
}

// eachName gives use the rows of each name that the query may match, without the withdrawn ones.
func (p *pager) eachName(q Query, m *Matcher, use func([]row) bool) {
	ranges, folder := slices.Clone(m.ranges()), ""
	if q.Folder != "" {
		folder = keyOf(strings.TrimPrefix(q.Folder, "/"))
		ranges = []keyRange{{folder, folder + afterAll}}
	}
	for from := string(q.Start.Key); ; {
		ranges = slices.DeleteFunc(ranges, func(r keyRange) bool { return r.until <= from })
		if len(ranges) == 0 {
			return
		}
		ranges[0].from, from = max(ranges[0].from, from), afterAll
		for name := range p.blocks.names(ranges, &m.filter) {
			name = p.known(name)
			withdrawn := func(r row) bool { return p.records.hashes[r.hash] && p.records.withdrew(r.path(), r.hash) }
			if p.withWithdrawn = name; len(p.records.withdrawals) > 0 && slices.ContainsFunc(name, withdrawn) {
				name = slices.DeleteFunc(slices.Clone(name), withdrawn)
			}
			if len(name) == 0 {
				continue
			}
			below := -1
			if q.Folder != "" {
				below = strings.IndexAny(name[0].key[len(folder):], telescopeEnd+"/")
			}
			if below >= 0 {
				name, from = name[:1], name[0].key[:len(folder)+below+1]+afterAll
			}
			if !use(name) {
				return
			}
			if below >= 0 {
				break // and go on after that folder
			}
		}
	}
}

// distinctRows keeps the first row of each content.
func distinctRows(name []row) []row {
	if len(name) == 1 {
		return name
	}
	seen := map[hashStart]bool{}
	return slices.DeleteFunc(slices.Clone(name), func(r row) bool {
		repeat := seen[r.hash]
		seen[r.hash] = true
		return repeat
	})
}

// addRow puts one of a name's rows on the page.
func (p *pager) addRow(r row, name []row) error {
	standing, err := p.standing(r, name)
	if err != nil {
		return err
	}
	e, err := p.entry(r.at)
	if err != nil {
		return err
	}
	if e.place < 0 {
		e.place, p.Entries, p.size = len(p.Entries), append(p.Entries, e.signed), p.size+len(e.signed)
		p.read[r.at] = e
	}
	added := PageRow{Entry: e.place, File: int(r.file), Standing: standing}
	if standing == "" || standing == Newest {
		added.ReplacedAt = p.records.replacedAt(r, p.withWithdrawn)
	}
	p.Rows = append(p.Rows, added)
	return nil
}

func (p *pager) standing(r row, name []row) (Standing, error) {
	if !slices.ContainsFunc(name, func(other row) bool { return other.hash != r.hash }) {
		return "", nil
	}
	var versions []Item
	for _, version := range name[:min(len(name), maxCompared)] {
		e, err := p.entry(version.at)
		if err != nil {
			return "", err
		}
		versions = append(versions, Item{File: &e.Files[version.file], Entry: e.Entry})
	}
	if slices.ContainsFunc(Order(versions), func(it Item) bool { return it.OrderUnknown && startOf(it.Hash) == r.hash }) {
		return Unordered, nil
	} else if r.hash == name[0].hash {
		return Newest, nil
	}
	return Older, nil
}

func (p *pager) entry(at Position) (e readEntry, err error) {
	if known, ok := p.read[at]; ok {
		return known, nil
	}
	if e.signed, e.place = p.extra[at], -1; e.signed == nil {
		err = p.catalogue.readUpTo(at, 1, func(s Signed) bool { e.signed = s; return false })
	}
	if err == nil {
		e.Entry, err = e.signed.decode()
	}
	p.read[at] = e
	return e, err
}

// Items returns the files of a page whose entries have been opened.
func (p Page) Items(entries []*Entry) (items []Item, err error) {
	all := make([][]Item, len(entries))
	for i, e := range entries {
		all[i] = e.Items()
	}
	for _, r := range p.Rows {
		if r.Entry < 0 || r.Entry >= len(all) || r.File < 0 || r.File >= len(all[r.Entry]) || entries[r.Entry].Telescope == Stream ||
			!slices.Contains([]Standing{"", Newest, Older, Unordered}, r.Standing) {
			return nil, errors.New("the keeper's page is malformed")
		}
		it := all[r.Entry][r.File]
		it.Standing, it.OrderUnknown, it.ReplacedAt = r.Standing, r.Standing == Unordered, r.ReplacedAt
		items = append(items, it)
	}
	return items, nil
}
