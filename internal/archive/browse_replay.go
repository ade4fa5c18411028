package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/play"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// comparePicturesFor is how long a listing may spend on reading chunks where two runs overlap. It keeps both runs if it cannot.
const comparePicturesFor = 10 * time.Second

// shownSpan is the part of the show that a request asks for.
type shownSpan struct {
	chunks     []catalogue.Item
	whole      []play.Entry
	breaksFrom uint64 // the show's first chunk that is marked as a break, which the first release never did
	report     catalogue.CoverageReport
	notes      []chain.Note
	doubts     client.Doubts
}

// spanOf picks the show before the span, so that every span has the same chunk under a number.
func (s *browser) spanOf(r *http.Request, archive httpSource, life time.Duration) (shownSpan, error) {
	_, matcher, err := s.filterOf(r, archive)
	if err != nil {
		return shownSpan{}, err
	}
	all, report, err := s.chunks.get(r.Context(), archive, life)
	ctx, cancel := context.WithTimeout(r.Context(), comparePicturesFor)
	defer cancel()
	fetcher := archive.Fetcher
	if life == replayLife { // a segment goes by what its playlist has read
		fetcher = nil
	}
	show, notes := showFor(r, all.items, s.pictures.Reader(ctx, fetcher, all.items))
	span := shownSpan{whole: replayEntries(show), breaksFrom: math.MaxUint64, report: report, doubts: all.doubts, notes: append(notes, all.doubts.Notes()...)}
	if i := slices.IndexFunc(show, func(it catalogue.Item) bool { return it.Facts.Start == catalogue.Break }); i >= 0 {
		span.breaksFrom = show[i].Seq
	}
	span.chunks = slices.DeleteFunc(show, func(it catalogue.Item) bool { return !matcher.Matches(it) })
	return span, err
}

// showFor returns the show. For a segment that is not in it, it returns the chunks of that segment's epoch: a player may have its
// playlist from before the other origin's chunks took their place.
func showFor(r *http.Request, all []catalogue.Item, read chain.Reader) ([]catalogue.Item, []chain.Note) {
	show, notes := chain.ShowWith(all, read)
	digits, _, _ := strings.Cut(path.Base(r.URL.Path), ".")
	seq, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || slices.ContainsFunc(show, func(it catalogue.Item) bool { return it.Seq == seq }) {
		return show, notes
	}
	return chain.Show(slices.DeleteFunc(slices.Clone(all), func(it catalogue.Item) bool { return chunk.EpochOf(it.Seq) != chunk.EpochOf(seq) }))
}

// show says how many chunks the replay has, how many of them it must leave out now, and as of when that list is complete.
func (s *browser) show(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	span, err := s.spanOf(r, archive, listingLife)
	if err != nil {
		return err
	}
	chunks := span.chunks
	playable := s.availability.withoutUnavailable(r.Context(), archive, chunks)
	ctx, cancel := context.WithTimeout(r.Context(), comparePicturesFor)
	defer cancel()
	listed := span.replayOf(playable, archive).Playable(ctx)
	leftOut := slices.DeleteFunc(slices.Clone(playable), func(it catalogue.Item) bool { return listed[it.Seq] })
	span.notes = append(span.notes, chain.NotesOn(chain.NoKeyframe, leftOut)...)
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(struct {
		Chunks      int          `json:"chunks"`
		Unavailable int          `json:"unavailable"`
		Notes       []chain.Note `json:"notes,omitempty"`
		NotSeenLive []timeSpan   `json:"not_seen_live,omitempty"`
		MaybeLive   []timeSpan   `json:"maybe_seen_live,omitempty"`
		catalogue.CoverageReport
	}{len(chunks), len(chunks) - len(playable), span.notes, timesOf(chunks, catalogue.Item.NotSeenLive), timesOf(chunks, func(it catalogue.Item) bool { return it.CaughtUp }), span.report})
	return nil
}

// timeSpan is in Unix milliseconds.
type timeSpan struct {
	From int64 `json:"from_ms"`
	To   int64 `json:"to_ms"`
}

// timesOf returns the times for which the show has chunks of some kind.
func timesOf(show []catalogue.Item, is func(catalogue.Item) bool) (spans []timeSpan) {
	for i, it := range show {
		if !is(it) {
			continue
		}
		began := time.Unix(0, it.Time)
		if i == 0 || !is(show[i-1]) {
			spans = append(spans, timeSpan{From: began.UnixMilli()})
		}
		spans[len(spans)-1].To = began.Add(time.Second).UnixMilli()
	}
	return spans
}

func (s *browser) replay(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	life, isPlaylist := replayLife, strings.HasSuffix(r.URL.Path, ".m3u8")
	if isPlaylist {
		life = listingLife
	}
	span, err := s.spanOf(r, archive, life)
	if err != nil {
		return err
	}
	chunks := span.chunks
	// Players stop at a segment that fails, so the playlist leaves out those that would.
	if isPlaylist && len(chunks) > 0 {
		if chunks = s.availability.withoutUnavailable(r.Context(), archive, chunks); len(chunks) == 0 {
			return fmt.Errorf("no part of the show can be fetched: %w", client.ErrUnavailable)
		}
	}
	span.replayOf(chunks, archive).ServeHTTP(w, r)
	return nil
}

// replayOf returns the replay whose playlist is to have the given chunks.
func (span shownSpan) replayOf(chunks []catalogue.Item, archive httpSource) play.Replay {
	replay := play.Replay{Entries: span.whole, BreaksFrom: span.breaksFrom, Load: func(ctx context.Context, seq uint64) ([]byte, error) {
		i := slices.IndexFunc(chunks, func(it catalogue.Item) bool { return it.Seq == seq })
		if i < 0 {
			return nil, errors.New("the archive has no such chunk")
		}
		if data := archive.held(chunks[i].Name); data != nil {
			return data, nil
		}
		return loadSecond(ctx, archive, chunks, i)
	}}
	replay.Listed = append([]play.Entry{}, replayEntries(chunks)...) // an empty span lists nothing
	return replay
}

// replayEntries leaves out chunks that hold no video, at which a player would stop. A show that has no video at all is listed whole.
func replayEntries(chunks []catalogue.Item) (entries []play.Entry) {
	hasVideo := slices.ContainsFunc(chunks, func(it catalogue.Item) bool { return it.Facts.Start != catalogue.Opaque })
	for i, it := range chunks {
		if start := it.Facts.Start; start != catalogue.Opaque || !hasVideo {
			rejoins := i > 0 && it.Seq != chunks[i-1].Seq+1 && it.Place().Sent().Follows(chunks[i-1].Place().Sent())
			entries = append(entries, play.Entry{Seq: it.Seq, Time: time.Unix(0, it.Time), Keyframe: start != catalogue.NoKeyframe, Break: start == catalogue.Break, Late: it.Facts.Unseen && it.Place().SentLate(), Rejoins: rejoins})
		}
	}
	return entries
}
