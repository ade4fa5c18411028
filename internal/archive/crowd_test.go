package archive_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// All the clients share one address, and are more than a keeper admits from one.
func TestEveryClientOfACrowdBehindOneAddressGetsTheFile(t *testing.T) {
	s := newSwarmAlone(t, 3)
	content := noise(600 << 10)
	s.add(map[string][]byte{"frame": content})
	link := s.freshLink()
	s.origin.stop()

	fetchOne := func(caller *archive.Client) error {
		items, err := client.List(t.Context(), caller, catalogue.Filter{Wanted: []string{fmt.Sprintf("%x", sha256.Sum256(content))}})
		if err != nil || len(items) != 1 {
			return fmt.Errorf("found %d items: %w", len(items), err)
		}
		var got bytes.Buffer
		if err := caller.Fetcher.Copy(t.Context(), &got, items[0], nil); err != nil || !bytes.Equal(got.Bytes(), content) {
			return fmt.Errorf("got %d bytes: %w", got.Len(), err)
		}
		return nil
	}
	var crowd sync.WaitGroup
	for range 150 {
		client, err := archive.Dial(t.Context(), link, nil, "")
		must(t, err)
		defer client.Close()
		crowd.Go(func() {
			if err := fetchOne(client); err != nil {
				t.Error(err)
			}
		})
	}
	crowd.Wait()
}

func fileURL(content []byte) string { return fmt.Sprintf("/archive/file/%x/x", sha256.Sum256(content)) }

// pausedClient takes a response's headers, and then no byte until resume is closed.
type pausedClient struct {
	*httptest.ResponseRecorder
	paused func()
	resume chan struct{}
}

func (c pausedClient) Write(p []byte) (int, error) {
	c.paused()
	<-c.resume
	return c.ResponseRecorder.Write(p)
}

func TestPausedDownloadsHoldUpNeitherOthersNorTheReplay(t *testing.T) {
	s := newSwarm(t, 3)
	content := noise(1 << 20)
	s.add(map[string][]byte{"frame": content})
	s.archived(s.show(1, noise(1000), s.keepers))
	handler := s.origin.origin.Handler()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	download := func(w http.ResponseWriter, recorded *httptest.ResponseRecorder) {
		if handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "GET", fileURL(content), nil)); !bytes.Equal(recorded.Body.Bytes(), content) {
			t.Errorf("status %d with %d bytes", recorded.Code, recorded.Body.Len())
		}
	}

	var paused, finished sync.WaitGroup
	resume := make(chan struct{})
	for range 40 {
		paused.Add(1)
		client := pausedClient{httptest.NewRecorder(), sync.OnceFunc(paused.Done), resume}
		finished.Go(func() { download(client, client.ResponseRecorder) })
	}
	paused.Wait()
	other := httptest.NewRecorder()
	download(other, other)
	// The chunk is noise, so the replay gets as far as to find that it is no video.
	replay := httptest.NewRecorder()
	handler.ServeHTTP(replay, httptest.NewRequestWithContext(ctx, "GET", "/archive/replay/1.m4s", nil))
	if !bytes.HasPrefix(replay.Body.Bytes(), []byte("chunk 1")) {
		t.Errorf("the replay did not fetch its chunk: %d %s", replay.Code, replay.Body)
	}
	close(resume)
	finished.Wait()
}

func TestAFileWithNoReachableHolderGives503(t *testing.T) {
	s := newSwarm(t, 3)
	content := noise(600 << 10)
	s.add(map[string][]byte{"frame": content})
	for _, h := range s.keepers {
		h.stop()
	}
	var requests sync.WaitGroup
	for _, method := range []string{"GET", "HEAD"} {
		for _, byteRange := range []string{"", "bytes=0-9", "bytes=400000-", "bytes=-5", "bytes=1-2,400000-400009"} {
			requests.Go(func() {
				w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), method, fileURL(content), nil)
				r.Header.Set("Range", byteRange)
				if s.origin.origin.Handler().ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable {
					t.Errorf("%s with the range %q: status %d", method, byteRange, w.Code)
				}
			})
		}
	}
	requests.Wait()
}
