package station

import (
	"context"
	"io"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// blockBytes are read and hashed at a time: enough to be worth a second core.
const blockBytes = 8 * store.PieceBytes

// hashes feeds a shelf's manifest and a file's own hash in parallel. Done one after the other, hashing
// would be the slowest step on a fast network.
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

// copyAll fails unless from has so many bytes.
func copyAll(to io.Writer, from io.Reader, length int64, buf []byte) error {
	n, err := io.CopyBuffer(to, from, buf)
	if err == nil && n < length {
		err = io.ErrUnexpectedEOF
	}
	return err
}
