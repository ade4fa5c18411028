package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/play"
)

// chunksOf returns the chunks of the show in the span that a request asks for.
func (s *browser) chunksOf(r *http.Request, archive httpSource, life time.Duration) ([]catalogue.Item, catalogue.CoverageReport, error) {
	chunks, report, err := s.matchingChunks(r, archive, life)
	chunks, _ = archived.Show(chunks)
	return chunks, report, err
}

// show says how many chunks the replay has, how many of them it must leave out now, and as of when that list is complete.
func (s *browser) show(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	chunks, report, err := s.chunksOf(r, archive, listingLife)
	if err != nil {
		return err
	}
	playable := s.availability.withoutUnavailable(r.Context(), archive, chunks)
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(struct {
		Chunks      int `json:"chunks"`
		Unavailable int `json:"unavailable"`
		catalogue.CoverageReport
	}{len(chunks), len(chunks) - len(playable), report})
	return nil
}

func (s *browser) replay(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	life, isPlaylist := replayLife, strings.HasSuffix(r.URL.Path, ".m3u8")
	if isPlaylist {
		life = listingLife
	}
	chunks, _, err := s.chunksOf(r, archive, life)
	if err != nil {
		return err
	}
	// Players stop at a segment that fails, so the playlist leaves out those that would.
	if isPlaylist && len(chunks) > 0 {
		if chunks = s.availability.withoutUnavailable(r.Context(), archive, chunks); len(chunks) == 0 {
			return fmt.Errorf("no part of the show can be fetched: %w", client.ErrUnavailable)
		}
	}
	replay := play.Replay{Load: func(ctx context.Context, seq uint64) ([]byte, error) {
		i := slices.IndexFunc(chunks, func(it catalogue.Item) bool { return it.Seq == seq })
		if i < 0 {
			return nil, errors.New("the archive has no such chunk")
		}
		var data bytes.Buffer
		err := archive.Fetcher.Copy(ctx, &data, chunks[i], nil)
		return data.Bytes(), err
	}}
	replay.Entries = replayEntries(chunks)
	replay.ServeHTTP(w, r)
	return nil
}

// replayEntries leaves out chunks that hold no video, at which a player would stop. A show that has no video at all is listed whole.
func replayEntries(chunks []catalogue.Item) (entries []play.Entry) {
	hasVideo := slices.ContainsFunc(chunks, func(it catalogue.Item) bool { return it.Facts.Start != catalogue.Opaque })
	for _, it := range chunks {
		if start := it.Facts.Start; start != catalogue.Opaque || !hasVideo {
			entries = append(entries, play.Entry{Seq: it.Seq, Time: time.Unix(0, it.Time), Keyframe: start != catalogue.NoKeyframe, Break: start == catalogue.Break})
		}
	}
	return entries
}
