package catalogue

import (
	"maps"
	"math"
	"slices"
	"time"
)

// replacedStep parts the dates of two versions by enough for any drive to tell them apart. FAT keeps every other second.
const replacedStep = int64(2 * time.Second)

// replacedAt dates the version that a name shows, if the name has ever had other bytes, and otherwise gives zero.
// A mirror fetches a file again only if its date has changed, or even only if it is later. So each version, and each
// withdrawal that brings an earlier one back, gets a date later than any that the name has had.
// all has the name's rows, newest first, with the withdrawn ones.
func (r *Records) replacedAt(shown row, all []row) (date int64) {
	var path, folded string
	if len(r.byPath) > 0 {
		path, folded = pathDigest(shown.path()), pathDigest(FoldName(shown.path()))
	}
	var versions []versionKey
	for _, version := range all {
		versions = append(versions, versionKey{version.hash, path})
	}
	// One in another case or Unicode form has left this name to a mirror that cannot tell the two apart.
	for _, version := range slices.Concat(r.byPath[path], r.byPath[folded]) {
		if !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	if !slices.ContainsFunc(versions, func(other versionKey) bool { return other.hash != shown.hash }) {
		return 0
	}
	for _, version := range all { // any of them may have been alone, and so dated by its own time
		date = max(date, version.time, version.added)
	}
	changes := int64(len(versions) - 1)
	for _, key := range versions {
		if decision, ok := r.withdrawals[key]; ok {
			date, changes = max(date, int64(decision.Seq)), changes+1+int64(len(r.outranked[key]))
		}
	}
	return min(date, math.MaxInt64-changes*replacedStep) + changes*replacedStep
}

// DateReplaced sets ReplacedAt as a Page does. The items must have all versions of their names, also the withdrawn ones, and may have some twice.
func (r *Records) DateReplaced(items []Item) {
	byName := map[[2]string][]int{}
	for i, it := range items {
		if name := [2]string{it.Entry.Telescope, it.Name}; !it.IsChunk() {
			byName[name] = append(byName[name], i)
		}
	}
	for _, indexes := range byName {
		if len(indexes) == 1 && len(r.byPath) == 0 {
			continue
		}
		distinct := map[row]bool{}
		for _, i := range indexes {
			it := items[i]
			distinct[row{key: keyOf(it.Path()), added: it.Entry.Added, time: it.Time, hash: startOf(it.Hash), at: Position{Run: uint64(it.Entry.run)}}] = true
		}
		rows := slices.Collect(maps.Keys(distinct))
		date := r.replacedAt(rows[0], rows)
		for _, i := range indexes {
			items[i].ReplacedAt = date
		}
	}
}

// Replaced returns the places of those of an entry's files whose bytes are listed as an earlier version of their name.
// One that may be the newest is not, since adding it again is how an unknown order is settled.
// A version that is withdrawn counts neither as the earlier nor as the later one.
func (c *Catalogue) Replaced(e *Entry) (places []int, err error) {
	p, err := c.newPager(nil, nil)
	if err != nil {
		return nil, err
	}
	var filter Filter
	byName := map[row]int{}
	for place, r := range rowsOf(Position{}, e) {
		filter.Wanted, byName[row{key: r.key, spelling: r.spelling}] = append(filter.Wanted, r.path()), place
	}
	m, err := filter.Matcher()
	if err != nil || len(byName) == 0 {
		return nil, err
	}
	p.eachName(Query{}, m, func(name []row) bool {
		if place, found := byName[row{key: name[0].key, spelling: name[0].spelling}]; found {
			var standing Standing
			if i := slices.IndexFunc(name, func(r row) bool { return r.hash == startOf(e.Files[place].Hash) }); i >= 0 {
				standing, err = p.standing(name[i], name)
			}
			if standing == Older {
				places = append(places, place)
			}
		}
		return err == nil
	})
	return places, err
}
