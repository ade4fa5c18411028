package fleet

import (
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// Room is the slots of the whole broadcast, by the class of viewer that can reach them. Both pictures count the same free upload.
type Room struct {
	Full, Small wire.ByClass[wire.ClassTotals]
	// SmallPerFull is how many small slots the upload of a full one makes, or zero without a small picture.
	SmallPerFull float64
	People       int // who have a picture to lose
}

// RoomOf takes the figures of the two trees' roots. It returns nil if the origin stands by, or has yet to hear from the audience.
func RoomOf(full, small tree.Status) *Room {
	o := full.Origin
	if o.People == nil || o.Pair != nil && !o.Pair.Acting {
		return nil
	}
	return &Room{
		Full: full.Subtree.Classes, Small: small.Subtree.Classes,
		SmallPerFull: ratio(full, small), People: int(o.People.Watching + o.People.Behind + o.Small),
	}
}

func ratio(full, small tree.Status) float64 {
	if small.Rate == 0 {
		return 0
	}
	return float64(full.Rate) / float64(small.Rate)
}

// darkWithout returns how many would find no slot if a server failed, by the class that would be shortest of them.
func (r Room) darkWithout(s Figures) (dark int) {
	for class := range s.Serves.All {
		if r.Full[class].Viewers+r.Small[class].Viewers > 0 {
			dark = max(dark, r.shortWithout(s, class))
		}
	}
	return min(dark, int(s.Full.Children+s.Small.Children), r.People)
}

// shortWithout counts the slots that a class can reach at all other relays, taken or not, because viewers that have more choice make way.
// Those of the full picture take the whole slots, and all who are left share the rest of the upload in the small picture.
func (r Room) shortWithout(s Figures, class wire.ReachClass) int {
	onFull, onSmall := r.confinedLike(class)
	fed, free := elsewhere(r.Full[class], s.Full)
	keepFull := min(onFull, fed+free)
	var small float64
	if r.SmallPerFull > 0 {
		smallFed, smallFree := elsewhere(r.Small[class], s.Small)
		// A relay that has no small children is not in that tree, and joins it when its upload is needed.
		small = float64(smallFed) + max(float64(smallFree), float64(free)*r.SmallPerFull) + float64(fed-keepFull)*r.SmallPerFull
	}
	return onFull + onSmall - keepFull - int(small)
}

// confinedLike returns how many of the children in a class's reach have no more slots in theirs.
func (r Room) confinedLike(class wire.ReachClass) (full, small int) {
	slots := func(of wire.ReachClass) uint32 { return r.Full[of].Fed + r.Full[of].Room }
	for other := range wire.ReachClassCount {
		if slots(other) <= slots(class) {
			full, small = full+int(r.Full[other].Viewers), small+int(r.Small[other].Viewers)
		}
	}
	return min(full, int(r.Full[class].Fed)), min(small, int(r.Small[class].Fed))
}

// elsewhere takes a server's load from the totals, which may be a few seconds older.
func elsewhere(all wire.ClassTotals, server Load) (fed, free int) {
	return max(0, int(all.Fed)-int(server.Children)), max(0, int(all.Room)-int(server.Room))
}
