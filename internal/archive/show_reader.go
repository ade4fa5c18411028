package archive

import (
	"net/http"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/play"
)

// ShowReader gives the chunks of the replay one by one, to a viewer that goes back further than what it has played.
type ShowReader struct{ browser browser }

// ShowReader returns a reader that costs nothing until it is used.
func (p *Peer) ShowReader() *ShowReader {
	s := &ShowReader{browser{source: p.source}}
	s.browser.availability.answers = map[store.ID]answer{}
	s.browser.chunks.filter.Telescope = catalogue.Stream
	return s
}

// Entries lists the chunks that keepers can give now.
func (s *ShowReader) Entries(r *http.Request) ([]play.Entry, error) {
	archive, err := s.browser.source(r.Context())
	if err != nil {
		return nil, err
	}
	span, err := s.browser.spanOf(r, archive, listingLife)
	if err != nil {
		return nil, err
	}
	entries := replayEntries(s.browser.availability.withoutUnavailable(r.Context(), archive, span.chunks))
	inDoubt, reopening := numbersOf(span.doubts.Kept), numbersOf(span.doubts.Reopening)
	for i, e := range entries {
		entries[i].MaybeOffAir, entries[i].AfterEnd = inDoubt[e.Seq], reopening[e.Seq]
	}
	return entries, nil
}

func numbersOf(chunks []catalogue.Item) map[uint64]bool {
	numbers := map[uint64]bool{}
	for _, it := range chunks {
		numbers[it.Seq] = true
	}
	return numbers
}

// Chunk fetches and verifies a chunk that Entries has listed.
func (s *ShowReader) Chunk(r *http.Request, seq uint64) ([]byte, error) {
	archive, err := s.browser.source(r.Context())
	if err != nil {
		return nil, err
	}
	span, err := s.browser.spanOf(r, archive, replayLife)
	if err != nil {
		return nil, err
	}
	return span.replayOf(span.chunks, archive).Load(r.Context(), seq)
}
