package catalogue

// Excerpt makes the pages of entries that are in memory, as a catalogue with just those would. It is safe for concurrent use.
type Excerpt struct{ blank pager }

// NewExcerpt takes signed entries, and the same ones opened.
func NewExcerpt(signed []Signed, entries []*Entry) *Excerpt {
	x := &Excerpt{pager{extra: map[Position]Signed{}}}
	x.blank.addExtra(signed, entries, map[string]bool{})
	return x
}

// Page answers a query, whose Extra and AsOf it does not use.
func (x *Excerpt) Page(q Query) (Page, error) {
	p := x.blank
	p.read = map[Position]readEntry{}
	return p.answer(q)
}
