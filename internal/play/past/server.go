package past

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"umbra/internal/play"
	"umbra/internal/play/feed"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
)

const (
	// maxPages is how many pages can look back at once, which is as many as a program plays to. Each costs the memory of up to two chunks.
	// One more takes the place of the page that has asked for nothing for longest.
	maxPages = 256
	// A page that has asked for nothing for this long is forgotten. If it goes on, it does so at the next keyframe.
	forgetAfter = 20 * time.Minute
	maxPageName = 64
	writeLimit  = 30 * time.Second
)

// Archive has the show as the keepers have it. Its methods end with the request.
type Archive interface {
	Entries(r *http.Request) ([]play.Entry, error)
	Chunk(r *http.Request, seq uint64) ([]byte, error)
}

// Server gives the viewer's pages the past, one second at a time.
type Server struct {
	Store   *Store
	Archive Archive
	Peers   Peers

	mu      sync.Mutex
	pages   []*page // the one that asked last comes last
	fetched []mixer.Pick
}

type page struct {
	name   string
	feed   feed.Seeking
	forget *time.Timer
}

// Register adds /past/played and /past/archived, which list seconds, and /past/fetched, which gets one from other peers.
// Below each is the segment of a chunk's number. /past/bytes has a played or fetched chunk as it is.
func (s *Server) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /past/played", func(w http.ResponseWriter, _ *http.Request) {
		s.Store.Start() // the page may have been opened before this process began
		serveList(w, s.Store.Seconds())
	})
	mux.HandleFunc("GET /past/fetched", s.fetch)
	mux.HandleFunc("GET /past/fetched/{seq}", s.segments(s.readFetched))
	mux.HandleFunc("GET /past/bytes/{seq}", s.serveBytes)
	mux.HandleFunc("GET /past/return", func(w http.ResponseWriter, _ *http.Request) {
		s.Peers.Stop()
		begin(w, "text/plain")
	})
	mux.HandleFunc("GET /past/archived", s.listArchived)
	mux.HandleFunc("GET /past/played/{seq}", s.segments(s.readPlayed))
	mux.HandleFunc("GET /past/archived/{seq}", s.segments(func(r *http.Request, _ chunk.Picture, seq uint64) ([]byte, error) {
		return s.Archive.Chunk(r, seq)
	}))
}

func (s *Server) listArchived(w http.ResponseWriter, r *http.Request) {
	entries, err := s.Archive.Entries(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	seconds := make([]Second, len(entries))
	for i, e := range entries {
		seconds[i] = Second{Seq: e.Seq, TimeMS: e.Time.UnixMilli(), Keyframe: e.Keyframe, AfterEnd: e.AfterEnd, MaybeOffAir: e.MaybeOffAir}
	}
	serveList(w, seconds)
}

func (s *Server) serveBytes(w http.ResponseWriter, r *http.Request) {
	var picture chunk.Picture
	seq, err := strconv.ParseUint(r.PathValue("seq"), 10, 64)
	if err != nil || picture.UnmarshalText([]byte(r.URL.Query().Get("picture"))) != nil {
		http.Error(w, "Ask for a chunk's number, with picture=full or small.", http.StatusBadRequest)
		return
	}
	data, err := s.readFetched(r, picture, seq)
	if err != nil {
		data, err = s.readPlayed(r, picture, seq)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	begin(w, "application/octet-stream")
	w.Write(data)
}

func (s *Server) readPlayed(_ *http.Request, picture chunk.Picture, seq uint64) ([]byte, error) {
	c, err := s.Store.Read(picture, seq)
	if err != nil {
		return nil, err
	}
	return c.Parts[0], nil
}

func serveList(w http.ResponseWriter, seconds []Second) {
	begin(w, "application/json")
	json.NewEncoder(w).Encode(seconds)
}

func begin(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeLimit))
}

// segments answers with a chunk's segment for a page's decoder, or with no content if that must wait for a keyframe.
func (s *Server) segments(load func(*http.Request, chunk.Picture, uint64) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var picture chunk.Picture
		query := r.URL.Query()
		seq, badSeq := strconv.ParseUint(r.PathValue("seq"), 10, 64)
		seek, badSeek := strconv.Atoi(query.Get("seek"))
		name := query.Get("page")
		if errors.Join(badSeq, badSeek, picture.UnmarshalText([]byte(query.Get("picture")))) != nil || len(name) > maxPageName {
			http.Error(w, "Ask for a chunk's number, with picture=full or small, page=NAME and seek=NUMBER.", http.StatusBadRequest)
			return
		}
		data, err := load(r, picture, seq)
		if errors.Is(err, ErrNotKept) {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		seg := s.feed(name, seek, picture, seq, data)
		if seg == nil {
			if rest := fromInnerKeyframe(seq, data, func(seq uint64) ([]byte, error) { return load(r, picture, seq) }); rest != nil {
				seg = s.feed(name, seek, picture, seq, rest)
			}
		}
		if seg == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		place, _ := json.Marshal(map[string]any{"type": seg.Type, "startS": seg.Start.Duration().Seconds(), "endS": seg.End.Duration().Seconds()})
		w.Header().Set("Umbra-Segment", string(place))
		begin(w, "video/mp4")
		w.Write(seg.Bytes)
	}
}

func (s *Server) feed(name string, seek int, picture chunk.Picture, seq uint64, data []byte) *feed.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.take(name)
	if p == nil {
		p = &page{name: name, forget: time.AfterFunc(forgetAfter, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.take(name)
		})}
	}
	if len(s.pages) == maxPages {
		s.take(s.pages[0].name)
	}
	s.pages = append(s.pages, p)
	p.forget.Reset(forgetAfter)
	return p.feed.Add(seek, picture, seq, data)
}

// take removes a page and returns it, or nil.
func (s *Server) take(name string) *page {
	i := slices.IndexFunc(s.pages, func(p *page) bool { return p.name == name })
	if i < 0 {
		return nil
	}
	p := s.pages[i]
	p.forget.Stop()
	s.pages = slices.Delete(s.pages, i, i+1)
	return p
}
