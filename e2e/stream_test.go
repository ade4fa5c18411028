package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"umbra/internal/play/record"
)

// A test chunk tells which source made it and when. The rest of it follows
// from that, so a reader can check every byte without asking the source.
const (
	stampBytes     = 9
	testChunkBytes = 100_000
)

func testChunk(source byte, made time.Time) []byte {
	content := make([]byte, testChunkBytes)
	content[0] = source
	binary.BigEndian.PutUint64(content[1:], uint64(made.UnixNano()))
	rand.NewChaCha8(sha256.Sum256(content[:stampBytes])).Read(content[stampBytes:])
	return content
}

// feed posts a chunk a second to the origin until either ends. Like an encoder,
// it keeps to its own clock when the origin stops reading.
func feed(t *testing.T, origin *node, source byte) {
	ctx, cancel := context.WithCancel(t.Context())
	backlog := make(chan []byte, 60)
	go func() {
		defer close(backlog)
		for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
			backlog <- testChunk(source, time.Now())
		}
	}()
	body, w := io.Pipe()
	go func() {
		defer w.Close()
		for content := range backlog {
			record.WriteSourceLine(w, len(content))
			w.Write(content)
		}
	}()
	go func() {
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, "POST", origin.HTTP+"/source", body)
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
}

// playedChunk is one chunk of /played.
type playedChunk struct {
	seq      uint64
	run      string
	source   byte
	made, at time.Time
	afterGap bool
	state    string // that stood when it came
}

// recording is what one viewer process has played.
type recording struct {
	t      *testing.T
	mu     sync.Mutex
	chunks []playedChunk
}

// recordPlayed follows /played, and fails the test on wrong bytes, on a number
// that does not rise, and on a skipped number that no gap covers.
func recordPlayed(t *testing.T, viewer *node) *recording {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), "GET", viewer.HTTP+"/played", nil)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	r, done := &recording{t: t}, make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		defer response.Body.Close()
		r.follow(record.NewReader(response.Body))
	}()
	return r
}

func (r *recording) follow(in *record.Reader) {
	var next uint64
	var c playedChunk
	for line, err := in.Next(); err == nil; line, err = in.Next() {
		switch line.Event {
		case record.State:
			c.state = line.State
		case record.Gap:
			if next != 0 && line.From != next || line.To < line.From {
				r.t.Errorf("gap %d to %d where %d was due", line.From, line.To, next)
			}
			next, c.afterGap = line.To+1, true
		case record.Chunk:
			content, err := io.ReadAll(in)
			if err != nil {
				return // the viewer was killed
			}
			if next != 0 && line.Seq != next || len(content) < stampBytes {
				r.t.Errorf("chunk %d, of %d bytes, where %d was due", line.Seq, len(content), next)
				return
			}
			c.seq, c.run, c.source, c.at = line.Seq, line.Run, content[0], time.Now()
			c.made = time.Unix(0, int64(binary.BigEndian.Uint64(content[1:])))
			if !bytes.Equal(content, testChunk(c.source, c.made)) {
				r.t.Errorf("chunk %d is not what any source sent", line.Seq)
			}
			r.mu.Lock()
			r.chunks = append(r.chunks, c)
			r.mu.Unlock()
			next, c.afterGap = line.Seq+1, false
		}
	}
}

func (r *recording) all() []playedChunk {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.chunks)
}

// waitFor returns once count chunks that were made from now on have been played, with the first of them.
func (r *recording) waitFor(count int) playedChunk {
	r.t.Helper()
	since := time.Now()
	var fresh []playedChunk
	eventually(r.t, "chunks to be played", func() bool {
		fresh = slices.DeleteFunc(r.all(), func(c playedChunk) bool { return c.made.Before(since) })
		return len(fresh) >= count
	})
	return fresh[0]
}

// lostNothing fails the test if the viewer saw a gap after its first chunk.
func (r *recording) lostNothing() {
	r.t.Helper()
	for _, c := range r.all()[1:] {
		if c.afterGap {
			r.t.Errorf("a gap came before chunk %d", c.seq)
		}
	}
}

// oneContentPerNumber fails the test if two viewers played different bytes under one number.
func oneContentPerNumber(t *testing.T, recordings ...*recording) {
	t.Helper()
	first := map[uint64]playedChunk{}
	for _, r := range recordings {
		for _, c := range r.all() {
			if other, ok := first[c.seq]; ok && (other.source != c.source || !other.made.Equal(c.made)) {
				t.Errorf("number %d was both %+v and %+v", c.seq, other, c)
			}
			first[c.seq] = c
		}
	}
}
