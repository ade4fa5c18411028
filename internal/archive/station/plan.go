package station

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"umbra/internal/base/secret"
	"umbra/internal/net/identity"
)

// Plan reports what Add would do with a job. It calls nobody and writes nothing.
func Plan(ctx context.Context, job AddJob, broadcast identity.Key, emit func(AddEvent)) error {
	if err := job.Check(); err != nil {
		return err
	}
	receipt := new(Receipt)
	opened, err := os.Open(job.Receipt)
	if err == nil {
		defer opened.Close()
		receipt, err = readReceiptOf(opened, broadcast)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &os.PathError{Op: "receipt", Path: job.Receipt, Err: err}
	}
	s := newAdder(ctx, job, receipt, emit)
	var files, bytes int64
	found, byName := s.scan(), map[string][]file{}
	for _, f := range found {
		if !slices.Contains(byName[f.name], f) {
			byName[f.name] = append(byName[f.name], f)
		}
	}
	for _, first := range found {
		sameName := byName[first.name]
		delete(byName, first.name)
		for _, f := range sameName {
			if s.needsReading(f) {
				s.read[f], _ = readVersion(ctx, f, s.buf)
			}
		}
		if ctx.Err() != nil {
			break
		}
		_, left := s.splitName(sameName)
		for _, f := range sameName {
			event := AddEvent{Event: "unchanged", Item: s.item(f.name), Size: &f.size, Time: new(time.Unix(0, f.listedTime()).UTC())}
			if slices.Contains(left, f) {
				if err := s.checkContent(ctx, f); isSecret(err) || errors.Is(err, secret.ErrUnopened) {
					s.fail(f, err)
					continue
				}
				if len(s.inReceipt(f)) > 0 && s.isReplaced(s.read[f]) {
					if !s.Revert {
						s.fail(f, errUndoesCorrection)
						continue
					}
					event.Error = "the receipt has a later version, which it would replace"
				}
				event.Event, files, bytes = "planned", files+1, bytes+f.size
			}
			event.Warning = f.timeWarning(event.Time.UnixNano())
			if openForWriting(f.path) {
				event.Error = fmt.Sprint("it ", errOpen)
			}
			emit(event)
		}
	}
	emit(AddEvent{Event: "plan", Files: &files, Bytes: &bytes})
	if failed := s.unfinished(); failed > 0 {
		return fmt.Errorf("%d of the files could not be added", failed)
	}
	return ctx.Err()
}
