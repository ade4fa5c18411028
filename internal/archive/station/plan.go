package station

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// Plan reports what Add would do with a job. It calls nobody and writes nothing.
func Plan(ctx context.Context, job AddJob, emit func(AddEvent)) error {
	if err := job.Check(); err != nil {
		return err
	}
	receipt := new(Receipt)
	opened, err := os.Open(job.Receipt)
	if err == nil {
		defer opened.Close()
		receipt, err = ReadReceipt(opened)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &os.PathError{Op: "receipt", Path: job.Receipt, Err: err}
	}
	s := newAdder(ctx, job, receipt, emit)
	var files, bytes int64
	for _, f := range s.scan() {
		if _, twice := s.read[f]; twice || ctx.Err() != nil {
			continue
		}
		var v version
		if s.needsReading(f) {
			v, _ = readVersion(ctx, f, s.buf)
		}
		s.read[f] = v
		event := AddEvent{Event: "unchanged", Item: s.item(f.name), Size: &f.size, Time: new(time.Unix(0, f.listedTime()).UTC())}
		if len(s.inReceipt(f)) == 0 {
			event.Event, files, bytes = "planned", files+1, bytes+f.size
		}
		event.Warning = f.timeWarning(event.Time.UnixNano())
		if openForWriting(f.path) {
			event.Error = fmt.Sprint("it ", errOpen)
		}
		emit(event)
	}
	emit(AddEvent{Event: "plan", Files: &files, Bytes: &bytes})
	if failed := s.unfinished(); failed > 0 {
		return fmt.Errorf("%d of the files could not be added", failed)
	}
	return ctx.Err()
}
