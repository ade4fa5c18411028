package viewer_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"go.uber.org/goleak"

	"umbra/internal/app/daemon"
	"umbra/internal/app/origin"
	"umbra/internal/app/viewer"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
)

// start runs a role in this process until the test ends.
func start(t *testing.T, run func(context.Context, daemon.Options) error) daemon.Ready {
	ready, done := make(chan daemon.Ready, 1), make(chan struct{})
	options := daemon.Options{
		Data: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Emit: func(event any) {
			if r, ok := event.(daemon.Ready); ok {
				ready <- r
			}
		},
	}
	go func() {
		defer close(done)
		defer close(ready)
		if err := run(t.Context(), options); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-done })
	return <-ready
}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// The point is TestMain's: with a source, a player and a keeper all busy, stopping leaves no goroutine.
func TestEverythingStopsWithItsContext(t *testing.T) {
	root := start(t, func(ctx context.Context, options daemon.Options) error {
		return origin.Run(ctx, origin.Config{Options: options, RTMP: "0", SRT: "0", Upload: 10 * unit.Mbps, Rate: unit.Mbps})
	})
	link, err := invite.Parse(root.Link)
	if err != nil {
		t.Fatal(err)
	}
	watcher := start(t, func(ctx context.Context, options daemon.Options) error {
		return viewer.Run(ctx, viewer.Config{Options: options, Link: link, Keep: new(int64(1e8))})
	})

	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}
	body, source := io.Pipe()
	go func() {
		defer source.Close()
		for wait.For(t.Context(), time.Second) {
			record.WriteChunk(source, chunk.Full, 0, 0, []byte("a second of the show"))
		}
	}()
	go func() {
		request, _ := http.NewRequest("POST", root.HTTP+"/source", body)
		request.Header.Set("Authorization", "Bearer "+root.Token)
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
		}
	}()

	response, err := client.Get(watcher.HTTP + "/played")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	played := record.NewReader(response.Body)
	for chunks := 0; chunks < 2; {
		line, err := played.Next()
		if err != nil {
			t.Fatal(err)
		}
		if content, _ := io.ReadAll(played); line.Event == record.Chunk {
			if chunks++; string(content) != "a second of the show" {
				t.Fatalf("played %q", content)
			}
		}
	}
}
