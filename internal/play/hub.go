// Package play is a viewer's output: /played for programs, and HLS and MPEG-TS for players.
//
// The hub only remembers the last few chunks, without copying them. All other work is done in the
// goroutines of the clients that ask for it, so a peer with no player costs next to nothing.
package play

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"umbra/internal/play/mixer"
	"umbra/internal/play/record"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// The hub keeps the newest events within these bounds, and always the very newest. A reader
	// that falls further behind than that gets a gap.
	keptChunks = 10
	keptBytes  = 32 << 20
	keptEvents = 64
)

var errClosed = errors.New("the viewer is shutting down")

// event is one record of /played.
type event struct {
	kind      string // record.State, record.Gap or record.Chunk
	picture   chunk.Picture
	state     playout.State
	endUnsure bool   // as in record.Record. It is set only on the way to a reader.
	from, to  uint64 // the numbers that a gap or a chunk accounts for
	chunk     *chunk.Chunk
	overlaps  bool      // the chunk begins with pictures that have been played
	follows   uint64    // as in record.Record
	at        time.Time // when the hub got it
	liveUntil time.Time // when the chunk will be too old for the state "live"; zero if that is not known
}

// passTo returns what a player should get after the event.
func (e event) passTo(chooser *mixer.Chooser) []mixer.Pick {
	switch e.kind {
	case record.State:
		return chooser.State(e.picture, e.state)
	case record.Chunk:
		return chooser.Chunk(e.picture, e.chunk)
	}
	return nil
}

// Hub takes what the tree plays and serves it to any number of clients. It is safe for concurrent
// use, and State, Gap and Chunk never wait for a client.
type Hub struct {
	players, pages watchers

	// EndUnsure, if set before the first client comes, reports whether the show may be on air though the state is "ended".
	EndUnsure func() bool

	streams chan struct{} // one token for each response that maxStreams counts
	// Each kind of client can have a different amount in hand, and so gets different chunks: HLS players, those of /live.ts, and the page.
	cache, tsCache, pageCache segmentCache
	// VLC needs changes of picture in a form of its own.
	vlcCache, vlcTSCache segmentCache

	mu            sync.Mutex
	events        []event
	oldest        position               // before events[0]
	newest        position               // after the last event
	first         [chunk.Pictures]uint64 // the first number ever accounted for
	chunks        int                    // in events
	bytes         int                    // in events
	status        Status
	chooser       mixer.Chooser // for its figures. Each segmentCache has one of its own.
	finders       [chunk.Pictures]overlapFinder
	last          [chunk.Pictures]*chunk.Chunk
	nextLiveUntil time.Time // for the next chunk
	closed        bool
	changed       chan struct{} // closed at the next event; nil while nobody waits
}

// position is a place between two events, with what a reader there knows.
type position struct {
	index uint64 // how many events came before
	// The small picture's state is empty until the viewer first turns to it.
	state     [chunk.Pictures]playout.State
	next      [chunk.Pictures]uint64    // the number after the last one accounted for; zero before any
	liveUntil [chunk.Pictures]time.Time // of the last event
}

// beginning is the position before the first event.
var beginning = position{state: [chunk.Pictures]playout.State{chunk.Full: playout.Joining}}

// playerState is the state of a player, which takes whichever picture comes.
func (p position) playerState() playout.State {
	small := p.state[chunk.Small]
	if small == playout.Live || small == playout.SourceIdle || small == playout.Ended {
		return small
	}
	return p.state[chunk.Full]
}

func (p *position) pass(e event) {
	p.index++
	if e.kind != record.Gap {
		p.liveUntil[e.picture] = e.liveUntil
	}
	if e.kind == record.State {
		p.state[e.picture] = e.state
	} else {
		p.next[e.picture] = e.to + 1
	}
}

// Status is the player's part of /status.
type Status struct {
	// Chunks counts the seconds that players got, in either picture, and Skips the times that some were missing from both.
	Chunks int `json:"chunks"`
	Skips  int `json:"skips"`
	// The gaps are those of the full picture.
	Gaps        uint64 `json:"gaps"`
	LastGapFrom uint64 `json:"last_gap_from"`
	LastGapTo   uint64 `json:"last_gap_to"`
	// ChunkIntervalS is the time between the last two chunks at the origin, which is long with a slow
	// camera. It is zero if a gap or a pause of the source lay between them.
	ChunkIntervalS float64 `json:"chunk_interval_s"`
	// Streams counts the clients of /played and /live.ts, and the HLS players that wait for a segment.
	Streams int `json:"streams"`
}

// New returns a hub in the state "joining".
func New() *Hub {
	h := &Hub{streams: make(chan struct{}, maxStreams), oldest: beginning, newest: beginning}
	h.cache = segmentCache{hub: h, mostInPlayer: mostInHLSPlayer}
	h.tsCache = segmentCache{hub: h, mostInPlayer: mostInTSPlayer}
	h.pageCache = segmentCache{hub: h}
	h.vlcCache = segmentCache{hub: h, mostInPlayer: mostInHLSPlayer, splicer: mixer.Splicer{ForVLC: true}}
	h.vlcTSCache = segmentCache{hub: h, mostInPlayer: mostInTSPlayer, splicer: mixer.Splicer{ForVLC: true}}
	return h
}

// Register adds /played, /live.ts, /live.m3u8 and its files under /live/. The server must have no
// WriteTimeout: the handlers set their own deadlines.
func (h *Hub) Register(mux *http.ServeMux) {
	h.RegisterPlayed(mux)
	mux.HandleFunc("GET /live.ts", h.players.note(h.counted(h.serveTS)))
	mux.HandleFunc("GET /live.m3u8", h.notePlaylist(h.counted(h.servePlaylist)))
	mux.HandleFunc("GET /live/{file}", h.players.note(func(w http.ResponseWriter, r *http.Request) { h.hlsCacheFor(r).serveFile(w, r) }))
	mux.HandleFunc("GET /live/page/{file}", h.pages.note(h.pageCache.serveFile))
}

func (h *Hub) hlsCacheFor(r *http.Request) *segmentCache {
	if isVLC(r.UserAgent()) {
		return &h.vlcCache
	}
	return &h.cache
}

// RegisterPlayed adds /played alone.
func (h *Hub) RegisterPlayed(mux *http.ServeMux) {
	mux.HandleFunc("GET /played", h.players.note(h.counted(h.servePlayed)))
}

// State reports the viewer's state. Repeating the present one does nothing.
func (h *Hub) State(state playout.State) { h.add(event{kind: record.State, state: state}) }

// Gap reports that the chunks from and to, and all between, will not be played.
func (h *Hub) Gap(from, to uint64) { h.add(event{kind: record.Gap, from: from, to: to}) }

// Chunk plays a verified chunk. Numbers rise, and those passed over were given to Gap if any picture is missing.
func (h *Hub) Chunk(c *chunk.Chunk) {
	h.add(event{kind: record.Chunk, from: c.Seq, to: c.Seq, chunk: c})
}

// LiveUntil says when the next chunk, of either picture, will be too old for the state "live". /played then
// says "behind" by itself, because on an overloaded computer the tree's own word can take seconds to get here.
func (h *Hub) LiveUntil(t time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.nextLiveUntil = t
}

// Small returns what takes the small picture, while that stands in for the full one.
func (h *Hub) Small() playout.Sink { return sink{h, chunk.Small} }

// Sink returns State, Gap and Chunk as a playout.Sink.
func (h *Hub) Sink() playout.Sink { return sink{h, chunk.Full} }

type sink struct {
	hub     *Hub
	picture chunk.Picture
}

func (s sink) State(state playout.State) {
	s.hub.add(event{kind: record.State, picture: s.picture, state: state})
}

func (s sink) Gap(from, to uint64) {
	s.hub.add(event{kind: record.Gap, picture: s.picture, from: from, to: to})
}

func (s sink) Play(c *chunk.Chunk) {
	s.hub.add(event{kind: record.Chunk, picture: s.picture, from: c.Seq, to: c.Seq, chunk: c})
}

// Close ends every response once it has sent what was played.
func (h *Hub) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	h.wake()
}

// Status returns the hub's figures.
func (h *Hub) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	status := h.status
	status.Chunks, status.Skips, status.ChunkIntervalS = h.chooser.Chunks, h.chooser.Skips, h.chooser.Interval.Seconds()
	status.Streams = len(h.streams)
	return status
}

func (h *Hub) add(e event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case e.kind == record.State && e.state == h.newest.state[e.picture]:
		return
	case e.kind == record.Gap && e.picture == chunk.Full:
		h.status.Gaps++
		h.status.LastGapFrom, h.status.LastGapTo = e.from, e.to
	case e.kind == record.Chunk:
		h.chunks, h.bytes = h.chunks+1, h.bytes+int(e.chunk.Size)
		e.liveUntil, h.nextLiveUntil = h.nextLiveUntil, time.Time{}
		e.overlaps = h.finders[e.picture].overlaps(e.chunk)
		e.follows, h.last[e.picture] = h.joinedTo(e), e.chunk
	}
	e.passTo(&h.chooser)
	if h.newest.next[e.picture] == 0 {
		h.first[e.picture] = e.from
	}
	e.at = time.Now()
	h.events = append(h.events, e)
	h.newest.pass(e)
	for len(h.events) > keptEvents || h.chunks > keptChunks || h.bytes > keptBytes && h.chunks > 1 {
		h.dropOldest()
	}
	h.wake()
}

func (h *Hub) dropOldest() {
	old := h.events[0]
	if old.chunk != nil {
		h.chunks, h.bytes = h.chunks-1, h.bytes-int(old.chunk.Size)
	}
	h.oldest.pass(old)
	h.events[0] = event{}
	h.events = h.events[1:]
}

// joinedTo returns the number of the chunk whose pictures a new one is proven to go on from, if numbers are left out between them with no gap.
// A small chunk may go on from a full one.
func (h *Hub) joinedTo(e event) uint64 {
	for _, last := range []*chunk.Chunk{h.last[e.picture], h.last[chunk.Full]} {
		if last != nil && e.from > max(last.Seq+1, h.newest.next[e.picture]) && chain.Seamless(last, e.chunk) {
			return last.Seq
		}
	}
	return 0
}

func (h *Hub) wake() {
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

func (h *Hub) now() position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest
}

// read returns the event at p and moves p past it. In place of events that the hub has let go, it
// returns for each picture the state that they left and a gap that covers their numbers. It reports false if p is
// the newest position.
func (h *Hub) read(p *position) (event, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.index < h.oldest.index {
		for picture := range chunk.Pictures {
			if state := h.oldest.state[picture]; p.state[picture] != state {
				p.state[picture] = state
				return event{kind: record.State, picture: picture, state: state}, true
			}
			if from, next := max(p.next[picture], h.first[picture]), h.oldest.next[picture]; from < next {
				p.next[picture] = next
				return event{kind: record.Gap, picture: picture, from: from, to: next - 1}, true
			}
		}
		*p = h.oldest
	}
	if p.index == h.newest.index {
		return event{}, false
	}
	e := h.events[p.index-h.oldest.index]
	p.pass(e)
	return e, true
}

// wait returns nil once there is an event after p.
func (h *Hub) wait(ctx context.Context, p position) error { return h.waitOr(ctx, p, nil) }

// waitOr is wait that also returns nil when other has something.
func (h *Hub) waitOr(ctx context.Context, p position, other <-chan struct{}) error {
	h.mu.Lock()
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	ready, closed, changed := p.index < h.newest.index, h.closed, h.changed
	h.mu.Unlock()
	switch {
	case ready:
		return nil
	case closed:
		return errClosed
	}
	select {
	case <-changed:
		return h.waitOr(ctx, p, other)
	case <-other:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
