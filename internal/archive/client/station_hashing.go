package client

import (
	"context"
	"io"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// blockBytes are read and hashed at a time: enough to be worth a second core.
const blockBytes = 8 * store.PieceBytes

// hashes writes to a shelf's manifest and to a file's own hash side by side.
// One after the other, they would be the slowest step on a fast network.
type hashes struct {
	ctx         context.Context
	shelf, file io.Writer // cannot fail
}

func (h hashes) Write(p []byte) (int, error) {
	if len(p) < store.PieceBytes {
		h.file.Write(p)
	} else {
		beside := task.NewGroup(h.ctx)
		defer beside.Wait()
		beside.Go(func() { h.file.Write(p) })
	}
	return h.shelf.Write(p)
}
