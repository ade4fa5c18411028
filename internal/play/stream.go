package play

// The two endless responses.

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

const (
	// streamBuffer gathers a chunk's slices, or its 188-byte packets, into few system calls.
	streamBuffer = 64 << 10
	// keepAlive is the longest silence on /live.ts. mpv hangs up after a minute of it.
	keepAlive = 5 * time.Second
)

// stream is an endless response body.
type stream struct {
	*bufio.Writer
	control *http.ResponseController
	sentAt  time.Time
}

func newStream(w http.ResponseWriter, contentType string) *stream {
	setHeaders(w, contentType, noCaching)
	return &stream{Writer: bufio.NewWriterSize(w, streamBuffer), control: http.NewResponseController(w)}
}

// send runs write, and delivers what it wrote within writeLimit.
func (s *stream) send(write func() error) error {
	s.sentAt = time.Now()
	s.control.SetWriteDeadline(s.sentAt.Add(writeLimit))
	defer s.control.SetWriteDeadline(time.Time{})
	if err := write(); err != nil {
		return err
	}
	if err := s.Flush(); err != nil {
		return err
	}
	return s.control.Flush()
}

// servePlayed gives the full picture's records, and with pictures=all the small one's among them.
func (h *Hub) servePlayed(w http.ResponseWriter, r *http.Request) {
	asked := strings.ToLower(r.URL.Query().Get("pictures"))
	if asked != "" && asked != "full" && asked != "all" {
		http.Error(w, "pictures must be full or all.", http.StatusBadRequest)
		return
	}
	out, at := newStream(w, "application/octet-stream"), h.now()
	if r.Method == http.MethodHead {
		return
	}
	var paces [chunk.Pictures]readerPace
	send := func(e event) error {
		if e.picture != chunk.Full && asked != "all" {
			return nil
		}
		e.endUnsure = e.state == playout.Ended && h.EndUnsure != nil && h.EndUnsure()
		for _, next := range paces[e.picture].recordsFor(e, time.Now()) {
			if err := out.send(func() error { return next.write(out) }); err != nil {
				return err
			}
		}
		return nil
	}
	sendStates := func() (err error) {
		for picture := range chunk.Pictures {
			err = errors.Join(err, send(event{kind: record.State, picture: picture, state: at.state[picture], liveUntil: at.liveUntil[picture]}))
		}
		return err
	}
	for err := sendStates(); err == nil; {
		err = h.waitUntil(r.Context(), at, firstOverdue(&paces))
		if r.Context().Err() != nil {
			return
		} else if errors.Is(err, context.DeadlineExceeded) {
			err = sendStates()
		} else if e, ok := h.read(&at); ok {
			err = send(e.whole())
		}
	}
}

func (e event) write(w io.Writer) error {
	switch e.kind {
	case record.State:
		if e.endUnsure {
			return record.WriteUnsureEnd(w, e.picture)
		}
		return record.WriteState(w, e.picture, string(e.state))
	case record.Gap:
		return record.WriteGap(w, e.picture, e.from, e.to)
	case record.Chunk:
		return record.WriteChunkAfter(w, e.picture, e.chunk.Run, e.from, e.follows, e.chunk.Parts...)
	}
	return nil
}

// serveTS stays open through gaps and restarts, and ends with the broadcast.
func (h *Hub) serveTS(w http.ResponseWriter, r *http.Request) {
	out := newStream(w, "video/mp2t")
	ts, err := media.NewTSWriter(out)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	if r.Method == http.MethodHead || out.send(func() error { return nil }) != nil {
		return
	}
	cache := &h.tsCache
	if isVLC(r.UserAgent()) {
		cache = &h.vlcTSCache
	}
	for last := (*segment)(nil); err == nil; {
		view := cache.view()
		if seg := view.after(last); seg != nil {
			last, err = seg, out.send(func() error { return ts.Write(seg.Segment, nil) })
		} else if view.ended() {
			return
		} else if err = h.waitUntil(r.Context(), view.at, out.sentAt.Add(keepAlive)); errors.Is(err, context.DeadlineExceeded) {
			err = out.send(ts.Pad)
		}
	}
}

func (h *Hub) waitUntil(ctx context.Context, p position, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return h.wait(ctx, p)
}
