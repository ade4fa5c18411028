package ingest

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

const (
	testKey = "0123456789abcdef"

	// The field's good stream, at a size that is cheap to encode.
	picture = "-f lavfi -i testsrc2=s=160x90:r=30 "
	sound   = "-f lavfi -i sine=r=48000 "
	x264    = "-c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p -c:a aac -b:a 96k "
	keys    = "-g 30 -sc_threshold 0 "
	good    = picture + sound + x264 + keys
)

// made is a chunk as the Sink got it.
type made struct {
	start        Start
	keyframe     bool
	data         []byte
	began, ended time.Time
}

// rig is an Ingest with a Sink that records, and holds it to the Sink's contract.
type rig struct {
	*Ingest
	t testing.TB

	mu        sync.Mutex
	open      *made
	chunks    []made
	log       bytes.Buffer
	keptAlive []time.Time
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t}
	log := slog.New(slog.NewTextHandler(logWriter{r}, nil))
	r.Ingest = New(Config{Sink: r, Key: testKey, Rate: func() unit.Rate { return 2 * unit.Mbps }, Health: health.NewSet(log), Log: log})
	return r
}

type logWriter struct{ *rig }

func (w logWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(p)
}

func (r *rig) BeginChunk(st Start) {
	if r.open != nil {
		r.t.Error("a chunk began inside another")
	}
	r.open = &made{keyframe: st.Keyframe, start: st, began: time.Now()}
}

func (r *rig) Write(p []byte) { r.open.data = append(r.open.data, p...) }

func (r *rig) BreakOff() {}

func (r *rig) KeepAlive() {
	if r.open != nil {
		r.t.Error("KeepAlive came inside a chunk")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keptAlive = append(r.keptAlive, time.Now())
}

func (r *rig) EndChunk() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open.ended = time.Now()
	r.chunks, r.open = append(r.chunks, *r.open), nil
}

func (r *rig) made() []made {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.chunks)
}

// contents parses the chunks, and checks what must hold of every stream.
func (r *rig) contents() []media.Content {
	r.t.Helper()
	var all []media.Content
	var last media.Ticks
	for i, m := range r.made() {
		c, err := media.Parse(m.data)
		if err != nil {
			r.t.Fatalf("chunk %d: %v", i, err)
		}
		if m.keyframe != c.Video[0].IDR || m.keyframe != (c.Settings != nil) || c.Break && !m.keyframe {
			r.t.Errorf("chunk %d: keyframe flag %v, IDR %v, settings %v, break %v", i, m.keyframe, c.Video[0].IDR, c.Settings != nil, c.Break)
		}
		if c.Video[0].DTS <= last {
			r.t.Errorf("chunk %d starts at %d, and the last ended at %d", i, c.Video[0].DTS, last)
		}
		last = c.Video[len(c.Video)-1].DTS
		all = append(all, c)
	}
	return all
}

// shape has a letter for each chunk: B a break, K another keyframe, p neither.
func (r *rig) shape() string {
	r.t.Helper()
	var shape []byte
	for _, c := range r.contents() {
		switch {
		case c.Break:
			shape = append(shape, 'B')
		case c.Settings != nil:
			shape = append(shape, 'K')
		default:
			shape = append(shape, 'p')
		}
	}
	return string(shape)
}

func (r *rig) wantShape(want string) {
	r.t.Helper()
	if got := r.shape(); got != want {
		r.t.Errorf("chunks are %s, want %s", got, want)
	}
}

// export is what a player would make of the chunks.
func (r *rig) export() []byte {
	r.t.Helper()
	var chunks [][]byte
	for _, m := range r.made() {
		chunks = append(chunks, m.data)
	}
	return mediatest.Export(r.t, chunks...)
}

// wantPictures checks that the chunks decode to exactly the pictures of the sources.
func (r *rig) wantPictures(sources ...[]byte) {
	r.t.Helper()
	var want []string
	for _, source := range sources {
		want = append(want, mediatest.Pictures(r.t, source)...)
	}
	if got := mediatest.Pictures(r.t, r.export()); len(want) == 0 || !slices.Equal(got, want) {
		r.t.Errorf("the chunks' %d pictures differ from the encoder's %d", len(got), len(want))
	}
}

func (r *rig) logged() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.String()
}

// wantWarning checks that the code was raised, in a log line with each of the words.
func (r *rig) wantWarning(code string, words ...string) {
	r.t.Helper()
	for line := range strings.Lines(r.logged()) {
		if strings.Contains(line, "code="+code+" advice=") &&
			!slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(line, w) }) {
			return
		}
	}
	r.t.Errorf("no warning %s with %q in:\n%s", code, words, r.logged())
}

func (r *rig) wantNoWarning(codes ...string) {
	r.t.Helper()
	for _, code := range codes {
		if strings.Contains(r.logged(), "code="+code+" advice=") {
			r.t.Errorf("warning %s was raised:\n%s", code, r.logged())
		}
	}
}

func (r *rig) until(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("waited a minute for %s; log:\n%s", what, r.logged())
		}
	}
}

func (r *rig) untilLeft(encoders int) {
	r.t.Helper()
	r.until("the encoder to leave", func() bool { return strings.Count(r.logged(), "encoder left") == encoders })
}

// serve runs a server until the test ends.
func (r *rig) serve(server func(context.Context) error) {
	done := make(chan error)
	go func() { done <- server(r.t.Context()) }()
	r.t.Cleanup(func() {
		if err := <-done; err != nil {
			r.t.Error(err)
		}
	})
}

// listenRTMP returns the listener's address.
func (r *rig) listenRTMP() string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	r.serve(func(ctx context.Context) error { return r.ServeRTMP(ctx, ln) })
	return ln.Addr().String()
}

// listenSRT returns the listener's address.
func (r *rig) listenSRT() string {
	ln, err := r.ListenSRT("127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	r.serve(ln.Serve)
	return ln.Addr().String()
}

// pipeIn gives a new rig the stream on its standard input, on a clock that takes no real time.
func pipeIn(t *testing.T, stream []byte) (r *rig, err error) {
	synctest.Test(t, func(t *testing.T) {
		r = newRig(t)
		err = r.ReadTS(t.Context(), bytes.NewReader(stream))
	})
	r.t = t
	return r, err
}

func mustPipeIn(t *testing.T, stream []byte) *rig {
	t.Helper()
	r, err := pipeIn(t, stream)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// encode returns MPEG-TS.
func encode(t testing.TB, args string) []byte {
	t.Helper()
	return mediatest.FFmpeg(t, nil, args+" -f mpegts -")
}
