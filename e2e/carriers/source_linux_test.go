package carriers

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/base/wait"
	"umbra/internal/play/record"
)

const (
	chunkBytes = 250_000
	smallBytes = 35_000
	pieces     = 25
)

// feed sends the origin 2 Mbps of random chunks at an encoder's pace, until ctx ends or the origin goes.
// Before each comes a small one, if that is wanted. made is given each chunk before it is sent, with the time of its last byte.
func feed(ctx context.Context, client *http.Client, origin daemon.Ready, withSmall bool, made func(chunk []byte, ends time.Time)) {
	body, source := io.Pipe()
	defer source.Close()
	go func() {
		defer body.Close()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, origin.HTTP+"/source", body) // the origin gave that address
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		if response, err := client.Do(request); err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}()
	chunk, due := make([]byte, chunkBytes), time.Now()
	for (!withSmall || record.WriteSmallSource(source, chunk[:smallBytes]) == nil) && record.WriteSourceLine(source, chunkBytes) == nil {
		rand.Read(chunk)
		made(chunk, due.Add(time.Second))
		for i := range pieces {
			if due = due.Add(time.Second / pieces); !wait.For(ctx, time.Until(due)) {
				return
			}
			source.Write(chunk[i*chunkBytes/pieces:][:chunkBytes/pieces]) // the next line reports a failure
		}
	}
}
