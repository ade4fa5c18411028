package catalogue

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

const (
	batchEntries = 2048
	batchBytes   = 512 << 10
	shareEntries = 128 // of a batch, for one goroutine
)

// decodeAll decodes what read emits, a batch at a time on all cores, and gives
// it to use in order until that returns false.
func decodeAll(read func(emit func(Signed) bool) error, use func(Signed, *Entry) bool) error {
	var batch []Signed
	var size int
	var failure error
	flush := func() bool {
		pending := batch
		batch, size = nil, 0
		entries, err := each(pending, Signed.decode)
		if err != nil {
			failure = fmt.Errorf("%w: %w", disk.ErrVersion, err) // its checksum was right
		}
		for i := range entries {
			if entries[i] == nil || !use(pending[i], entries[i]) {
				return false
			}
		}
		return true
	}
	err := read(func(s Signed) bool {
		batch, size = append(batch, s), size+len(s)
		return len(batch) < batchEntries && size < batchBytes || flush()
	})
	flush()
	return errors.Join(err, failure)
}

// OpenAll is Open for many entries, on all cores.
func OpenAll(signed []Signed, origin identity.Key) ([]*Entry, error) {
	return each(signed, func(s Signed) (*Entry, error) { return s.Open(origin) })
}

// each decodes entries in parallel. The result has nil where decoding failed.
func each(signed []Signed, decode func(Signed) (*Entry, error)) ([]*Entry, error) {
	entries := make([]*Entry, len(signed))
	var group errgroup.Group
	for start := 0; start < len(signed); start += shareEntries {
		group.Go(func() error {
			for i := start; i < min(start+shareEntries, len(signed)); i++ {
				e, err := decode(signed[i])
				if err != nil {
					return err
				}
				entries[i] = e
			}
			return nil
		})
	}
	return entries, group.Wait()
}
