package catalogue

// Standing says where a version stands among those of its name.
// It is empty for a name's only version, and where the others were not looked for.
type Standing string

const (
	Newest Standing = "newest"
	Older  Standing = "older"
	// Unordered is each of several versions that may be the newest.
	Unordered Standing = "order unknown"
)

// MarkVersions sets Standing in a list from Order, which must have all versions of its names.
func MarkVersions(ordered []Item) {
	sameName := func(i, j int) bool {
		return i >= 0 && j < len(ordered) && ordered[i].Name == ordered[j].Name && ordered[i].Entry.Telescope == ordered[j].Entry.Telescope
	}
	for i := range ordered {
		switch it := &ordered[i]; {
		case it.Entry.Telescope == Stream:
		case it.OrderUnknown:
			it.Standing = Unordered
		case sameName(i-1, i):
			it.Standing = Older
		case sameName(i, i+1):
			it.Standing = Newest
		}
	}
}
