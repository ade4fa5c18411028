package past

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
)

// keptFetched is how many seconds from other peers wait for a page to ask for their segments.
const keptFetched = 4

// Peers gets seconds from other viewers and servers.
type Peers interface {
	// Fetch gets the second after a chunk of a picture, or the keyframe that leads to a time if the chunk's number is zero.
	Fetch(ctx context.Context, picture chunk.Picture, at chunk.Moment, inHand time.Duration) Fetched
	// Stop says that the page has returned to live.
	Stop()
}

// Fetched is a second from another peer, or says why there is none.
type Fetched struct {
	mixer.Pick // its chunk is nil if there is none
	// Busy says that it is worth asking again. Otherwise Next is the time of the nearest later second that a peer has, or zero.
	Busy bool
	Next unit.Instant
}

// fetch answers with the second that other peers have given for a place. Its segment is then below /past/fetched.
func (s *Server) fetch(w http.ResponseWriter, r *http.Request) {
	var picture chunk.Picture
	query := r.URL.Query()
	seq, badSeq := strconv.ParseUint(query.Get("seq"), 10, 64)
	timeMS, badTime := strconv.ParseUint(query.Get("timeMs"), 10, 43)
	inHandMS, badInHand := strconv.ParseUint(query.Get("inHandMs"), 10, 31)
	if errors.Join(badSeq, badTime, badInHand, picture.UnmarshalText([]byte(query.Get("picture")))) != nil {
		http.Error(w, "Ask with seq=NUMBER, timeMs=NUMBER, inHandMs=NUMBER and picture=full or small.", http.StatusBadRequest)
		return
	}
	at := chunk.Moment{Seq: seq, Time: unit.Instant(time.Duration(timeMS) * time.Millisecond)}
	got := s.Peers.Fetch(r.Context(), picture, at, time.Duration(inHandMS)*time.Millisecond)
	answer := map[string]any{"busy": got.Busy, "nextMs": (time.Duration(got.Next) + time.Millisecond - 1).Milliseconds()}
	if got.Chunk != nil {
		answer["second"] = secondOf(got.Pick)
		s.mu.Lock()
		s.fetched = bounded.Push(s.fetched, got.Pick, keptFetched)
		s.mu.Unlock()
	}
	begin(w, "application/json")
	json.NewEncoder(w).Encode(answer)
}

func (s *Server) readFetched(_ *http.Request, picture chunk.Picture, seq uint64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.fetched, func(p mixer.Pick) bool { return p.Seq == seq && p.Picture == picture })
	if i < 0 {
		return nil, ErrNotKept
	}
	return s.fetched[i].Bytes(), nil
}
