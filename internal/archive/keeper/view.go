package keeper

import (
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

// shelfView is what this keeper knows about one shelf and its holders, at one moment.
type shelfView struct {
	id              store.ID
	signed          catalogue.Signed // nil if this keeper lacks the entry
	listed          catalogue.Shelf
	policy          placement.Policy
	present, others []*placement.Keeper // others claim the shelf
	me              []*placement.Keeper // this keeper, if it counts
	halves          []placement.Half
	acknowledgers   catalogue.Acknowledgers
}

// with returns the shelf in the form that package placement takes, with the given holders.
func (s shelfView) with(holders []*placement.Keeper) placement.Shelf {
	return placement.Shelf{ID: s.id.Short(), Size: s.listed.Size, Holders: holders, Halves: s.halves, Acknowledgers: s.acknowledgers}
}

func (k *Keeper) viewShelf(id store.ID) (s shelfView, ok bool) {
	signed, entry := k.Catalogue.Find(id)
	if entry == nil {
		return s, false
	}
	listed := entry.Shelves[slices.IndexFunc(entry.Shelves, func(s catalogue.Shelf) bool { return s.ID == id })]
	return k.newView(listed, signed, entry.Telescope == catalogue.Stream), true
}

// viewCopy is viewShelf for a shelf on this disk, which need not have an entry. For a half, it describes
// the shelf that the half was cut from.
func (k *repairer) viewCopy(id store.ID) (shelfView, bool) {
	h, isHalf := k.guard.Half(id)
	if isHalf {
		id = h.Whole
	}
	if s, ok := k.viewShelf(id); ok {
		return s, true
	}
	if isHalf {
		return k.newView(catalogue.Shelf{ID: id, Size: h.WholeSize}, nil, false), true
	}
	m, err := k.store.Manifest(id)
	if err != nil {
		return shelfView{}, false
	}
	return k.newView(catalogue.Shelf{ID: id, Size: m.Size()}, nil, false), true
}

func (k *Keeper) newView(listed catalogue.Shelf, signed catalogue.Signed, stream bool) shelfView {
	present, known := k.locate(listed)
	isMe := func(other *placement.Keeper) bool { return other.Key == k.Self }
	return shelfView{
		id: listed.ID, signed: signed, policy: k.Policy(stream),
		listed: listed, halves: known[0].Halves, acknowledgers: known[0].Acknowledgers,
		me: placement.Only(present, isMe), present: slices.DeleteFunc(present, isMe), others: slices.DeleteFunc(known[0].Holders, isMe),
	}
}

// viewWhole is viewShelf for the shelf that a held half was cut from.
func (k *repairer) viewWhole(id store.ID) (shelfView, bool) {
	if h, ok := k.guard.Half(id); ok {
		return k.viewShelf(h.Whole)
	}
	return shelfView{}, false
}

// locate returns the keepers that are present, and out of the same view all
// who claim each shelf or a half of it.
func (k *Keeper) locate(wholes ...catalogue.Shelf) (present []*placement.Keeper, known []placement.Shelf) {
	var shorts []store.ShortID
	aliases := make([][]store.ID, len(wholes))
	for i, s := range wholes {
		shorts, aliases[i] = append(shorts, s.ID.Short()), store.HalfAliases(s.ID, s.Size)
		for _, alias := range aliases[i] {
			shorts = append(shorts, alias.Short())
		}
	}
	slices.Sort(shorts)
	shorts = slices.Compact(shorts)
	present, holders := k.View(shorts)
	claimants := func(id store.ID) []*placement.Keeper {
		i, _ := slices.BinarySearch(shorts, id.Short())
		return holders[i]
	}
	known = make([]placement.Shelf, len(wholes))
	for i, s := range wholes {
		known[i] = placement.Shelf{ID: s.ID.Short(), Size: s.Size, Holders: claimants(s.ID), Acknowledgers: k.Catalogue.Acknowledgers(s.ID.Short())}
		for kind, alias := range aliases[i] {
			for _, other := range claimants(alias) {
				known[i].Halves = append(known[i].Halves, placement.Half{Keeper: other, Kind: store.HalfKind(kind)})
			}
		}
	}
	return present, known
}

// otherHolders returns the other keepers that are present and claim a shelf.
func (k *Keeper) otherHolders(id store.ID) []*placement.Keeper {
	_, holders := k.View([]store.ShortID{id.Short()})
	policy := k.Policy(false)
	return placement.Only(holders[0], func(other *placement.Keeper) bool { return other.Key != k.Self && policy.Present(other) })
}
