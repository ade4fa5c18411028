//go:build linux

package part

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"umbra/internal/play/record"
	"umbra/lab/check"
)

// stallLimit is how far the source lets itself fall behind before it hangs up
// and starts again at the present.
const stallLimit = 2 * time.Second

// feed plays the encoder for as long as the origin's process lives. As with a
// real one, what it writes to a frozen origin waits in the connection.
func (pr *process) feed(a *api) {
	p := pr.part
	for remarked := false; ; {
		err := pr.feedOnce(a)
		if !p.sleepUntil(pr.ctx, p.now()+retryAfter) {
			return
		}
		if !remarked && !pr.stopped.Load() {
			p.remark("the source had to reconnect: %v", err)
			remarked = true
		}
	}
}

func (pr *process) feedOnce(a *api) error {
	ctx, hangUp := context.WithCancelCause(pr.ctx)
	defer hangUp(nil)
	body, source := io.Pipe()
	context.AfterFunc(ctx, func() { source.CloseWithError(context.Cause(ctx)) })
	go func() {
		answer, err := a.open(ctx, http.MethodPost, "/source", body)
		if err == nil {
			_, err = io.Copy(io.Discard, answer)
			answer.Close()
		}
		hangUp(err)
	}()
	stalled := time.AfterFunc(time.Hour, func() { hangUp(context.DeadlineExceeded) })
	defer stalled.Stop()

	p := pr.part
	for index := max(int((p.now()+time.Second-1)/time.Second), 0); ; index++ {
		chunk := p.source.Chunk(index)
		var line bytes.Buffer
		if p.setup.Source.Stream.SmallMbps > 0 {
			record.WriteSmallSource(&line, p.small.Chunk(index))
		}
		record.WriteSourceLine(&line, len(chunk))
		added, _ := describe(bytes.NewReader(chunk)) // memory cannot fail to be read
		for _, piece := range p.source.Pieces(index) {
			stalled.Reset(piece.At + stallLimit - p.now())
			if !p.sleepUntil(ctx, piece.At) {
				return context.Cause(ctx)
			}
			line.Write(piece.Bytes)
			if _, err := line.WriteTo(source); err != nil {
				return err
			}
		}
		added.At, added.IsChunk, added.Index = check.Due(index+1), true, index
		p.note(added)
	}
}
