package play

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

var epoch = time.Date(2027, 8, 2, 10, 0, 0, 0, time.UTC)

// chunkOf splits data into slices, as the tree does. Chunk n is made n seconds after epoch.
func chunkOf(seq uint64, data []byte) *chunk.Chunk {
	c := &chunk.Chunk{Header: chunk.Header{Seq: seq, Size: uint32(len(data)), Time: unit.Instant(epoch.UnixNano()).Add(time.Duration(seq) * time.Second)}}
	for ; len(data) > 8000; data = data[8000:] {
		c.Parts = append(c.Parts, data[:8000])
	}
	c.Parts = append(c.Parts, data)
	return c
}

type server struct {
	*Hub
	t   testing.TB
	url string
}

func serve(t testing.TB) *server {
	hub, mux := New(), http.NewServeMux()
	hub.Register(mux)
	hub.State(playout.Live)
	s := httptest.NewServer(mux)
	t.Cleanup(s.Close)
	t.Cleanup(hub.Close)
	return &server{hub, t, s.URL}
}

func (s *server) open(path string) *http.Response {
	s.t.Helper()
	resp, err := http.Get(s.url + path)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { resp.Body.Close() })
	return resp
}

func (s *server) get(path string, status int) []byte {
	s.t.Helper()
	resp := s.open(path)
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != status {
		s.t.Fatalf("GET %s: %s, %v: %.200s", path, resp.Status, err, body)
	}
	return body
}

func TestPlayed(t *testing.T) {
	s := serve(t)
	s.Chunk(chunkOf(39, []byte("before the client came")))
	resp := s.open("/played")
	s.Chunk(chunkOf(40, []byte("one\n")))
	s.State("behind")
	s.State("behind")
	s.Gap(41, 42)
	restored := chunkOf(43, nil)
	restored.Run = 0xab
	s.Chunk(restored)
	s.Close()
	want := `{"event":"state","state":"live","picture":"full"}
{"event":"chunk","seq":40,"size":4,"picture":"full","run":"0000000000000000"}
one
{"event":"state","state":"behind","picture":"full"}
{"event":"gap","from":41,"to":42,"picture":"full"}
{"event":"chunk","seq":43,"size":0,"picture":"full","run":"00000000000000ab"}
`
	if got, err := io.ReadAll(resp.Body); err != nil || string(got) != want {
		t.Errorf("got %q, %v", got, err)
	}
	if status := s.Status(); status.Gaps != 1 || status.LastGapFrom != 41 || status.LastGapTo != 42 {
		t.Errorf("status %+v", status)
	}
}

func TestPlayedSaysWhenAnEndIsNoLongerSure(t *testing.T) {
	s, unsure := serve(t), new(atomic.Bool)
	s.EndUnsure = unsure.Load
	s.State(playout.Ended)
	lines := bufio.NewReader(s.open("/played").Body)
	const sure, doubted = `{"event":"state","state":"ended","picture":"full"}`, `{"event":"state","state":"ended","picture":"full","end_unsure":true}`
	for _, want := range []string{sure, doubted, sure} {
		if got, err := lines.ReadString('\n'); got != want+"\n" {
			t.Fatalf("got %q (%v), want %s", got, err, want)
		}
		unsure.Store(want == sure)
	}
}

func TestPlayedNamesTheChunkBeforeAJumpOnlyIfItsPicturesGoOn(t *testing.T) {
	chunks := takenOver(t)
	end := len(chunks) - 1
	for name, c := range map[string]struct {
		last    *chunk.Chunk
		gap     bool
		follows uint64
	}{
		"a takeover that loses nothing": {chunks[end-1], false, chunks[end-1].Seq},
		"a second is skipped":           {chunks[end-2], false, 0},
		"the jump is a gap":             {chunks[end-1], true, 0},
	} {
		s := serve(t)
		records := record.NewReader(s.open("/played").Body)
		if s.Chunk(c.last); c.gap {
			s.Gap(c.last.Seq+1, chunks[end].Seq-1)
		}
		s.Chunk(chunks[end])
		s.Close()
		var last record.Record
		for r, err := records.Next(); err == nil; r, err = records.Next() {
			last = r
		}
		if last.Seq != chunks[end].Seq || last.Follows != c.follows {
			t.Errorf("%s: the last record is %+v", name, last)
		}
	}
}

func TestPlayedGivesTheSmallPictureOnlyIfAsked(t *testing.T) {
	s := serve(t)
	s.Small().State(playout.Joining)
	plain, all := s.open("/played"), s.open("/played?pictures=all")
	s.get("/played?pictures=tiny", http.StatusBadRequest)
	s.Chunk(chunkOf(40, nil))
	s.Small().State(playout.Live)
	s.Small().Gap(41, 41)
	s.Small().Play(chunkOf(42, nil))
	s.Gap(41, 42)
	s.Chunk(chunkOf(43, nil))
	s.Close()
	both := `{"event":"state","state":"live","picture":"full"}
{"event":"state","state":"joining","picture":"small"}
{"event":"chunk","seq":40,"size":0,"picture":"full","run":"0000000000000000"}
{"event":"state","state":"live","picture":"small"}
{"event":"gap","from":41,"to":41,"picture":"small"}
{"event":"chunk","seq":42,"size":0,"picture":"small","run":"0000000000000000"}
{"event":"gap","from":41,"to":42,"picture":"full"}
{"event":"chunk","seq":43,"size":0,"picture":"full","run":"0000000000000000"}
`
	for resp, want := range map[*http.Response]string{all: both, plain: regexp.MustCompile(`.*"small".*\n`).ReplaceAllString(both, "")} {
		if got, err := io.ReadAll(resp.Body); err != nil || string(got) != want {
			t.Errorf("%v gave %v:\n%s", resp.Request.URL, err, got)
		}
	}
}

// However slowly a client reads, each number after it came is accounted for once and in order, it
// learns the present state, and the hub stays within its bounds.
func TestEveryNumberIsAccountedFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, state := New(), playout.Joining
		seq := rapid.Uint64Range(0, 1000).Draw(t, "first")
		add := func(t *rapid.T) {
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				state = rapid.SampledFrom([]playout.State{playout.Live, playout.Behind}).Draw(t, "state")
				h.State(state)
			case 1:
				h.Gap(seq, seq+2)
				seq += 3
			default:
				h.Chunk(&chunk.Chunk{Header: chunk.Header{Seq: seq, Size: rapid.Uint32Range(0, chunk.MaxSize).Draw(t, "size")}})
				seq++
			}
			if len(h.events) > keptEvents || h.chunks > keptChunks || h.bytes > keptBytes {
				t.Fatalf("%d events, %d chunks, %d bytes", len(h.events), h.chunks, h.bytes)
			}
		}
		for range rapid.IntRange(0, 3).Draw(t, "before") {
			add(t)
		}
		at, next, known := h.now(), seq, state
		read := func() bool {
			e, ok := h.read(&at)
			if e.kind == record.State {
				known = e.state
			} else if ok {
				if e.from != next || e.to < e.from {
					t.Fatalf("got %+v, want number %d next", e, next)
				}
				next = e.to + 1
			}
			return ok
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": add,
			"add many": func(t *rapid.T) {
				for range 25 {
					add(t)
				}
			},
			"read": func(*rapid.T) { read() },
		})
		for read() {
		}
		if next != seq || known != state {
			t.Fatalf("the client is at %d, %s; the hub at %d, %s", next, known, seq, state)
		}
	})
}

func TestAStuckClientHoldsNobodyUp(t *testing.T) {
	s := serve(t)
	stuck, brisk := record.NewReader(s.open("/played").Body), record.NewReader(s.open("/played").Body)
	brisk.Next()
	const chunks = 100
	data := bytes.Repeat([]byte("x"), 1<<20)
	for seq := range uint64(chunks) {
		s.Chunk(chunkOf(seq+1, data))
		if rec, err := brisk.Next(); err != nil || rec.Seq != seq+1 {
			t.Fatal(rec, err)
		}
	}
	gaps := 0
	stuck.Next()
	for next := uint64(1); next <= chunks; {
		switch rec, err := stuck.Next(); {
		case err == nil && rec.Event == record.State && (rec.State == string(playout.Behind) || rec.State == string(playout.Live)):
		case err == nil && rec.Event == record.Gap && rec.From == next:
			gaps, next = gaps+1, rec.To+1
		case err == nil && rec.Event == record.Chunk && rec.Seq == next:
			next++
		default:
			t.Fatalf("got %+v, %v; want number %d", rec, err, next)
		}
	}
	if gaps == 0 {
		t.Error("the hub kept 100 MB for one client")
	}
}

func TestClientsAreBounded(t *testing.T) {
	s := serve(t)
	for range maxStreams {
		s.open("/played")
	}
	if body := s.get("/live.ts", http.StatusServiceUnavailable); !bytes.Contains(body, fmt.Append(nil, maxStreams)) {
		t.Errorf("told %q", body)
	}
}

func TestUnwatchedChunksCostNoCopy(t *testing.T) {
	h, c := New(), chunkOf(1, make([]byte, 250000))
	if allocs := testing.AllocsPerRun(1000, func() { h.Chunk(c) }); allocs >= 1 {
		t.Errorf("%v allocations a chunk", allocs)
	}
}
