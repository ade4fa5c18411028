package catalogue

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	// A search reads scanFirst entries as they come, which fills a page if many match. It then turns
	// to the index, unless that has over maxCandidates rows for it: reading all is then no slower.
	scanFirst     = 2048
	maxCandidates = 32 << 10
)

// Search gives use, in order, each entry beyond from that has items which match, and
// each record: a peer that reads all must get its logs with no hole.
func (c *Catalogue) Search(from Heads, m *Matcher, use func(Signed, []Item) bool) error {
	more := true
	give := func(s Signed, e *Entry) bool {
		items := m.Pick(e)
		more = len(items) == 0 && !e.IsRecord() || use(s, items)
		return more
	}
	reached, scanned := Heads{}, 0
	maps.Copy(reached, from)
	err := decodeAll(func(emit func(Signed) bool) error {
		return c.Since(from, func(s Signed) bool {
			reached[s.Position().Run], scanned = s.Position().Index+1, scanned+1
			return emit(s) && scanned < scanFirst
		})
	}, give)
	if err != nil || !more || scanned < scanFirst {
		return err
	}
	return decodeAll(func(emit func(Signed) bool) error { return c.candidates(reached, m, emit) }, give)
}

// candidates is Since without most of the entries that cannot match.
func (c *Catalogue) candidates(from Heads, m *Matcher, use func(Signed) bool) error {
	c.mu.Lock()
	all, found, chunkLogs := c.names.merged(), slices.Clone(c.names.records), maps.Clone(c.names.chunkLogs)
	c.mu.Unlock()
	matching, few := all.matching(from, m)
	if found = append(found, matching...); !few {
		return c.Since(from, use)
	}
	if !m.MayPickChunks() {
		clear(chunkLogs)
	}
	found = slices.DeleteFunc(found, func(at Position) bool { return at.Index < from[at.Run] || chunkLogs[at.Run] })
	for run := range chunkLogs {
		found = append(found, Position{run, from[run]})
	}
	slices.SortFunc(found, func(a, b Position) int { return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.Index, b.Index)) })
	found, more := slices.Compact(found), true
	for more && len(found) > 0 {
		at, count := found[0], 1
		for count < len(found) && found[count] == (Position{at.Run, at.Index + uint32(count)}) {
			count++
		}
		if found = found[count:]; chunkLogs[at.Run] {
			count = math.MaxInt32
		}
		err := c.readUpTo(at, count, func(s Signed) bool { more = use(s); return more })
		if err != nil {
			return err
		}
	}
	return nil
}

// MayPickChunks is false if the filter can match only files and records.
func (m *Matcher) MayPickChunks() bool {
	f := &m.filter
	wanted := len(m.paths) == 0 || len(m.hashes) > 0
	for path := range m.paths {
		wanted = wanted || strings.HasPrefix(path, Stream)
	}
	return wanted && !f.NoStream && (f.Telescope == "" || f.Telescope == Stream)
}

// keyRanges has every key that the filter can match, in order.
func (m *Matcher) keyRanges() (ranges []keyRange) {
	if len(m.paths) == 0 || len(m.hashes) > 0 {
		return []keyRange{{"", afterAll}}
	}
	for path := range m.paths {
		key, below := keyOf(path), keyOf(path+"/")
		ranges = append(ranges, keyRange{key, key + "\x00"}, keyRange{below, below + afterAll})
	}
	slices.SortFunc(ranges, func(a, b keyRange) int { return strings.Compare(a.from, b.from) })
	apart := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &apart[len(apart)-1]; next.from < last.until {
			last.until = max(last.until, next.until)
		} else {
			apart = append(apart, next)
		}
	}
	return apart
}

// matchesRow is Matches for a file in the index, of whose hash only the start is known.
func (m *Matcher) matchesRow(r *row) bool {
	telescope, name, _ := strings.Cut(r.key, telescopeEnd)
	return m.spans(r.time) && m.hasTelescope(telescope) && (m.hashStarts[r.hash] || m.wantsPath(telescope, name)) && m.names(telescope, name)
}
