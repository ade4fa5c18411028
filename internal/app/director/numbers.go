package director

// Each telescope has a number, whose key cuts to it. That is a decision of its own, so it is the same at both origins and never shifts.

import (
	"cmp"
	"slices"
	"strconv"

	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

const numberKind = "number"

func numberKey(name string) decision.Key {
	return decision.KeyOf(numberKind, string(telescopeKey(name)))
}

type telescope struct {
	name   string
	number int // above ingest.MaxTelescopes if the two origins have added too many between them
}

// telescopesOf returns those that are decided on, in the order of their numbers. If two were given the same
// number at the two origins, the first keeps it. The other, and any that has none, gets the lowest that is free.
func telescopesOf(set decision.Set) (all []telescope) {
	names := set.Values(telescopeKind)
	slices.SortStableFunc(names, func(a, b string) int {
		ofA, ofB := set.Get(numberKey(a)), set.Get(numberKey(b))
		return cmp.Or(cmp.Compare(ofB.Basis, ofA.Basis), cmp.Compare(ofA.At, ofB.At))
	})
	var unnumbered []string
	for _, name := range names {
		if number, _ := strconv.Atoi(set.Get(numberKey(name)).Value); number > 0 && !hasNumber(all, number) {
			all = append(all, telescope{name, number})
		} else {
			unnumbered = append(unnumbered, name)
		}
	}
	for _, name := range unnumbered {
		all = append(all, telescope{name, freeNumber(all)})
	}
	slices.SortFunc(all, func(a, b telescope) int { return cmp.Compare(a.number, b.number) })
	return all
}

func hasNumber(all []telescope, number int) bool {
	return slices.ContainsFunc(all, func(t telescope) bool { return t.number == number })
}

func freeNumber(all []telescope) int {
	number := 1
	for hasNumber(all, number) {
		number++
	}
	return number
}

// find returns the telescope with a name in any case, or the zero one.
func find(all []telescope, name string) telescope {
	if i := slices.IndexFunc(all, func(t telescope) bool { return telescopeKey(t.name) == telescopeKey(name) }); i >= 0 {
		return all[i]
	}
	return telescope{}
}

// keepNumbers decides on the numbers that telescopes have only by being left over or assumed, so that no change can shift them. It returns the telescopes.
func (d *draft) keepNumbers() []telescope {
	all := telescopesOf(d.Set)
	for _, t := range all {
		number, stands := strconv.Itoa(t.number), d.Get(numberKey(t.name))
		if t.number <= ingest.MaxTelescopes && (stands.Value != number || stands.Basis < d.Get(telescopeKey(t.name)).Basis) {
			d.put(numberKey(t.name), number)
		}
	}
	return all
}

// addTelescope returns the telescope's number. One that is there already keeps its number and its spelling.
func (d *draft) addTelescope(name string) int {
	all := d.keepNumbers()
	t := find(all, name)
	if t.number == 0 {
		t = telescope{name, freeNumber(all)}
		d.put(numberKey(name), map[bool]string{true: strconv.Itoa(t.number)}[t.number <= ingest.MaxTelescopes])
	}
	d.put(telescopeKey(name), t.name) // it overrules any removal that this origin has missed
	return t.number
}

func (d *draft) removeTelescope(name string) {
	d.keepNumbers()
	d.put(telescopeKey(name), "")
}
