package catalogue

// Show picks one continuous show out of chunks sorted by Order. Two origins with one key can use the same
// sequence numbers. Like a viewer, Show stays with one run until that has a gap, and switches runs only at
// a gap. It reuses the slice, and also returns how many chunks it left out.
func Show(chunks []Item) (show []Item, leftOut int) {
	show = chunks[:0]
	for _, it := range chunks {
		if n := len(show); n == 0 || it.Seq > show[n-1].Seq+1 || it.Seq == show[n-1].Seq+1 && it.run() == show[n-1].run() {
			show = append(show, it)
		}
	}
	return show, len(chunks) - len(show)
}

// run is the part of a chunk's name that ChunkName made from its run.
func (it Item) run() string { return it.Name[max(0, len(it.Name)-runDigits):] }

const runDigits = 16
