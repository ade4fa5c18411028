package lzma

// mostVisits bounds the search at one position.
const mostVisits = 48

// mostAdded is how many of the last places in a long copy can be found later. The others can be found in its original.
const mostAdded = 32

// finder finds earlier places with the same bytes. Places that begin with the same two bytes
// form a binary search tree, ordered by what follows, with the newest place at its root.
type finder struct {
	data     []byte
	roots    [1 << 16]int32 // a place plus one, or zero for none
	branches [][2]int32     // likewise, to the smaller and the greater places
	added    int
	found    []step
}

func newFinder(data []byte) *finder {
	return &finder{data: data, branches: make([][2]int32, len(data))}
}

// copiesAt returns copies that are ever longer and further away. Each call must be for a later position.
func (f *finder) copiesAt(at int) []step {
	for f.added = max(f.added, at-mostAdded); f.added <= at; f.added++ {
		f.add(f.added)
	}
	return f.found
}

// add makes a place the root of its tree. The places that it passes on the way are the most similar ones.
func (f *finder) add(at int) {
	f.found = f.found[:0]
	most := min(longestCopy, len(f.data)-at)
	if most < shortestCopy {
		return
	}
	root := &f.roots[int(f.data[at])<<8|int(f.data[at+1])]
	next, longest := *root, 0
	*root = int32(at + 1)
	// On each side: where the next place is to hang, and how many bytes it is known to share.
	hooks, shared := [2]*int32{&f.branches[at][0], &f.branches[at][1]}, [2]int{}
	var rest [2]int32
	for visits := 0; next != 0 && visits < mostVisits; visits++ {
		place := int(next - 1)
		length := common(f.data, place, at, min(shared[0], shared[1]))
		if length > longest {
			f.found, longest = append(f.found, step{length, at - place}), length
		}
		if length == most {
			rest = f.branches[place] // the new place replaces its equal
			break
		}
		side := 0
		if f.data[place+length] > f.data[at+length] {
			side = 1
		}
		*hooks[side] = next
		hooks[side], shared[side] = &f.branches[place][1-side], length
		next = *hooks[side]
	}
	*hooks[0], *hooks[1] = rest[0], rest[1]
}

// common returns how many bytes can be copied from an earlier place. The first known are equal.
func common(data []byte, earlier, at, known int) int {
	most := min(longestCopy, len(data)-at)
	for known+8 <= most && [8]byte(data[earlier+known:]) == [8]byte(data[at+known:]) {
		known += 8
	}
	for known < most && data[earlier+known] == data[at+known] {
		known++
	}
	return known
}
