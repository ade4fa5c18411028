//go:build linux

package part

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"umbra/lab/director"
	"umbra/lab/fabric"
)

const (
	askLimit  = 2 * time.Second
	maxAnswer = 1 << 20
)

// api calls one process's HTTP server, from inside its host.
type api struct {
	client      http.Client
	base, token string
}

func newAPI(on *fabric.Host, base, token string) *api {
	return &api{http.Client{Transport: &http.Transport{DialContext: on.Dial, DisableCompression: true}}, base, token}
}

// open makes a request, and returns the body of a successful answer.
func (a *api) open(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, a.base+path, body)
	if err != nil {
		return nil, err
	}
	if a.token != "" {
		request.Header.Set("Authorization", "Bearer "+a.token)
	}
	if _, whole := body.(*bytes.Reader); whole {
		request.Header.Set("Content-Type", "application/json")
	}
	answer, err := a.client.Do(request)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode/100 != 2 {
		defer answer.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(answer.Body, 200))
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, answer.Status, bytes.TrimSpace(reason))
	}
	return answer.Body, nil
}

// ask is open for a short answer.
func (a *api) ask(ctx context.Context, method, path string, body io.Reader) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	answer, err := a.open(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(io.LimitReader(answer, maxAnswer))
}

// switchesOf spells traits as a lab build of umbra takes them.
func switchesOf(t director.Traits) []byte {
	switches := map[string]any{"skew_s": t.Skew.Seconds()}
	for _, action := range t.Misbehaviours {
		switches[string(action)] = true
	}
	text, _ := json.Marshal(switches) // numbers and booleans always marshal
	return text
}
